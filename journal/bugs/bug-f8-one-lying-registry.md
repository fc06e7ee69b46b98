# F8: one registry stopped the rosters, spoilt every pair, or got two of one version

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**Showed.** On paper. Nothing was signed in 900 s; 20 of 20 pairs could not work; and beside a wiped registry, two rosters of one version were signed.

**Cause.** It could open each epoch with a call whose vote it withheld, or keep overwriting the one shared agenda. It could open with three calls, so that its one vote made a machine reachable.
And a wiped registry forgot what it had signed, if the liar erased that from the ledger.

**Fixed: two rosters.** A signature leaves a registry only in its statement, which [no other registry can now write](bug-l3-one-write-spoilt-the-ledger.md). A wiped one reads it back before it signs.
If its last write lands only after that reading, it now gives up what it has signed meanwhile, which nobody has seen. A lying replica could still erase a statement.
An independent review followed a reused table, and a replaced registry's keys, on paper, and found no second roster of one version.

**Fixed: stopping the rosters.** Each registry has an agenda of its own. The furthest counts, and among equals the one that the ledger saved first, so no write can be blocked or undone by another.
A call says how many epochs in a row have failed. From two on, one registry is left out, by the epoch's number: its agendas do not count, and its call is done without if the rest are a majority. Nobody is blamed, so nobody can be framed.

A new test found one more way. Votes were kept by digest alone, so a liar could name an honest vote as its own, withhold it, and have both taken for missing. They now go by registry and digest.

**Fixed: spoiling the pairs.** If over 5% of the volunteers or addresses would rest on one vote of a bare majority, a registry that is missing calls at once, and the others give the epoch up before any secret is out.
No rule for listing a machine has changed, so a liar can thin the roster no more than before.

**Tests.** `registry/test_lying_registry_on_paper.py`, and `registry/test_liar.py`, whose liar acts at random between any two steps of the others.

**Cost.** The agendas' keys and `Call` have changed, and a federation may have at most 20 registries. After two failed epochs, the next has one vote fewer, or waits 2 s and not 1 s for a registry that is away.
A bare majority whose votes differ much waits 2 s more.

**Still open,** with four expected failures in `registry/test_liar.py`.

- A liar can spoil each epoch until its turn comes: 10 s each, and at most five in a row among four registries. Meanwhile the last roster stays good, but nobody is removed from it. It can also do so after any removal.
  Staying with the one that was left out last would shorten that, but would leave an honest vote out for good after any power cut.
- While another of four is away, the liar's signature is needed, so it can stop the rosters, or spoil the pairs. With all up, it can add dead machines up to that 5%, and those of the missing registry's group.
- If over 5% of the volunteers reach only one honest registry, the honest three's opening is always in doubt. The liar objects to it, takes its call back, and so stops the rosters with all up. One stray volunteer among nine is enough.
  To ignore the objection after a full turn of failures would let it spoil the pairs instead.
- It can sign an epoch, and take its vote back before a third registry has read it, or read it again after a restart. That one can then give no opinion, so nobody is removed until the epoch ends. Gateways still hear of verdicts and suspensions directly.
  If the other two then joined any call, the liar could have a new draw whenever they disagree with the third. We did not risk that.

**An independent review** found those last two. It ran real seats on a ledger in memory, with three to five registries, under random kills, wipes, rewinds, pauses and partitions. It found no stall, and no second roster of an epoch.
With restores it found [N-registry-3](bug-n-registry-3-a-restore-stopped-the-rosters.md). By reading, giving up an opening or being left out gives a liar no choice among draws that it did not have.

**Cures that we rejected.**

- Adopting no agenda whose votes cannot be read would pass the first test, and cure nothing: the liar would withhold its reveal, or keep overwriting the agenda.
- Leaving out whoever spoilt the last epoch fails, since a liar can show its vote to some, and so have an honest registry blamed.
- Requiring two votes of three for an address would let the liar, with one registry that is cut off from the volunteers, thin the hosts to its friends. That trades an outage for a leak.

## Later

[The agreement was rebuilt](../decisions/the-roster-in-four-phases.md) for what this entry left open.
