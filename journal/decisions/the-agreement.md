# The agreement: seven seats, any two of which may do anything

**Status: holds.**

**The problem.** etcd trusts its members and their disks, so one replica with changed code can rewrite the accounts ([L3](../bugs/bug-l3-one-write-spoilt-the-ledger.md)). An earlier study chose the published Tendermint algorithm on seven seats, after one liar had forked a design with a quorum rule of its own. Its sketch mixed the rules with sockets and disks, so they could not be tried in many orders.

**The decision.** `blindpair/ledger/agreement/` is Algorithm 1 of Buchman, Kwon and Milosevic, "The latest gossip on BFT consensus", as one class without I/O. Each rule cites the paper's line. The lines were checked against the copy in the specification of Malachite, another implementation, and not against the PDF. That copy has `prevote` in line 58, where only `propose` makes sense.

The paper has no lost messages, restarts, disks, reads, idleness or changes of seats. This entry argues for what we added. A quorum is five of seven throughout, so two quorums share three seats, of which one is sound.

## What is ours, and why it is safe

The paper's proof of agreement needs three things of a sound seat. It votes for at most one block in each step of a round. Its rounds never go back. And once it has precommitted a block, it prevotes another only on a quorum's prevotes from that round or a later one. Nothing below touches them.

| Ours | Why it is safe |
|---|---|
| A vote for nil has no signature of its own, and is not saved. A seat that is past a step without a vote has voted nil | Nil only starts timers and ends rounds. No lock or decision rests on it |
| A vote for a block is signed only after its round, and any lock, are synced. A seat restarts in the next round | It cannot vote twice in a round, go back, or forget a lock |
| A proposal is sent before any sync | The paper already allows a proposer to make two |
| A quorum's prevotes set validValue whenever they come, and a seat joins their round | validValue only chooses what is proposed. They are messages of that round from more than two seats, as line 55 asks. **The lock is still taken only in the present round** |
| Lines 36 and 49 need the block, but not the proposal that brought it. Lines 29, 36 and 50 take a quorum's votes as proof of valid(v) | A sound seat among the five found it valid. Validity reads a clock, so asking again later could strand a lock |
| A seat that catches up takes the latest prevotes that it has seen as its lock, and goes on in a later round | Once a block is decided, every later quorum of prevotes is for it. So a later lock never frees a seat from it |
| A vote names the ledger, and the block before | Votes from two chains never add up, and a certificate proves a fork one height back |
| The seats change only between heights, one at a time | Each height is the paper's algorithm with fixed seats. A seat that is no member signs nothing, and a new one starts as an empty disk |
| Round 0 waits for work, a proposal, or three seats that are in it, and its proposer waits for work of its own. Some timeouts are zero | Only progress depends on time |

**Reads.** A seat answers once its books reach its head, or the block after if it holds a lock. A confirmed block had five precommits, each after a synced lock. Any five who answer include a sound one of them, so no five agree on an older answer.

## In place of gossip

The paper assumes that whatever one honest seat receives, all do. Our links lose messages, and a liar tells each seat something else.

- **Loss.** There is one kind of message, a status, with all that a seat has to say at its height. It is sent on each change, on each new link, and every 0.2 s while there is work. So a seat keeps one status and one block for each peer, whatever is sent.
- **A liar's votes for a block** matter only as part of a quorum. The status carries the latest quorum of prevotes and the last quorum of precommits, and their block follows to whoever lacks it.
- **A liar's votes for nil** are not passed on. Five honest seats get through every step by themselves. Liars could still hurry one seat into a round, so that its time ran out before the proposer had begun. So the first timeout starts only when a quorum are in the round. Three of those are honest, and draw in the rest by line 55.

Two timeouts are zero: the wait for a proposer that took no part in the height before, and the waits after a quorum have prevoted nil. Both shortcuts end after seven rounds, so from then on the paper's argument for progress applies. That argument was read, and tested below, but not proved again for statuses.

## Catching up

A rewound disk looks sound. So after every start a seat neither votes nor answers until it has reached the height and lock that four others, on whole disks, have shown since that start.

