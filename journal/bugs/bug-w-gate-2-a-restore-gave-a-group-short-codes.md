# W-gate-2: a restore let any issuer spend the balance of a group that was new since the backup

**Status: fixed.**

**Found by** an independent test of the fixes to gateways and issuers.

**How it showed.** A group's first grant came after the backup. An unsigned draw of its credit was refused before the restore, and taken after it.

**Cause.** The restore repeats the office's grants, but not the mandate that came with them. Credit with no mandate is the mark of a group from an earlier release, whose short codes cannot sign.

**Fix.** The office notes in its folder each group whose mandate allows no short codes, whenever it renews one. It did so only for `revoke-short-codes`. A group that 0.7.0 first granted is noted at its next grant or code.

**Test.** `test_a_restore_gives_no_short_codes_to_a_group_whose_first_grant_the_backup_lacks`, in `tests/issuer/test_own_codes.py`.
