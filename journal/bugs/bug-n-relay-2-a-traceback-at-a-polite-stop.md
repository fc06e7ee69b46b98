# N-relay-2: a relay that was stopped under load logged a traceback

**Status: fixed.**

**Found by** both checkers, in [a run of the whole schedule](../runs/the-records-of-0-6-0.md).

**How it showed.** "Task exception was never retrieved", with `RuntimeError: Session is closed`, as the relay was restarted. No ask failed by it.

**Cause.** Its last batch of polls left while its pool of connections was closing. `net/calls.py` promises `Unavailable` for any failed call, and let the library's own error through.

**Fix.** Such a call raises `Unavailable`, for every user of the pool. It costs nothing.

**Test.** `test_a_call_that_begins_while_its_pool_closes_fails_like_any_other`, in `tests/net/test_calls.py`.
