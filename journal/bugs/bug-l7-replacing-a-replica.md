# L7: replacing a replica by amendment stopped the ledger

**Status: fixed.**

**Found by** an independent review of the ledger at 58be72e.

**How it showed.** At 58be72e, for 36 s with eight groups. It grew with the federation.

**Cause.** A replica learnt the newcomer's address only by restarting. So the leaver stopped and a survivor restarted before the newcomer had a vote, and the other survivor had the old addresses until its own turn.

**Fix.** A running replica takes the others' addresses from the configuration in force, which its gate follows already. `blindpair run` no longer restarts it for them.

**Test.** `test_the_ledger_serves_while_an_amendment_replaces_a_replica`, in `tests/bugs/ledger/test_whole_federation.py`.

**Cost.** Editing the other replicas' addresses in `settings.toml` has no effect. If the leaver led, the ledger still pauses for one election.

**An independent review's** random faults replaced one replica while another was rejoining, and the ledger stayed down. Every plan had the successor stand in, though no voter had its address.
A replica now reports that it found no seat, and the next plan has the joiner stand in for its old self. That takes one failed plan, of a minute.
The test is `test_an_amendment_may_replace_a_replica_while_another_rejoins`, in `tests/bugs/ledger/test_recovery_gaps.py`.
