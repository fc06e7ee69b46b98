# U-office-6: a `join` that is refused has replaced the running machine's credential

**Status: fixed.**

**Found by** an independent test of 5daa205b.

`join` was given another invitation, and the folder of a volunteer that was running. It ended with "something is already running", and exit 2. But the folder's credential was gone: at its next start, that machine joined under the other name.

`journal/finds/office/thefts_and_joins.py 6` shows it on the real programs. Its `--control` has no second `join`.

**Cause.** `ops/commands/machine.py` has the configuration, the credential and the settings written before it claims the folder.

**Fix.** `join` changes nothing in a folder in which something runs.

**Test.** `tests/ops/test_second_commands.py` has the independent test's own.
