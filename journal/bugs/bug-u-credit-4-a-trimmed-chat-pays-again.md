# U-credit-4: a trimmed chat with a system message pays again after a change of model

**Status: fixed.**

**Found by** an independent test of 611b9ff3.

**Promise.** A question that is asked again goes on with the same credit, also under a new model.

**Steps.** Send `serve` a chat of 1,500 bytes with a system message and `"truncation": "auto"`. It fails in mid-answer. Amend the model from `tiny` to `tiny-0.4`, and send the same request. The ledger shows one more charge. The script is `finds/credit/u-credit-4_and_5_after_a_change_of_model.py`.

**Repeats.** 2 of 2 folders in one run. Without the system message there is no new charge. By reading, 0.5.0 pays again too.

**Cause.** `client/endpoint.py` reads the request by the earlier rules only if the new ones refuse it. Trimming cuts the prompt's middle, and `Query.may_follow` knows only a cut start or end.

**Fix.** As for [T-record-4](bug-t-record-4-a-new-model-charged-twice.md), which says what remains.

**Test.** `tests/client/test_paying_once.py`.
