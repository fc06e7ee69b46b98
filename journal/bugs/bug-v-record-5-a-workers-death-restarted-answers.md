# V-record-5: one worker's death restarted nearly every answer

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** One of a gateway's two workers was killed. The gateway cancelled every answer, and each took a second ticket. The whole gateway's death cost none.

**Cause.** It took each volunteer that was linked through that worker for a lost member.

**Fix.** Those attempts are cut off, and not cancelled. Their clients claim them, and the gateway adopts them as the links return. One link's reset is [R-4](bug-r-4-a-reset-link-restarts-sound-work.md).

**Cost.** Such an answer pauses until it is adopted. If a member died with the worker, its retry waits for the claim to fail.

**Test.** `tests/gateway/test_sound_work.py`.

**The first script** passes, with four answers on one ticket each, once it decodes only the tokens' rows. It could not decode another row that the ledger now holds.
