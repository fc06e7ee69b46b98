# O3: the processor limit charged old time as new debt

**Status: fixed.**

**Found by** the outside check at 58be72e.

**How it showed.** After each power cut, over 100 restarted hosts that lent less than a core called their own partners silent. By a unit test, a dealer that had idled for an hour would rest 72 s before its first chunk.

**Cause.** The meter is read only when there is work. All the processor time since the last reading was then charged from that moment on, although the time in which it was spent had already paid for it.

**Fix.** A reading is set against the time that it covers. What is left is capped at one second, a third of what counts as silence (`volunteer/limits.py`). An idle hour still buys no burst.

**Tests.** The first two of `tests/bugs/outside/test_lent_cores.py`, and the last two of `tests/volunteer/test_limits.py`.

**Cost.** A single computation that would need over a second of rest is partly forgiven, such as preparing the model at a start. At `--cores 0.25` that is one of over 0.4 s.

**An independent review** read the fix, and found no hole. It ran no new attack on it.
