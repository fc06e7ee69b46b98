# R-4: one reset link to a gateway restarts sound work

**Status: open.**

**Found by** an independent test of f22a852b.

**How it shows.** A member's link to the gateway is reset, and comes back at once. The gateway cancels that member's attempts, and each takes a new ticket and committee. It was found by reading. A worker's death, which resets many, is [fixed](bug-v-record-5-a-workers-death-restarted-answers.md).

**Cause.** A reset looks like a death, and `Core.lose` acts on it at once.

**Considered, and not built.** Treat every lost link as a cut, unless a fellow member reports the loss. The client would then claim its attempt. But a claim that is alone leaves on a boundary that depends on when in the second its client polls. By reading, a host could reset its link, and learn that. A retry hides it (`Queue.offers_from_s`). So the claim must first be timed from the loss, and a linking study must confirm that.

**Test.** `tests/gateway/test_sound_work.py`, expected to fail.
