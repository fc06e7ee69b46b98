# The seat: the new ledger as seven processes

**Status: holds.**

**The problem.** [The books](the-books.md) and [the agreement](the-agreement.md) have no sockets, threads or disks. An earlier study's sketch had shown that a shell around them could bear two bad disks. But it bounded almost nothing, believed a file about who the seats were, and deleted a whole disk for one flipped bit. Its rule was: if the real thing cannot pass etcd's own faults, keep etcd.

**The decision.** It passes them, so the switch can go ahead. `ledger/seat/` is the process, and `ledger/quorum.py` the callers' side. With their messages and links they have about 2,500 lines, where the study expected 1,000.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Links | `net/links.py`, by each seat's key. A caller's first frame is its certificate, with a signature that names both ends | The office's certificates in TLS, as the sketch had. The office could then pass for a seat (L9) |
| How callers learn the seats | The founders, and each block that changed them, with its certificate. Any one seat can pass that on | The configuration's list. It is ahead of the ledger or behind it, and five of a list that is not in force can be two liars and three that have missed a write. So a read counts only from books with the seats that the caller knows |
| What damage costs | The journal, the books and the checkpoint are set aside apart. Only a lost journal makes a seat not whole | The whole disk. Then four flipped bits in four seats' books could stop the ledger for good. Now all seven can rot at once |
| Founding | A step before the first start, whose last write lets the seat run | A file that the first start consumes. A kill just after that leaves a founder that is not whole |
| Copying a checkpoint | In pieces of 1 MiB from all seats at once. A quorum sign the hash of the pieces' hashes | One source and one hash. A liar wastes the whole copy with its last byte, or never ends it |
| Floods | Each seat, and each group's role, may take a sixth of our time, by the clock, and one job at a time in each thread | Frames a second. One frame can cost a thousand times another |
| A full disk | The seat starts again in the same process, with new links, and tells the others that it is full | Replacing the process, which can then say nothing |
| A decided block | It is not synced by itself, and replies do not wait for the journal. Five synced locks hold it | A third sync for each block |

A block's time is checked against the median of the seats' clocks, so two that are an hour wrong can still vote. A change of seats is proposed only when a quorum could go on without the new one.

## What went wrong

All of etcd's faults passed at the first try. What failed was found by reading, by a crowded machine, and by an independent test. All but one have a test now.

| Fault | Cure |
|---|---|
| Two liars that answered first ended every listing before the slower seats had spoken. No block can hold a listing of the past, so it was tried for ever | Such a read waits for the slow seats |
| A source that trickled old blocks made the copy of a checkpoint start again with each | A copy goes on until the blocks have overtaken it |
| A caller that dropped its links left its reads queued, and could queue more. On a crowded machine another caller then waited over 60 s | Its turn lasts until the job ends: 13.7 s for ten writes. Charged by the clock, and not by processor time: 3.7 s |
| A holder's 64 links could each have a costly frame decoded before any had paid | It pays first. No test shows this one |
| Seats that stopped for a fork fell silent, so one that started later never knew | They go on showing their last certificate |
| Books from before a restore would have counted as a witness against the new ledger | The books' file is named after its ledger |
| *Independent:* a change of seats that had reached the file of seats, but not the journal, stopped the ledger for good. The leaver's vote was needed, and its links were gone | The change is itself a decided block, and is given to the agreement |
| *Independent:* votes on a change went by which seats said that they served. Two liars could so make every proposal fail | Only proposing goes by that. We had added that rule for safety |
| *Independent:* liars could show a checkpoint that only they knew to be certified, and withhold it | Each checkpoint has its turn |
| *Independent:* a hundred requests for one reply of 8 MB took 810 MB | Replies that wait count against their guest |
| *Independent:* a liar could leave one change out of those that it passed on, since one quorum fits two terms | The seats' version rises by one each time |
| *Independent:* a link that was dropped for a newer one kept its frame while it waited to pay, so one gateway took 1.9 GB | Its task ends with it |
| *Independent:* the office could make up any number of holders, each with a share | All that are no members have one share |

We guessed that three bad disks would stop it. Three *empty* ones do not, since four whole disks are enough to catch up with. It stops, and each seat's log names all seven states, if three are full, if a fourth is away too, or if a caller or a seat's books know of a block that all others have lost. With three rewound disks and no witness it goes on, and stops for good when a holder returns (K-7).

