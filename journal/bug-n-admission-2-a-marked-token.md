# N-admission-2: a token that was marked at a forced move pays for the next question (open)

**Showed.** On paper, in an independent review of [O7's fix](bug-o7-an-ask-that-nobody-accepted.md), and then in a rehearsal. A relay drops one address's polls just as a question is submitted. The client changes gateways, and a ledger replica sees which token is barred just then.
If the question is then refused, as by a full gateway, that token pays for the asker's next one, at any time and through any relay. Its record names that question's committees.

**Who it takes.** A relay and a ledger replica, which no one group may run, to tie the address to the token. To get the words they also need two who can [read that question](../docs/SECURITY.md#coalitions).
The relay cannot see which poll has a question, so it must hit on the seconds before the first debit. Other clients that move at the same time blur the mark. We have not measured how often it works.

**Cause.** The ledger must see a token to bar it, and a refusal is free because the token goes back to the wallet.

**What is new.** At c7d8548 the same two could already mark the token of the question under way, and more easily: a move at any moment of an answer shows as a retry at another gateway.
But a token that the ledger had seen in doubt paid for no other question, so the mark ended with the question. Now it can pass to one more, in place of the refused one. A relay and a gateway could always do that.

**Test.** `test_a_token_that_the_ledger_saw_at_a_forced_move_pays_for_no_other_question`, in `tests/gateway/test_acceptance.py`, is expected to fail. It passes at c7d8548. It shows that the token is seen and used again, and plays no attacker.

**Why it is open.** No fix was tried. The clients could keep a barred token for its own question alone, and then throw it away. But that refusal would cost a credit, which is O7 again.
To exchange the token for a new one would need the issuer to learn that it is uncharged, without seeing it.
