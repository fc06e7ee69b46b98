# Fuller pairs

**Status: overturned.** See [every pair works](every-pair-works.md).

On 14 cores, 20 volunteers had carried a quarter more than 38, since a host runs all its answers in one batch. But a fixed `max_pairs` of 250 cannot carry the peak. So the number of pairs that work now follows the load.

| Who says what the load is | Why not |
|---|---|
| The gateways | A lone open gateway would set the number by its word, after it has seen the draw |
| The ledger's charges | Nobody can fake those, but a registry may not read the accounts. Not built |
| **The hosts, by the median** | Chosen. A gateway can move it only by filling most pairs with real work |

## The odds

With the real draw and 25 epochs each, this is the share read, and the same with a gateway:

| | Fewest pairs | All pairs |
|---|---|---|
| 3% of 2,500 | 0.430%, 1.28% | 0.428%, 1.28% |
| 10% of 120 | 4.17%, 12.1% | 4.17%, 12.1% |

Any growth within an epoch gives a choice to whoever can make load: keep a lucky sample of pairs, or dilute an unlucky one. In a model of the hosts' seats alone, that raises the colluders' share by a factor of 1.09 among 2,500, and 1.11 among 120.
Keeping all pairs at work for an hour cuts those to 1.014 and 1.019. It does not end the choice.

## The gain

One trial of each, with 38 volunteers of 48 seats, 20 ms and 120 answers at 3 a second, on nine cores beside another benchmark: 3.73 core-seconds an answer when starting with 10 pairs, and 3.95 with 19. Nothing failed or was refused.
That is 6%, from single runs. The gain in capacity has not been measured, nor has the time to grow under a burst.

**Undone in 0.7.0.** The reserve came in too late at the peak, so [every pair now works](every-pair-works.md).
