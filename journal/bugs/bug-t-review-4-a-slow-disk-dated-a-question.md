# T-review-4: on a slow disk, a late poll showed a relay when a question set off

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** The wallet was written on the loop that sends the polls.

**Fix.** `client/purse.py` touches the file only from other threads.

**Test.** `test_a_slow_disk_stops_no_other_task_and_a_cancelled_take_loses_nothing`, in `tests/client/test_wallet_keeps_its_tokens.py`.
