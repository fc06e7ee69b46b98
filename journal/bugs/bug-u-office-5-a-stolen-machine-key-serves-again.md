# U-office-5: a stolen machine's keys serve again under the new name

**Status: fixed.**

**Found by** an independent test of 5daa205b.

If a volunteer's folder is stolen, the runbook says to withdraw the name, and invite them under another. The volunteer joined with the new invitation in the same `--dir`, which no guide advises against.
The machine served again with the same key, which the thief holds, as they do its sealing key. No use of those keys was tried. `office payouts` also listed all of the machine's earlier pay under the new name.

`journal/finds/office/thefts_and_joins.py 5` shows it on the real programs. Its `--control` joins in a new folder.

**Cause.** `ops/volunteering.py` replaces the credential, and keeps the machine's keys. A withdrawal bars only the name.

**Fix.** A `join` under another name is refused, and asks for a new folder.

**Test.** `tests/ops/test_second_commands.py` has the independent test's own.
