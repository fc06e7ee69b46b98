# T-ledger-3: two rounds of cuts stopped the ledger for good, and beside one rotten disk erased every sound database

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Two servers were cut off until they were far behind. They came back as two others were cut off, and were sent the leader's database. Those three went on committing, until the second two had to be sent it as well. One original was left, and a copy needs two to match it. Each copy started over every minute, and its second try deleted the last checked database.

**Cause.** Unchecked copies vote, so the log could outrun the databases that count. And the next copy deleted the spare folder, whatever it held.

**Fix.** It has four parts.

- Checked data is deleted only once its successor has been checked: see [the design](../decisions/one-state-for-a-replica.md).
- After a reply that no majority confirmed, a gate proposes no read or write until a majority would testify again. If that was a write, or its own database is unchecked, it refuses callers' empty batches too.
- A copy that holds just what the replica's last checked database does counts as that did. So if only empty entries moved the log on, every replica can check itself. `bolt.py` compares the two files, since etcd's hash depends on how much history each has dropped.
- A copy that too few can match has its etcd held still after a minute, until more are in reach. Otherwise the supervisors' own probes would outrun an absent replica in time. It logs `CannotBeChecked`, and whom it waits for.

**Tests.** In `tests/ledger/test_repairs.py`: `test_a_ledger_serves_again_after_all_but_the_leader_were_sent_its_database`, `test_the_last_sound_database_outlasts_any_number_of_copies`, `test_callers_do_not_move_the_log_on_while_nothing_can_be_confirmed` and `test_a_copy_that_cannot_be_checked_commits_nothing_until_it_can`.

**Cost.** The first call after a failed one takes one more round trip between replicas. A replica in a repair may need room for a third copy.

**What is left.** The second two can still be overwritten: if a snapshot falls within that minute and the leader then restarts, or if a caller sends 5,000 empty batches in it. If a write was also under way, or the leader's database is rotten, the ledger stops and keeps every checked database. That is [N-ledger-6](bug-n-ledger-6-no-third-opinion.md).

`test_it_serves_again_too_if_a_write_was_under_way` shows it, and is expected to fail. Two cures were weighed on paper, and neither was built:

| Way | Why not |
|---|---|
| Check the old records by the kept databases, and the new ones by the leader's log | It would not show a new record that is missing, so it trades a stop for a wrong answer |
| Resume from etcd's snapshot before last, so that the log reaches further back | It replays changes of members, and there was no time for the trials that this needs |

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
