# U-credit-5: an earlier model answers, and the asker is not told

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** An answer is that of the model in force, unless the asker is told that it is an earlier model's.

**Steps.** A question of 999 bytes is accepted under `tiny`, and fails. Amend the model to `tiny-0.4`, which it does not fit, and ask it again. That exits 0 with `tiny`'s text, and no word of the model. The script is `finds/credit/u-credit-4_and_5_after_a_change_of_model.py`.

**Repeats.** 2 of 2 folders in one run. A short question gets the new model's text, with the very same notes. By reading, 0.5.0 exits 2 and leaves the credit unused.

**Cause.** `Agent._obey` looks for an outdated answer before `Answer._ruled` has heard which model answers.

**Fix.** 7d611b12, which caused it, was undone before any release.
