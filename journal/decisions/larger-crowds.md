# Larger crowds

**Status: holds in part.** See [gateways open by the load](gateways-open-by-load.md).

**The problem.** At the peak the attacker linked 1.2% with three gateways and 1.5% with four, against a goal of 1%. On a small
running network it did 2.1 to 2.5 times as well as guessing, against twice. The final figures (`docs/anonymity.md` at 6005435).

## Where the peak's excess came from

An attacker that names the pair which started most in a tick links that many askers. So we counted, in one run of 4,554 askers
at three gateways:

| | Links |
|---|---|
| One for each tick, which nothing can prevent | 30 |
| With the ticks of a burst, which hold more questions than there are pairs, dealt perfectly | 35 |
| As the ticks were really dealt | 52 |
| The attacker's best | 55 |

So the clues of length and end gave next to nothing, and the dealing gave a third of it all. **We guessed wrong** at why: too few
candidates, or questions on the wrong side of a tick. But 800 pairs were hardly better, and the doubles began only 11 s into a run.
That is when pairs' paces had been measured. Admission took all of a pace but its round trips to grow with the load, so a pace
measured at a light load was multiplied until most pairs seemed too slow for a longer answer. Those answers crowded onto the rest.

| One run each, on the same workload | Links as dealt | Unanswered |
|---|---|---|
| Before | 52 | 84 |
| A firmer edge between ticks, and busy pairs rest | 52 | 85 |
| Up to a third of a round trip is taken for jitter, and not multiplied | 51 | 13 |
| A pair without headroom gets its first question of a tick before another gets its second | 42 | 5 |

The third mended refusals and not links, since one double spoils a tick as much as ten. The last is a2d1df1, "Give a pair without
headroom its first question of a tick before another its second". A question is still refused unless some candidate has headroom.
Retries no longer count in a tick either, since their lengths set them apart. With pairs being cut, that took 1.02% to 0.75%.

**The tick stays at 1.5 s.** 1.75 s gives 0.73% in place of 0.83%, and four gateways need it. But a question may then wait 1.9 s,
and overloaded gateways' timers rang up to 0.29 s late. It would also lengthen every answer and every failover.

**Even loads without an order.** Giving each newcomer the least busy candidate would even the batches out, but a tick's first
askers would get the emptiest pairs, which anyone can name. So up to half of the pairs, the slowest and busiest, rest for a whole
tick, and only if three pairs remain for each newcomer. We have not measured what that gains in time. Placement now stops at the
first candidate without a drawback, where it drew all 16.

## One gateway for a small network

An asker hides among one gateway's questions, so two gateways halve the crowd that a small network can afford.

| Option | |
|---|---|
| One gateway until it says that it is crowded | On paper. At the peak most askers would lose a beat to being sent on, and with the tick that is over 2 s |
| Gateways take turns, a tick each | On paper. The crowd would be everyone, with any number of gateways. But a page beats before it asks, and cannot change gateway without showing when it did |
| A new first gateway each epoch | On paper. Idle lines could move and busy ones could not, which a relay would see |
| **One gateway for each 1,000 seats, in the charter's order** | Chosen. It follows from the roster, so it costs no message and no time |

The first gateway now chooses the crew of every question on a small network, where each chose half. When it dies, all its clients
and the cover move to the next together. But a client that is cut off alone arrives alone. And a large federation keeps all its
gateways open on a quiet day, and pays for cover at each. The floor went from 10 to 12, which took the quiet day from 11.3% to 8.6%.

**More cover can be worse.** 13 questions on 12 pairs give one pair two, and the attacker 2 in 13, where 12 gave it 1 in 12. So the
floor stops at two thirds of the pairs.

**Thin cover was wasted on its geometric part.** At 1.5 a tick, a lone asker was guessed 54% of the time, since a quarter of the
ticks had no cover. With only a quarter of the mean geometric, it is 43%. A tick's size then says more about whether it held a
real question, but an observer knows that already of any client that asks with its first beat.

**Not built: cover that answers an arrival.** A gateway would have to call for it, and so would know which questions are cover. By
arithmetic it saves little where it is needed: at 1.5 real questions a tick, about a third of the cover.

## On many machines

The first run at full size linked 1.36%. For its first 30 s nearly every tick was dealt perfectly. Then the gateways fell behind,
questions missed their ticks, and nearly every tick had a double. With faster gateways the next run linked 0.77%.

## On one machine

With a core for each volunteer, the attacker now does 1.4 to 1.8 times as well as guessing. Two cores still fail, at 2.8 and 2.9 times in
two runs: they finish about 1.4 questions a tick, and four pairs need more than two. A third run, which other programs crowded, gave 3.3.
