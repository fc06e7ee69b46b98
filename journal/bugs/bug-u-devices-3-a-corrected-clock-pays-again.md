# U-devices-3: a corrected clock still makes a question pay again

**Status: fixed.**

**Found by** an independent test of 5daa205b. It is T-record-11, which the known issues call fixed.

**Promise.** Each request is charged at most once (B9), and goes on with its credit for an hour (D5).

**Steps.** The device's clock is two hours slow. An accepted answer stops, with exit 1. The clock is put right, and 12 s later the same is asked again. Both tries are accepted, and two tokens have left the wallet.

**Repeats.** `journal/finds/devices/u-devices-3_a_corrected_clock_pays_again.py` showed it in 2 of 2 runs. With the clock left slow, one token was used.

**Cause.** `Client.ask` and `Client._put_down` in `client/client.py` give `Unanswered` the time by `time.time`, which can be set.

**Fix and test.** See [T-record-11](bug-t-record-11-a-corrected-clock-charged-twice.md).
