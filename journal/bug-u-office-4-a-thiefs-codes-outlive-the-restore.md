# U-office-4: codes that a thief made or revoked outlive the restore

**Found by** an independent test of 5daa205b.

After the theft of a replica's folder, the runbook says to restore a backup from before it, with no salvage. After a backup, one code was made and another revoked without the office's knowledge. A copy of the office's folder stood in for the stolen replica, which may write any key.
After that restore the new code still drew the group's credit, and the member who was revoked was still refused. The office cannot revoke such a code, since it knows neither the code nor its hash.

`journal/finds/office/thefts_and_joins.py 4` shows it on the real programs. In its `--control`, the issuer is off while the codes are changed.

**Cause.** `issuer/folder.py` merges the ledger's codes into its file `members`, and never drops one. No step of a restore replaces that file.

**Fix.** When its group accepts the bundle that opens a restored ledger, an issuer forgets every code that is not revoked, and copies them anew.

**Test.** `test_a_thiefs_work_stays_undone`, in `tests/ledger/test_restore_of_doubtful_copies.py`. Its first test had a code vanish from the ledger with no restore. An issuer keeps such a code, so this one, which restores, replaces it.

**What remains.** A code that the thief revoked stays revoked, and its member needs a new one. An issuer cannot tell that from a true revocation which the restore has lost, and to revive a leaked code is worse.

**Its expected failure** is in `tests/bugs/test_open_operators.py`. It plays the issuer's side of the restore.
