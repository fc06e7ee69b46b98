# One sync stands for a height's first rounds

**Status: holds.**

**The problem.** Each prevote for a block had its own sync. So a round that was lost after some seats had prevoted cost a third sync, and with slow disks a write missed its 5 s ([N-ledger-8](../bugs/bug-n-ledger-8-a-slow-disk.md)).

**The decision.** As a seat joins a height, it saves "I may have voted up to round 2". Three rounds include the turn of a sound proposer. Its prevotes in those rounds need no further sync. A precommit still waits for its lock to be synced, and so does any later prevote.

**Why it is safe.** A seat restarts in the round after the one that its disk names, so it cannot vote twice in a round, or go back. The disk's format is the same.

| Option, weighed on paper | Why not |
|---|---|
| Timeouts that grow with the length of a sync | Some moment still splits the seats, and a dead proposer then costs a third sync's time |
| A late prevote or precommit, after nil | The moment only narrows. A late lock can be hidden from the next proposer, which the schedule `stall` shows to stop progress |
| The precommit's sync also stands for the next height's prevotes | A write would need one sync, not two. But a seat with a hung disk would help to lock a block, which is then decided however late. That makes [V-ledger-8](../bugs/bug-v-ledger-8-an-outage-charges-askers-who-have-left.md) the rule |

**What it costs.** A seat that is killed within a height returns in round 3, not 1. If the others need its vote, they lose three rounds, which by their timeouts is 0.85 s in place of 0.2 s.
