# Committees that nobody chooses

**Status: holds.**

**The problem.** A gateway picked among a token's 16 candidates, and could have a new list by refusing the token. An independent review
put 3% of machines, with a gateway, at 23% of questions read (an earlier estimate). We had published 6.4%.

**What we did** (e5e30b6, "Let a client draw its own committees, at most three for a question, and define proofs of a dispute"). The client
draws from a secret of its own, and counts every committee that it names. The 3% now read 1.28% with a gateway, and 0.428% of first committees.
The old table's 0.417% was the same quantity, with more sampling noise: it is five couples of seats out of six, and no draw can lower it.

**No proof of a fair draw.** We first meant to send a ticket, from which members could check the committee. But a client can grind
tickets for a chosen pair in 250 tries, and for a chosen dealer beside it in half a million. A check would prove nothing, and the ticket might
let a gateway see ahead. So members check only that the committee is lawful, and [suspension](suspension.md) assumes that clients collude.

**Weights stop at the median.** The design kept the old cap on advertised capacity, four medians. That cap had only counted seats. As a weight in
the draw, it goes to whoever lies. With 3% claiming the most, over 30,000 questions each:

| Cap | Reads | With a gateway |
|---|---|---|
| 4 medians | 1.52% | 4.5% |
| 2 medians | 0.86% | 2.6% |
| **the median** | 0.41% | 1.2% |

The price is that a large machine gets no more work than a usual one. Weights below the median still favour colluders, who never admit to being
small: where a fifth of the honest machines are a quarter of the usual size, they read 1.74% with a gateway.

**Where the goal of 1.3% is missed.** Beside that case, colluders who leave the roster to win another draw reach 1.44%, and with a judge, 1.32%.
Letting a gateway turn down only one committee, and needing a second gateway's word for the third, would take a third off every figure. We have not
built it: a question would then be refused whenever two committees were full, and the other gateway has no cover.

**Playing it.** `tests/lab/test_odds.py` sets a gateway that tries every trick against the real client's core, 150 polls for each question. It reads
exactly the questions that the count foretells.
