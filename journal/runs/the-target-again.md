# The target again

**Status: superseded.** It is of code from before 0.7.0.

The first engine [carried 300 a second too slowly](the-target.md), and its uplinks were three quarters full. With the second engine and the new gateway we rehearsed on 250 volunteers, and then ran
2,500 twice. [The figures](results-up-to-0-5-0.md#the-target) are with the other past runs. This entry has the decisions between the runs.

## How many seats

A volunteer's seats follow from its cores, its memory and its line. Too few refuse people while machines idle, and too many accept answers that then run late.

| Run, on 250 volunteers | Failed | Refused | Finish, p99 | Changed committee |
|---|---|---|---|---|
| 60 a second, 6a05726 | 0 | 2.0% | 61 s | 21% |
| 60 a second, 4d67b75, on 25 machines | 0 | 1 ask | 48 s | 7% |
| Homes at 16 a second, 12 seats each | 0 | 14% | 83 s | |
| The same with 14 seats, 4d67b75 | 0 | 1.3% | 82 s | 9% |

A home's answer takes 76 s, so a seat needs only the 8.2 MB of its preprocessing in about that time. We now reckon 1 Mbit/s for it, and the two more seats cost no time.
We cannot say how much of the gain at 60 a second is the code's: the engine had been tuned, but the machines were others too.

## What the runs taught

- **A fuller batch is cheaper.** An answer cost 2.3 core-seconds at 30 a second, in an earlier run, and 1.4 at 60. An exchange's Python and its wake-up are shared by the batch.
- **Five gateways are one too many for privacy.** The linking attacker named 1.7% and 1.5% of askers in the two runs, where guessing names 1.1% and 1.0%. The goal is 1%.
  We chose five so that four could carry the peak after a death, and their busiest process then took about half of a core. Fewer were not tried.
- **Packet loss takes a quarter of the homes' capacity.** The gateway refused what it could not finish, and 2 of 2,087 accepted asks failed.

## Our mistake

We stopped the first run when six of the seven askers' machines had written their testimony. The seventh also reads the ledger, and so finishes last. Its 2,512 records and the whole
check of charges were lost, and we could not afford to run it again. The second run checked the charges of 69,000 asks. Wait for every machine's `OfAskers` file.

## Not done

We did not find the ceiling above 70 a second, measure capacity against the number of gateways, or compare with `first-working`.
