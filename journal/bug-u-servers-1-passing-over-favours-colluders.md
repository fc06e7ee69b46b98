# U-servers-1: passing over slow pairs favours colluders

**Found by** [an independent test](a-test-of-the-faster-servers.md) of the faster servers.

**How it showed.** Among 20 pairs of which two are slow, each of the others gets 1.11 times the questions that the lottery gives it. No default may raise the published odds, which go by the lottery. Colluders need only have good machines, and then 3% of machines read up to 0.48% of questions, by arithmetic, and not 0.43%.

**Cause.** [A newcomer passes over the slowest tenth of the pairs](overload-at-the-front.md). Any choice by pace favours whoever can afford not to be slow. The tenth is counted in pairs, and not by their weight in the lottery, so where others have little capacity it can be somewhat more.

**Open.** Without the rule the fault is gone, and the slowest answers are back. `test_a_pair_gets_no_more_questions_than_the_lottery_gives_it`, in `tests/gateway/test_stragglers.py`, is expected to fail.
