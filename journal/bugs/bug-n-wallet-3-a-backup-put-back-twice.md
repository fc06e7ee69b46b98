# N-wallet-3: a backup that is put back twice loses its unspent tokens

**Status: fixed.**

**Found by** [an independent review](../runs/a-review-of-the-front.md).

**How it showed.** Up to 18 unspent credits are dropped. Two copies that are both in use do the same.

**Cause.** The first use spends the newest token. The second finds both ends spent, and drops all between, by the fix of N-wallet-2.

**Open.** Two fixes were built and run, and neither was kept. Probes of which tokens are spent would be rare and recognisable, so a gateway could link a whole wallet by them. A fix needs a private lookup or a blind exchange, and so a new protocol.

**Test.** `test_a_backup_that_is_put_back_twice_loses_no_token`, in `tests/client/test_wallet.py`, is expected to fail.

**Looked at again for protocol 7,** on paper, with K-16. Each way that a client has alone gives up privacy for credit.

- To keep the tokens between, and try one in the middle, shows a third spent token with the new question whenever all are spent. That is the usual state of an old backup.
- To probe each with a made-up question spares the new one, but lets a gateway tie the old ones together.
- To exchange them at an issuer shows spent tokens beside an address.
- To remember spent tokens outside the folder leaves on the disk what names each question.

What would do is a list of spent tokens that every client fetches by the clock. At the brief's 300 questions a second, a key's 30 days make 780 million, so it needs private retrieval. That was not built.

**A lookup by prefix** was weighed too. In a poll, the client would ask for the marks of all spent tokens whose ids begin as one of its own does, about a hundred. Its own mark among them is proof, and the gateway learns little. But only the gateway knows how long a prefix leaves a hundred. One that lies gets enough bits to name every token of the wallet, where today it gets two.

**Two real attempts.** `journal/finds/attempts/n-wallet-3_other_orders.py` plays the real wallet, with 16 tokens, through every history of one or two restores. A set stands for the ledger. Each spent token that is shown ties an old question to a new one.

| Wallet | Put back twice: histories that lose tokens, of 120 | Most lost | Spent tokens shown, on average and at most | The same, if put back once |
|---|---|---|---|---|
| Today's | 105 | 14 | 2.0 and 2 | 1.9 and 2 |
| Tries the middle one too | 49 | 7 | 5.6 and 15 | 2.8 and 3 |
| Tries each | 0 | 0 | 11.3 and 16 | 8.5 and 16 |

The second still loses tokens. The third cures this bug, but shows a gateway a wallet's whole history after a single restore, where 0.5.0's SECURITY allows two tokens. A lost credit is the smaller harm.

**No order does better.** After two restores, any one of the 16 can be the only unspent token. A wallet that only offers tokens cannot tell that from all being spent until it has offered that one. So one that never loses a token shows all 16 when all are spent.
That is a proof for today's messages alone. A private lookup might keep both promises, so this bug is *tried and failed*, and not unfixable.

**Settled in 0.7.0.** The wallet still drops those tokens, but their credit [comes back](../decisions/returning-unspent-credit.md) when the key is folded. Until then the group lacks it. `tests/client/test_lost_tokens.py` plays the same three uses, which now cost three credits. It replaces the expected failure.
