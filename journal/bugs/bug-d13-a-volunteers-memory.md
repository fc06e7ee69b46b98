# D13, E4: a volunteer passes its memory limit, and leaked at each pause

**Status: fixed.**

**Found by** independent reviews of the disputes and of the engine at 58be72e. It was known before, at least in part.

**Both are fixed:** the leak first, and [the limit](#the-limit) in 0.5.0.

**How it showed.** With `--memory-mb 200` a volunteer took 227 MB at its advertised load, and 273 with its spare seats. And each pause for `--hours` or the data cap kept the whole node, with the seeds and transcripts of its last attempts: 21 MB after four answers.

**Cause.** `volunteer/capacity.py` reckons 23 MB a seat, where a usual one peaks at 33. The leak came from `gc.freeze()`, which put each shift's node beyond the collector.

**Fix.** A node unfreezes as it ends, and the command collects between shifts. It costs one collection at each pause.

**Tried, and not kept.** Giving every freed array over 128 kB straight back to the system cost 28% more processor time. It lowered the peak only from 735 to 650 MB of 600, and from 271 to 231 of 200.
The peak is about 166 MB, and 27 more for each seat. To reckon so would cut the default capacity from 36 to 23, and leave no seat at all in the guide's 200 MB. That was not tried.

**Tests.** `tests/bugs/disputes/test_limits_and_proofs.py::test_a_volunteer_that_pauses_keeps_nothing_of_its_shift` passes.

**An independent review** read the fix, and found no hole. The test collects by itself, so it covers the unfreezing but not the command's collection.
Without the unfreezing, it fails.

## The limit

**The 166 MB were a wrong guess at what a volunteer needs.** Recording `tiny`'s scripts left 78 MB of arrays in reference cycles. The collector was off while they were made, and `gc.freeze()` then kept them for good.

| Change | Peak of a volunteer that has only warmed up |
|---|---|
| Before | `tiny` 207 MB, `dictionary` 440 |
| The recorder lets go of its notes | 134 and 352 |
| A model's scripts share their tables | 141 and 321 |

`dictionary`'s table of terms also took 240 MB to make, for 75 that it keeps. It is now made a row at a time.

**The rule.** `mpc/footprint.py` counts the most that an attempt can hold, from the scripts that size its arrays. A usual one on `tiny` is 22.4 MB at a host, 5.8 at a dealer, and 2.9 as a record afterwards. With 960 tokens it is 27.6, 5.8 and 8.1, and a usual one on `small` is 341, 25 and 230. So no figure for a seat could have been right.
A request is taken only if it fits beside the program, the models, the other requests and the records, and adverts offer no more than fits.

Reading the process's size in place of counting was set aside: a request that has just been taken has not yet grown. The size is read only to hand the heap's gaps back near the limit.

**What failed.** At first hosting and dealing drew freely on one pool. Spare hosting seats then took the room that had been offered for dealing, and 19 answers were served where 20 were offered. Now neither's spare seats may.

**Measured.** With every spare seat asked for, a volunteer that lent 200 MB peaked at 171, and one that lent 300, with answers of 960 tokens, at 259.

**What it costs.** The default 1,500 MB offer 30 seats, where they offered 36 and did not hold them. The least that can be lent is 180 MB.

**What is not counted.** A new model is measured by preparing it, so that can pass the limit, before the volunteer declines it or beside a full load. Nor are the buffers counted that a hostile partner or dealer can fill, up to the largest frame that its link allows.

**Tests.** `tests/volunteer/test_memory.py` reads real processes' peaks, `tests/mpc/test_footprint.py` holds the count to what is allocated, and `tests/volunteer/test_room.py` has the rule.