## The trials

`tests/support/seat_trials.py` runs the code, the load and the seeds of etcd's trials. Two gateways race for every token, and each reply is checked against the record of confirmed writes.

| Trial | Outcome |
|---|---|
| Each pair of five disk faults, while the others run and after a total stop | 30 of 30, before the cures above and after. It served again within 6.5 s, and was whole within 12 s |
| Three bad disks and a seat away; three full disks; rot in all seven books | It stopped and named them, twice, and repaired all seven |
| The nine kinds of kill, pause, cut and wipe, in turn | Passed, before the cures. The suite has five of them |
| The storm | 200 rounds of 200. The first 40 ran before most of the cures, and none after the last two |
| Two liars that forge, forget, replay, equivocate, flood, dawdle or whisper; and beside paused pairs | 8 of 8, twice, with no fork and no disk set aside. With all on three crowded cores, two that flooded held one batch for 3.5 s |
| Seats replaced one by one under load, alive or dead | Six, and then a total stop. The slowest batch took 1.0 s |

Two things differ. A seat has no join, so "a join dies" kills it at its first fetched block or its first sync. And "a bit of the log" falls in the journal's last records, half of the time in SQLite's own log, where it only rewinds the seat.

## Speed

By `tests/support/seat_speed.py`, on eight cores of a virtual AMD EPYC that other work shared. Each is one run. A batch is a read and then a write.

| Two neighbours, at 50 ms round trips, for 10 s | Median batch | Slowest |
|---|---|---|
| sound | 0.20 s | 0.21 s |
| killed; paused; cut off | 0.20 s | 0.37; 0.37; 0.54 s |
| on disks that take 3 s to sync | 0.20 s | 0.24 s |
| two liars, in each of seven ways | 0.20 to 0.33 s | 0.29 to 0.87 s |

| | |
|---|---|
| A start of all seven | 1.4 s, and 7.6 core-seconds |
| All seven, idle | 0.02 cores |
| 1,000 real tokens a second, from two gateways, for 21 s | median 0.40 s, slowest 0.61 s; 2.3 ms a charge in all seven |
| 1,000 unchecked tokens a second for ten minutes, on four crowded cores | none refused; median 0.94 s, **slowest 2.87 s** |
| The same for four minutes, on eight less crowded cores | median 0.37 s, slowest 0.90 s |
| 2 GiB, or 3.1 million records: the first start; all killed and started | 57 s; 1.5 s |
| 2 GiB: a wiped seat refilled, under load | 70 s; the slowest batch 0.21 s |

The slowest batch of the ten minutes is over the goal of 2 s. All seven write their checkpoints at the same moment, which four cores cannot hide, but we did not show that this was the cause. No checkpoint of 2 GiB was written under load.

A block costs each seat about 20 ms of processor time on a crowded machine, however small it is, for some 29 statuses. That is the next thing to make cheaper.

## What was left to the switch

[The books' entry](the-books.md#what-was-left-to-the-switch) has the rest.

- **Found.** Each group puts `seat_key` in its application. The office writes the first checkpoint, each group checks it and calls `found_seat`, and every caller's folder gets `ledger-seats`. A `Store` whose folder has that file already talks to the seats.
- **Hand out today's `ledger-seats`,** and not the founders', to a new seat or caller. It must know one seat that still runs, and five former seats' keys could mislead one that knows no later ones.
- **Run `seat.node.run`** as the role, and read its `status.json`, or ask it for its `Standing`. Its two metrics need alerts.
- **Receipts.** `Quorum.receipt` gives the first five signatures. Around a change of seats a member may know only four of those keys.
- **Backups and salvage.** Only seats may fetch a checkpoint. The office needs `AskPiece` too, or must go on listing. A salvage must read `disk/`, `damaged-*` and `former-disk-*`, and nothing removes the last.
- **The runbook** needs each `State`, the file `forked`, and room for four times the ledger.

## Limits that remain

- Rot that nobody reads is found at the next checkpoint, within an hour of use. Rot in a checkpoint's file is found only when it is needed.
- After a start, a seat compares a proof only with its last 64 blocks.
- The machines of one group in one role share an allowance, so one of them can starve the others.
- Any member can keep the seats deciding blocks, at up to 4 MB a second.
