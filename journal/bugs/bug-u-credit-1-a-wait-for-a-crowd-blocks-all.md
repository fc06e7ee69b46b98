# U-credit-1: a question that waits for a crowd blocks the folder's others

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** A question waits for up to three minutes, and its asker is told for how long. `--patience-s` bounds the wait for a crowd.

**Steps.** Ask with `--min-crowd 50 --patience-s 3600`. Then ask a plain question, and one with `--min-crowd 50 --patience-s 5`. Both still wait after 270 s. The plain one was told 54 s in one run and 111 s in the other; the second was told of no wait. The script is `finds/credit/u-credit-1_a_wait_for_a_crowd_blocks_all.py`.

**Repeats.** 2 of 2. Without the first question both end in time, as they do beside it with 0.5.0's client. So 7d611b12 brought it.

**Cause.** `client/departure.py` holds `Sessions.queue` while the crowd is lacking. Those who wait for that lock have no time limit, and hear no `Queued`.

**Fix.** 7d611b12, which caused it, was undone before any release.
