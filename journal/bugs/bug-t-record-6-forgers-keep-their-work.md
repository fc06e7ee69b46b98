# T-record-6: forgers that only a person's device catches keep getting work

**Status: open.**

**Found by** an independent test of b2b8c582.

**How it showed.** Forgers that only a person's device catches keep getting work. It was also found as K-30.

**Cause.** The device tells nobody, since the proof would open its question. Only canaries convict.

**Why the device's word cannot be enough.** The output is masked, and the checks pass. So to everyone but the device and the forgers, a forged attempt looks like an honest one whose device lies. A client has no seat to lose, and may name any committee.

**Three tries,** as patches on the real cores of the client and the gateway, among 40 stand-in volunteers (the script (`journal/finds/keys/a_device_tells_of_forgers.py` at f22a852b)):

| The device | The forgers | Why it was not kept |
|---|---|---|
| exposes its question, as a canary does | are prosecuted | Each of three judges read the question alone |
| says so, and the gateway avoids the committee | are out at that gateway | With 10 credits, a lying client put out 20 honest machines of the 40 |
| follows with a canary of its own, to the same committee | are prosecuted if they forge again | Those who forge once in each committee went free, and a question returns to no committee that has forged anyway |

**Not tried.** The device could prove in zero knowledge that the output was wrong, or work out each view and show it to that view's panel. Either takes megabytes, or more computing than a phone has, and its polls would mark the asker.

**Open.** The forgery gives no wrong answer, and costs the asker one retry. `test_forgers_that_a_persons_device_catches_are_put_out`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows it.
