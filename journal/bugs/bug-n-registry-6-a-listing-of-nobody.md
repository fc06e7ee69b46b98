# N-registry-6: volunteers that came back waited for a listing of nobody

**Status: partly fixed.**

**Found by** `test_a_stallers_pair_gets_no_more_work_from_clients_that_keep_their_roster[8]`, on a crowded machine.

**Showed.** All eight volunteers paused for 8 s. The next epoch came 17 s after their removal and listed none of them. A full one came 10 s later, and four asks were refused.

**Cause.** Their absence made a new draw due at once, so the votes were cast without them. They then waited for two agreements in a row, each of which took 6 to 16 s under that load.

**Fix.** An epoch is not ended early for a listing that could have no committee and would take in no service and no newcomer, unless two groups' judges are lost.

**Cost.** While too few volunteers are left, a new key that waits for a departed machine's place in a full invitation may wait until the draw runs out.

**Not fixed.** Since [U-books-2](bug-u-books-2-a-few-volunteers-could-hide.md), that holds only once the roster has no committee. So `test_but_not_for_those_that_are_gone_and_have_yet_to_be_removed` is expected to fail. One agreement is still needed. In three runs at a load of about 145 on 32 cores, no listing after the pause was empty, but one run had one ask refused, because no committee was free while the waiting asks were worked off.

**Test.** `test_no_listing_is_begun_while_too_few_volunteers_are_back`, in `tests/registry/test_timetable.py`.