**"Since that start" needs a nonce.** The sketch believed any status that arrived after the start, though it might have been sent long before. Now a status counts only if it echoes the seat's nonce.

**The argument.** Let a block have five precommits before the seat starts. At least four are from others, and the seat hears four of the six others, so it hears two of them. With two faults in all, one is sound. (If the seat is no fault itself, either it precommitted and remembers, or it hears three of the five.) That one shows its lock or a later height, and the seat must reach it.

**With two faults in all, agreement does not need this rule.** A seat that forgot is just one of the paper's two faulty seats. We first thought otherwise, and expected the rule's removal to cause forks. What the rule does is end the fault, and make most third faults wait.

**When has a disk healed?** Not when its seat has caught up. The seat may have signed votes that none of the four had seen, and a liar may have kept them. It had signed at height h only if h − 1 was decided, so it catches up at h − 1 or later. **It has healed once two more blocks are on its disk, which three more blocks ensure.** (Across a change of seats, count from the ledger's height at the time of the damage.) Disks that go bad one after another are safe, however many, if each has healed in that sense. Within one height they add up, like liars.

`tests/support/agreement/catching_up.py` tries every state of a model with one block, in which signatures outlast their signers' memory. It has no rounds and no changes of seats.

| Faults, or the rule changed | States | Found |
|---|---|---|
| Two bad disks; one and a liar; two liars | 13,951; 759; 34 | nothing |
| Any number in turn, each healed by having the block again: two at a time; one beside a liar | 14,211; 752 | nothing |
| Up to seven disks emptied after the block was confirmed; six beside a liar | 7,830; 3,734 | nothing: they wait, or recover |
| Any number in turn, "healed" by catching up: one at a time beside a liar | 766 | **a quorum without the block, after two wipes at one height** |
| The same with no liar, or three at once, all wiped while the votes are on their way | 1,788; 37,177 | **the same, after three wipes** |
| Three bad disks; two and a liar | 23,273; 1,614 | a seat catches up without the block |
| Three others are enough; old statuses count; empty disks count, with three wiped | 1,879; 595; 426 | the same |

The model corrected us once. We had claimed that a seat never catches up without a confirmed block while at most two disks are bad *at a time*. It showed a slow seat that collects denials from two disks that were rewound in turn. That seat is still one of the two faults, so no quorum is misled, but the argument above counts every fault during its start.

**Change one seat only after the last new one has caught up.** Until then the new one is an empty disk. The agreement cannot enforce that, and with two faults besides it would wait.

## Three bad disks (K-6, K-7)

**No ledger that serves with two seats away can always notice three rewound disks.** Let seats 6 and 7 be away while a write is confirmed. Then rewind seats 1 to 3 to just before it, bring 6 and 7 back, and make 4 and 5 late. Now take a second history, with no write, in which 1 to 3 merely restarted and 4 and 5 are dead. Seats 1, 2, 3, 6 and 7 have the same disks and get the same messages in both. In the second they must serve, so they do in the first. Only seats 4 and 5, and the caller, can know.

So it stops when one of those speaks. A seat stops for good when it sees a quorum's precommits for a rival of one of its blocks, or for a block that follows a rival, or a caller's proof of a rival. A caller's proof that comes before the rival keeps the seat from voting for one. At first a seat compared only its last block. The two holders would then have stopped, while the five that had lost the write went on. Now it compares any block that its process has at hand.

900 seeds of `three_bad_disks` aim at that moment. In none did the ledger go on once the late seats and the caller had spoken against it.

| Disks | Nothing lost | The late seats stopped it | Only a caller could |
|---|---|---|---|
| One rewound, two empty | 300 | 0 | 0 |
| Two rewound, one empty | 86 | 174 | 40 |
| Three rewound | 71 | 177 | 52 |

A fork that is older than the blocks at hand goes unnoticed, and so does one that a seat jumps over with a checkpoint.

A ledger of three seats has a quorum of three, so every disk has every write. With two bad disks it waits for the third, and loses nothing (K-6). If both are empty it waits for a restore.

## The schedules

`tests/support/agreement/` runs the real class under a seeded clock, links and disks. A hash stands in for Ed25519, except in `test_messages.py`. The liars hear everything at once, and sign with each other's keys. The checker counts them into every quorum, so it reports two blocks that *could* be decided, and reads that *could* be stale.

| Schedule | What happens | Seeds | Blocks | Crashes |
|---|---|---|---|---|
| `storm` | Delay, loss, copies, narrow links, partitions, pauses, slow disks, crashes between any two effects, total stops, old and empty disks, old packets replayed, and changes of seats, with no, one or two liars | 1,500 | 57,233 | 38,980 |
| `duel` | Liars equivocate, forge, replay and flood. Crashes, cuts and bad disks strike at the moment of signing | 1,500 | 20,849 | 35,613 |
| `stall` | Two liars try to stop a sound network | 400 | 4,976 | 0 |
| `amnesia` | Two seats miss some writes, then holders' disks go bad and the other holders are late | 1,500 | 11,427 | 6,213 |

None of those broke a promise. The suite plays 96 of them. Earlier, two kinds of alarm were the schedules' own fault. Calls that only one seat had got never expired, so it never fell silent. And rounds were counted from zero while seats were still catching up.

**All 25 planted faults are caught,** each by a broken promise. They include the five finds against the earlier design:

| Find | Planted as | Caught by |
|---|---|---|
| One liar forks it by making others silent | `SilenceShrinksTheQuorum` | two blocks decided |
| A stale read | `ReadsPastItsLock` | a seat that answers without a confirmed block |
| One liar stalls it with late votes | `LocksOnLateVotes` | no progress |
| The number of seats is taken from a message | `CountsSeatsFromTheMessage` | two blocks decided |
| A message counts as damage | `StopsOnABareWord`, since the agreement has no other verdict | a seat stops |

Two escaped at first: catching up in height only, and reading past the lock. After a total stop, packets still on their way gave the decision back. Now the stop lasts until they are gone.

## Speed

These are in the schedules' own time, with round trips of 50 ms, syncs of 10 ms and a write every 90 ms. A write also waits for the block before its own.

| Two seats are | Median | Slowest |
|---|---|---|
| sound | 0.16 s | 0.22 s |
| killed, or paused | 0.19 s | 0.53 s |
| on disks that take 1 s | 0.17 s | 0.23 s |
| late by 0.4 s in everything | 0.20 s | 0.62 s |
| liars that use up every timeout | 0.34 s | 1.39 s |

With 50 ms each way, two killed seats cost 0.78 s at most. The slowest was 0.91 s, and not 0.53 s, while a proposer counted as away only once it was two heights behind.

**Large blocks on narrow links were the worst surprise.** A seat sent its block again every 0.2 s to whoever still lacked it, and the copies crowded out the next round. The slowest of five writes:

| A block takes, on each link | 0.3 s | 1 s | 3 s | 3 s, with two seats dead |
|---|---|---|---|---|
| Sent again at each tick | 0.7 s | 14.3 s | 44.8 s | 51.1 s |
| Only to a seat that has heard a later status | 0.7 s | 5.2 s | 55.1 s | 3.3 s |
| And timeouts that grow by half each round, up to a cap | 0.7 s | 3.7 s | 14.6 s | 3.3 s |
| **Or that grow with the round's square** (chosen: it needs no cap) | 0.7 s | 3.6 s | 14.1 s | 3.3 s |

Timeouts begin anew at each height, so such a block takes four or five times its own crossing. A timeout that follows the size which the proposer announces was not built, since a liar would announce the most.

## Left out

- **A single seat's work wakes nobody,** unless it is the proposer's. Otherwise one liar could keep the ledger writing empty blocks. Callers send to every seat.
- **Statuses are signed, though links prove their sender.** It costs about a fifth of a seat's time for a small block, and means that no mistake in a link lets anyone speak for a seat.
- The work for one packet is bounded, but packets a second are not. The process must serve its links in turn.
