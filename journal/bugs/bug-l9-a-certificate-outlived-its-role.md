# L9: a ledger certificate needed no amendment, and outlived one

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e. It was known before, at least in part.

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

- gRPC lets a caller check only a server's authority and name. So the office can still pass for a replica if it can divert callers' or replicas' traffic, and so can a former replica whose successor has the very same address.
- A rewound replica takes a former one for its peer until it has served a client or a registry has reached it. This file used to say that it cannot do better, since the third replica might be down. That was wrong: a stopped replica starts only on both others' reports, so the one that has stayed could tell it of the amendment. It has no way to know only if both others have been replaced, or the other is written off.

**A second fix was built, and is not in this release.** It had three parts. Callers took the seated group's own key as the authority for a replica, which needs no new bundle. etcd dialled its peers through the supervisor, which checked the group's signature at the other end. Supervisors' reports said who has the seats. With all three, a wiped replica returned in a median of 7.1 s (7 tries) against 4.2 s (11 tries), on four heavily overloaded cores. `test_no_fault_loses_or_doubles_a_charge` once gave up on a join after 60 s, and the change was not ruled out as the cause. An independent review found that nothing proved a report's word on the seats. So one lying replica could hide the honest third from a running one, which would then compare its database with nobody's, and might never open to clients. Such a report must carry the signed amendment. The review also found two ways in which the callers' part shut out honest machines: a caller that started under a wrong clock refused every replica until it restarted, and, on paper, an amendment that changed the keys of all three replicas' groups could never come into force. There was no time to make the whole safe.

**An independent review** followed amendments, rival amendments and restores through the gate, on paper, and found no honest member shut out.

**Still open**, and expected to fail: two tests in `bugs/ledger/test_gaps_on_paper.py`, one for each part of what remains.

A later independent review read the groups' signatures on their keys, and the replicas' names, and found no further way in.

## In protocol 7

**Neither the office nor a former replica can answer a caller, a witness or a supervisor.** A gate signs each reply, with the call, a nonce and the caller's name, and sends its certificate along (`ledger/seals.py`). The caller checks the group's signature on that key against its own configuration. No clock is involved, which had shut honest machines out in the second fix. A supervisor checks the certificate of each one that it dials.

**Tests.** Four in `ledger/test_gaps_on_paper.py`, which failed with the caller's check taken out.

**Cost.** A signature and its check for each call. A write to five seats took a median of 39 and 50 ms, against 38 and 77 ms before, so the machine's noise hid it. A caller that starts while an amendment waits does not believe the replica that it replaces, and uses the others.

**Still open.**

- etcd dials its peers itself, and checks only the office's signature. It reads Raft's messages from the peer that it dialled. So the office, if it can divert the traffic *between replicas*, can do what a lying replica can. No test shows it. [The cure for that replica](../decisions/a-lying-replica.md) trusts etcd with nothing but order.
- An impostor still reads the request that it cannot answer.
- The rewound replica. Its test cannot pass as it stands: the folder is, byte for byte, one from before the amendment, which had to admit that peer. A fix must bring the amendment from another machine, and be tested with one running.

**Since 0.7.0** etcd is gone, and this with it. [The switch](../decisions/the-switch.md#the-known-bugs) names the test that now passes.
