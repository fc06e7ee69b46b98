# D11: a verdict was lost if no registry answered for 180 s

**How it showed.** With the registries away for three minutes, a convicted host stayed in service. Its judges then closed every later charge against it unheard, since they held a verdict.

**Cause.** `Follower.insist` gave up after 90 tries, and nothing read a judge's `verdicts/` again.

**Fix.** A follower tells each of its verdicts until a majority has taken it, and again whenever it links to a registry. A judge does so for all those on its disk when it starts.
A gateway keeps a canary's verdict in memory alone, so that one is still lost if the gateway restarts before any registry is back. The next canary convicts the pair again.
`tests/bugs/disputes/test_remainders_of_limits.py::test_a_gateway_keeps_a_canarys_verdict_until_a_registry_is_back` is expected to fail.

**Tests.** In `bugs/disputes/test_limits_and_proofs.py`, the outage and a judge's restart. In `net/test_follower.py`, a registry that comes back.

**Cost.** One message to each registry for each of a judge's verdicts, at each new link.

**An independent review** read the retelling, and found nothing more.
