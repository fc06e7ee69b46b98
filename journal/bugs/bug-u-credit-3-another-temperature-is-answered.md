# U-credit-3: a paid question is answered at another temperature than was asked

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** An answer is the reference's for the options given, and a question that can never be asked exits 2.

**Steps.** Under `tiny`, which has no temperature, a question is accepted and fails. Ask its words with `--temperature 0.6`. That exits 0 with the text at a temperature of 1. A warning says that the model has no temperature "now", though it never changed. The script is `finds/credit/u-credit-3_another_temperature_is_answered.py`.

**Repeats.** 2 of 2. Without the failure it exits 2, as 0.5.0's client does with it.

**Cause.** `Unanswered.paid` lets a question at a temperature of 1 match any, since it does not keep what the first caller sent. `Asked.as_paid` then falls back to 1.

**Fix.** 7d611b12, which caused it, was undone before any release.
