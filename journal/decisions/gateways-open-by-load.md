# Gateways open by the load

**Status: holds in part.** See [every pair works](every-pair-works.md).

**The problem.** A gateway opened for each 5,000 seats of the pairs that work. But pairs come in all at once, and stay for an hour, so that nobody can choose them. At [the peak](../runs/where-the-time-goes.md) that opened all eight gateways for a load that four can carry.
None stood by, and 1.6% of askers were linked, where the goal is 1%. With the new engine's 54 seats a pair, the same rule would ask for three gateways at any load, and for 14 once the pairs are crowded.

| Option | Why not |
|---|---|
| Set `max_pairs` and `seats_per_gateway` for the size, as earlier runs did | They are right for one size, and one engine |
| Raise `seats_per_gateway` | The seats still jump fivefold, so too few open before the jump, or too many after it |
| Let `working` hold the load, and keep the flag for crowding up for an hour | No new field. But registries would then say after each draw whether all pairs work, when they know the order |
| Gateways say when they are full | One gateway could then thin every batch by its word |
| **A second voted number, `load`** | Chosen |

`load` is the number of pairs that the last hour's peak would half fill, by the hosts' median. A gateway opens for each 5,000 of those seats, so for each 2,500 answers under way.
When the present load would open one that stands by, registries renew the listing, which keeps the draw.

| 1,250 pairs of 54 seats, by arithmetic | Before | Now |
|---|---|---|
| No load | 3 | 2 |
| 300 answers a second, of 25 s each | 3, or 14 once the pairs are crowded | 4 |
| 1,000 a second | 14 | 10 |

**A trap.** Registries asked only the first 250 pairs how full they were. Just after the rest come in, those are still two thirds full, so the load would have read five times too high, and been remembered for an hour. The sample is now spread over all that work.

**What it costs.** A further gateway now comes some seconds after the load that needs it: a listing must stand for 6 s at this size, and clients hear of the next within 15. And a gateway that cannot hold 2,500 answers refuses before the next one opens. Groups with such machines must lower `seats_per_gateway`.

## On many machines

One machine cannot hold the thousands of answers that open a gateway. So with stand-ins of the new engine's pace and seats: do further gateways open in time as the load rises, and do four carry the peak? Are the seats idle beside more than 64 machines?

**The first run failed.** Commit 97521886, merged with the ledger's latest, ran on 79 machines, at 190, 300 and 450 a second, with the joint deaths at 115 s. [It refused 15,493 of 46,600 asks](../runs/where-the-time-goes/stand-ins-again.md), and no further gateway ever opened for the load.

- Gateways had just learnt to refuse newcomers when they lack spare time. Each took 75 to 130 a second, at 55 to 60% of a core, and two held about 4,700 answers: just short of the 5,000. **What is refused is no load,** so nothing told the registries.
- They also refused most of every burst, even at 40 to 50% of a core. Before, two gateways had taken 190 a second with bursts, and refused none.
- No accepted ask failed, even through the deaths, and every promise held. The seats did not shake hands beside idle machines. A draw took 0.97 s, where it had taken 1.42.

The gateways had priced a newcomer four times too high. Now they refuse from about 85% of a core, which should be about 170 a second, and the next opens at about 100. The count had also been capped by the seats at work, which would have held it at three. It no longer is.
We first opened the next gateway a fifth sooner too, and took that back: five would be open at the peak, and link 1.1%.

**Then they opened.** With 1,120 stand-ins on 52 machines, [a third and a fourth opened](../runs/where-the-time-goes/opening.md) at 35 and 75 s, as the load rose from 190 to 300 a second. About 1% were refused: 226 of 24,450.
Nearly all of those came in seven seconds, when the new gateway's machine was losing two thirds of its time. Elsewhere, gateways took bursts of 165 a second at about 60% of a core.

**With real volunteers they open too late, and then too many stay open.** Answers slow down as their pairs fill, so the first gateways filled before the next ones took questions, and [the rise opened all six](../runs/where-the-time-goes.md#what-now-stands-in-the-way).
A rule that counted refusals would be sooner, but only gateways know those.
