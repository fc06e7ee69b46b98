# L9: a ledger certificate needed no amendment, and outlived one

**How it showed.** A replaced replica could still void every token, and evicted its successor if it merely booted again. A restore certified it afresh. A group that had left kept its cover code.
The same cause let the relay's group into the ledger ([S2a](bug-s2-an-unapproved-application.md)).

**Cause.** A certificate named only a role, and whatever the office had signed was good for ten years.

**Fix.**

- A certificate names a role, a group, and the group's key with the registry's key or the replica's address. The gate, the supervisors' port and the peer ports admit it only while the configuration in force, or a later signed one, has that entry.
- Each registry shows each gate the chain of amendments, and then a roster's certificate to prove that the last is in force. That call needs no role, or new registries could never get in.
- etcd's peer listener is now a private socket. The supervisor ends TLS in front of it, and cuts a connection whose holder has lost its seat.
- The office certifies what the configuration gives. `office admit` also certifies the one applicant, so that it can serve as soon as its amendment is in force; until the groups sign, that certificate opens nothing.
- Each of the office's commands on the ledger revokes the cover codes of groups that have left.
- The office could still certify a second key for a member. A group now signs each of its ledger keys in its application, the certificate carries that signature, and every port checks it.
- A former replica could still answer calls that were diverted to it. A replica's certificate now bears a name made from its address, and callers demand the name of the address that they meant.
- A replica whose whole folder was rewound still served former clients until a registry reached it. Registries now leave a roster of each amendment in the ledger, and a gate catches up and reads those before its first client.

**Not built.** etcd reads its list of trusted certificates only as it starts, so pinning the three seated ones would stop the ledger to admit a newcomer. Its revocation list cannot name a certificate that no replica has heard of, as in S2a.

**Tests.** The two on a replaced replica in `bugs/ledger/test_recovery_gaps.py`, two in `test_office.py`, one in `bugs/second/test_unapproved.py`, `ledger/test_membership.py`, and `bugs/ledger/test_gaps_on_paper.py`.

**Cost.** Raft's traffic passes through Python; [L3](bug-l3-one-write-spoilt-the-ledger.md) has the figures. A leaver stops voting as its amendment comes into force, so the ledger has two replicas until the newcomer has caught up.
A gateway keeps its rights for 180 s after it has lost its role.

**What remains.**

- gRPC lets a caller check only a server's authority and name. So the office can still pass for a replica if it can divert callers' traffic, and so can a former replica whose successor has the very same address. Pinning the seated certificates would need a new bundle at every group for each replacement, and was not built.
- A rewound replica takes a former one for its peer until it has served a client or a registry has reached it. It cannot do better: its disk and its peer's word are just what they would be had there been no amendment, and the third replica were down. Refusing then would stop the ledger at any restart with one replica away.

**An independent review** followed amendments, rival amendments and restores through the gate, on paper, and found no honest member shut out.

**Still open**, and expected to fail: two tests in `bugs/ledger/test_gaps_on_paper.py`, one for each part of what remains.

A later independent review read the groups' signatures on their keys, and the replicas' names, and found no further way in.
