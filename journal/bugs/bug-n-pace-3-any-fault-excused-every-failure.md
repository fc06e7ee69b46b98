# N-pace-3: the simulator let any fault excuse every failure (partly fixed)

**Status: partly fixed.**

**Found by** an independent review of the gateway at 58be72e.

**Showed.** An independent review found 138 failures among 6,650 asks in 2,000 seeds that had all passed. One fault, however slight, excused them, and without one a long answer was excused as too long.

**Cause.** The checker asked whether anything had gone wrong, and not whether an answer was still possible.

**Fix.** `blindpair_lab/simulation/chances.py` works out from the faults for how long each failed ask had a way to an answer ([the rule](../../docs/TESTING.md#the-simulator)). Both excuses are gone.
Schedules of long answers gain one short ask, without which [none would now be admitted](bug-h7-long-answers-on-a-guess.md).
The outside check excused nothing, not even 80 s without a gateway. It now reckons in the same way, from the nodes, faults and cuts in its record.

**Test.** `test_an_ask_may_fail_only_if_it_had_no_way_for_long_enough`, in `tests/lab/test_simulation.py`, and its twin in `tests/tools/test_outside_check.py`. On the gateway of 112b46f, the new rule fails seeds 43, 70, 230 and 385 of the first 400, all by H7.

**Result.** At a96863d, 4 of the seeds 610001 to 613000 fail. Of their 10,197 asks, 5,738 were answered, 3,488 refused and 222 failed, of which 23 are O7 and 4 are [N-pace-4](bug-n-pace-4-one-machine-in-all-three.md). The rest hung up.

| Seed | What broke | Since |
|---|---|---|
| 612493 | 400 tokens were admitted on the pace of one answer of 16 | [Fixed](bug-h7-long-answers-on-a-guess.md). Of 241 new seeds with long answers, none fails |
| 610324, 612359 | The ledger saved a first debit and lost its replies, and the record closed late | The checker now counts [from acceptance](bug-n-meter-1-a-late-second-try.md) |
| 611757 | A host's first conflict lost its witness, and its second was not heard. It was suspended after 20 s, and never evicted | The checker now [takes a suspension](bug-d2-a-view-for-nothing.md) there. The system is unchanged |

**What it still lets pass,** by an independent review:

- Any failure of an ask whose token is being spent twice at once.
- Any failure from the moment that the gateways or relays meddle, or the clients frame, since then all of that role do. Likewise while the gateways abort.
- A failure for want of four volunteers, even if suspensions of honest ones caused that.
- Any slowness, even of 0.1 s, counts as an outage. A fault at any gateway or relay costs 15 s, even at one that was not in use. So one blip excuses an answer that needs over 75 s.
- The pace is the run's own, so where output came only between retries, an ask seems to have needed more time.
- O7 and N-pace-4, which are only counted. O7 is allowed only if a gateway, relay, client or the ledger had a fault while an undecided ask was out, and that ask had no way again for 6 s.
- Every refusal. Only the tally of the whole run shows a network that refuses too much.

`test_nothing_else_excuses_an_ask_that_went_unanswered` has an expected failure for each of these, but for the pace, for O7 and N-pace-4, which have their own, and for a role whose every machine lies, which leaves no way.

In some 750 seeds, 50 asks failed. For 24 there was no way at the deadline, or too little even with no allowance, and 19 spent a token twice. Three met a whole role of liars, two were O7, and one needed the 15 s.
The last, in seed 740294, failed the run. It is N-pace-4, which the checker recognises only if the ask was still going round its committees in its last 15 s.
For a while it excused any ask whose last three committees each had some faulty machine. An independent review restored the narrower rule, and found the allowance for 760557, below, to be sound.

At bce3551, seeds 1 to 200 pass, and one of 760001 to 760600 fails. In 760557 a gateway was cut from the ledger as its first debit was saved, and the record was reported as never closed. The checker was wrong, as in 610324: a record stays open until its client's deadline, which starts at acceptance. It now allows for a reply that is lost at the gateway's end too, and with that alone the seed passes at bce3551.

**Narrowed in 0.8.0.** A relay or a client that is slow by 0.1 s is no longer an outage. A refusal is a violation if it met an idle network: a usual length, no earlier ask, and no fault so far. Two of the three expected failures now pass. Any other refusal is still unjudged, since that needs a model of the network's room. A token that is spent twice at once still excuses its failure.

**Cost.** None in the system.
