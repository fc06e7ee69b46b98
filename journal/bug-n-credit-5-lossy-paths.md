# N-credit-5: polls that keep failing use up a token's attempts (open)

**Showed.** In seed 92401501 of the simulator every relay spoils one reply in four. The client kept changing gateways, and in the end was told that its token buys no more. In a rehearsal where every second poll fails, 7 tokens of 40 were used up; at one in three, one was, as in 0.2.0. One bad relay of two cost no attempt in twelve rehearsals.

**Cause.** A client moves once a probe is answered and its own poll is not, and each move is a new attempt. A token has eight.

**Why it is open.** A client that moved less readily would leave a dead gateway later. One that is asking must also move just as an idle one does, so it cannot count its attempts. No fix was built.

**Test.** `tests/bugs/gateway/test_lossy_paths.py`, an expected failure.
