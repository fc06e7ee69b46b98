# D13, E4: a volunteer passes its memory limit, and leaked at each pause

**Found by** independent reviews of the disputes and of the engine at 58be72e. It was known before, at least in part.

**The leak is fixed. The limit is open.**

**How it showed.** With `--memory-mb 200` a volunteer took 227 MB at its advertised load, and 273 with its spare seats. And each pause for `--hours` or the data cap kept the whole node, with the seeds and transcripts of its last attempts: 21 MB after four answers.

**Cause.** `volunteer/capacity.py` reckons 23 MB a seat, where a usual one peaks at 33. The leak came from `gc.freeze()`, which put each shift's node beyond the collector.

**Fix.** A node unfreezes as it ends, and the command collects between shifts. It costs one collection at each pause.

**Tried, and not kept.** Giving every freed array over 128 kB straight back to the system cost 28% more processor time. It lowered the peak only from 735 to 650 MB of 600, and from 271 to 231 of 200.
The peak is about 166 MB, and 27 more for each seat. To reckon so would cut the default capacity from 36 to 23, and leave no seat at all in the guide's 200 MB. That was not tried.

**Tests.** `tests/bugs/disputes/test_limits_and_proofs.py::test_a_volunteer_that_pauses_keeps_nothing_of_its_shift` passes. `tests/bugs/disputes/test_memory.py` is an expected failure.

**An independent review** read the fix, and found no hole. The test collects by itself, so it covers the unfreezing but not the command's collection.
Without the unfreezing, it fails.
