# U-office-7: `status` says that a frozen volunteer is serving

**Status: fixed.**

**Found by** an independent test of 5daa205b.

`status` is to exit with 0 only if all is well. A volunteer was stopped by a signal, as Ctrl-Z would, and the registries took it off the roster. Its own status still said "Serving", and exited with 0.

`journal/finds/office/thefts_and_joins.py 7` shows it on the real programs. Its `--control` kills the volunteer.

**Cause.** `ops/status.py` asks only whether the folder is locked, and believes the last headline that was saved, however old.

**Fix.** A volunteer saves its headline every 5 s, and `status` believes none that is 20 s old.

**Test.** `tests/ops/test_second_commands.py` has the independent test's own.
