# T-operators-13: the repair for a lost server failed for a group that had taken a role since its copy

**Status: fixed, but for a gap.**

**Found by** an independent test of b2b8c582.

**How it showed.** `group accept` refused the bundle, and nothing said what to do.

**Cause.** The new role's private key is not in the copy, and is nowhere else. It has to be made and certified again.

**Fix.** The refusal gives the very command that does so, and the guides have the step. This makes the repair work, and does not spare it. Deriving roles' keys from the group's would, but not for any key that 0.4.0 or 0.5.0 made, so it was not built.

**Test.** `test_a_copy_from_before_a_new_role_is_told_how_to_get_it_back`, in `tests/ops/test_old_files.py`, runs the command that it is given.

**Cost.** None.

**Its expected failure** is in `tests/bugs/test_open_operators.py`.
