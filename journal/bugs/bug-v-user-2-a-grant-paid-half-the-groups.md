# V-user-2, V-leads-7, V-operators-6: a grant or a take-back happened in part, twice, or to a removed group

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A grant to each group was refused after it had paid six. A take-back under a used reference took nothing, and reported success. A repeated take-back took later credit from the groups that had had none. A removed group was granted credit, and failed the status when it had none.

**Cause.** A command was many writes, and only a write that moved credit left a record. "Each" meant every account.

**Fix.** A command is one transaction (`ledger/grants.py`). It also writes its *order*, by which a repeat is known, and another amount refused. The office's folder keeps it as one file, so a restore too repeats all of it or none. A removed group gets no grant, and the status passes over it. A take-back still reaches it.

**Cost.** One more row for each command. `federation/each` reaches 1,023 groups at most.

**Tests.** `tests/ledger/test_grants.py`, and the model.

**The first scripts** pass. Their controls were not run again.
