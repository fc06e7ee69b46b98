# N-founding-2: only the proposer's and the office's commands checked the rules

**Status: fixed.**

**Found by** the maintainers, by reading `ops/`.

**How it showed.** Found by reading ops/. A group signed, or accepted, an edited file with `batch_s=5`, an `epoch_s` that was no number, rules in conflict, another size of poll, or no expiry.

**Cause.** The ranges, the conflicts, the rules fixed at founding and the two years' lifetime were applied while the file was written, and never to the file.

**Fix.** `ops/review.py` applies them to the very configuration that a group signs or accepts.

**Tests.** `ops/test_review.py::test_no_group_signs_what_propose_would_refuse` and `test_no_founder_accepts...`.

**Cost.** A group can sign a new `engine_version` or `protocol_version` only once it has installed that release.
