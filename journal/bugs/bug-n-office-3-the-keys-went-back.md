# N-office-3: an amendment that was published while all were down turned the token keys back

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7fc.

**How it showed.** The token key had changed several times. Every server stopped, three groups published a signed amendment, and the ledger came back 45 s after the registries.
The next roster had the retired founding key. The ledger refused that key, so paid tokens were void and nobody could draw, while the status showed no problem. No disk was bad, and nobody lied.

**Cause.** The first epoch under an amendment takes its keys from the last roster that a registry knows. One that had just started found every machine ready, and left the old configuration before it had read that configuration's last roster from the ledger.
It then had only the founding file, or the handover: a copy of a roster in the ledger, which was renewed only for an amendment.

**Fix.** Each registry renews its handover whenever the keys change, and reads the handovers before it sits under an amendment. So the keys reach new and wiped registries too.
It also reads the old configuration's table before it moves on, unless its 285 s of waiting are over. That covers a power cut between a change of keys and its handover.
A majority has signed every handover, and the newest counts, so a liar can put none back.

**Test.** `tests/bugs/federation/test_amended_while_down.py` has three cases: nothing is lost, the registries' disks are, or the handover is. Each failed before.
A handover is now read only once an amendment is known, so the test of a planted one in `tests/registry/test_catching_up.py` publishes an amendment too.

**Cost.** Each registry writes one roster to the ledger when it starts and when the keys change. It reads the handovers once more for each amendment.

**An independent review** published an amendment while every server was down, and started the ledger 20 s late. The keys were unchanged, in one run with no rotation. It did not try a majority of registries that come back from copies older than the amendment.
