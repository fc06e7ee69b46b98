# N-disputes-5: a signed lie went free if its victim's last partner had lied twice

**Status: fixed.**

**Found by** a test of the suite. The record does not say who ran it.

**How it showed.** `test_answers_outlive_a_quarter_of_the_volunteers_and_each_new_cheater` failed: a cheater could still get work 31 s after it had lied. Nobody had colluded.

**Cause.** Its honest partner had just been paired with a host that signed two lies, and was convicted of one. The other conflict [used up the partner's say](bug-d9-quarrels.md), so the conflict with the next liar was void, and never judged.

**Fix.** A say limits how many others a machine can take with it. In a conflict with a convict the partner takes nobody, so that uses none of its say. The convict's own is still used.

**Test.** `test_a_convicts_partner_keeps_its_say_against_the_next_liar`, in `registry/test_suspension.py`.

**Cost.** None. The partner was still suspended, which was [N-disputes-3](bug-n-disputes-3-a-convicts-partner.md).

**An independent review** read the fix. A liar gets its say back only through a convict, which uses its own, so it found no gain.
