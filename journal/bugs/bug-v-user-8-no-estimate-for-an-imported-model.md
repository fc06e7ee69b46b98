# V-user-8: no estimate before joining, under an imported model

**Status: fixed.**

**Found by** an independent test of f22a852b.

`join --estimate` said to install the model in a scratch folder, which it had already deleted. `install-model` refused the volunteer's own folder too, since that had not joined.

**Fix.** The estimate uses the volunteer's folder. If the model is missing, it makes the place for it there, and `install-model` takes a folder that has such a place. A mistyped folder is still refused.

**Cost.** The estimate leaves the federation's model in that folder, unless it is built in. An imported one takes minutes to count.

**Test.** `test_a_newcomer_can_follow_the_estimates_advice`.

The first script, and its control, now pass.
