# F2: the office alone could own every registry at founding

**Status: partly fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** The office wrote its own keys and addresses under the groups' names. Eight groups accepted the bundle, all saw the same text and fingerprint, and their cards took a roster that only the office had signed. By reading: a later group's bundle had a fingerprint that no founder had seen, so it could not be compared.

**Cause.** `group accept` compared only the group's own key with the genesis. It silently dropped a role that the genesis gave to somebody else.

**Fix.** Each founder refuses a first bundle unless everything under its name (key, roles, URLs, registry, replica) is exactly what it applied with. No entry may stand under a name that is no group's, since nobody would check it.
The fingerprint now covers the office's key and the genesis, and so is the same for founders and for later groups. `accept` lists every founder. `accept` and `status` say so when the configuration does not hold the group as it applied.

A founder that starts a new folder looks just like this attack. So it says `--later` as it applies, before the office has had any say, and goes by the founders' fingerprint as a later group does.

What no program can check is that the names are the real groups: each must still hear the fingerprint from the others.

**Tests.** `bugs/federation/test_lying_office.py`; `ops/test_review.py::test_no_founder_accepts...` and `test_a_later_group_reads_out...`.

**Cost.** One more flag, for whoever applies after the founding.

**An independent review** found a hole. A group checked the genesis only if it was named in it. So the office could found with look-alike names, such as `alder.`, and hold every key.
A real founder then accepted as if it were a later group, with a notice, and wrote a launcher. All would have read out one fingerprint.
Now every group that did not apply with `--later` refuses a genesis that does not hold it: `ops/test_review.py::test_no_founder_accepts_a_federation_of_look_alikes`.
The same attack also worked through an amendment ([N-trust-1](bug-n-trust-1-a-proposer-became-two-groups.md)).

**Still open**, and expected to fail: `bugs/federation/test_whose_keys.py::test_no_founder_accepts_the_offices_keys_under_another_founders_name`. It stands for a founder that makes no call.

No check of the bundle can close this. The office can run `group apply` itself under another founder's name, with keys, addresses and certificates of its own. What every other founder then gets is exactly the bundle of an honest founding in which that group had chosen those, and must be accepted in that case.
So something must reach a founder by a way that the office does not carry, which is what the call is. To have `accept` demand a fingerprint would not force the call, since the office can supply that too. Comparing the genesis with the bundle's applications would pass the test, and stop nobody.

A later independent review checked that argument on paper, and found no way round it.
