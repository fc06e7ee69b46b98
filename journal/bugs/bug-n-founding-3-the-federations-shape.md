# N-founding-3: only the proposer's and the office's commands checked who runs what

**Status: fixed.**

**Found by** the maintainers, by reading `ops/`.

**How it showed.** Found by reading ops/. A group signed, or accepted, an odd number of registries, which one liar can fork; too few judges; registries of no group; or replicas that were doubled, missing or moved to other seats, which can lose the ledger.

**Cause.** `check_roles_filled`, `check_enough` and `_seated` ran only in `office found` and `amendment propose`.

**Fix.** Each signer and each founder checks all of these (`ops/review.py`).

**Tests.** `ops/test_review.py::test_no_group_signs_what_propose_would_refuse` and `test_no_founder_accepts...`.

**Cost.** None.
