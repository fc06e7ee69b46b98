# V-operators-7: a restore lost the codes of a group's new key

**Status: fixed.**

**Found by** an independent test of f22a852b.

**Cause.** An issuer offered its copy of a list to a restored ledger only if that followed the ledger's under the same key. Otherwise it replaced its copy with the old key's list.

**Fix.** It offers its copy unless the ledger's follows it. The books know which key is the group's now, and the issuer keeps whichever list they take.

**Cost.** One refused write, when an issuer was down while a group changed its key.

**Test.** `test_a_restore_keeps_the_codes_of_a_groups_new_key`. The first script now passes.
