# N-model-1: a change of model that was undone made a paid question pay again

**Status: fixed.**

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** On real processes, an answer failed at 150 of 300 characters. The model was changed, a second try reached no gateway, and the change was undone. The third try was told that its token bought no more, and the fourth paid again.

**Cause.** Both clients dropped the answer so far as soon as a try began under another model ([O2](bug-o2-a-second-try-under-another-model.md)). The ledger forfeits that output only once it counts an attempt under the other model. So the client asked the first model for all 300, of a token that had 278 left.

**Fix.** Both clients set the answer aside, under its model's digest and its temperature, and go on from it if just those return. To ask for only the rest is covered whether or not the ledger has forfeited it. An answer that was set aside goes with its credit token, and a new token takes up none of it.
One run of `ask` hands these answers to the next, in a longer record. The short record is still read, and is still sent unless the model has changed.

**Tests.** `tests/client/test_undone_model.py`, with real gateways, and `web/test/client.test.ts`. Both fail without the fix. They also check that no output passes to another model or temperature. On real processes, the third try is now answered on the first token.

**Cost.** A client keeps one answer in memory for each model that a question has met. A process of older code cannot read the longer record, and loses that question's credit if it asks for it.
The short record does not say its temperature. So if older code hands a question over, and just one of the two models has a temperature, its answer is not taken up again.

**An independent review** changed the model and back under three real members. Each got the whole, right answer on one token. It did not try the page, or a second opinion.
