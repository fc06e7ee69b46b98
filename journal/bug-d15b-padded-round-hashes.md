# D15b: padded round hashes are no proof

**Showed.** A host signs false round hashes in a message so long that they are left out of the proof. On `small` an honest first message is 300 kB, so no padding is needed.

**Cause.** A proof is bounded in size, and what remains of the two hosts' messages does not conflict.

**Test.** `test_false_round_hashes_are_proof_however_the_liar_pads_them`, in `tests/bugs/disputes/test_limits_and_proofs.py`.

**Open.** Not reached. Suggested: sign a fingerprint of 32 bytes for each token, keep those in the proof, and allow at most 512 tokens in a message.
