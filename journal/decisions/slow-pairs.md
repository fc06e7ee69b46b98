# Admitting work to pairs that are slow

**Status: overturned.** See [one limit, and those who can still finish](one-limit.md).

On two cores that other programs were using, 24 of 27 accepted asks once failed. A gateway measured a pair's pace only
when an attempt ended, and forgot it after 30 s. A pair too slow to finish anything therefore looked fast, and was given
both newcomers and other pairs' retries.

We made the conditions repeatable: a two-core virtual machine, two busy loops beside the network, and 2 asks a second for
60 s. Each figure is one run. The original code was not run in this way, and other changes landed between the rows.

| The gateway | Seats | Accepted | Failed |
|---|---|---|---|
| measures running attempts, and allows for computing half as slow again | 6 | 29 | 4 |
| the same, allowing for twice as slow | 17 | 41 | 36 |
| **scales the measured pace by the load that the newcomer would make** | **6** | **26** | **0** |
| the same | 17 | 41 | 41 |

A fixed allowance fails because the measurement is of the past, when the pair had less to do. So a pace is now kept with
the load under which it was measured, and all of it but the round trips is taken to grow in proportion. That is too
gloomy, since a batch shares its overhead, and it errs toward refusing.

Measuring sooner mattered too. With one threshold for "measured" and "too slow", the first slow pair was judged before
the others had been measured, and its work was moved to them: 6 useless moves in a test of 40 asks. A pace now counts
after 3 s, and condemns after 5.

## Seats stay few, and short answers share them

No measurement helps with the first ten seconds or so, as the rows with 17 seats show. Until then only the lease limits
what is accepted. On quiet cores 17 seats are plainly better: 50 answers of 300 tokens at once all finished in 30 s, where
6 seats refused 26, and a steady overload gave 1.30 answers a second against 0.96. We kept 6, because a refusal costs a
person seconds, and a failure a minute and a half.

But a seat was sized for 300 tokens, and 50 people with short questions were being turned away from idle cores. Weighing
seats by length would have let in more requests than a volunteer's memory was sized for. So a lease may limit tokens as
well as seats, and the local network gives four times the seats with the same tokens. Two cores now answer 50 of 100
tokens at once in 13 to 15 s.

At first that would have let cover take four times its share, and no test noticed: it paces itself by the seats on the roster. The roster now
gives the number of usual answers.

## Honest dealers reported as silent

Busy cores had once made hosts report their dealers. In the starved runs with 6 seats, and in an overload of 32 volunteers
on 8 cores, no host reported anyone as silent, so we changed nothing. With 17 seats, the starved machine had two
volunteers struck off as gone.
