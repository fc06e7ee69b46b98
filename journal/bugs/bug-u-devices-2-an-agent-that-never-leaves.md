# U-devices-2: after one paused answer, the agent stays online and keeps the question

**Status: fixed.**

**Found by** an independent test of 5daa205b.

**Promise.** The agent stays for about an hour after its last use (D61), and keeps a paid question for an hour (D5).

**Steps.** Pause the agent for 91 s in mid-answer, so that `ask` exits with 1. Ask nothing more. Then put the device's Unix time and boot clock on by 30 days, as a sleep does. The agent still runs, and the question's words are in its memory.

**Repeats.** `journal/finds/devices/u-devices-2_an_agent_never_goes_offline.py` showed it in 2 of 2 runs. With no paused answer the agent had gone.

**Cause.** `Client._put_down` in `client/client.py` dates the question by `time.time`. `Agent._forget_old` in `client/agent.py` expires it by `clock.now_s`, which counts from the device's start and is 57 years behind. So `holds_credit` stays true until another question is asked.

**Fix and test.** See [T-record-11](bug-t-record-11-a-corrected-clock-charged-twice.md).
