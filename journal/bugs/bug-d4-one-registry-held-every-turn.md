# D4: one registry shielded every cheater

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** One registry wrote one key to the ledger for each pair, every 10 s, and no honest registry passed any conflict on.

**Cause.** That key held the pair's turn to be heard. It was unsigned, any registry could write it, and the others believed it.

**Fix.** The ledger no longer carries turns or conflicts. Each registry passes a host's first conflict on by itself, and members act on a majority's word ([D2](bug-d2-a-view-for-nothing.md)).

**Test.** `bugs/disputes/test_escapes.py::test_one_registry_cannot_stop_every_conflict_by_writing_to_the_ledger`.

**Cost.** None beyond D2's.
