# U-turns-4: an inherited question lost its credit in a long queue

**Status: fixed.**

**Found by** an independent test of 31661d6e, as a lead.

**How it showed.** On a made-up clock, an agent inherited a paid question, which was asked again behind 60 others. It left over an hour later, and paid again. It was not run on real processes.

**Cause.** Its keepsake was renewed once, as the ask began. The agent's own questions were already held for as long as an ask waits, but their keepsakes lapsed too, so a kill then lost them.

**Fix.** Any keepsake is renewed for as long as an ask waits for it, and its hour begins when that ask ends (`Keepsakes.awaiting`).

**Tests.** The first two in `tests/client/test_keepsakes.py` fail without it.

**Cost.** One write to the keyring a minute, for each such ask.
