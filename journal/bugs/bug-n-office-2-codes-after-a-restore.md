# N-office-2: after a restore, a new issuer revived revoked codes and lost later ones

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** After a backup, the office made one code and revoked another. Then it restored that backup, and both codes were still right.
Later the issuer's server was put back from the copy of its folder. The revoked code signed in and drew 16 credits, and the later code was "not known".

**Cause.** What was made or revoked between a backup and its restore lived only in each issuer's file `members`. It never returned to the ledger, and a new issuer copies only the ledger.
In the same way, each grant to `federation/cover` wrote a revoked cover code back into the ledger as good.

**Fix.** The office keeps a file `members` as an issuer does, and a command that makes or revokes a code succeeds only once that file has it. `office restore` adds the file to the backup.
A code that either has as revoked stays so, so an old copy of the office's folder does no harm. A grant leaves a revoked code alone.
Issuers still may not write codes: one that runs changed code could bar every member.

**Tests.** In `tests/bugs/ledger/test_office.py`: `test_a_restore_keeps_the_codes_made_and_revoked_since_the_backup` and `test_a_grant_for_cover_does_not_revive_its_revoked_code`. Both failed before.

**Cost.** The office's folder gains about 80 bytes for each code, and each change rewrites that file. It holds only hashes and groups, sorted, as every backup already does.
With a full disk the office makes no code. A revocation still reaches the ledger, and the command asks to be run again.

**What a restore cannot know.** If the office's folder is lost or given up together with the ledger, nothing that the federation trusts has the changes since the last backup. [The runbook](../../docs/guides/runbook.md#restoring-a-backup) says to repeat them.

**An independent review** took a backup, made 30,000 codes, revoked four, restored, and put the issuer back from its first copy. Those four were refused, and the good ones that it sampled signed in.
