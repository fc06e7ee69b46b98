# X4: with half of the processor taken, later asks fail

**Showed.** On real machines at 3e1622d, 49 of the 428 asks that were accepted from 15 s after the starvation failed. The aim is under 2%.
In the rehearsal, at 4 asks a second, 3 of 13 runs missed that aim: 6 of 138, 8 of 113 and 8 of 112 failed. The other ten lost none. The runs differ in their random keys.

**Cause.** Not traced. In the one run that we looked at, all eight were asked within two seconds, 50 s after the starvation, and six were a few tokens short.
So admission seems to let in too many at once, despite [its margin on queueing](a-cut-is-not-overload.md#a-margin-on-queueing). The rehearsal starves neither gateways nor clients, so real machines may have further causes.

**Test.** `tests/bugs/gateway/test_starvation.py`, with a seed that was chosen because it shows the bug. Since the rehearsal's keys were fixed, seeds 16, 23 and 38 of the first 42 do: 13 of 119, 7 of 114 and 6 of 145 later asks fail.
A change in how the code draws may hide the bug from one seed, so a pass proves nothing until they have all been tried.

**Open.** Not reached. Suggested: bound how many newcomers enter in one batch while the network is loaded. Then run the scenarios `starve-half` and `starve-three-quarters` on an otherwise idle machine.
