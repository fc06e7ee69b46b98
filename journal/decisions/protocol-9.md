# Protocol 9: an upgrade that keeps the ledger

**Status: holds.**

**The problem.** f22a852b counts as released, as 0.7.0. The work after it added a field to every seat's reply, which an old caller refuses, and still called itself protocol 8. The fixes for imported models change the circuit, and others change a refusal and a block. So this is protocol 9, and release 0.8.0. Every earlier upgrade founded a new ledger from etcd's exports, and none could go on from seats.

| Option | Result |
|---|---|
| Take the new field out, and keep every message as it is | It would bar the fix for imported models' padding, and the fix for minting that is still to come |
| Upgrade as a restore: salvage every seat, and found a new ledger | It needs no rule for old blocks. But it gives up a sound ledger, moves the accounts between machines, and puts the restore's merge on every federation's path |
| **Keep the seats' disks** | Chosen. The steps are the old ones, without the exports |

## What that needs

- **Old blocks give the same books.** A seat that was behind gets blocks of 0.7.0 from this release. They hold amendments and rosters of protocol 8, which the books must take as they did. So whoever only keeps a record opens them down to `FIRST_ON_SEATS`, while nodes and clients still refuse to serve under them. A later change to a roster's form will need a frozen reader for the books, and a changed rule of the books must follow from the configuration's protocol.
- **Two releases never share a block.** The upgrade's amendment is refused by an old seat and taken by a new one, so their books would differ for good. The protocol's number is therefore in a caller's greeting and in the tags of what seats tell each other. A seat that was not upgraded is just away.
- **Groups hear of it from the bundle,** whose enclosure now travels after any amendment. No roster can tell them, since none is signed until the seats run.
- **An imported model is described afresh,** since its price is in the rules. The proposer names its file.
- **0.7.0's launcher stays at every mirror,** since printed bookmarks name its hash.

**Cost.** The federation stops for the upgrade, as before (K-39). Members and volunteers must install the release.

**Tests.** `tests/ops/test_upgrade_from_protocol_8.py` runs the real 0.7.0. One seat misses an amendment and a grant, is shut out while it runs the old release, and then signs the same checkpoint as the others. A backup of 0.7.0 is restored afterwards.
