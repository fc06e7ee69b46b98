# U-seals-2: after a restore, an honest issuer is accused of minting

**Status: fixed, but for a gap.**

**Found by** [an independent test](../runs/finds-seals.md).

**How it showed.** A member drew on a grant that was later than the backup, and asked after a restore with no replica's salvage. `office payouts` said that an issuer had made tokens that no group paid for.

**Cause.** `accounts/excess` allows only for the credit that was left when the backup was taken. Later grants add nothing to it, whether the office's folder brings them back or they are repeated.

**Fix.** A restore adds to it every grant that it merges in. A grant that is repeated by hand cannot be told from a new one, so the command now names both possible causes.

**Test.** `test_tokens_from_a_grant_after_the_backup_are_not_called_minted`.

**Cost.** As many more minted tokens can go unseen.

**Its expected failure,** for the grant that is repeated by hand, is in `tests/bugs/test_open_books.py`.
