# E-17: fault tests could be skipped in silence

**Status: fixed.**

**Found by** an independent review of f22a852b's checks.

**How it showed.** 78 tests skip without root, 20 without the kernel's keyring, 3 without `strace`, and the upgrades in a shallow clone. The summary gave only their number, so a run on such a machine passed with its hardest faults unplayed. One report had 35 skips, of which 21 were never traced.

**Fix.** Every run ends with each skipped test and its reason. `.ci/run` gives `--no-skips`, which fails any test that skips, unless it is for another processor or for `make thorough`. `make peers` installs `strace`, and CI installs PyTorch, without which no real checkpoint's folder was ever imported.

**Test.** `test_in_ci_a_test_that_cannot_run_fails_and_says_why`, in `tests/suite/test_runner.py`.
