# N-admission-2: a token that was marked at a forced move pays for the next question (open)

**Status: fixed.**

**Found by** an independent review of O7's fix.

**Showed.** On paper, in an independent review of [O7's fix](bug-o7-an-ask-that-nobody-accepted.md), and then in a rehearsal. A relay drops one address's polls just as a question is submitted. The client changes gateways, and a ledger replica sees which token is barred just then.
If the question is then refused, as by a full gateway, that token pays for the asker's next one, at any time and through any relay. Its record names that question's committees.

**Who it takes.** A relay and a ledger replica, which no one group may run, to tie the address to the token. To get the words they also need two who can [read that question](../../docs/SECURITY.md#coalitions).
The relay cannot see which poll has a question, so it must hit on the seconds before the first debit. Other clients that move at the same time blur the mark. We have not measured how often it works.

**Cause.** The ledger must see a token to bar it, and a refusal is free because the token goes back to the wallet.

**What is new.** At c7d8548 the same two could already mark the token of the question under way, and more easily: a move at any moment of an answer shows as a retry at another gateway.
But a token that the ledger had seen in doubt paid for no other question, so the mark ended with the question. Now it can pass to one more, in place of the refused one. A relay and a gateway could always do that.

**Test.** `test_a_token_that_the_ledger_saw_at_a_forced_move_pays_for_no_other_question`, in `tests/gateway/test_acceptance.py`, is expected to fail. It passes at c7d8548. It shows that the token is seen and used again, and plays no attacker.

**Tried.** Two fixes were run, and neither was kept. Each ran in the same 60 rehearsals as 111c932: a forced move to a full gateway, at six phases of a batch, with the dropped submission delivered 1 to 20 s late or never.
In all three, 32 questions were answered and 28 refused. If the next gateway had room, all 60 were answered, and as soon.

| Of the 28 refusals | A marked token paid for the next question | A credit was lost |
|---|---|---|
| 111c932 | 28 | 0 |
| The client does not put a barred token back in its wallet | 0 | 28 |
| The ledger decides a series before it is shown the token | 0 | 0 |

The first, which was only patched into the rehearsal, makes a refusal cost a credit. So while a gateway is full one relay could break a promise, to stop an attack that takes two parties.

The second changes neither client. Each series has a key of its own, a hash of the series and the token's signature. A first submission writes *admitted* there, a retry *barred*, and the earlier stands. Only then, and only for an admitted series, is the token named, and even a retry may charge it.
The gateway also must not settle a barred attempt, which named the token again. One step would not do, since a kept submission would show the token beside its bar. It closes the leak, but:

- **One token can make the ledger grow without paying.** A key that is the same for two series would be the mark again, so they cannot share one. In a rehearsal, an uncharged token wrote 13 keys in an hour, where it now has one. Strikes allow six an hour at each gateway from then on.
  By arithmetic that is 1.3 MB in a token's 60 days, where a bar takes under 400 bytes, and about 3,000 tokens would use up every gateway's share. A bar cannot expire sooner, since a gateway can be frozen for any time.
- **Every batch makes four calls to the ledger, where it made two,** even an empty one, or the revision would show a question. On real replicas, a batch of 100 first debits took 54 ms in place of 36. With 150 ms added to each call it took 0.66 s in place of 0.35, which is past what [G9](bug-g9-the-gauge-of-batching.md) allows. Every question also leaves one more key.
- **A slow ledger broke a check.** In 20 seeds of the simulator, without faults but with 0.8 s added to each call of a gateway, 12 answers' records were never closed, against none. We did not trace why. With 0.6 s none was, and 100 ordinary seeds broke no promise.
- It changes the ledger's format, three tests in `tests/ledger/test_accounts.py` would have to be replaced, and no independent review has attacked it.

**Why it is open.** A fix exists, but that one lets a member alone wear down the ledger, and halves the delay that a gateway can bear. To give each token 256 keys, and choose one by the series, would bound the growth and leave one mark in 256. That was not built.
To exchange the token for a new one would need a new message, and an issuer that learns that it is uncharged without seeing it.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
