# Checking four redesigns from outside

**Status: superseded.** It is of code from before 0.7.0.

[One for one](../decisions/one-for-one.md), [lots](../decisions/one-check-for-a-lot.md), [fragments](../decisions/fragments.md) and [admission by the committee](../decisions/admission-by-the-committee.md) had merged, and their authors had changed the checkers and the tests themselves.
An independent review read those changes, and played the whole schedule with its faults, rates and seeds unchanged. [VERDICTS](../../docs/VERDICTS.md) has the findings.

## The two runs

9c6e8220 had its cores to itself. f109214c shared them with 10 to 19 runnable processes of the test suite for about two minutes, and its first ask came 7 s late. It was left to finish, since to stop a run that is going badly is to repeat it.

| Asked in | 9c6e8220: answered, refused, failed | f109214c |
|---|---|---|
| `crashes`, the first 150 s | 464, 1, 0 | 358, 73, 8 |
| the rest of it | 558, 578, 7 | 624, 494, 10 |
| `clocks-and-disks` | 398, 7, 0 | 381, 13, 0 |
| `liars` | 302, 0, 0 | 317, 0, 0 |
| `upgrade` | 335, 171, 4 | 345, 161, 1 |
| `meddlers` | 278, 54, 7 | 284, 56, 0 |
| All | 2,335, 811, 18 | 2,309, 797, 19 |

These failures include thieves', second tries and undecided asks. Of accepted first tries, 4 and 10 failed.

- **Cheaters go sooner.** The last work of a signing liar came 3.4 s after its first lie at worst, against 17 s. Liars that never sign took 2.6 s, against 1.8 s.
- **Five long answers ran out of time.** The four that were traced each lost two to four committees, one gateway to a kill, and then both to pauses. One lacked 2 of its 279 tokens, which its thawed gateway had just finished.
- **O7 and O8 are as they were.** A ticket 0 that is in doubt, or is a second half, stays a newcomer, and gets 45 s. One second opinion gave up 0.8 s after that ticket had been saved, when its other half still had 47 s.
- **Lots enlarge the unpaid output.** After a change of committee or gateway, one or two lots can still come from the old attempt. The next ticket has taken their pay.
- **Only two token keys were used, not three.** The second came 60 s later than before, after an issuer had died three times of a full disk. So this run tried one change of key less.

The attack `complaints` had been rewritten, so it was tried alone at 7caec850, with 28 volunteers and one ask a second. The ledger took 252 made-up complaints, no roster suspended anyone, and all 84 asks were served.
That run was stopped before the accounts were added up, and was not judged. The other attacks were not played.

## What the checkers had come to excuse

| Checker | It passed | Now |
|---|---|---|
| The outside check | a liar that never signs, if its victim was in another quarrel | a finding, with that cause named. Neither run has one |
| Trials and the simulator | any host's lie, for good, if one of its dealers was evicted just then | only where the rule voids that quarrel: two such dealers, or a second failed check |
| The same | a suspension at any time after a rest, even one that a verdict had ended | only within 30 s of its end |
| The same | the rest of D9, including a signed lie to a partner who is then evicted | **still passed**, or trials with random cheaters would fail by chance. A report's `work_after_lying_s` excuses nothing |
| The same | a group that falls once it has spent a median group's seats, where among few groups the cap is about twice that | **still passed** |

## What the tests had lost

- **N-registry-4's case had been made to pass,** by adding a machine that shows the first roster. The case without one is an expected failure again.
- **Two tests of the caps** had gone with the old rule, though a coalition must still gain no seats by quarrels. Both pass under the new one.
- **Four cases that passed are now expected failures of D9.** They were marked honestly, but the new rule frees cheaters whom the old one held.
- **The budget for moves went with its test.** With five of twelve pairs slow, all 21 of their answers now move, where at most 8 might. All finish, but each move shows a question to a further committee.
- **Setting aside went with its tests.** With a tenth of the processor left for good, no test now asks that any answer under way finish.
- Four changes follow from the rules: two votes list a mirror, a false accuser costs a pair, a silent pair closes only its own committees, and a machine that had a seat cannot be replaced at once.

`test_registries.py` is strict again, and the cases that `test_suspension.py` had lost are in `protocol/test_standing.py` and `protocol/test_any_order.py`. The changes to two fixtures, `BEYOND_THE_LOG` and `stock`, ease nothing.

Many of the new tests draw fresh keys. So 464 new or changed cases that start no network were each repeated for 3 s on a crowded machine, 40,340 runs in all, and none failed. Twelve of them were too slow to run twice.
