# T-leads-1: when two opinions differed, each repeat cost two more credits

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Under a model too large to replay, with colluders, three tries made six charges and no answer. T-review-6 is the same bug.

**Cause.** The client could not tell which committee had lied, and gave the question up with both tokens.

**Fix.** Since [K-1](bug-k-1-a-large-model-was-not-checked.md), nothing is asked under such a model. The original script exits with 2, because `office found` refuses its model.
