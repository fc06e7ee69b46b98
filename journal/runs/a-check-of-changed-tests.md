# A check of changed tests

**Status: holds** for the commits of 0.7.0 that it names.

An independent check, at b2cb6d97, of what the tests of [the upgrade](a-test-of-the-upgrade-and-restores.md), [the engine](a-test-of-the-tree-engine.md) and [the servers](a-test-of-the-faster-servers.md) had left. It is reading, but for the two runs that are named. It changed no code and no test.
It found no fault in the product, and no limit, timing, load or seed that was eased to pass.

## Since restored

The sections after this one are as the check left them. Only tests changed, and none showed a fault of the product. Each passed at least three times, alone.

| What | Now |
|---|---|
| Torn writes and flipped bits in etcd's log | The old cases are in `test_exports.py`: 4,800 flips, a changed value in each of two files, and four tears, each in the last file and in an earlier one. A torn log must also give exactly the requests before the tear |
| A registry's large values | It takes a backup as the office does, and finds all 40 values in it |
| N-ledger-6's dead join | That seat stays dead until all start again beside the two full disks. Nothing can be read until it has joined |
| Draws meanwhile | A draw and a charge of its own must be in the backup. The first piece is held until another of each has been made |
| Very many codes | A new test runs the copier over 4,146 codes, which is more than a real page, and then over changes to them |
| A seat's books | One test in `test_disks.py` has them zeroed, cut short, emptied and outdated at four seats. Only five run, so each must give the write |

One assertion was tried and dropped: that the backup lacks the draws made meanwhile. It passed, but a backup may rightly move on to a later checkpoint, so it could have failed by chance.

**Not restored:** T-record-12, U-restores-1 and K-25; a seat's books with a hole; and every other row of the faults that have no test, from an old replica's folder and database to a full disk beside two seats that are far behind.

## Where strictness was lost

| Test | What was lost |
|---|---|
| `test_backup.py`: a registry's large values | **It no longer takes a backup.** It called the product's `backup.read`, and now calls a helper that lists the keys. Run once with `fetched_copy_of` in its place, it passed |
| T-record-12, in `client/test_parts.py` | **Its mark went with a changed demand.** The old test wanted the whole answer with no parts. The new one wants a pause, and then the answer on one charge, with parts or a faster network. The old one would still fail. [Its entry](../bugs/bug-t-record-12-parts-that-nobody-chose.md) says why no client can pass it |
| N-ledger-6: two full disks beside a dead join | **The join is no longer dead when the disks fill.** That seat is restarted and serves first, so the two faults come one after the other |
| U-restores-1's old case | It passes only with the office's last rows, as was already recorded |
| K-25's new expected failure | It measures a vote's size for 100 machines. It could pass while the open bug, a late epoch with 10,000, stays. No test stages that |
| `test_backup.py`: draws meanwhile | Nothing asserts that one draw was made. The token from before satisfies its last line |
| `test_new_codes.py`: very many codes | Its bound is tighter, 10 for 12, and its result exact. But it no longer runs the issuer's copier over several pages |

## Faults that still apply, and have no test

All were tested in the twelve files that went with etcd.

| Fault | What is left |
|---|---|
| **A torn last write in etcd's log,** a torn one in an earlier file, and flipped bits that make a log seem longer | [The switch](../decisions/the-switch.md#the-tests-that-went) says that these tests are now the upgrade's. But `test_exports.py` has only a changed value and a cut between records, in one file. The upgrade and salvages rely on this reader. The old cases, run once against it, passed: 4,800 flips and four tears |
| An old replica's folder that is marked as outvoted, or has a second copy of its data | No test stages either for `furthest_first` |
| An old replica's database that is zeroed, holed or cut short | `test_exports.py` has only a missing one, and one that lags |
| A seat's books that are zeroed, emptied, holed, cut short, or an older file beside a current journal | Flipped bits, changed rows and a missing folder. The older file is what a power cut leaves |
| A refill that dies must not fill the disk with its own files | `Disk.prepare` deletes them, and `drop_older_damage` the older damaged parts. No test asserts either |
| A disk that gives errors on `open`, `stat` or a rename; a power cut at each step of replacing data | Read errors in the journal, and kills at two steps of a refill |
| A full disk while two seats are far behind | Each alone, and together only if a storm draws it. The suite's storms have no full disk |

Rewound, wiped, full, slow and rotting disks otherwise have counterparts that assert the confirmed write, with that write on just five seats. So do slow loads, a disk from before a restore, and replaced seats. The rest tested etcd's own leaders, witnesses, write-offs and padding.

## As strict as before

| Change | Why |
|---|---|
| `test_dealers_clock.py`, defended | The same 40 trials and bound of 4 deviations. The leak is twice the multiple of half the work, and the undefended case must find the same leak. As before, only `--thorough` gives a verdict |
| `test_gaps_on_paper.py` | Its ranges went with `spans.py`. Its sums are asserted with the same counts |
| `test_backup.py`: an outage and a fold | Stricter: all seven are killed, and the fold is asserted |
| `test_large_ledger.py` | Half of the only timeout that a piece has, though that is 120 s where a page had 20. The real copy at 10 Mbit/s remains |
| `copy_of` and `add_up` | They run the product's copying and sums, on listed rows. Fetching is tested by `test_backup.py`, `test_large_ledger.py` and `seats/test_calls.py` |
| The seats' fuzzer | The same draws. A number that cannot be encoded now leaves the request as it was |
| `test_queueing.py` | A caller that will not wait is still cut off. The flood's case is back, and the door's width is now bounded |
| `tail_study.py` | A study, which no test runs. It now gives up only on refusals with a hint, as the client does, so its figures for refusals are not comparable with earlier ones |
| `test_killed_agent.py` | Its assertions changed with the removal of second opinions, at 82b914dc. Each is still exact, for one credit. Two tests are new |
| `test_agent.py`, `test_roster.py` and `days.py`, after f358546d | Two tests went with the shorter stay. The hour's test remains |
| K-25's old case | Stricter: it looks every second, until all 1,000 are back |
| The marks of K-4, K-6, K-10, L3, L9, L12, N-ledger-8, N-ledger-12, T-ledger-3, U-ledger-2, U-receipts-1 and -2, and N-ledger-6's other two | Each has an unmarked test of the same fault, or of its like on seven seats. U-record-3's old case is unmarked, and a later one has the mark |

K-10's test now asks that no output leaves, since members do start on trust. L9's token keys are in `books/test_members.py`, which the switch's table does not name.

**Not examined.** The marks fell from 119 to 107 before cb6f1a1d, and only the fall from there to 90 was checked. Most of `test_comparison.py`, `test_supervisor.py`, `test_state.py`, `test_recovery.py` and `test_proposer.py` was compared by the tests' names. The counterparts were not run.
