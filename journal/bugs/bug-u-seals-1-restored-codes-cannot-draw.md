# U-seals-1: codes that a restore brings back cannot draw

**Status: fixed.**

**Found by** [an independent test](../runs/finds-seals.md).

**How it showed.** The office came back from a copy of its founding, and restored a backup with an issuer's salvage. The ledger then had a code that was made after the backup, but its member was told that it was not known.

**Cause.** The key that signs a group's draws comes from `codes.key`, which the office makes only at its first grant or code. An older copy of its folder makes another. The first key is then only in the group's mandate, which an older backup and an issuer's salvage both lack.

**Fix.** It comes from the office's signing secret, which every copy has.

**Test.** `test_a_code_outlives_a_restore_by_an_early_copy_of_the_office`.

**Cost.** None.
