# N-check-7: a client can wait 133 s, where 88 were promised

**Status: fixed.**

**Found by** an independent review of the checkers.

**Showed.** An independent review of the checkers found that the outside check no longer asked for an end within 90 s of sending. The promise D37 says that a client gives up after 88 s, and its record is "end minus sending".

**Cause.** [The fix of O4](bug-o4-the-deadline-starts-too-soon.md) gives an ask 45 s in which to be accepted, and its 88 s after that.

**Test.** `test_a_client_gives_up_88_seconds_after_it_asked`, in `tests/bugs/outside/test_costs_of_fixes.py`, is expected to fail. The outside check has its rule `waiting` back, and now also judges the 25 s of an ask that sealed nothing. Both have planted faults.

**Not fixed, since no rule keeps both.** An ask that is accepted `a` seconds after it was sent must not be given up before `a + 88` by O4, and must be by 88, or 90 with a late poll, by D37. So `a` may be at most 2 s.
But acceptance takes an ask, a submission, a batch and a write. Of 6,629 honest asks that the outside check saw accepted, none took 2 s or less: the median was 3.5 s, and 629 took over 10 s. To refuse those that come late, even for free, would refuse them all.

**Tried.** The Python client counted from sending again, and told gateways truly what was left, so that they would admit only what fits. This bug's test passed, and both of O4's failed: one answer was given up 65 s after its acceptance, and the other 45 s after, with 278 output tokens of 300. It was undone.
In those records 55 honest asks ended over 90 s after they were sent. That rule would have failed the 17 of them that were answered, to tell the other 38 of their failure up to about 6 s sooner. O4 is the worse bug.

**In the outside check,** 22 asks of the whole schedule at c2b7ba7 ended over 90 s after they were sent, and 14 of those were answered.

**An independent review** checked the argument on paper. It holds for any ask that is accepted late and needs its whole time. To give up at 88 s only while no output is coming would fail answers that are between two attempts, and still not keep D37.

**Narrowed in protocol 7.** [The offer is now the acceptance](../decisions/the-offer-is-the-acceptance.md), so the 88 s usually start with the first reply. This bug's test, now in `tests/gateway/test_one_token.py`, passes. One of O4's could not, and was replaced: an outage of the ledger after the offer now uses the answer's time.
**Still open:** an offer may take up to 25 s, so a first try can last 114 s, and a later try 134 s. `test_so_does_one_that_had_to_wait_for_its_offer` is expected to fail, by the argument above.

**Fixed** by [one deadline](../decisions/admitting-once.md), from the first poll. That now costs far less than when it was tried, since a free question waits 25 s at most, and is admitted only if it fits what is left.
The expected failure passes. O4's test of 90 s from the acceptance was replaced by two in `tests/gateway/test_lost_answers.py`: a request that waited gets all the rest of its time, and is refused for free if that would not do.
