# T-ledger-1: a replica that got room at the wrong moment erased the last sound database

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Of three seats, one database was rotten, one replica was far behind, and the sound one's disk was full. It was freed while its supervisor waited for a reply. The replica joined, and a minute later no database had the grant.

**Cause.** "Full" took the place of the sound log in the report. Room was then read again, and the stale report decided between joining and resuming. The next copy deleted the old data.

**Fix.** One reading of the disk has the data and the room apart, and decides alone. If the room changes, the supervisor reads all of it again. Data that gives way is kept until its successor is checked: see [the design](../decisions/one-state-for-a-replica.md). One crash of etcd took the same path, so only two in a row now count as damage.

**Tests.** `test_a_disk_that_gets_room_in_the_middle_of_a_decision_keeps_its_database`, in `tests/ledger/test_repairs.py`, frees the disk at just that moment. `test_a_checked_database_that_is_needed_never_gives_way_to_a_copy`, in `tests/ledger/test_state.py`, covers every state.
The original script passes, but proves little now: the replica frees 64 MB of its own as it starts, so it has room before the script's stall.

**Cost.** A database on which etcd cannot start takes one more try to be called damaged.
