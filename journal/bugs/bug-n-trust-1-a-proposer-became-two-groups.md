# N-trust-1: the proposer of an amendment could become two groups

**Status: partly fixed.**

**Found by** an independent review.

**How it showed.** An independent review proposed an honest newcomer, with other keys in place of the newcomer's group key or registry key. Even the newcomer signed it. A member also signed its own registry away.
Whoever held those keys would have two registries, two seats, a seat and a judge, or a place on each side.

**Cause.** It is [F2](bug-f2-the-office-chose-the-registries.md) by another route. Signers were shown the keys in hexadecimal, with nothing to compare them with.

**Fix.** `amendment sign` refuses unless the signer's own entries are unchanged, removed, or just as it applied. It also refuses an amendment that does not hold the signer at all, as under a look-alike name.
Every signer is told which groups are added or changed, and to hear from each by voice that it has signed the same hash. Demanding the newcomer's signature in the protocol would prove nothing, since the proposer holds the key that it put there.

**Tests.** `ops/test_review.py::test_a_proposer_cannot_put_its_own_keys...` and `test_no_group_signs_its_own_registry_away...`.

**Cost.** One call to each changed group. A group with new keys signs from its new folder, so its old key does not count towards that amendment.

**Still open**, and expected to fail: `bugs/federation/test_whose_keys.py::test_no_member_signs_for_the_proposers_keys_under_a_newcomers_name`. It stands for a signer that makes no call. [F2's argument](bug-f2-the-office-chose-the-registries.md) holds here too: the proposer can apply under the newcomer's name, and no signer can tell the result from an honest amendment.
