# Trying to break five replicas, and the upgrade

**Status: superseded.** It is of code from before 0.7.0.

An independent review read the ledger's code for an order of events that loses a write with two bad disks, and then played the operator on the real programs.
It found one loss, and several ways to stop the ledger or a group for no good reason. Each was reproduced on real processes before it was fixed.

## A confirmed write was lost with two wiped disks

The rule was that an unchecked copy is no bad disk, since the others had committed all that it held without it. That is true of the first copy alone: the second one's "others" can include the first.

1. E goes away, and C is cut off. A write is confirmed on A, B and D.
2. C comes back far behind, as D is cut off, and is sent a database. It wants three matches, because an absent replica may have a database of its own. Only A and B are there.
3. Nobody serves, but A, B and C go on committing, so D falls far behind too. It comes back, and is a second copy.
4. Four sound replicas now run, and the ledger stays down until E returns. A write-off does nothing, since it lapses at each commit.
5. All stop, and A and B are wiped. Only two disks count as bad, so E's old log leads, and C and D stand in, empty. The write is gone, with no warning.

No random run could find this. It takes two gaps of 5,000 entries, and for 30 s after sending a database etcd drops none. Our first try at it failed for that reason.

| Option | |
|---|---|
| Count every copy but the first as a bad disk | Safe, but an operator would be needed after a second stop in an ordinary recovery, where two copies came from the sound log |
| Let a copy's log lead | The sound replica would be sent that database, and then none would count |
| **Count only the copies that reach further than every sound log, less one** | Chosen. The ledger stops, and the groups can vouch for their copies |

That prevents the loss. Step 2 is cured apart: a copy now does without those that are absent, down to two matches.
The first version did so at once. But the random runs flip the same bit in two databases, and a moment's absence of two others should not let those vouch for a copy. So it waits 20 s.
`tests/ledger/test_unchecked_copies.py` has both.

## The others

- **A folder from before a change of seats hung a total stop.** Its replica agreed to three tickets, and the others to five. Only a registry with a roster could have told it, and a restarted registry has none until the ledger runs.
  The guide has every group make just such a copy. Registries now show the last roster on their disks.
- **A replica that was far behind admitted only the furthest,** until its own first commit. If the lead moved first, nobody could send it a database, and it sat out its patience of a minute or more. It now opens once any other commits.
- **A replica that had been cut off for over a minute restarted as soon as the others could commit,** even if they could do so only with its vote. Its copy was then given up, and it could not join. Time in which nobody commits no longer uses up its patience.
- **A bad disk went on counting as one after it had joined,** until its copy was checked. With three seats, the runbook's remedy for two databases that differ then stopped the ledger for good in 5 runs of 6. A join shows that the others have all that the disk lost, so now only a stand-in goes on counting.
- **A group that forgot `group accept` lost its whole service** when its new seat came into force, with its registry and judge, since the supervisor read the missing certificate. `status` ended in a traceback. Now only the replica waits, and `status` names the step.

## A rotten leader beside two joiners

After these fixes, `python -m tests.support.ledger_trials storm 30 500` passed two of its three ledgers, with 11,194 confirmed charges. Seed 502 failed in its ninth round:
a join died unseated, another disk was wiped, all stopped, and a third database rotted. That replica then led.

The two sound databases cannot outvote it alone. Each joiner was sent the rotten one, gave it up, and joined again, so nobody served for the minute that the trial waits.
We guessed that the restarts after a minute would end it. But it needs no total stop, and nothing restarts a leader that still commits: `test_a_rotten_leader_does_not_keep_two_joiners_out` showed a new join every two seconds, until its time ran out.
Now a leader passes the lead on if more databases agree against its own than with it. A sound copy then needs two matches, since one bad disk is known, and the three outvote the rotten one. That test took 10 to 17 s in four runs.

`storm 200 500` then passed 19 of its 20 ledgers, seed 502 among them. Before this review, `storm 200` had passed all 200 rounds, with 115,718 charges.
Seed 514 stopped: a join died between giving up its vote and taking the new one, and two of the four voters left had full disks. Taking the new vote first would not help, since six voters need four, and only three can run. The ledger goes on once either disk has room.

One test of this review failed on a quick machine. It had a replica miss 5,300 entries, so that the leader, which keeps 5,000, must send its database. But etcd had 512 more in flight, and a cut that healed within five seconds delivered them. Every such test now misses 6,000.

## Writers with their own certificates

We found no record that passes the gate without its holder's ticket, and no way to have a key shed from an uncrowded ledger. Two things remain:

- The ledger measures its size with the history that etcd keeps, so a writer can bring the shedding forward by rewriting its own keys. With a quota of 256 MB, five replicas and the real times, one issuer that wrote its share evenly held between 9.5% and 18% of the quota throughout six minutes. At full size that would have a ledger of about 2.6 GiB shed, where 3 are meant.
  Counting records instead would miss a ledger that retries have filled.
- By reading only: an issuer can file draws under a key's number that is never folded. Each costs a group a credit, so this is bounded by the balances, like the rest of L3.

## What held

- `up` on a used folder of 0.4.0 with the model `dictionary`, killed four times on the way, and then repeated. Accounts and payouts were whole, and an old token paid.
- `down` and `up` four times, with a change of model between, and after the folder was moved.
- A group with a replica and a registry that stayed on 0.4.0 through the upgrade. The two others wrote it off and served. It later caught up without publishing.
- Publishing the upgrade twice is refused, and harms nothing.
