# V-operators-2, V-leads-4, V-leads-5, V-leads-6, W-operators-2, W-operators-6: a slip in a restore hid every disk, or gave up the live ledger

**Status: fixed.**

**Found by** an independent test of f22a852b.

| The slip | What it did | The fix |
|---|---|---|
| The seats skip a bundle (V-operators-2) | The second try marked all seven disks as superseded | Only a seat that founded a ledger, and lost that disk, marks its earlier ones. `accept` says when a seat founds nothing |
| `new-ledger` is repeated (V-leads-6) | It raised the ledger's number, so no seat founded | A repeat keeps the number and the authority. A seat founds after any bundle that gave the ledger up |
| `salvage` comes before `accept` (V-leads-5) | It saved the ledger before last | The present disk comes first |
| A seat's folder is copied without its dates (W-operators-6) | The salvage took the ledger before last | Disks go by the time in their names |
| Five of ten seats take step 2, as the runbook said (W-operators-2) | No ledger started | `new-ledger` says how many must, and so does the runbook. The office cannot see who has; if too few did, it begins again, and nothing is lost |
| A suspended `restore` wakes (V-leads-4) | It made a second ledger, for which the seats gave up the first | Each command decides under a lock, and refuses if the ledger has changed since it began. A seat refuses a second ledger from one restore |

**One rule stands behind those.** A salvage reads every disk that the seat has, even one that an earlier release marked. Each that has something [which the first file does not hold](../decisions/merging-by-descent.md) gets a file of its own.

**Also.** Two `export`s, `accept`s or `salvage`s of one folder no longer run at once. A `ledger/disk` that is a mount point or a link is emptied in place, since it cannot be renamed; the test uses a link.

**Cost.** A salvage takes longer for each earlier disk. A seat that has a ledger must be stopped for it, as one that was never restored had to be.

**Tests.** `tests/ledger/test_slips_in_a_restore.py`, on real seats.

**The first scripts** pass, but those of the two W finds were not run. The controls were not run again.
