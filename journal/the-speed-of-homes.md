# The speed of homes

**The goal:** 0.08 answers a second for each home, with a median of 60 s and a p99 of 75, a first token's p99 of 10 s, under 0.1% failed and under 1% refused. [The results](../docs/RESULTS.md#homes) have the command and the totals. The median and the failures were met, and the other three narrowly missed.

## Where the seconds go

One run each, of the asks from 45 s on. The first two ran at once, on 16 cores each. Between them lie [datagrams](lost-packets.md), [the pacer](one-pacer.md), and the same days' work on the engine, admission and retries.

| Seconds, at the median | f061cf8b, 24 homes | 1dcfd833, 24 homes | 1dcfd833, 64 homes |
|---|---|---|---|
| **The whole** | 69.9 | 58.1 | 59.8 |
| Envelopes and first chunks | 2.4 | 2.3 | 2.1 |
| The prompt | 1.3 | 0.9 | 1.0 |
| Until the first token, with polls and the batch | 7.1 | 6.2 | 6.2 |
| *Means at the hosts:* frames on the line | 46.2 | 46.2 | 47.3 |
| In the engine | 2.0 | 1.8 | 2.4 |
| Other waits for the partner: loss, queues, sending, a core | 13.6 | 3.3 | 3.8 |
| Waiting for a dealer | 0.1 | 0.4 | 0.2 |
| *Of all asks:* p99; first token's p99 | 86.8; 12.2 | 73.9; 10.4 | 77.3; 10.4 |
| Failed; refused | 3 of 173; 18% | 0; 0 | 0; 2.0% |
| **The lab's own:** round trip of two idle homes, mean | 50.6 ms | 50.6 ms | 50.9 ms |
| A volunteer's time spent waiting for a core | 5.0% | 5.2% | 7.6% |
| The machine was idle | 70% | 63% | 48% |

The lab's longer round trip costs 0.6 to 0.8 s. Waiting for a core costs at most its share of the whole, so 3 s or 4.5 s, and some of that waiting is between frames. Real homes have neither. But the lab's routers let 5 kB pass at once, which flatters by up to 2 ms an exchange, and its machines leave by a reset, where a real one may fall silent for 3 s first.

Our first run had 24 homes on six cores. Volunteers waited for a core a third of the time, so it measured the lab. Even with a third of the cores idle, an exchange took 10 ms longer.

## What stands in the way

- **The p99 is a retried answer.** 11% of attempts were cut short or moved. A retry takes about 3 s to be sent, and 3 to 6 s more to start. Nine of the twelve slowest answers had been on one pair, which seems to have stalled for about 13 s shortly before a cheater was put out. We did not trace that stall.
- **One TCP connection carries about 4 Mbit/s at this loss,** once its slow start is over. Host B's first chunk has 781 kB, which takes 2 s on a used link and 1.1 s on a new one. Three deals on one link barely keep up, so some answers are moved. BBR would cure that, but Linux by default allows it only to root.
- **Refusals came while machines were out.** All but one came when only 58 to 62 of the 64 were serving. At 0.08 a home already carries 85% of its most. In an overloaded run of 13 homes, 64 committees were turned down for want of a seat to host, 66 for a seat to deal, and 13 for a forwarder. Commit 0da165fa offers 17 seats to host and not 15. It was left out unmeasured, since it may trade refusals for a longer p99. That run had three lies at 0.095 asks a second for each home, on a busy machine, and 4 of its 117 answers failed.
- **The prompt takes 36 exchanges,** since each of its four steps waits for a whole pass of the pair's other answers.

## A silent partner

We did not shorten the 3 s for which a partner may be silent. A machine that pauses for 2 s would then lose nine answers to retries of 8 s each, or be blamed sooner. The gateway instead has the client seal its retry during the silence, which blames nobody.

## Would 250 homes show more?

Nothing that needs other machines. Links between two homes are more often new there, which helps, and one resting machine is a smaller share. Nothing that a home does grows with their number. What is open is the share that fails: none of 1,053 shows only that it is under 0.3%, and a longer run on one machine can answer that.
