# U-turns-3: old unread answers left the keyring no room for a new token

**Status: fixed.**

**Found by** an independent test of 31661d6e.

**How it showed.** After about 19 hang-ups in an hour, a crash lost unsigned tokens again, as in U-tally-1.

**Cause.** That fix put every paid question first, lest a burst of refusals should push them out for good.

**Fix.** The latest go first, and one that has lost its room gets it back as soon as there is some.

**Test.** The third in `tests/client/test_turns.py`.
