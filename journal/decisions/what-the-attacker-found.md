# What the linking attacker found

**Status: holds in part.** See [committees that nobody chooses](nobody-chooses.md).

**The problem.** The tick, equal beats and cover were all built before anything attacked them. The method and the final
figures are in anonymity (`docs/anonymity.md` at 6005435). This is what had to change.

**The busiest pair.** The natural attacker assigns askers to starts one to one, and at the peak it linked 0.9%.
But the score counts askers, and it pays to name the same pair for everyone in a tick: the one that started most. That
linked 2.2%. A gateway now offers each newcomer the candidate with the fewest newcomers in its tick, which gives
1.0%. Handing pairs out least recently used first would be simpler, and was dropped on paper: the rotation would persist
from tick to tick, so an asker's place in its tick would point to a few pairs. A question that comes up to 0.25 s early
waits for the tick that it was counted in, so the longest wait grew from 1.5 s to 1.62 s as measured, and 1.75 s at most.

**Retries showed when a client beats.** Each client beats at its own fraction of the second. After a lost crew, that
fraction decided which tick the retry caught, so every failover gave away up to a bit. With pairs being cut, that clue
took one run from 2.0% to 2.4%. Now the gateway picks the tick that the unluckiest client would reach, and holds the offer back
a beat for the others, and the clue gains nothing (0.97% against 1.01%). The slowest failover is as before, and the mean one is
slower by up to half a beat.

**The gateway spoke on the client's beat.** Found by reading, while writing the attacker. A `Challenge` left the moment
the client's doubt came, and a `Cancel` did whenever a beat was first to notice a timeout. A host could garble one token
and match that moment to one client's link, to the millisecond. These now wait for the tick.

**Working replies came sooner than idle ones.** A gateway slept for what remained of 40 ms. But its event loop's clock
stands still while a handler runs, so the sleep was short by the time that the work took. The timer is now set first.
Median differences from the nearest idle beat, on real sockets and a busy machine, with the signed-rank test's p:

| Beat | Samples | Reply, before | Reply, after | Departure, after |
|---|---|---|---|---|
| asks | 220 | -425 us (3e-7) | -194 us (0.26) | +144 us (0.16) |
| submits | 220 | -209 us (0.03) | +194 us (0.42) | +90 us (0.24) |
| streams | 590 | -587 us (4e-18) | -38 us (0.29) | +132 us (0.01) |
| is refused | 155 | -21 us (0.51) | -85 us (0.55) | +127 us (0.21) |

The last column is not explained. It was +131 us (1e-5) for streaming in the first run too, so it may be real.

**Cover came in gusts.** The first run on a real network (4 pairs of 48 seats, answers of 55 s) linked 22 of 32 askers.
Cover had filled half of the seats in 10 s, was told `busy`, and sent nothing for 50 s. It is now paced to 40% of the seats,
by the measured length of its own answers. That makes the company even; it cannot make it larger than the network.

**A floor of 9 had no margin.** It was sized at 10.2% for ticks that cover fills exactly. With gateway clocks half a
second apart the best attack linked 12.6% (11.3 to 14.1), against a goal of 12.5%. A floor of 10 gave 10.4% in one run and 11.3% in the last.
Each is good to about 1.3 points, and arithmetic suggests a gain of one.

**Exact lengths.** No client's link shows a length, but a crew sees one, and a person or a program may favour an odd
`max_tokens`. An attacker who knows each asker's linked 46% at the peak. With answers rounded up
to 50 tokens, and the tick spread, it links 2.7%. The price is about 25 tokens an answer, or 8%, and nothing at 300.
Steps of 100 would cost twice that. Near the deadline the price is answers. At the recorded 0.18 s a token, 1.6% of the
peak's askers were refused or failed, against none with neither mend; an answer of 351 tokens now takes as long as one of 400.

**Not done: resuming from a round number.** A retry shows exactly how many tokens were given. Going back to a multiple
of 50 would add up to 49 tokens, 7 s at a 20 ms round trip, to a failover that may take 5 s. And it would hide little: a
retry's manifest has the same one-time key, so the attacker here is simply told which attempts belong together.

**Drawing tokens.** `ask` topped its wallet up just before asking, which told an issuer both who and when. It now does so
when its beats have ended. A wallet that is quite empty still draws first.

**Faults of the experiment.** Some runs were thrown away. The stand-in crews
first seemed to stop at their client's beat, which the failover clue found (1.36% at the peak; that was mended together with
the common tick for retries, so the two are not told apart). Cover skipped beats to save
time, so its retries started late and stood out, and the crews claimed no round trip, so gateways refused askers
as too slow. With those two, a quiet day with pairs being cut gave 15.0%; without them, 11.3%.
