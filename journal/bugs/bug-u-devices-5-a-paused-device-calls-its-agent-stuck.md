# U-devices-5: after a pause, a sound agent is called stuck, and the advice costs a credit

**Status: fixed.**

**Found by** an independent test of 5daa205b, from an earlier test's lead.

**Promise.** An asker whose answer stops is told how long to wait, and can go on with the same credit (D5).

**Steps.** In mid-answer, stop every process of the device for 70 s, as a paused container does. Then `serve` says "the client's agent does not answer; end it with `blindpair stop`". The agent is sound, and holds the paid answer. Doing as told, and asking again, uses a second credit.

**Repeats.** `journal/finds/devices/u-devices-5_a_paused_device_calls_its_agent_stuck.py` showed it in 2 of 2 runs that could tell. After 40 s the answer went on, for one credit. `ask` said the same after each of four pauses of 21 minutes. By reading, a laptop's own sleep does not show it, since that stops the timers too.

**Cause.** `_read` in `client/endpoint.py` and `Line.read` in `client/line.py` wait once for 60 s, and count their own pause as the agent's silence.

**Fix.** Both count twelve short looks, so a pause of any length is one look.

**Test.** `tests/client/test_paused_caller.py`.
