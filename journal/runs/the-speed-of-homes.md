# The speed of homes

**Status: holds** for the commits of 0.7.0 that it names.

**The goal:** 0.08 answers a second for each home, with a median of 60 s and a p99 of 75, a first token's p99 of 10 s, under 0.1% failed and under 1% refused. [The results](../../docs/RESULTS.md#homes) have the command and the totals. The first run met the median and the failures, and narrowly missed the other three. [Later runs](#as-many-seats-to-host-as-to-deal) follow it here.

## Where the seconds go

One run each, of the asks from 45 s on. The first two ran at once, on 16 cores each. Between them lie [datagrams](../decisions/lost-packets.md), [the pacer](../decisions/one-pacer.md), and the same days' work on the engine, admission and retries.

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

- **The p99 is a retried answer.** 11% of attempts were cut short or moved. A retry takes about 3 s to be sent, and 3 to 6 s more to start. Nine of the twelve slowest answers had been on one pair, which seems to have stalled for about 13 s shortly before a cheater was put out. [It came again, and is still not traced](#what-the-misses-are).
- **One TCP connection carries about 4 Mbit/s at this loss,** once its slow start is over. Host B's first chunk has 781 kB, which takes 2 s on a used link and 1.1 s on a new one. Three deals on one link barely keep up, so some answers are moved. BBR would cure that, but Linux by default allows it only to root.
- **Refusals came while machines were out.** All but one came when only 58 to 62 of the 64 were serving. At 0.08 a home already carries 85% of its most. In an overloaded run of 13 homes, 64 committees were turned down for want of a seat to host, 66 for a seat to deal, and 13 for a forwarder. Commit 0da165fa offers 17 seats to host and not 15. It was left out until it had been measured, since it might trade refusals for a longer p99. That run had three lies at 0.095 asks a second for each home, on a busy machine, and 4 of its 117 answers failed.
- **The prompt takes 36 exchanges,** since each of its four steps waits for a whole pass of the pair's other answers.

## A silent partner

We did not shorten the 3 s for which a partner may be silent. A machine that pauses for 2 s would then lose nine answers to retries of 8 s each, or be blamed sooner. The gateway instead has the client seal its retry during the silence, which blames nobody.

## As many seats to host as to deal

A home that lends 18 Mbit/s offered 15 seats to host and 17 to deal, though hosting takes a quarter of the bytes. It now offers 17 of each, and dealing still gets only what hosting leaves of the line.

Each run had 64 homes on 32 cores of a virtual AMD EPYC that ran nothing else, and 1,075 asks in 210 s. The two versions took turns. Both had taps in the lab that note why a committee was turned down. The seed fixes the asks and the churn, but not the lies. No answer was wrong, and no honest machine was evicted.

| Seed 1, in order | Median | p99 | First token, p99 | Failed | Refused | Lies by 210 s | Time stolen | Idle round trip |
|---|---|---|---|---|---|---|---|---|
| f22a852b | 60.9 | 87.6 | 23.5 | 152 of 501 | 53% | 2 | **34%** | 54.3 ms |
| With 17 seats | 58.7 | 71.4 | 9.4 | 0 | 0.65% | 2 | 0.1% | 50.9 ms |
| f22a852b | 59.2 | 75.8 | 9.5 | 0 | 3.2% | 5 | 0.2% | 50.9 ms |
| With 17 seats | 59.4 | 74.1 | 10.2 | 0 | 0.93% | 3 | 0.4% | 50.8 ms |
| f22a852b | 58.9 | 74.7 | 10.4 | 1 of 1,044 | 2.9% | 5 | 0.1% | 50.8 ms |
| With 17 seats | 62.2 | 82.6 | 11.4 | 0 | 9.4% | 6 | **7%** | 51.4 ms |

With seed 2, the other version was f1bd944f with 17 seats.

| Seed 2, in order | Median | p99 | First token, p99 | Failed | Refused | Lies by 210 s | Time stolen | Idle round trip |
|---|---|---|---|---|---|---|---|---|
| f22a852b | 64.7 | 84.4 | 14.5 | 1 of 824 | 23% | 4 | **11%** | 51.9 ms |
| With 17 seats | 68.6 | 83.4 | 10.3 | 0 | 38% | 2 | **28%** | 53.3 ms |
| f22a852b | 58.4 | 70.9 | 9.3 | 0 | 0.56% | 2 | 0.0% | 50.8 ms |
| With 17 seats | 59.0 | 75.4 | 10.1 | 0 | 0.65% | 4 | 0.1% | 50.8 ms |
| f22a852b | 59.0 | 72.5 | 10.3 | 1 of 1,064 | 1.02% | 6 | 0.1% | 50.8 ms |
| With 17 seats | 59.3 | 73.1 | 10.2 | 0 | 0 | 4 | 1.4% | 50.9 ms |

Four runs lost 7% or more of their time to the host, and mostly measure that. Three of them broke a promise, by a late start. One had two further violations, whose text we did not keep. The other eight are called quiet here.
With 17 seats, all four quiet runs met the goals for the median, failures and refusals, three for the p99, and **only one for the first token**. So one of the four met all five, as did one of f22a852b's.

Quiet runs refused 24 of 4,300 asks with 17 seats, and 82 before. **That is not all this change's doing,** since they met 13 lies, and the others 18. Newcomers found a pair's 15 seats full 23 to 83 times in a run, and its 17 seats under 20 times. It gains nothing in time, and with seed 2 its p99 was 0.7 to 4.6 s longer, which is within the spread.

## What the misses are

- **Refusals are now for want of a line to deal on.** An answer takes 20.5 MB, so this load needs about two thirds of what 64 lines of 20 Mbit/s carry, and more of what is lent. Each eviction takes a pair away until the next draw, and 32 pairs became 25 to 29. With seed 1, all refusals of the quiet runs but one came after 90 s.
- **The p99 is an answer that was retried, often twice.** With one attempt, the p99 was 62.9 to 65.8 s in quiet runs. 9 to 16% had more, and their median was 66 to 68 s. About three retries in four followed a lost member, as after a lie. The rest were moves.
- **The first token** takes on average 0.6 s until the offer, 1.6 s until the envelopes leave, 2.2 s for the first chunks and 1.7 s more. Of the slowest twenty, 3 to 9 lost or left their first committee, and their first chunks took 3.1 to 4.4 s.
- **Most moves look needless.** In each quiet run of seed 2, the gateway offered 40 to 50 attempts a move. Of those, 25 to 36 had delivered just two lots, and had waited under 1.5 s for a dealer. In those that we read, each lot had taken a little over 4 s, where 3.1 is usual. `Progress` takes two spans of 3.5 s for a pace, and a span can be a single lot of 18 tokens. A move costs about 8 s, and shows the question to another committee. We have not changed that rule, nor found why first lots are slower.
- **A plain retry looks like a stall of 10 s.** In one run, nine answers of a pair fell silent for that long. A host lied at 123 s, and the gateway ended them in that second. The silence began with their last lot, up to 3 s *before* the lie. The retries left 4 s after it, and needed about 3 s more for a token.
- **But there is a real stall too, and it is not traced.** We first took the retry for the whole story. Then one run had it twice. A cheater lied at 34 s, six answers that it hosted had gaps of 13 to 15 s, and the hosts gave them up as silent. Another lied at 233 and 238 s, and nine of its answers had gaps of 13 s, ending with retries after 239 s. It may be the lab's cheater, or the showing of evidence, which bypasses the pacer. No answer failed by it.
- **A slow verdict costs more.** In a run of 12 homes on a crowded machine, the two judges took 6.6 and 13.8 s. Four machines were out meanwhile, retries found no committee, and at 12 s the gateway ended all that those four still had.
- **Deals that share a link starve.** Among 10 and 12 homes, an attempt waited about 1 s for its dealer if it had the link to itself, and 3.5 to 4.5 s if four shared it.

## Would 250 homes show more?

One machine cannot run them: 64 homes keep half of 32 cores busy, and volunteers already wait for a core 7% of the time. So **20 answers a second, and the rate at which 250 homes give way, are not shown.**

The design leaves no question that needs them. Nothing that a home does grows with their number, and lies and evictions take the same share. Two things should improve: their losses even out, and two deals share a link a quarter as often.
But the figures at 64 lie on both sides of the goal, so that argument cannot say that 250 would meet it. Only a run on four such machines could.

The taps and the script that traced these runs are in commit f04b76b3, which is in the history but not in the tree.
Two versions that were timed, with their taps, are c37ff500 and ac03df3d, which are kept likewise.
