# U-devices-7: signing in with a new code forgets a paid answer

**Status: fixed.**

**Found by** an independent test of 881492d3. It is what the fix of U-devices-6 leaves.

**Promise.** A question that has left can be fetched within an hour, on the same credit (D5). The guide excepts only `stop`, a restart, and a move to another disk.

**Steps.** Press Ctrl-C in mid-answer. Sign in to the same folder with another code. Ask the same again, with its seed. That uses a second credit, and nothing has said so.

**Repeats.** `journal/finds/devices/u-devices-6_signing_in_again_forgets_a_paid_answer.py --new-code` showed it in 2 of 2 runs. With the same code, one credit was used.

**Cause.** An agent reads the code only as it starts, so `sign_in` in `ops/sign_in.py` stops it, whatever it holds.

**Fix.** The agent reads its folder's code before each draw, so no code makes `sign-in` stop it.

**Tests.** `tests/client/test_new_code.py` and `tests/bugs/test_found_in_devices.py`.

**Since then.** `sign-in` still stopped an agent that had not followed the latest amendment. That was [U-waits-1](bug-u-waits-1-signing-in-after-an-amendment-pays-again.md), which is fixed.
