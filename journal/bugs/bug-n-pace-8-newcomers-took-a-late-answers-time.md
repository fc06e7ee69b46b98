# N-pace-8: newcomers took the time that an outage had left to accepted answers

**Status: fixed, but for a gap.**

**Found by** tracing the 13 accepted asks that failed in [a run of the whole schedule](../runs/the-records-of-0-6-0.md).

**How it showed.** Each had lost about 40 s to two outages. While they raced their deadlines, the gateway started 46 first attempts.

**Cause.** D40 admits a newcomer only if every other answer of its pair stays in time. `gateway/admission.py` gave each of those the newcomer's 88 s, though one that has met a fault may have 10.

**Fix.** A host takes no newcomer while it has an answer that could meet its own deadline, but not beside one more. An answer that would be late even alone bars nobody.

**Test.** `test_newcomers_do_not_take_the_time_that_an_outage_has_left_to_accepted_answers`, in `tests/gateway/test_surge.py`. Without the fix, all of its eight answers fail.

**What was tried.** These are sums of five rehearsals on a made-up clock. Sixteen volunteers share a processor of 600 tokens a second, two to four people ask each second, and the gateway is away for 35 to 55 s.

| Rule | Answered | Refused | Accepted and failed |
|---|---|---|---|
| The old one | 685 | 853 | 167 |
| Count only the output that is left | 661 | 955 | 89 |
| And 4 s more | 645 | 976 | 84 |
| **And the time to read the prompts** | 649 | 980 | 76 |
| Nobody asks after the outage begins | | | 53 |

**Cost.** In those rehearsals 5% fewer were answered at their first try. The deadline is the client's word, so a changed one can close its own pair to newcomers while its answer runs. By reading, a very long retry could do that before.

**What is left.** Newcomers that reach a gateway before the retries do are still admitted, [unless it has just restarted](bug-n-pace-9-newcomers-fill-a-restarted-gateway.md). A standby cannot tell that another has died, and `test_nor_do_those_that_reach_a_standby_before_the_retries` is expected to fail. And hosts share their time equally, so a retry with a minute left slows one with ten seconds.

**Narrowed in 0.7.0.** Committees work on for a dead gateway, and every advert counts that work, so a standby sees it. The gap stays if [they lose their work too](../runs/tests-that-adoption-made-easier.md).
