# N-credit-5: polls that keep failing used up a token's attempts

**Showed.** In seed 92401501 of the simulator every relay spoils one reply in four. The client kept changing gateways, and in the end was told that its token buys no more. In a rehearsal where every second poll fails, 7 tokens of 40 were used up; at one in three, one was, as in 0.2.0. One bad relay of two cost no attempt in twelve rehearsals.

**Cause.** A client moves once a probe is answered and its own poll is not, and each move is a new attempt. A token has eight.

**Fix.** In both clients, each move of the last 90 s makes the next need one more answered probe. That counts moves and not attempts, so a client that is asking still moves just as an idle one does.
A lost reply also costs at most half of what is left of the spare ([N-credit-2](bug-n-credit-2-two-wrong-tags.md)).

**Tests.** `tests/bugs/gateway/test_lossy_paths.py`, in which no token of 40 is used up now, and a vector that holds the page to the same moves.

**Cost.** A client leaves its second dead gateway within 90 s one second later, its third two seconds later, and so on.

**What remains.** An independent review had the relays drop each client's polls to its own gateway, and pass its probes. One such relay of two cost no attempt in nine rehearsals. Both together used the token up in all nine, which is an expected failure in the same file.
To the client that is a row of dead gateways, and it must leave those. It could give its try up while the token still had attempts, but the next try would meet the same relays. That was not built.
