# D15b: padded round hashes were no proof

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e. It was known before, at least in part.

**Showed.** A host signed false round hashes in a message so long that they were left out of the proof. On `small` an honest first message is 200 kB or more, so no padding was needed.

**Cause.** A proof is bounded in size. Of a long transcript it kept one digest, and two hosts' digests differ anyway.

**Fix.** A host's signature covers that digest and a fingerprint of each token's round hashes. Every proof carries those in place of the transcript, and gateways, members and judges all compare the same fingerprints.
A proof's part may have 40 KiB, which holds the longest message.

**Tests.** `test_false_round_hashes_are_proof_however_the_liar_pads_them`, in `tests/bugs/disputes/test_limits_and_proofs.py`. In `tests/judge/test_rulings.py`, such a proof convicts, and the longest fits every link.

**Cost.** A format, and one more hash for each token at a host.

**An independent review** found that this fix let an honest host be convicted. What a host of engine 14 signed, a transcript's digest alone, still verified, and read as false fingerprints. `ENGINE_VERSION` had stayed at 14, so such a host could meet a new judge.
It is now 15, and tokens are no proof unless they have a fingerprint each. See `test_tokens_that_were_signed_with_no_fingerprints_frame_nobody`. The fingerprints are of padded hashes, so they tell a dealer or a registry nothing.
