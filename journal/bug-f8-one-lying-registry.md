# F8: one registry stops the rosters, spoils every pair, or got two of one version

**Showed.** On paper. Nothing was signed in 900 s; 20 of 20 pairs could not work; and beside a wiped registry, two rosters of one version were signed.

**Cause.** It can open each epoch with a call whose vote it withholds. It can open with three calls, so that its one vote makes a machine reachable. And a wiped registry forgot what it had signed, if the liar erased that from the ledger.

**Fixed: two rosters.** A signature leaves a registry only in its statement, which [no other registry can now write](bug-l3-one-write-spoilt-the-ledger.md). A wiped one reads it back before it signs.
If its last write lands only after that reading, it now gives up what it has signed meanwhile, which nobody has seen. A lying replica could still erase a statement.

**Tests.** `tests/bugs/federation/test_lying_registry_on_paper.py`. The two marked F8 are expected to fail.

**Open: the rest.** Three cures were worked through on paper, and not built.

- Adopting no agenda whose votes cannot be read would pass the test, and cure nothing: the liar would withhold its reveal, or keep overwriting the agenda.
- Leaving out whoever spoilt the last epoch fails, since a liar can show its vote to some, and so have an honest registry blamed.
- Requiring two votes of three for an address would let the liar, with one registry that is cut off from the volunteers, thin the hosts to its friends. That trades an outage for a leak.

A cure needs the agenda's steps checked at the gate, or an agenda for each registry, and a rule that leaves each registry out in turn after a failed epoch.

A later independent review followed a reused table, and a replaced registry's keys, on paper, and found no second roster of one version.
