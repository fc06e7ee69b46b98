# U-office-1: one flipped bit in one salvage doubles a draw, or voids every wallet

**Status: fixed, but for a gap.**

**Found by** an independent test of 5daa205b.

The runbook says that a restore keeps all that the backup holds, and that wallets stay good. It also sends operators to a restore just when databases are damaged.
Two bits were flipped in one stopped replica's database: one in the name of a draw, and one in the floor of the token keys. The four steps followed, with a fresh backup and all five salvages. Every command succeeded, and none warned.
The group's draws went from 58 to 60. The floor went from 1 to 3, which voided the member's wallet, so the next question drew again. With the bit in a grant's name, a grant of 1,000 became 2,000.

`journal/finds/office/salvage_of_bad_disks.py 1` shows the grant and the floor on the real programs. It did not with `--control`. The draw and the wallet were seen once, on a whole federation. [The counts of runs](../runs/finds-office.md) are with the scripts.

**Cause.** `ledger/salvage.py` checks only that the sums agree, which they still do. `ledger/restoring.py` then takes the union of all copies' transfers by name, and the highest of their floors. So one copy outweighs five that agree.
The runbook says to leave out a replica that one suspects, but nothing points to it: databases are compared only hourly, and not at all once the ledger is down.

**Fix.** A transfer's name is a hash, so two names that share a half are one, and count once. Among several copies, a floor counts only if two of them have reached it, or a signed roster has.

**Test.** `test_one_damaged_copy_changes_nothing`, in `tests/ledger/test_restore_of_doubtful_copies.py`.

**Narrowed again.** That left the furthest copy's own damage in place: a misspelt draw, group or payout, or a changed code, stub or date. Now the copies of one ledger that have folded the same vote on each.
A name or a small value gives way only to one that differs by a single bit, and that more copies hold (`ledger/outvoting.py`), so old backups cannot outvote a true change. Of records with equally many tickets, and of sheets, the commonest is kept.
The tests are `test_sound_copies_outvote_the_furthest` and `test_older_copies_do_not_outvote_a_change`.

**What remains,** as the first test's expected failure. One sound copy against one damaged one is a tie, and the furthest wins it. A name with several bad bits is not mended, nor is the key's number in a record's name. Only rows that check themselves would end that.

**Looked at again for 0.7.0.** One sound copy and one damaged one are alike in all that a restore can see, unless a row carries its own check, which etcd's do not. Nothing was built. But a draw that is debited twice for this reason now [comes back](../decisions/returning-unspent-credit.md) with its key's unspent credit.

**Narrowed by the seats.** Their rows do check themselves, so [their salvages](../decisions/the-upgrade-and-restores-on-seats.md#salvages) hold no damaged value (`test_no_flipped_bit_reaches_a_salvage`). It remains for the replicas of 0.6.0 and earlier.

**Narrowed by breaking the tie.** This release marks its salvage of an old replica, and such a copy loses a tie against any other. A backup has had a checksum since it was taken, while the disk is one of those that failed. So one backup now mends one salvage (`test_one_backup_outvotes_one_old_replicas_salvage`).

**Why the rest cannot be mended.** A draw's name is a hash of an id that those releases did not store. So a name with a flipped bit is as good a name as any, and some sound history leaves exactly the damaged file. Of one copy, a restore must keep that row or drop a confirmed draw. Of two, the same pair of files arises whichever was damaged. etcd's log has checksums, but only for its last two segments. The upgrade itself is not exposed, since a majority of exports must agree byte for byte.
