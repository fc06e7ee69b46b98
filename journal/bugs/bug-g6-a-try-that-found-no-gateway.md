# G6: a second try that found no gateway discarded its charged token

**Status: fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** A second try found no gateway on the roster, as after a power cut. It was called free, and the next was charged again.

**Cause.** The clients took any try that ended without a request's error for one that its reader had left, and forgot the question.

**Fix, in both clients.** A try that cannot be sent ends each request with that reason, which is a failure if it was charged. An answer counts as abandoned only if something was sealed in that very try.

**Tests.** `tests/bugs/gateway/test_second_try.py::test_after_a_try_that_found_no_gateway_on_the_roster`, and `test_a_second_try_that_is_cancelled_before_it_leaves_keeps_its_token`.

**Cost.** None was seen.
