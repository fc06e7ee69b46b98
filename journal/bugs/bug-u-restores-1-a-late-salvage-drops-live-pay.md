# U-restores-1: a late salvage drops the live ledger's draws and pay

**Status: fixed, but for a gap.**

**Found by** an independent test of ab1398f9.

The runbook says that a restore keeps all that the backup holds, and that a disk which turns up later is salvaged, and restored together with a new backup.
A ledger was restored from a backup of 0.5.0, and a member drew 16 tokens and was answered. Then came a new backup, and a restore of it with a salvage of the first ledger, which had a large grant.
The command succeeded. The group's draws went from 32 back to 16, and each volunteer's pay from 32 to 16. In the control, the first backup is written by the new code.

`journal/finds/restores/after_a_restore.py 1` shows it on the real programs. It showed in the one run that there was time for. It did not in one run with `--control`.

**Cause.** `ledger/restoring.py` took draws and tokens only from copies with the same totals as the furthest, and passed over the others in silence.

**Narrowed** in aeb22510: such a merge is refused, so the live ledger's data stays. `tests/ledger/test_backup.py` has the test.
What only the late disk holds is still lost then, since the two cannot be merged.

**That case is now merged.** A ledger that is filled from mere totals notes them in its name. While its totals are still those, all its records are its own. A salvage of the first ledger that reaches those totals then takes their place, and the later records are added to it.
`test_a_late_salvage_is_merged_with_a_ledger_that_began_from_mere_totals` has either ledger go further. It costs some bytes in one key.

**Still open,** as that test's expected failure: the later ledger has folded since. Totals do not say which records they hold, so a merge might pay twice.

**Narrowed again in 0.7.0.** The usual case needs no list of records. A key takes no draw or charge for a month before its fold, so two ledgers that parted in that month hold the same under it. A restore now adds up the unfolded one's records on paper. If the sums meet the other's totals, it keeps one version of that key, and merges all the later ones. The ledger that has folded leads, since its groups may have drawn what came back. `tests/ledger/test_returns.py` has either ledger stop at each write of its fold.

**What remains** is two ledgers that differ under a folded key, as in the expected failure. From those two files no exact merge exists. Say that the late disk has records `a` and `b`, of one committee, and the totals hold two of that committee's. They may be `a` and `b`, or `a` and a later `c`. Both histories leave the same files, and the right counts are two and three. A merge that was also given the common backup could do better, and was not built.

**That merge is now built.** The office keeps the rows that it last restored. If the late disk has folded just what those had, then its records that they lack are in nobody's totals. They are added, and their key is folded again. The live ledger may already have returned their credit, so they also count towards `excess`. `test_a_late_salvage_is_merged_though_it_differs_under_a_key_that_was_folded` stops the live ledger's fold after each write. A later ticket of a token that the live ledger has folded is still lost.

**What remains** is a late disk that has itself folded since the backup, and the expected failure's case, where the live ledger began from mere totals.

**Both are now merged,** by `ledger/parting.py`. The records need not be told apart, since both ledgers began with the rows that the office kept. What the other has beyond those is added as sums: draws by group, pay by machine, and charges. Keys that neither has begun to fold are still joined by name, so their tokens stay spent.
A token that was spent in both ledgers counts twice, and so does a draw that was repeated in both. Two committees did work for the first, and the second comes back as unspent credit. A disk that was merged before has less than the new start, and is refused.
`test_a_late_salvage_is_merged_though_both_ledgers_have_folded_since` stops either fold after each write.

**Stubs under a live key are now merged too,** and a disk that was merged before adds nothing: see [merging by descent](../decisions/merging-by-descent.md). `test_so_is_one_that_has_made_stubs_under_a_live_key` passes.

**Stubs that both ledgers have made** are the usual case in a crowded ledger, since gateways send the new one all that the old one had. If either has every ticket of the other's new stubs, it needs none of the other's totals, and takes the rest by name (`ledger/absorbing.py`, `test_stubs_that_both_have_made_count_once_if_one_has_all_the_others`).

**A lost start** can be put back: each replica's group was sent it, as `new-ledger/restored`.

**What remains has a proof.** If no copy of the start is left, the two histories above leave the same files. So do two in which both ledgers have folded one ticket, and each also another: nothing says whom the shared one paid (`test_no_merge_could_tell_whom_the_ticket_that_both_have_paid`). That takes a lost gateway as well, or two folds of a whole key. Both are refused, with the files' names.

Only a fuller stub could tell, at 128 more bytes for its committee. A running sum of the pay that came back by receipt was weighed too. But an answer that goes on after the restore adds a new ticket to such a record, so the sum would not be the old ledger's.
