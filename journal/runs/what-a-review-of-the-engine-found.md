# What an independent review of the engine found

**Status: superseded.** It is of code from before 0.7.0.

The engine passed all its tests, every known trap included, when someone who had not written it
attacked it. No wrong token could be released. But three things that we believed were false, and
each is now a trap in `tests/shares/test_traps.py`.

**"A Merkle proof shows only hashes, so a dispute exposes no other request."** Every field of a
statement followed from the master seed and the prompt, the salt included. A judge that had *dealt*
for a neighbour in the batch could test guesses against the sibling leaf, and read two bytes of that
prompt in 313 tries. Our own test only searched the evidence for the neighbour's name. We weighed
one signature for each request, which removes siblings but costs about 70 us a token at each host,
against a secret that dealers lack. The hosts already share one, the key of their input, so the
chains and the salt now start from it, at no cost.

**"The tape is pinned, so honest machines agree."** We had just made the kernel hash the
nearer side of each group. The tape stayed the same and so did every answer, but the *shares*
changed, and a judge with the new kernel convicted an honest host with the old. The pin now covers
both hosts' last statements, and the charter names the engine's version.

**"A host that signs its lie is caught."** It could drop the request in the frame that carried its
signature, and the partner never ran the check. A drop now waits for any signed step. It can still
sign and go silent. We could send every such half-finished check to the judges, but one crash in
thirteen lands there, and each would hand a whole batch's views to two more machines. It stays a
stall, which is all that a careful cheater could get anyway.

Two of our tests also could not fail as we thought. A constant, public MAC key passed every one of the
corruptions, because none of those cheaters mended its MAC. And the noise test never took off the
host's own mask, so a partner that added none looked fine to the classifier.
