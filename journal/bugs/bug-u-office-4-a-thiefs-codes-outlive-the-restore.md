# U-office-4: codes that a thief made or revoked outlive the restore

**Status: fixed.**

**Found by** an independent test of 5daa205b.

After the theft of a replica's folder, the runbook says to restore a backup from before it, with no salvage. After a backup, one code was made and another revoked without the office's knowledge. A copy of the office's folder stood in for the stolen replica, which may write any key.
After that restore the new code still drew the group's credit, and the member who was revoked was still refused. The office cannot revoke such a code, since it knows neither the code nor its hash.

`journal/finds/office/thefts_and_joins.py 4` shows it on the real programs. In its `--control`, the issuer is off while the codes are changed.

**Cause.** `issuer/folder.py` merges the ledger's codes into its file `members`, and never drops one. No step of a restore replaces that file.

**Fix.** When its group accepts the bundle that opens a restored ledger, an issuer forgets every code that is not revoked, and copies them anew.

**Test.** `test_a_thiefs_work_stays_undone`, in `tests/ledger/test_restore_of_doubtful_copies.py`. Its first test had a code vanish from the ledger with no restore. An issuer keeps such a code, so this one, which restores, replaces it.

## Signed revocations

In 0.6.0 a code that the thief had revoked stayed revoked. An issuer could not tell that from a true revocation which the restore had lost, and to revive a leaked code is worse. Now the office signs each revocation, and after a restore an issuer keeps only the signed ones.

| Where the signature goes | |
|---|---|
| In the code's value | Every reader compares that value with "revoked", and a thief could overwrite the signature |
| In a key of its own | Each copy, merge and restore would need a second kind of entry |
| **In the name of one more revoked code** | Chosen. Whatever copies revocations copies it, no later value replaces it, and a full ledger takes it |

Earlier offices signed nothing. So at its first copy under this release, an issuer lists the revocations that it already holds, and goes on keeping those. If that list is damaged, it keeps all that it then holds, as 0.6.0 did.
A revocation does not wait for a damaged key at the office. It is then unsigned, and outlasts a restore only by the office's own file, or a backup.

**Tests.** `issuer/test_signed_revocations.py`, which has the former expected failure, with three forged signatures added.
