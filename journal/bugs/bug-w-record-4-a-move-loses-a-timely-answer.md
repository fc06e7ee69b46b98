# W-record-4: a move loses an answer that would have been in time

**Status: open.**

**Found by** an independent test of 2798c002.

**How it shows.** 16 volunteers lend 3 Mbit/s each, and 12 to 18 people ask for 1,023 tokens in parts. With no fault, accepted asks failed in 4 of 5 runs. Each had been moved one to three times.

**Likely cause.** `_gains` in `gateway/admission.py` moves an answer that would miss the aim of 60 s. Its forecast takes the next committee's lines to be free. There a move took 9 to 15 s to its first token, and slowed that committee's other answers, which then moved too. No run had moves switched off.

**Not tried yet.** Add what the next committee's lines owe (`Volunteer.line_s`) to the cost of a move, and to the slack that it needs.

**Test.** `tests/gateway/test_sound_work.py`, expected to fail. It shows that cause on the paper gateway, with a start of 20 s that nobody advertises.
