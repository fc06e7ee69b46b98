# U-office-3: a second write-off takes back the first

**Status: fixed.**

**Found by** an independent test of 5daa205b.

The runbook has the survivors run `write-off`, "naming one or both". After a total stop, replicas 3 and 4 stayed away. All three survivors wrote off 3. The log then awaited only 4, so they wrote that off.
Each command said "Noted". The ledger stayed down, and the log awaited 3 again. Nothing is lost, and one command that names both ends it.

`journal/finds/office/written_off_in_turn.py` shows it on the real programs. Its `--control` names both at once.

**Cause.** `ledger/founding.py` replaces the saved set, where it should add to it or say what it takes back.

**Fix.** A write-off adds to the earlier ones, unless together they are too many. The command says which are in force.

**Test.** `tests/ops/test_second_commands.py` has the independent test's own.
