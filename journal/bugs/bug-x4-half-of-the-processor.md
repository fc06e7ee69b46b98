# X4: with half of the processor taken, later asks failed

**Status: fixed.**

**Found by** the maintainers, in a run on real machines at 3e1622d.

**Showed.** On real machines at 3e1622d, 49 of the 428 asks that were accepted from 15 s after the starvation failed. The aim is under 2%.
In the rehearsal, seeds 16, 23 and 38 of the first 42 missed that aim: 13 of 119, 7 of 114 and 6 of 145 later asks failed, despite [the margin on queueing](../decisions/a-cut-is-not-overload.md#a-margin-on-queueing).

**Cause.** Traced in seed 16. Under load every prompt took over 15 s, so the gateway counted each as a stall, and opened every pair's circuit. It took nobody for most of a minute, and the network emptied.
Newcomers kept asking for 25 s each, and so came in as a herd when the circuits closed. The gateway reckoned their pace from a quarter of that load, and took 15 ms of it to be fixed, though a crowd's computing grows with the crowd. It expected 0.11 s a token, and got 0.17.

**Fix.** A slow first token is a pair's fault only if it takes twice as long as the load explains. Computing counts as fixed only for one attempt on each pair.
An accepted request that waits for its retry now counts towards the load that newcomers meet, while its client asks and it could finish. Before, they took the room that it had been set aside to make.

**Test.** `tests/bugs/gateway/test_starvation.py`, `test_nor_for_a_slow_prompt...` in `tests/gateway/test_surge.py`, and `test_an_accepted_request_that_waits_for_its_retry_keeps_its_room` in `tests/gateway/test_admission.py`.

**Figures.** In the rehearsal, seeds 1 to 16 lose none of 2,099 later asks, and nor do seeds 23 and 38 lose any. Of 600 asks, seed 16 had 323 answered, 264 refused and 13 failed, and now has 341, 259 and none.
With three quarters taken it had 239 answered and has 237, and none fails.
On real processes, with 8 volunteers on five cores and 2.5 asks a second, `starve-half` failed none of the 40 asks that were accepted from 15 s later. In all, 143 were answered, 155 refused, and 2 failed that had been asked around the moment of the starvation.
Three quarters was not measured there.

**Cost.** A client that loses its committee, and polls on without retrying, keeps a place, as it would have by running.
