# V-user-4: lowering the cap dropped the answer in hand

**Status: fixed.**

**Found by** an independent test of f22a852b.

A volunteer gave a cap below what it had used. `join` said that no work would be lost, but the machine halted at once, and the ask failed.

**Cause.** A machine halts when it passes its cap, and that test took the newest cap.

**Fix.** Work in hand finishes within the cap under which it was taken. The new cap stops new work at once.

**Cost.** For up to 95 s after a change, the machine may move data beyond the new cap, though never beyond the old.

**Test.** `test_work_in_hand_finishes_within_the_cap_under_which_it_was_taken`.

The first script, and its control, now pass.
