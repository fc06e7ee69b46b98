# A lying replica

**Status: overturned.** See [the switch: the product on seven seats](the-switch.md).

**The problem.** One replica that runs changed code can erase a charge, or rewrite a balance or a payout ([L3](../bugs/bug-l3-one-write-spoilt-the-ledger.md)). A caller believes one gate, a gate believes any replica, and a leader can replace a follower's database.

**The outcome.** The design below passed its model, and its trials on real processes. **It is not part of the system, and L3 is open. It did not fail: time ran out** before [what remains](#what-remains). Its code is in [a-lying-replica/](a-lying-replica), as it was run, with its output.

## The options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Witnesses sign, and the caller counts them | They testify to whatever is in the log, where a liar can put anything |
| Each seat checks etcd's history, and undoes a bad change | A liar can delete and then compact, so the old value is gone. A seat that restarts has no history. A leader that forks the log can have honest seats outvoted, and they then discard their databases |
| Each seat keeps receipts outside etcd, key by key, and takes what two others vouch for | It does for tokens. But a fold changes many keys at once, and the liar is a rightful folder. With one lagging seat as its second voice, it can have the rest take the new totals and keep the records, which are then paid twice |
| [Signed rows](signed-rows.md), four of five | It stops with two away, has no compare-and-set and no fold, and rewrites all the accounts' code |
| **Each seat keeps its own books, and etcd only orders the calls** | Chosen. `Accounts`, `write_batch` and the audit run on it unchanged |

The first guess was that undoing is the smaller cure. To undo, a seat needs the true value outside etcd, and then it may as well answer from there.

## The design

- **Callers sign each call.** A gate appends it to one key in etcd. Nothing else in etcd counts.
- **Each seat carries out every call on its own books,** in SQLite, under `rights.py` and `vetting.py`. A replay does nothing. Each call, even a read, extends a hash chain, whose end is the *head*.
- **A replica can write nothing.** The floor, the members and the time come from signed rosters. Anybody may ask for the next slice of a fold, and each seat works it out.
- **The caller asks every seat** for the outcome and the head. A *full* quorum, four of five or five of seven, confirms at once. With a bare majority it *then* asks the rest where they stand. It goes ahead if none that answers within 0.4 s is on another chain, or if those on its own chain make a full quorum.
- **Books only grow.** A seat that is behind copies books that two others vouch for, and that begin with its own. It gives its own up only to a full quorum of others.
- **The migration** is the first call: each seat copies `accounts/` and `codes/` from its etcd, and the head shows that they found the same. It trusts what etcd holds at that moment.

## What holds, with one liar

| Seats | Away | It serves, if nobody lies | A forged grant, draw, charge or payout | A token charged twice, or a stale balance |
|---|---|---|---|---|
| 5 | 0 or 1 | yes | never | never |
| 5 | 2 | yes | never | only if just two honest seats had the first write, and those two are the ones away. They keep it, and the ledger stops when they return |
| 7 | up to 2 | yes | never | never |
| 3 | 1 | yes | never | as with two away of five |

"Away" includes a seat that does not answer that caller in 0.4 s. A liar can still stop the ledger.

**No design does better with five.** Let A, B and the liar confirm a charge while C and D are cut off. Then cut off A and B, and let the liar act as if nothing had happened. C and D cannot tell that from two deaths before the charge, in which they must serve. So a federation that wants both promises whole needs seven seats.

## The model

`model.py` walks every interleaving of two calls, where etcd may give any call to any seat at any time. It has no signatures, rules or restarts.

| Rule | Seats, away | Result | States |
|---|---|---|---|
| Ours | 5, 1 | safe | 32,858 |
| Ours | 5, 2 | forks, and loses nothing | 39,002 |
| Ours | 7, 2 | safe | 1,201,173 |
| A full quorum only | 5, 2 | safe | 21,748 |
| A bare majority | 5, 0 | forks | 20,709 |
| The rest are asked at the same time as the majority | 5, 0 | forks | |
| A seat gives way to three others | 5, 0 | forks, and loses a write | 41,806 |
| Ours, with a wiped disk beside the liar | 5, 0 | forks | |

## The trials

Real supervisors and etcds ran with the books added to their gates. Two gateways' stores raced for every token, beside grants and draws, all from one process.

- **One seat forged, forgot, replayed, and answered callers differently,** for 8 s each, as the leader and as a follower. In 1,171 lies and 1,850 confirmed charges, nothing confirmed changed, and no token was charged twice. A fold while it forged paid exactly.
- **A forked log.** No changed etcd was built. Two honest seats were made to follow another key, and the liar agreed with both sides. Under a bare majority the token was charged twice. Under our rule it was not, with none or one away, and the ledger stopped. With two away in turn it was, as the model says. Each ran once.
- **The migration** kept every value of a ledger of 0.4.0, of a restored backup of 0.5.0, and of the present code: 18, 12 and 54 keys.
- **Bad disks.** See [K-6](../bugs/bug-k-6-two-bad-disks-of-three.md) and [K-7](../bugs/bug-k-7-three-bad-disks-of-five.md). It ends neither.

## What it costs

All seats shared three cores of a busy machine. A batch is 100 charges, and each range is of two runs' medians.

| | 5, etcd | 5, books | 7, etcd | 7, books |
|---|---|---|---|---|
| A batch, ms | 162 to 209 | 196 to 251 | 146 to 187 | 235 to 293 |
| with two seats dead | 145 to 158 | 223 to 284 | 130 to 166 | 169 to 194 |
| with two paused | 169 to 174 | 986 to 1,093 | 116 to 161 | 175 to 178 |
| Processor for a charge, ms, in all seats | 2.5 to 2.9 | 3.9 to 4.7 | 2.9 to 3.3 | 5.8 to 6.4 |
| in the gateway | 0.4 | 0.5 to 0.6 | 0.3 | 0.5 to 0.6 |
| Gaps of over 1 s, in all, in 8 rounds of faults | 9.6 s | 11.1 s | 10.3 s | 9.6 s |

Those rounds killed, paused or wiped one or two seats, and one killed all. None gave a wrong account. The ledger's own 200 rounds were not run.

## What remains

1. `Store` must send `accounts/` and `codes/` to the books, and the rest to etcd. A restore writes both in one transaction, and `revision()` must say which it means.
2. A restore, a salvage, the quota, each writer's share, and the fold into stubs know nothing of the books. After a fork, a restore must merge both sides.
3. A copy of the books is one message, so at most 64 MB. The heads are never pruned, and SQLite runs on the gate's event loop.
4. A gate takes any member's call into the log, and the books take a caller's word for the time if its gate lies too.
5. Most of the ledger's tests set themselves up by writing as a replica, which would no longer be possible. The simulator needs books too.
6. The 200 rounds of faults, and an independent attack.

[K-10](../bugs/bug-k-10-a-committee-without-a-ticket.md) would need more: seats would sign each outcome, and a gateway show those to the committee. That changes the volunteers' protocol.
