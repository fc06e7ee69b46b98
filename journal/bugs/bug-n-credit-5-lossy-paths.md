# N-credit-5: polls that keep failing used up a token's attempts

**Status: fixed.**

**Found by** an independent review, with the simulator.

**Showed.** In seed 92401501 of the simulator every relay spoils one reply in four. The client kept changing gateways, and in the end was told that its token buys no more. In a rehearsal where every second poll fails, 7 tokens of 40 were used up; at one in three, one was, as in 0.2.0. One bad relay of two cost no attempt in twelve rehearsals.

**Cause.** A client moves once a probe is answered and its own poll is not, and each move is a new attempt. A token has eight.

**Fix.** In both clients, each move of the last 90 s makes the next need one more answered probe. That counts moves and not attempts, so a client that is asking still moves just as an idle one does.
A lost reply also costs at most half of what is left of the spare ([N-credit-2](bug-n-credit-2-two-wrong-tags.md)).

**Tests.** `tests/bugs/gateway/test_lossy_paths.py`, in which no token of 40 is used up now, and a vector that holds the page to the same moves.

**Cost.** A client leaves its second dead gateway within 90 s one second later, its third two seconds later, and so on.

**Relays that collude.** An independent review had the relays drop each client's polls to its own gateway, and pass its probes. One such relay of two cost no attempt in nine rehearsals. Both together used the token up in all nine.
The session must follow, or it would show who is asking. The request need not: after five moves on one token, a try that has submitted stays with its gateway, and is idle at any other. If the session comes back it fetches what is waiting, and otherwise it fails and keeps its token.
In eight rehearsals at 0.15 s for each output token, two finished at once and six on a second try, with the relays still at it. Before, four lost the token and two never finished. `test_a_second_try_finishes_though_the_relays_go_on` and a vector show it.
The cost is that an answer which really loses six gateways needs a second try.

**What remains.** At 0.03 s for each output token, each attempt that is left has made most of an answer, and the limit on waste is reached before the fifth move. Six rehearsals of eight lost the token so, and one is an expected failure.
A lower limit on moves would fail answers whose gateways really die, which to a client looks the same. Nor can any rule outlast relays that go on for ever: they carry every poll, so they can waste each attempt, and a token has eight.

**Tried for what remains.** Other limits on moves were run in the Python client, and none was kept. Each met the colluding relays in eight rehearsals at each pace, and two gateways that really died in turn.

| Limit on moves | Tokens lost of 8, at 0.03 s | At 0.15 s | Real deaths that one try outlasts |
|---|---|---|---|
| 2 | 0 | 0 | 2 |
| 3 | 3 to 5 | 0 | 3 |
| 4 | 8 | 0 | 4 |
| 5, as now | 8 | 0 | 5 |
| none | 8 | 8 | 6 |

So the only one of these that saves every token fails an answer at its third real death, and to follow a sixth death gives the relays every token. To allow each later try one more move changed none of these figures.
With [a higher limit on waste](bug-n-credit-2-two-wrong-tags.md), four of eight were still lost at 0.03 s.

**A second independent review** read the limit on moves in both clients, and found no way to mark an asker by it. The count stays with the token, so a later try on that token follows no change of gateway once it has submitted.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
