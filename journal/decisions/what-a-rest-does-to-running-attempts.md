# What a rest does to running attempts

**Status: holds.**

## The problem

A quarrel that names a resting machine is void, so whoever cheats in one of its running attempts stays in. The design therefore ended them all. At the peak a pair has 60, and a dealer 15.
Each ending costs an asker a ticket and some seconds, and shows the question to another committee. The goal was at most 0.12 retries for an answer, with no cheater at work after 30 s.

## Four ways

`blindpair bench rests` plays an hour at 300 questions a second on 2,500 machines, with 250 pairs at work. 3% lie in one request of 40, and half of those never sign. Each is replaced at once, which no real attacker could do, since a newcomer waits for a draw.
The draw, the rule and the gateway's choice are the real code. We assumed 0.2 to 1.2 s for a complaint to arrive, and 2 to 8 s for a verdict. These are seeds 1 to 3, and [the losers' code](rests/variants.py) is kept.

| Way | Retries for an answer | Cheaters at work after 30 s | Answers that need a fifth ticket |
|---|---|---|---|
| End them at once | 0.143, 0.146, 0.136 | 0 of 5,906 | 33 in a million |
| After a signed lie, wait 12 s for its verdict | 0.100, 0.109, 0.104 | 5 of 5,847 | 11 |
| **The same, but end at once those that the verdict is sure to end** | 0.104, 0.103, 0.104 | 1 of 5,709 | 14 |
| Let all run on but a convict's | 0.027, 0.026, 0.023 | 32 of 5,639 | 0 |

We chose the third (`gateway/rests.py`). A pair that has failed a check loses one host in any case, so waiting for it only leaves 60 attempts without a voice.
No way is free of late cheaters, since two can lie to one host in the same second (D9). While attempts still ended at the batch boundary, the first way had 1 of 5,917, and the third 2 of 6,016.

## Wrong guesses

- **Waiting was expected to halve the retries. It saves 27%.** An unsigned lie has no verdict to wait for, and a convict's own attempts end anyway.
- **Running on is four times cheaper, and we looked for a way to keep it.** A second complaint for each resting host would catch nearly all the late ones. But a liar would use it too, so by arithmetic a tenth of the machines would put out 22% by complaints alone, where now it is 11%.
- Letting only a resting *dealer's* attempts run on needs a failed check to count beside a dealer that is out. [That breaks one for one](one-for-one.md#wrong-guesses).

## Since every pair works

We tried again to make retries rarer, and changed nothing. [A third of the peak](../runs/the-peak-of-0-8-0.md) had 661 in 15,900 asks, and a verdict typically came 1.1 s after its lie.

| Whose attempt had ended | Retries |
|---|---|
| The cheater's own, as a host | 272 |
| The cheater's own, as a dealer | 250 |
| Its victim's, after an unsigned lie | 70 |
| That of a machine which a verdict then freed, mostly just as it started | 39 |
| A machine that had left | 30 |

So four fifths are no bystanders'. This is the bench with answers of 25 s and verdicts after 0.5 to 3 s, for seed 1:

| Way | Retries for an answer | Cheaters at work after 30 s |
|---|---|---|
| **As it is** | 0.053 | 0 of 3,028 |
| A convict goes on dealing, which assumes that it would | 0.045 | 1 of 3,029 |
| Whoever is out goes on dealing | 0.025 | 4 of 2,941, one for 168 s |
| All run on but a convict's | 0.020 | 7 of 2,867 |

Each keeps some cheater longer. Nor did we find a cheaper retry. It added 5.0 s: 3.1 from its sealing to its first token, and the rest in hearing of the loss, in [the batch that every client can reach](where-a-loss-spends-its-seconds.md), and in output that had not been sent.
Retries added only 0.4 s to that run's p99.

## What an attacker gains by ending attempts

This is argued, and not measured, but for the shares read.

- **Tickets.** An ending costs one ticket, and the attacker a seat for an hour. A member or a gateway could always end an attempt for nothing, and nobody else knows a question's committee.
- **The three committees.** One that a lasting rest breaks up is replaced, and one that a verdict mends can be used again. So quarrels use none up, though for 20 s it may be neither.
- **Steering.** That replacement is a further draw. A coalition of 3% can buy 75 in an hour, beside a million questions at the peak, and has then no seat from which to read. [The shares read](../../docs/SECURITY.md#false-disputes) rise only for one epoch, and fall after it.
  With a gateway, though, it can spend them on one chosen question, as it could in 0.4.0. To count a broken committee against the three would stop that, but at a retry in ten it would fail about one answer in a thousand. We left it open.

## Honest machines at rest

After that hour 951, 963 and 939 honest machines rest, beside 969, 979 and 981 cheaters. The old rule, at 9c6e8220, held 1,041, 1,081 and 1,103 in a coarser model of the same cheating, in which 16% more lies were told. Both come to one for every two lies.
So steady cheating costs what it did. The gain is against attackers who aim: on 54 groups the old rule let one group put out 10% and a tenth of the machines 54%, where now it is 5.3% and 33%, both with the judges jammed.
