# T-operators-10: a second cover group halved the cover

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The first node halved its share at the amendment, and no issuer knew the second's code.

**Cause.** Only a grant for cover entered the codes of cover nodes.

**Fix.** Every command of the office enters them, `admit` too. An applicant's code is entered as waiting, and an issuer honours it from the first roster that gives that group the role. Entering it only at the next command after the amendment would have left the cover halved for up to a day.

**Test.** `test_a_new_cover_group_can_draw_from_the_moment_of_its_amendment`, in `tests/ledger/test_office.py`.

**Cost.** `office admit` calls the ledger for a group with cover.
