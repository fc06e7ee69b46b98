# V-user-7: a pasted code signed in, but could not be revoked

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** With a label before it, long dashes or a direction mark, a code signed in. `group codes revoke` and `office revoke` knew no such code.

**Cause.** Only the wallet cleaned a code.

**Fix.** `revoke`, `label` and `cap` read it with `plain_code` too.

**Also.** One name in two Unicode forms gave two labels that looked alike, and a Persian name with a zero-width non-joiner was refused. Labels are now stored composed, may have joiners, and are compared without case, form or unseen marks.

**Tests.** `test_a_code_is_named_as_it_was_pasted` and `test_a_label_is_the_same_in_any_unicode_form_and_may_be_persian`.

**The first script** passes. Its control was not run again.
