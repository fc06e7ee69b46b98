# N-check-7: a client can wait 133 s, where 88 were promised

**Showed.** An independent review of the checkers found that the outside check no longer asked for an end within 90 s of sending. The promise D37 says that a client gives up after 88 s, and its record is "end minus sending".

**Cause.** [The fix of O4](bug-o4-the-deadline-starts-too-soon.md) gives an ask 45 s in which to be accepted, and its 88 s after that.

**Test.** `test_a_client_gives_up_88_seconds_after_it_asked`, in `tests/bugs/outside/test_costs_of_fixes.py`, is expected to fail. The outside check has its rule `waiting` back, and now also judges the 25 s of an ask that sealed nothing. Both have planted faults.

**Not fixed.** O4 was worse: it failed accepted and paid answers. An ask that is charged as an outage ends cannot have both its 90 s and an end 88 s after it was sent.
The gateway could leave such an ask uncharged, if it no longer has the time. That needs a write to the ledger that can be called off, which O7 lacks too. It was not tried.

**In the outside check,** 22 asks of the whole schedule at c2b7ba7 ended over 90 s after they were sent, and 14 of those were answered.
