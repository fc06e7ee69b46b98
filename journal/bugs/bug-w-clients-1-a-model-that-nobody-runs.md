# W-clients-1: a paid question was sent again and again to a model that nobody ran

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A long question was paid for, and the federation changed to a model that cannot hold it. Sixteen minutes later, every try was then told to ask the same again, and none could succeed.

**Cause.** The client offers such a question to the earlier model for as long as a gateway could still have it, which is 160 minutes. As a rule gateways forget it after 15.

**Fix.** If a try under an earlier model ends with a gateway's word that it lacks that model, the asker is told how to cut the question, which goes on with its credit (`Asked.minding_its_model`). Nothing is remembered, so the same words try the earlier model again, and a lying gateway takes nothing away.

**Cost.** She hears this only once the try's time is up.

**Test.** `test_words_whose_model_the_gateways_have_forgotten_are_told_the_way_on`, in `tests/client/test_paid_questions.py`.

**The first script** has not been run with its long wait. A shorter form, which restarts the gateways, passes, but did so before the fix.
