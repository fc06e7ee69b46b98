# S2: an application that no group approved put one party on both sides

**Status: fixed.**

**Found by** an independent review of how the parts fit together at 58be72e.

**How it showed.** Each way needed no amendment.

- S2a. The relay's group got a replica's certificate by applying, and read the committee of a question that it had relayed.
- S2b, S2c. The gateway's group applied for `relay,mirror`, or the office changed a host in a later bundle. Every group that accepted the bundle wrote that server into its members' card and launcher.

**Cause.** Certificates and URLs came from the bundle's applications, which only the office signs.

**Fix.** A ledger certificate counts only while the signed configuration gives its holder that role ([L9](bug-l9-a-certificate-outlived-its-role.md)). The configuration holds each group's relay and mirror, and cards and launchers are made from it alone. The supervisor and `status` write them anew after an amendment.

A saved launcher never changes, so no group may change sides. `Config.former_groups` keeps every entry that an amendment removed or changed, and each signer checks that list. A configuration in which one name or one key has been on both sides is refused by both clients.
Signers also refuse a registry or a replica on the host of a former relay or mirror. Only they check that.

A group that returns under a new name, key and host is a new group to any program. That groups are different people stays an assumption.

**Tests.** `bugs/second/test_unapproved.py`; in `ops/test_review.py`, the tests of sides and of the card.

**Cost.** The formats of the configuration and the card changed. A group on the identity side cannot give up all its roles and stay, since it could then lend machines: it leaves.

**An independent review** found no URL that reaches a card or a launcher unsigned. The page took changes of side, which Python refused ([N-trust-2](bug-n-trust-2-the-page-took-unsound-amendments.md)).
