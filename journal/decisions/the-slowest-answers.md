# Aiming at 60 s

**Status: overturned.** See [one limit, and those who can still finish](one-limit.md).

## The problem

[At 165 a second](../runs/the-target.md) the p99 was 61.2 s, and at 300 it was 74 s. A gateway moved an answer only to save it from 90 s.
We sorted every answer that took over 60 s, leaving out each run's first minute.

| | 165 a second | 300 a second |
|---|---|---|
| Answers | 48,715 | 90,957 |
| Slow in their first 100 tokens | 649 | 38,186 |
| Slowed later | 53 | 3,450 |
| Retried, mostly at a cost of 4 or 5 s | 28 | 1,248 |
| Late only by their first token | 0 | 1,486 |

At 165, the worse host of a late answer was on a machine that lost 34% of its time, against 6% for the other answers. Those machines were
no busier. Dealers made no difference, even where they lost 30%, and no time was lost at the end. Slow spells lasted for minutes.

Gateways already rested slow pairs. But each forgot a pace after 30 s, tried the pair again, and left that answer where it was.
With 1,150 pairs and four gateways, those trials were the tail. So a lower rate would not have helped.

## A model

    .venv/bin/python -m tests.gateway.tail_study 120 120-harsh 300 homes

One real desk serves a quarter of the askers, on a made-up clock. Its pairs' pace is a least-squares fit to the runs, on the batch and on the
time that each of the 169 machines really lost. *Harsh* doubles that loss and halves its spells. The old gateway gave a median and p99 of
48 to 49 s and 60 to 61 s at 165 (real: 49, 61), and of 55 to 56 s and 72 s at 300 (real: 59, 74). So it is a little kind. It has no
evictions, no busy gateway, and a move costs it time but no processor.

Each cell is the p99, the share over 60 s, and the share moved. The ranges are of three runs, and the rest are of one.

| The gateway | 120 a second | The same, harsh | 300 a second |
|---|---|---|---|
| as it was | 60 to 61 s, 1.4 to 1.7%, 0.1% | 73 to 74 s, 6.3%, 2.6% | 72 s, 23%, 1.3% |
| only avoids: rests a late answer's hosts for 120 s | 59 s, 0.7 to 0.9%, 0.1% | 69 s, 4.1%, 1.9% | |
| only moves | 57 s, 0.2%, 4.1% | 62 s, 2.0%, 14% | |
| both, moving to any pair not known to be slow | 57 s, 0.1 to 0.2%, 2.6% | 61 s, 1.5%, 9.8% | |
| both, moving to one known to keep up, if 60 s is still in reach | 56 to 57 s, 0.1%, 2.7% | 59 to 60 s, 1.1%, 9.9% | 70 s, 23%, 1.4% |
| the same, whenever a move saves 2 s | | 60 s, 1.3%, 9.9% | 67 s, 21%, 8.1% |
| **the same, but only where the median pair makes 60 s** | **56 to 57 s, 0.1%, 2.5%** | **59 s, 0.8%, 9.3%** | **67 s, 22%, 7.1%** |

In homes, where nothing makes 60 s, the row before the last moved 1.0% and gained nothing. The last moves 0.4%, as the old gateway did.
It also rests the hosts of an answer that was saved from 90 s. The others are in 29a8fbf, "Aim at 60 s: move an answer that a usual pair would finish in time".
The rule (`docs/architecture.md` at 6005435) is in `gateway/core/moves.py`.

**Not built: a second crew beside the first.** It would start from the tokens that the client had when it sealed, as a retry does.
So it pays only if the second crew is slow too, and it needs a new client.

## On a real network

24 volunteers on three cores, at 20 ms, and 70 asks of 600 + 300 tokens in 100 s. Two volunteers were stopped for about 25 ms in every 55.
The runs alternated, on a machine that had other work. *Old* is the same code with the aim turned off.

| | Median | The slowest three | Over 60 s | Moved |
|---|---|---|---|---|
| New | 47 s | 51, 53, 54 s | 0 | 3 |
| Old | 55 s | 74, 76, 76 s | 3 | 0 |
| New | 49 s | 54, 54, 55 s | 0 | 3 |
| Old | 46 s | 63, 63, 64 s | 3 | 0 |

## What it gives an attacker

Moving to the *fastest* candidate would let a fast pair take every move for which it is among the 16. So a pair either keeps up with the median
or does not, and there is no median until a third of the pairs are measured. In the model, with 10% colluding, this is how many questions they
could read, as a multiple of those whose first candidate was theirs. Each is one run, with about 400 such questions, so it is good to about 0.05.

| The colluders | Aim off | Aim on |
|---|---|---|
| behave | 1.07 | 1.09 |
| are 1.3 times as fast, among harsh machines | 1.26 | 1.31 |
| slow every crew that they cannot read, to miss 60 s | 0.89 | 0.81 |
| the same, to miss 90 s | 1.21 | 1.24 |

The third row backfires, probably because their own pairs are rested. It is still a nuisance: 22% of answers miss 60 s, and 26% with the aim off.

Linking (`docs/anonymity.md` at 6005435) at 300 a second was 0.77% (0.64 to 0.93) before, and 0.78% (0.65 to 0.94) after. With a tenth of the pairs slow it is
0.90% (0.76 to 1.07), and 0.97% (0.82 to 1.15) with the aim off. Each is of 14,000 askers.

A move cannot wait on whether the client is heard, or cutting a link would show a slow host whose question it has. So a client that
cannot follow a move is not charged instead.

## Wrong guesses

- That the median could be taken over the present epoch's pairs. After a new draw only the remembered slow ones had a pace, and nothing moved.
- That there were plain seconds to cut. Of a lone answer's time, 1 s is the beat that carries the question, 0.8 s the mean wait for a tick,
  0.5 s the mean wait for the last beat, and 0.15 s the reply's fixed delay. Each is a defence. Hosts already send the first and last tokens at once.
- That the model's few unanswered asks were noise. A retry that only waited for its tick, in a past epoch, was told that its roster was old.
  A real client goes on, but it fetches a roster out of turn, which an issuer sees. That is mended.

## When gateways open

One opened for each 1,000 seats, which is what one process serves. With fronts one has carried 100 answers a second, of 50 s each, so
the number is now a rule of the charter, `seats_per_gateway`, and is 5,000. It cannot follow the load, which is in no roster. The target's runs offered
55,000 seats, and used 8,000 at 165 a second; a federation like that should set it higher.
