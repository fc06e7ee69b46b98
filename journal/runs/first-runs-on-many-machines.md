# The first runs on many machines

**Status: superseded.** It is of code from before 0.7.0.

Every role had passed its fault tests on one machine. Then we ran a tenth of the target on 14
virtual machines (100 cores, 20 ms between any two) with `blindpair fleet`. It found what loopback
had hidden, because there the ledger is a millisecond away and a process is killed, not a disk.

## How the trial is run

We weighed one launcher that commands agents on the other machines, as the local trial commands its
own processes. It would have kept every fault, `host` and `ledger-leader` too. But the agents are a
remote shell on every machine, and the partitions under test would cut the trial's own nerves. So
victims are drawn beforehand, each machine plays its part by the clock, and the verdict is reached
afterwards from files.

## 250 volunteers, 30 asks a second

3,622 of 4,500 asks finished, none wrong. **789 failed for want of a token.** A group's balance is
one key, and each draw was a read and a write of its own: some ten a second at that distance, while
the largest group asks for 6 on average and 60 when a meeting lets out. We had tested draws for
contention, but only on loopback. All of a group's waiting draws now share one write. Splitting a
balance over several keys was set aside: a group near zero would be refused while it had credit.

One answer was not charged. Its last token reached the client in the beat before the gateway's
deadline, so the client finished while the gateway freed the hold.

## 120 volunteers, with partitions and power cuts

2,600 asks, with six faults: a federation machine cut off; two volunteer machines cut off; power
cuts to a volunteer machine and to a federation machine; the ledger split three ways; and a power
cut to all three federation machines at once. No token was wrong, and no charge that the ledger had
acknowledged was lost. The checker reported five violations.

- **One was the system's.** The write that names an attempt's crew was lost while the ledger had no
  majority, and never repeated, though a comment said that it was. The gateway lost power just after
  the last token, and the sweeper freed a hold that named no crew. That write is now repeated. An
  answer is still free if the majority is gone for all of its life *and* its gateway then dies.
- **Four were the trial's own.** The power cut also took the registries' logs, from which it reads
  evictions, and its notes of which tokens were cover. The three "late" cheaters had got no work
  after their first lie. Those records now outlast a cut; the checker is as it was.
