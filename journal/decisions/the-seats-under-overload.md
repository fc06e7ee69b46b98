# The ledger's queue stays out of its blocks

**Status: holds.**

**The problem.** At five times its capacity [the ledger collapsed](../runs/where-overload-goes.md): up to seven large blocks awaited the books, and readings waited behind them. At the peak the seats were also the busiest servers. [Making a draw one call](a-draw-is-one-call.md) did not end the collapse of charges.

## The rules

1. **A seat joins no round while its books are two blocks behind.** Before, it only began none, so the three quickest drew in the rest. Now five that vote are five that can soon reply. To the agreement that is only a slow message, so its safety is untouched.
2. **A block takes no further call once it has 0.25 s of work,** by the proposer's own pace of late, and between 128 KiB and 1 MiB.
3. **The holder that has had fewest bytes of late goes first.** A call that has waited 3 s goes after all others, and expires at 5 s.
4. **A glance waits for no block** but the one in hand.
5. **A gateway has room for as many tickets as the ledger would save in 2 s** (`gateway/room.py`), and refuses further newcomers with a hint. It always has room for 128, so that slow seats cannot thin a batch out.

## What each gave

`blindpair bench seats RATES --seat-cores 1`: all seven seats share one core of a virtual machine, and carry 200 to 280 questions a second. Each question is a draw and a charge. No confirmed write was lost in any run.

Old (49a3756c, which has the draws' cure) and new took three turns at 250, 1,200 and 120 a second. Other work shared the machine, whose speed varied by a third.

| A second | Old | New |
|---|---|---|
| At 250: charges + draws | 240 + 244, 230 + 192, 209 + 215 | 246 + 247, 197 + 193, 215 + 254 |
| At 1,200: charges + draws | **63 + 157, 55 + 57, 210 + 26** | **85** + 263, 146 + 211, 199 + 328 |
| Both together, as a share of that at 250 | 45%, 27%, 56% | **71%,** 92%, 112% |
| At 1,200: a reading's median | 3.1, 3.1, 4.2 s | 0.64, 0.45, 0.44 s |
| Then at 120, it serves all again after | Over 21 s in each | 8.9, 1.1, 2.6 s |

**So the goal of 90% is missed in one run of three, and for charges alone in two.** Draws take more than their half. A likely cause, not tested: a draw costs nearly as much as a charge in a quarter of the bytes, and turns go by bytes. Weighing each holder's calls by the time that they took would mend that.

Two earlier turns ran at 1,500 while other work starved the wallets' processes. Draws fell to between 1 and 36 a second on both sides. Charges were 56 and 46 before, and 303 and 171 after. In one more run of the new code, a draw still took over 2 s after 15 s.

**The first four rules alone cured nothing:** at 1,500, no charge was confirmed. That was the wrong guess, for the queue only moved into the gateways' batches, which grew until none could end in its caller's 5 s, and were then sent again. Near capacity they took a reading to 0.29 s in that run, where the old code took 0.28 to 0.88 s in six.

The gateway's rule took four tries. The last three were judged on the model in `tests/gateway/test_slow_ledger.py`.

| Room for | At five times the capacity |
|---|---|
| 4 s of tickets, counting those under way | Real seats saved 196 of 277 a second. A full batch and an empty one took turns |
| The same, and half for each batch while they overlap | 55% of the model's capacity, at 400 a second |
| The last room, scaled by 2 s over the last batch's time | 87%. It swings, since an answer comes two batches late |
| **The last batch's own size, scaled so** | Over 90%, at 60 to 2,000 a second |

**Not built: a seat that refuses at once.** Seven would each decide alone, so the caller could not know that its call was dropped, and an honest one has two calls waiting at most. The refusal belongs where the asker is.

## Where a seat's time goes

| Measured on one seat, with a core to spare | |
|---|---|
| Charges alone, 300 a second in five batches | 0.11 of a core: 0.28 ms each, and the blocks |
| Of the books' time for a charge | Half is its two signatures. Nothing else is over a tenth |
| Blocks in a federation of 300 stand-ins, at 15 questions a second | 5 to 10 a second, about half of them for the registries' table |
| Small writes in a row, 20 ms apart | 24 blocks a second |

At the full size, a seat took 46% of a core, and 60% at most. With a worse set of machines and the old code it had been 58% and 91%. No gateway ran out of room.

A charge is within about 2.5 times its signatures, which are its limit, and by that count a whole core could take about 3,000 a second. **A seat's share of a core overstates how full it is:** whoever has a call gets a block at once, so blocks use spare time, and give it back under load.

A block's limit is ten votes checked, two signed and two syncs: about 2 ms. It took 14.5, nearly all for the 26 statuses that a seat received. Half of those only said that a height or a round had begun, or were repeats.

| | Statuses received | A block's cost | With six busy loops on each core: a write, and the slowest 1% |
|---|---|---|---|
| Before | 26 | 14.5 ms | 0.46 s, 0.79 s |
| Such news waits 40 ms for the prevote, and a repeat for 0.2 s of silence | 13 | 11.1 ms | 0.24 s, 0.33 s |

Each ran once. Beside two seats that were killed, paused, cut off, slow or lying, the slowest batch of `seat_speed delays` took 0.81 s before, and 0.79 s after.

**A wrong guess.** At first the next proposer held its news too. If it had sat out a round, the others took it to be away, and split their votes: 0.2 s lost.

The eight trials of liars and 40 rounds of the storm passed, with no confirmed write lost.

**Left.** Each status is still signed, which is a sixth of a block's cost, and guards against a mistake in the links. Proposing calls by their hashes would spare the proposer's line, and end [S-1](../bugs/bug-s-1-a-large-call-stops-the-ledger.md).
