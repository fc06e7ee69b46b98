# U-devices-6: signing in again can forget a paid answer

**Status: fixed.**

**Found by** an independent test of 5daa205b.

**Promise.** A question that has left can be fetched within an hour, on the same credit (D5). The guide excepts only `stop`, a restart, and a move to another disk.

**Steps.** Press Ctrl-C in mid-answer. Sign in to the same folder again, with the same code in small letters, which is accepted. Ask the same again, with its seed. That uses a second credit, and nothing has said so.

**Repeats.** `journal/finds/devices/u-devices-6_signing_in_again_forgets_a_paid_answer.py` showed it in 2 of 2 runs that could tell. With the code spelt as before, one credit was used.

**Cause.** `sign_in` in `ops/sign_in.py` stops the agent, whatever it holds, unless the code's raw text and the configuration are unchanged. By reading, a code that replaces a revoked one does the same.

**Fix and test.** As for [U-devices-7](bug-u-devices-7-a-new-code-forgets-a-paid-answer.md). A first fix only compared codes as issuers do, which left that one.
