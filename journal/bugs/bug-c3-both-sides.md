# C3, F3b: a relay's group could seat its own volunteers

**Status: fixed.**

**Found by** independent reviews of the clients and of the federation at 58be72e.

**How it showed.** On a real federation founded by the guide, the group with the issuer and the relay enrolled six made-up volunteers. It held a host and another seat in 5 of 8 questions.

**Cause.** Only that group's own `invite` command refused. Registries and clients compared operators, and `dunes/x` is not `dunes`. The configuration did not know who runs cover.

**Fix.** Sides belong to groups. Cover is now a role in the configuration, on the identity side. A configuration that gives such a group a registry or a replica is invalid, and so is its volunteers' enrolment.
Both clients refuse a roster with a group on both sides. They count the configuration's roles too, so a group gains nothing by keeping its relay off the roster.

No code can keep such a group from holding the office, or from posing as two groups. SECURITY states both as assumptions.

**Tests.** `bugs/clients/test_both_sides.py`, on paper and on the guide's real federation, `protocol/test_groups.py`, and the vectors.

**Cost.** Those groups can lend no machines. Cover needs an amendment to start at a new group.

**An independent review** found no way across by enrolment or by the roster. A proposer could cross by taking a newcomer's keys ([N-trust-1](bug-n-trust-1-a-proposer-became-two-groups.md)).
