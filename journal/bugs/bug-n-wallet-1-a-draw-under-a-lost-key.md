# N-wallet-1: a member who tried to draw while the only issuer was gone could not draw again

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7f.

**Showed.** The only issuer was lost, and [replaced](bug-f10-the-only-issuer.md). Members who had asked or signed in meanwhile, with no tokens left, were told to try again in 2 s. That would have gone on for 30 days. Others were served.

**Cause.** A draw is saved before it is sent, since it may get paid for. The wallet repeated it for as long as its key could be spent, and made no other. But no issuer had that key's private half any longer. The page and the cover node did the same.

**Fix.** A draw whose key has been succeeded is set aside. It is tried first at each later draw, until its key is retired, but its failure holds up nothing.

**Tests.** `test_a_draw_whose_key_no_issuer_has_holds_up_no_other`, in `tests/client/test_wallet.py`, and its like in `web/test/client.test.ts`. Both fail without the fix. In the real case, run again, every member was served.

**An independent review** found that a process with an older roster could then drop such a draw. Setting one aside now records the newer key (`test_an_old_roster_does_not_drop...`).
On real processes it could not break the fix, in either client.

**Cost.** While a draw is set aside, each later one asks the issuers twice, and the wallet's file has a field that older code takes for damage. After an outage across a change of key, a wallet can end up with two batches.
If the lost issuer had been paid and its reply was lost, that batch goes with its key.
By reading, a paid draw that is set aside waits for the next draw, so a member who seldom asks may never collect it.

**Closed in 0.5.0** by [the agent's wallet](../decisions/one-agent-for-each-folder.md).
