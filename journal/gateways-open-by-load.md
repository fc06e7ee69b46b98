# Gateways open by the load

**The problem.** A gateway opened for each 5,000 seats of the pairs that work. But pairs come in all at once, and stay for an hour, so that nobody can choose them. At [the peak](where-the-time-goes.md) that opened all eight gateways for a load that four can carry.
None stood by, and 1.6% of askers were linked, where the goal is 1%. With the new engine's 54 seats a pair, the same rule would ask for 14 gateways, and for three at any load.

| Option | Why not |
|---|---|
| Set `max_pairs` and `seats_per_gateway` for the size, as earlier runs did | They are right for one size, and one engine |
| Raise `seats_per_gateway` | The seats still jump fivefold, so too few open before the jump, or too many after it |
| Let `working` hold the load, and keep the flag for crowding up for an hour | No new field. But registries would then say after each draw whether all pairs work, when they know the order |
| Gateways say when they are full | One gateway could then thin every batch by its word |
| **A second voted number, `load`** | Chosen |

`load` is what `working` was before crowding overrode it: the pairs that the last hour's peak would half fill, by the hosts' median. A gateway opens for each 5,000 of those seats, so for each 2,500 answers under way.
It never opens more than the old rule did. When the present load would open one that stands by, registries renew the listing, which keeps the draw.

| 1,250 pairs of 54 seats, by arithmetic | Before | Now |
|---|---|---|
| No load | 3 | 2 |
| 300 answers a second, of 26 s each | 14 | 4 |
| 1,000 a second | 14 | 11 |

**A trap.** Registries asked only the first 250 pairs how full they were. Just after the rest come in, those are still two thirds full, so the load would have read five times too high, and been remembered for an hour. The sample is now spread over all that work.

**What it costs.** A further gateway now comes some seconds after the load that needs it: a listing must stand for 6 s at this size, and clients hear of the next within 15. And a gateway that cannot hold 2,500 answers refuses before the next one opens. Groups with such machines must lower `seats_per_gateway`.
