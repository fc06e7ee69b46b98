# N-office-5: a group that gave up cover could never send it again

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** One amendment took the role from the only cover node, the office made its daily backup, and another amendment gave the role back. The node drew nothing, whatever the office granted, and the status said "There is no cover".

**Cause.** Any command of the office revokes the code of a former cover node, and issuers keep a revocation for good. The node comes back with the same code.

**Fix.** The office marks that code as a former cover node's, and does not revoke it. Issuers refuse it just the same, and a restore keeps the mark.
A grant for cover lifts the mark, but only while the configuration gives that role to the group with that key. A code that `office revoke` has barred stays so.

**Test.** `test_a_group_that_takes_cover_up_again_can_draw_again`, in `tests/bugs/ledger/test_office.py`, failed before.
The test of a group that has left now asks an issuer's folder whether the code pays, where it looked for a revocation in the ledger.

**Cost.** The ledger's codes have one more kind of value. After a restore, a node that had come back may need another grant.

**An independent review** saw the returning cover node's code accepted twice, but did not see it draw.
