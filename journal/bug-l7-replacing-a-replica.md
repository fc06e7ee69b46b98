# L7: replacing a replica by amendment stops the ledger

**Showed.** At 58be72e, for 36 s with eight groups. It grows with the federation.

**Cause.** The leaver stops and a survivor restarts before the newcomer has a vote. The other survivor has the old addresses until its own turn (`ops/supervisor.py`).

**Test.** `test_the_ledger_serves_while_an_amendment_replaces_a_replica`, in `tests/bugs/ledger/test_whole_federation.py`.

**Open.** Not reached. Suggested: a survivor restarts only when the other two commit without it, and the leaver runs until it is removed. Or a replica rereads the addresses without a restart.
