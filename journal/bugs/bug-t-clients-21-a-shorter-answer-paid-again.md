# T-clients-21: a shorter answer that had stopped was paid for again

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The asker took an offer of 300 tokens, and the network went down. The same command then offered 350, for a second credit.

**Cause.** A paid question was found only by its length, which the asker had never typed.

**Fix.** An order for a shorter answer names the length that it stands in for. While that answer is paid for and unread, the agent makes the same offer again by itself. Either choice then goes on with the credit.

**Test.** `tests/client/test_paying_once.py`.

**Cost.** If the asker now chooses the whole, it starts afresh on the next tickets, as under a new model.

**What failed.** 7d611b12 gave the whole answer in parts, which the asker had declined, and missed one that was left by Ctrl-C.
