# N-ledger-8: one slow disk stopped the ledger

**Status: fixed.**

**Found by** someone whom the record does not name. It showed by chance, after a machine had stalled.

**How it showed.** Once, after a whole machine had stalled for two minutes under heavy disk load, the ledger had no majority for over a minute more. A pause alone did not repeat that.
`python -m tests.support.slow_disks 20 CASE...` delays every sync of real replicas for 20 s, under load:

| Slow disks | Each sync | Writes meanwhile | After the fix |
|---|---|---|---|
| A follower's | 3 s | 1,190 | |
| The leader's | 0.4 s | 82 | 1,756 |
| The leader's | 0.8 s | **1** | 1,095 and 1,513 |
| The leader's, which lost an election | 3 s | 1,355 | |
| All | 0.2 s | 135 | |
| All | 0.6 s | **0** | 0 |
| All, also after a kill of all or a pause of 120 s | 1.5 s | **0** | |

The cores were overloaded, and tracing slows a replica too: with all three traced and no delay, two runs gave 293 and 628. In every run the next write came within 0.6 s of the disks' recovery, and no charge was lost or doubled.

**Cause.** A call has a second, and may wait for one sync before its own. So slow disks look like a missing majority, for just as long as they are slow. That would explain the first sighting, though nobody measured its disk.
A leader that syncs in under a second still sends enough heartbeats to prevent an election, so one such disk was enough.

**Fix.** A leader that fails three of its supervisor's probes in a row passes the lead to another voter. That is Raft's own transfer, which waits until that voter has the whole log, so it can lose nothing.

**Test.** `test_a_leader_with_a_slow_disk_lets_another_lead`, in `tests/ledger/test_slow_disks.py`. It needs `strace`, and is skipped without it.

**Cost.** A leader that is held up for some seconds by something else, such as hashing a large database, also gives way. Calls under way may then have to be repeated.

**Still open.** Every commit needs two disks, so with two that slow nothing is confirmed in time. Longer deadlines would delay every move away from a dead replica, and we left them. `test_a_ledger_whose_disks_are_all_slow_still_saves` is expected to fail.

**An independent review** found, on paper, no loop of transfers that feeds itself. Without the transfer, the test fails.

**An independent review** used a replica's credentials to move the lead 200 times under load, among calls that named unknown members and bad addresses. None of 601 charges was lost or doubled, and the longest pause was 1.5 s.
A replica that runs changed code gains nothing by the two new calls, since it could already remove members. The tests are skipped where `strace` is missing, and also where it may not attach.

## A slow try stays open

A caller still tries the next replica after a second, but no longer gives up the earlier try. It takes the first reply within its 5 s, and gates and witnesses wait as long. So a move away from a dead replica is no slower.

One caller wrote a key again and again for 25 s, while every sync of all five replicas was delayed. Each figure is one run, on overloaded cores:

| Each sync | Writes confirmed before | Now | Each now took |
|---|---|---|---|
| 0.3 s | 14 of 16 | 21 of 21 | 0.4 to 2.4 s |
| 0.6 s | 1 of 6 | 7 of 8 | 1.2 to 4.3 s |
| 1.0 s | 0 of 5 | 1 of 6 | 3.1 s |

**Cost.** A caller can have five tries of one call open.

**What remains.** A write takes up to about seven times one sync, so syncs of a second still confirm next to nothing. A gateway refuses questions sooner, once a batch has gone unanswered for 3 s.
We did not lengthen those waits. An election needs a voter's sync within its timeout, and a longer timeout would delay a batch by over 2 s whenever the leader dies.
The test that is expected to fail now asks for ten writes and then one after the leader's death, since a first write alone may be in time.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.

## That test failed by chance

It failed once in an independent whole run of f22a852b, on a busy machine: a `put` timed out.

**Cause.** A write took two syncs, which is 3 s of its 5 s there. If a proposal reached three or four seats after their 0.25 s had passed, the round could not be won. The others had begun to sync their prevotes, and could show nothing until they had finished. The next round needed both syncs again. In the simulated world such a write takes 4.7 s, and the test's real seats, which are traced, add 0.2 to 0.4 s. The failed run's logs are gone, so this is the cause that we could force, and not one that we saw.

**Fix.** [One sync stands for a height's first three prevotes](../decisions/one-sync-for-the-first-rounds.md). It begins with the height, and the wait for a proposal begins only after it.

**Tests.** `test_a_proposal_that_is_late_for_some_costs_slow_disks_no_third_sync`, in `tests/ledger/agreement/test_slow_seats.py`. It took 4.7 and 4.8 s before, and now takes under 3.5 s.

## The test's own fault

With the third sync gone, the test still failed 3 times in 10 on crowded cores. It slowed the syncs with `strace`, which stops each traced thread at **every** call to the kernel, and one tracer served all seven seats. At a load of over 110 on 32 cores, three runs of each way, side by side:

| How the syncs are slowed | A write took |
|---|---|
| By `strace` | 3.1 to 5.0 s, and one of 33 failed |
| By a preloaded `fsync` and `fdatasync` | 3.0 to 3.4 s, for two syncs at each seat |

The test now uses the second. Its delay, its writes and their 5 s are unchanged, and it checks that the delay took effect. The test of hung disks in `test_disks.py` had the same flaw.
