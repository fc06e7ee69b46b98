# The ledger under load

**Status: holds.**

**The problem.** After [the switch](the-switch.md#what-is-left) nobody had shown that a federation on the seats keeps its 2 s wait, the slowest write at 1,000 charges a second had taken 2.87 s, three roles still polled, and the package had 8,876 lines for a goal of 6,800. [RESULTS](../../docs/RESULTS.md#the-ledger) has today's figures.

## What may hold a start up (G9)

A batch's boundary takes up to 1.5 s, which leaves 0.5 s. [A committee started after the batch's reading](working-on-trust.md). That was a quorum's read, so it waited for any block that a seat had locked on, and went into a block itself if five did not agree. Two liars can draw a block out to 1.4 s.

| Start on | For | Against |
|---|---|---|
| A quorum's read | It is never stale | The above |
| The boundary, or a timer of 0.4 s | Nothing can hold it up | Spent tokens get work whenever the ledger is slow. In an outage, committees start, give up after 8 s, and cost their askers a retry and their gateway its members' trust |
| Any three seats that agree (built, and merged for a while) | The third fastest of seven, so the best on a starved machine | The same in an outage, since three seats answer when five are needed to write. We saw that only on reading promise D10 again; no test did, because the simulator's ledger is one copy |
| **Five seats that answer, of which three agree** | It waits for no vote, sync or block. Whatever two seats do, five answer at once | It still needs five seats that get a processor within 0.5 s |

That is `calls.Glance`. It can be stale only if liars side with a seat that is a block behind. That does no harm: the write compares every version that the glance showed, and any token that is not written is read again from a quorum. `tests/seats/test_starts.py` locks all seven seats on a block that never ends, pauses two, and still gets its start.

It is also one part with all the keys, where there was a part for each token. A seat's reading fell from 45 to 22 µs a token, and the gateway's work for a charge from 144 to 107 µs. A cache of each key's kind came with it, and was not timed alone.

**The baseline,** 11 asks a second on 80 volunteers and 32 cores, at 0337a64f:

| Run | Core-seconds that the host withheld | Finished, of 990 | Wait for the ledger: median, longest |
|---|---|---|---|
| 0.6.0, once | 1,995 | 140 | 0.81, 3.84 s |
| First | 1,523 | 941, and the rest refused | 0.19, **1.05 s** |
| Second | 19 | 990 | 0.031, 0.050 s |
| Third | 1 | 990 | 0.032, 0.048 s |

In the first the gateway itself was 0.27 s late for its boundary, and one start waited 2.82 s. So G9 stays open, for a ledger most of whose seats are starved at once, and its test of a reading of 0.75 s is still expected to fail. There was no time for more runs of 0.6.0.

**Left:** a glance queues behind the block that a seat is applying, and a member can make one take 0.85 s. A second connection would cure that, but SQLite 3.40 has a race between two.

## What a charge costs

Sampled in one seat's books, in batches of 750:

| | Share of about 270 µs |
|---|---|
| The ticket's Ed25519 signature | 32% |
| The token's RSA signature | 18% |
| SQLite, with the rows' checksums | 12% |
| Hashes, and decoding | 13% |
| Python, in thirty functions of at most 2% each | 25% |

Timed alone, the two signatures take 115 µs. So the limit is about 170 µs, and the books are within 1.6 times of it, with no hot spot left. Carrying the block, journalling it three times and the glance bring a charge to 420 µs at each seat. A seat's Python runs on one core, so about 2,400 a second is its ceiling. Syncs are no limit: a block takes two, whatever it holds.

**A wrong guess.** We expected checkpoints behind the 2.87 s. That run had seven seats on four crowded cores, each needing 0.4 s of processor at the same moment. On five crowded cores the median was 1.9 s, and the slowest 3.1 s. On sixteen quiet ones, with 50 ms added, the slowest of 800 was 1.57 s. Only one checkpoint fell in those ten minutes, since the rows grow as fast as the blocks. A checkpoint of 400 MiB, written by all seven on crowded cores at 50 charges a second, held no start up for over 0.31 s. None of 2 GiB was written under load.

## What a block costs

About 15 ms at each seat, and a gateway makes one with each batch. At 300 questions a second through eight gateways, that and not the charges took most of a seat's time.

