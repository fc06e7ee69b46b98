# T-record-11: putting the asker's clock right charged a question again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A clock that was two hours slow was corrected between two tries, 12 s apart. There were two charges.

**Cause.** The hour for which a paid question is kept ran on Unix time.

**Fix.** 006a8ed0 counts the hour on a clock that cannot be set, and the finder's script then passed once.

**It came back.** Undoing 7d611b12 put `client/client.py` back on Unix time, while the agent kept the other clock. So the agent also never forgot a paused question, and never went offline after one. Two independent tests of 5daa205b noticed. Both use `clock.now_s` again.

**Tests.** `test_after_the_clock_was_put_forward` and `test_a_paid_question_is_forgotten_after_its_hour_by_the_agents_clock`, in `tests/client/test_second_try.py`.
