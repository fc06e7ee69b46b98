# A test of the seats

**Status: holds** for the commits of 0.7.0 that it names.

**The promise.** Any two of seven seats may do anything, and any caller may run changed code. Still no confirmed write is lost or altered, nothing is charged twice, no read is stale, and the ledger goes on without an operator.
An independent test read all of [the agreement](../decisions/the-agreement.md), [the books](../decisions/the-books.md) and [the seat](../decisions/the-seat.md), before they served the product, and tried what looked weak.

**It found no lost write, second charge or stale read.** It found four ways to stop the ledger at a change of seats, three for one caller to use up every seat's memory, and one for former registries to make tokens. All are mended in the new ledger.

## What broke

| Find | Shown | Cure |
|---|---|---|
| **A change of seats reached the file of seats, but not the journal.** The seats dropped the leaver, and needed its vote to decide that block again. A power cut does it, with two seats away afterwards. So could a liar that passed on the change and withheld the block | On real seats: no write in 60 s, and the seats logged that a restore might be needed | The change is itself a decided block, so the agreement is given it |
| **A vote on a change went by which seats said that they served.** Two liars tell the proposer one thing and a voter another, so each proposal fails | On real seats, with the cure taken out: one of four changes took 54 s | Only proposing goes by it |
| **A checkpoint that only the liars had seen certified.** A new or late seat asked for it for ever, since honest seats serve only their own | On the fetcher, with scripted sources | Each checkpoint has its turn |
| **A change could be left out,** since one quorum's keys fit several terms. A new seat then trusted no checkpoint of the missing term, and liars can keep a later one from being signed | On the succession alone | The seats' version rises by one, and no other step is believed |
| **Former registries could publish token keys, and raise the floor.** A roster was checked against its own configuration, however old. A pilot's only registry kept that power for ever, while it stayed a member | In the books: its own token was charged, and a true one was void | An earlier configuration's roster counts only if its registries are still those in force |
| A value was counted once for a call, however many parts read it | A block of 239 KB had replies of **1.7 GB**. A seat that died of it would meet that block again at each start | Replies are counted: 58 MB |
| A reply was copied for all who waited for it | 100 requests for 8 MB took 810 MB of a real seat; 512 for 56 MB were allowed | Replies that wait count against their caller |
| A link that had lost its place kept its frame until its caller was out of debt | **1.9 GB in 15 s** on a real seat, and still growing | The link's task ends with it: 322 MB after 800 links |
| A forged amendment could name 18,000 groups, each of which was verified | 1.8 s of every seat's books, for one call | The earlier groups are checked first: 0.08 s |
| A proposer that was 10 s ahead made a wanted checkpoint due twice: on the way there, and on the way back | 9 checkpoints in 10 blocks | Only time that has gone forward counts |
| The office could certify any number of holders that are no members, each with a share of a seat | By reading only | They have one share between them |

The first four are where the three parts meet, and each needs two faults *among the seats that stay*. The authors' trials had changed seats, and had liars, but never both at once.

**etcd's gate takes former registries' token keys too.** That is not mended, and is listed with L9.

## What held

- **Power cuts.** All seats were killed at once, 48 times, under writes that each read and raised one counter. Each journal then lost all that it had not synced, while the books kept theirs. Pauses after the saving of seats, checkpoints and journals widened the gaps. In most rounds two seats stayed away, and 15 cuts came within half a second of an amendment that replaced a seat. No read was below a confirmed count, no disk was set aside, and each start had made three writes within 13 s. This was one seed, after the first cure.
- **Liars during a change.** After the cures, ten honest seats were replaced in turn beside two liars that stayed. They told each of the authors' seven lies, and three times a new one: no votes, blocks, pieces or signatures, only the last change, and a different state for each listener. Each new seat served within 7 s.
- **Certificates.** The books parse one before they know who signed it. 190,839 changed ones raised nothing that would escape a call.
- **Lengths that claim billions of items** are refused before any memory is taken, by msgspec 0.23. That matters, since a lack of memory counts as one seat's fault, and is not refused. No least version is required.

These held by reading alone:

- Reads against the lock, and the order of syncs and votes.
- Replies replayed across calls, heights and restores, and calls that are replayed or have expired.
- The rights, and receipts.
- The zero timeouts, the blocks' slots, and `skip_to`.
- Proofs of a fork, also across one change of seats.

## Limits that remain

- **Five keys of any one term can mislead whoever knows no later term.** They can also stop seats that still remember a block of that term, which is for 4,096 blocks. So former seats' keys should be erased.
- **One liar can now hurry a change that is due,** which is the price of the second cure. If three are due at once and their machines are not running, too few whole disks may be left. Change one seat only after the last has caught up.
- One member can still hold 64 frames of 8 MB at a seat, and have 64 MB of replies in a block. Those of several members add up.
- A call that timed out can be put in a block by a liar up to 4,096 blocks later, which may be days. A comparison guards against that, and `Store.put` has none.
- A leaver that was away at its change goes on saying that it is catching up.

## Not reached

- The third and fourth finds on seven processes. They were shown on one part each.
- How slow several members can make the books with costly calls that are within their shares.
- Whether strangers' greetings, which share one queue, can keep members from linking.
- Large ledgers, narrow links, restores and the upgrade.

**Afterwards.** The same kind was in the upgrade: `token_keys_in` took any epoch from any former registries, and the upgrade begins from the latest. It now takes only an epoch of their own configuration, and `tests/registry/test_handover.py` shows that.
