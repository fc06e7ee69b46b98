# A second review of the tests

**Status: superseded.** It is of code from before 0.7.0.

Many parts had changed at once, each tried against its own tests. An independent review then read every change to an
existing test, stand-in, excuse or limit, ran everything, and planted faults. [The first](a-review-of-the-tests.md) did the same.

## What had grown weaker

| Change | What it hid | Now |
|---|---|---|
| The test of an operator's 5% counted the reserve's hosts too | In 40 draws, a large operator had up to 6.2% of the hosts at work | The draw caps those as well, and the test checks both |
| A stand-in that garbles now spoils a tag, not a token | Seven tests had stopped seeing wrong tokens. With one, the gateway's challenge does not wait for the tick | Three take both lies. A new one shows that this moment is the host's own, whenever its asker beats. Three are about what only an asker can see |
| Tests took a pair's round trip from the gateway's own guess at its pace | A guess that was too low passed | The tests spell the margin out |
| One worker ran at `nice` 19 | Where another program kept both cores busy, it got 3% of one. Tests of 20 core-seconds would pass the limit of 600 s | At 10 it gets 19% |

The engine's budget rose from 62 MB to 68, the price of 11 exchanges a token. That is a decision, and the limit on exchanges
fell from 16 to 11.05 with it. Two excuses were removed, which is stricter. Six faults planted against the other changed tests were all caught.

## Faults planted in the new code

Of 36, the tests of the part concerned caught 19. Each of the other 17 now has a test. The worst: a newcomer could pass for a
takeover, a restarting gateway could end every gateway's lease, and a clerk could drop the count of earlier attempts.
All were gaps in the tests: the code was right.

## What failed

- One new test failed one run in 25. It expected a moved answer on a proven pair. In 24 of 1,200 moves every such crew shared a machine with
  the slow one, which rightly counts for more. The test now says so.
- On two cores, on a busy machine, the suite took 18 minutes and six tests failed, all for one reason. Fifty questions at once starved
  eight volunteers, every pair was shunned, and the idle network then refused everyone. Beside two busy loops, the code from before
  these changes fell silent too, so the cliff was not new. [A pair that has finished an answer since](../decisions/a-last-resort.md) now takes newcomers, if no other can.
  Beside four busy loops the fifty themselves fail, in the old code and the new.

On 32 cores the whole suite passed three times, as changes came in. 1,600 fresh schedules of the simulation broke no promise, beyond the known gaps.
The suite has not been run on two cores since that cure.