- **A proposer that had heard of the round before it had the call proposed an empty block.** On crowded cores 100 writes took 145 blocks. It now waits for its call in round 0, which the paper allows any proposer, and they take 101. That is 21.3 against 16.5 ms a write. It also ends the extra block by which a large batch could be told from a small one, unless the call is over 0.25 s late.
- **Signing and checking statuses is 22% of the rest,** although the links already prove their sender. We left it: it is what keeps a mistake in a link from letting anyone speak for a seat that is catching up.

## Strangers at the door

In a run at full size, 184 of the lab's machines held links under the office's one key. A seat keeps 64 of one holder, so they pushed each other out for ever, and the handshakes took most of every seat's core. Anybody could have done the same with no key at all.
The cure is in `net/links.py`, where a handshake now costs a fifth and strangers get 100 a second. A seat tells the door of each link whose holder has paid for its first frame, and charges that holder the handshake. By `seat_speed strangers`, once, on shared cores, a door that is kept full takes 0.22 of a core, and the median write goes from 0.20 to 0.22 s. Callers do not back off, since an attacker would not.

## Watches

Registries now watch the amendments, and issuers the codes and the ballots. Each reads again on a change, every 10 s, and when a caller waits for a fresh reading. So an issuer may call itself ready for 15 s after its ledger has gone, where it was 7 s. A draw still checks the codes' version itself. An idle federation's seats went from 0.27 to 0.20 cores, by this and the proposer's wait together, on different machines.
Each registry still reads the notices and the upheld verdicts every 30 s.

## A backup is one checkpoint

The office listed the ledger from all seven seats, in ranges that had been cut for etcd, and began again whenever a fold changed the totals. A crowded ledger folds in most blocks, so its backup might never have ended. Now the office asks for a checkpoint, and copies it once, by the code that refills a seat. `office payouts` does too.
The cost is a wait. Seats write a wanted checkpoint no sooner than 2 s, and a second for each 4 MiB, after their last.

## The trials again

The table, the liars and the changes of seats passed as before. **The storm's seed 1 failed once,** with no write lost: a seat logged a bug. A caller had been saying hello while a full disk made the seat start again, and its check went to a thread that had been shut down. A closed worker now takes no work. All 200 rounds were then run afresh at 3af0434b, and the table at 0337a64f, and all passed. So did 50 new seeds each of the agreement's `storm`, `duel` and `amnesia`.

## The size

**It is not under 6,800 lines.** It has about 9,000.

| Part | Lines |
|---|---|
| The seat's process | 1,850 |
| Its callers and their messages | 1,640 |
| The books | 1,130 |
| The agreement | 800 |
| Backups, salvages and restores | 1,130 |
| The readers of etcd's folders, for the upgrade | 570 |
| Accounts, rights, folds, codes and certificates | 1,870 |

A net 140 lines went: the cutting of ranges, the backup's loop around folds, the folds' coroutines, `Accounts.raise_floor` and a second writer of frames, less the glance and the checkpoint's copy. Pay and late salvages brought 250 meanwhile. A search for repeated runs of five lines found only imports.

What could still go, by our estimate, is about 600 lines. Callers write by comparing and setting, with the old values shown, because etcd's gate could not read. If a charge, a draw and a grant were calls that the books carry out, most of `vetting.py`, `rights.py` and `accounts.py` would go, with the batcher's conflicts. That rewrites the rules that guard the money and every test of them, and would leave 8,400. Below that, only the guards against lying seats or the old releases' data can go.

## Tests that changed

| Test | Now |
|---|---|
| `ledger/test_gaps_on_paper.py`, on the lengths of ranges | It went with `spans.py`. Its sums are in `test_backup.py` |
| `test_backup.py`: an outage and a fold; draws meanwhile | They strike during the copy of a checkpoint, and the outage is now a real kill of all seven |
| `test_large_ledger.py`: pages reach a home line in time | Pieces do |
| `issuer/test_new_codes.py`: no call loads very many codes | It counts the rows that the books load, and not the ranges |
| `tests/support/backups.py`: `copy_of` and `add_up` | They list the rows, to spare each test a checkpoint. `fetched_copy_of` goes the office's way |
| `tests/support/ledger_fuzz.py` | It failed on a number that it could not encode itself. Its draws are the same |
| `seat_speed rate` | Both gateways' batches leave together, at 50 ms, where they took turns with no delay |

Two disk faults have their tests again, in `seats/test_disks.py`: read errors, and a load of over a minute. Of the three rough trials at e51adcd8, two are now `seat_trials handovers`. The third opened 800 links with a frame of 5 MB each. The seat grew by 322 MB and no further, and `test_greed.py` has its rule.
