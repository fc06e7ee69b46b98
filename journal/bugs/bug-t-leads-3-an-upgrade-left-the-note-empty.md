# T-leads-3: after an upgrade from a 0.4.0 that was stopped as it started, one bad disk rewrote a balance

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Release 0.4.0 was stopped between resuming and its first commit, and upgraded. `own-since` stayed empty, with the effect of [T-ledger-2](bug-t-ledger-2-a-missing-note-meant-checked.md).

**Cause.** 0.4.0 empties the note at each resume, and the migration only renamed the folder.

**Fix.** The migration writes a record from what the folder proves. 0.4.0 noted its last commit, with a checksum, only while it served. If the log reaches back to that entry, the database counts as of it. A copy that 0.4.0 had pinned and not yet compared comes out unchecked. The data that 0.4.0 had set aside is kept until the first match, where it was deleted.

**Tests.** `test_a_folder_of_an_earlier_release_counts_only_on_proof`, in `tests/ledger/test_state.py`.

**Cost.** None for an ordinary upgrade.

**What a folder cannot show.** 0.4.0 let a recovery's helper serve from a copy that only the leader had matched. That looks like any other folder that it served from, and counts.
