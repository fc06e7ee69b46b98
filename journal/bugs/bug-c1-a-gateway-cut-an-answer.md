# C1: one gateway cut an answer, and the page called it finished

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** A gateway refused with `TOO_LONG, fits=16`. The page showed 16 of 300 letters under "Finished".

**Cause.** `Visit.ask` lowered the length to the gateway's `fits`, asked again, and told nobody.

**Fix.** Only the asker sets the length. The page reports the refusal in words of its own, which suggest the short answer. "Try again" asks for the whole length, on the same token.

We read both clients for other ways. Each ends an answer only when it holds `max_tokens` tokens that both hosts authenticated, at an end token among those, or at the caller's own stop string.
No other value from a gateway, a relay or a host reaches the query. The Python client only reports `fits`. C2, a cut that the caller's own program causes, has its own entry.

**Tests.** `bugs/clients/test_page.py::test_one_gateway_cannot_cut...`, in Chromium on a real network, and `web/test_page.py::test_only_the_asker_settles_for_a_shorter_answer`.

**Cost.** On a slow network the asker must choose Short herself.

**An independent review** read both clients for another way to end an answer early. It found none: only the whole padded length, authenticated by both hosts, counts as finished.
