# U-devices-1: a question waits for as long as the laptop has ever slept

**Status: fixed.**

**Found by** an independent test of 5daa205b.

**Promise.** A question waits for at most three minutes to be hidden (D62).

**Steps.** Take a device that has slept for eight hours since it was started. A time namespace gives its clocks. Sign in, and ask 17 questions in turn with the usual options. The 17th finds the wallet empty, and is told to wait for over 28,800 s. So is the next question, though the wallet is full again. The same happens at the first question after a group that had run out is granted more.

**Repeats.** `journal/finds/devices/u-devices-1_a_question_waits_as_long_as_the_laptop_ever_slept.py` showed it in 2 of 2 runs that could tell, once in each way. With no sleep, the question after the grant waited 3 s. The eight hours were not waited out.

**Cause.** `client/wallet.py` sets `held_back_until_s` by `clock.now_s`, which counts sleep. `_wait_until_hidden` and `_credits` in `client/client.py` compare it with `time.monotonic`, which does not. Machines that run tests never sleep, so the two agree there.

**Fix.** Every wait of a question goes by `clock.now_s` (`client/departure.py`). So do its deadlines, its tickets and its shortlist: an answer that a sleep has cut is paused, and does not go on just as the device wakes. Unix time is left only for what is signed, and the timers' clock for the polls' schedule. A browser has no such clock, so the page counts a sleep by Unix time as each try begins (`web/test/client.test.ts`).

**Test.** The last of `tests/client/test_leaving.py`.
