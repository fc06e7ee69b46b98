# A burst at the gateways

**Status: holds.**

**The problem.** At [the peak](../runs/where-the-time-goes.md#what-stands-in-the-way-now), 3.4% of asks were refused, nearly all by gateways that were busy in a burst, beside five idle standbys. And 1.03% of askers were linked. Each gateway that takes even one question makes a batch, so at 300 a second the goal of 1% allows 4.5 on average. More gateways cure the first miss, and worsen the second.

## Where questions go

`python -m tests.gateway.front_study` plays the peak with real sessions, intakes and a registry's count. A gateway is only its time, fitted to the full-size runs, and how late a full one answers is a guess. For the old rules on the third run's machines it gives 0.95 and 1.03% by guessing, where that run had 1.00%. It refuses less than that run did, and has no deaths. Each cell has seeds 0 and 1.

The lab's askers begin their session with their question. A page or an agent is online earlier, and cannot move. So the second half of the table places each session up to 90 s before it asks, and counts from 160 s.

| On the third run's machines | Refused, % | Linked by guessing, % | Placed earlier: refused | Linked | Wait for an offer, p99 |
|---|---|---|---|---|---|
| Before | 0.55, 0.77 | 0.95, 1.03 | 2.6, 3.1 | 0.92, 0.93 | 1 s |
| Only: a question waits out a "busy" | 0, 0 | 0.94, 1.02 | 1.9, 1.7 | 0.92, 0.91 | 14, 16 s |
| Only: no empty reply settles a session | 0.35, 0 | 0.94, 1.02 | 2.6, 3.1 | 0.92, 0.93 | 1 s |
| Only: "full" from 70% of the time | 0.11, 0 | 0.94, 1.02 | **5.0, 5.7** | 0.93, 0.94 | 1, 2 s |
| **All three** | **0, 0** | **0.94, 1.02** | **0.9, 1.8** | **0.88, 0.88** | 12, 20 s |
| And a gateway for each 3,300 answers, not 3,000 | 0, 0 | 0.85, 0.86 | 0.8, 2.0 | 0.88, 0.88 | 12, 18 s |
| For each 3,600 | 0, 0.25 | 0.81, 0.83 | 4.4, 2.1 | 0.88, 0.89 | 19, 20 s |

**The default stays at 3,000,** which P115 promises. So on machines as starved as the third run's, linking is still at its goal and not under it. Groups can amend `seats_per_gateway` to 5,500 for 3,300, which is the best row. At full size, on sound machines, that linked 0.67%.

| Other cases: refused, and linked, in % | Before | All three, at 3,300 |
|---|---|---|
| Sound machines | 0, 0; 0.75, 0.81 | 0, 0; 0.74, 0.80 |
| All starved | 0.96, 0.49; 0.97, 1.00 | 0.01, 0; 0.94, 0.92 |
| Sound, placed earlier, with the rise from nothing | 1.6, 2.7; 0.81, 0.85 | 0.01, 0.10; 0.64, 0.83 |
| Starved, placed earlier, with that rise | 11.8, 11.9; 0.91, 0.91 | **7.6, 6.1;** 0.86, 0.85 |

So the goal is missed for sessions that were placed earlier on starved machines ([J-48](../bugs/bug-j-48-refused-beside-a-gateway-with-room.md)). The early "full" does harm by itself there, which we did not trace. `study rates peak`, which has no full gateway, links 0.71% of 18,718 (0.60 to 0.84), and linked 0.75% (0.63 to 0.88).

**What failed.**

- **Letting everybody wait** (dbff6498). At five times its capacity a gateway then had a line of 25 s. New askers still waited up to 24 s half a minute after the overload. Now a fifth of the answers under way may wait in each batch, and chance refuses the rest at once.
- **3,600 answers** looked best, until we studied sessions that are placed earlier. Two starved gateways cannot carry 7,200, so the count that would open the third was slow to come.
- **Saying "full" for 30 or 90 s after a refusal** left 9 to 12% refused, at 3,600.
- **Moving on after two empty replies** was set aside on paper. A relay can make a reply empty by sending a poll twice, and would learn whether a new session has a question.

**What the full size then showed.** With these changes and 3,300, 1 of 88,094 asks was refused. But after a gateway's death, its successor kept every newcomer for 20 s. Its past batches were empty, so sessions took the day for a quiet one, on which they never pass over. They now also go by the load that the roster states. The study missed that, since its gateways count only their last batch.

## The main process is not twice as fast

`bench gateway 150`, in turns: 0.50, 0.49 and 0.46 of a core before, and 0.47, 0.48 and 0.46 now. That is within the noise. Streaming polls no longer repeat a retry's input, messages are not tracked by the collector, and a poll that brings nothing skips the store of fragments.

**The limit.** An answer costs about 2.7 ms, and 2,500 idle volunteers a tenth of a core. Signatures and hashes are 8% of that, so code that cost nothing else would carry twelve times as much. The rest is the interpreter, and it is flat:

| Share of the profile, before | |
|---|---|
| Offers and submissions | 24% |
| Streaming polls | 12% |
| Output and adverts | 12% |
| The pipe | 9% |
| Starts, the ledger and the boundary | about 16% |
| The loop, its naps and other threads | the rest |

| Option | Result |
|---|---|
| Huge pages for the whole heap | 0.53 of a core against 0.54, one run each |
| Signatures in the workers | 6% at most, and a repeated poll would be checked again. Not built |
| Workers that serve output from shared memory | About a third, by the profile. The check that the hosts agree would be written twice. Not built |
| Shards by token | The only way to twice. Each needs the roster, a line to the ledger, a copybook and its part of every volunteer's seats. On eight cores the workers would then be the limit: at the peak they ran at up to 79%, and the main process at 64%. Not built |

**Wrong guess:** that the input which each poll repeated was dear.

**The collector made starts late.** At full size each busy gateway was 0.8 to 1.0 s late for a boundary about once, and no standby was. At 220 questions a second here, Python collected every 3 s, as a batch was being made. Its middle generation took 0.15 s and a full collection 0.34 s, and none found any garbage. A gateway with workers now collects only what is new, in 0.02 s, after each batch has started, and everything once in 400 batches. That one still delays polls and receipts. That this was the cause at full size is an inference.
