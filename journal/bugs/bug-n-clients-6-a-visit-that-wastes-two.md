# N-clients-6: a visit to the page can waste two credits

**Status: fixed.**

**Found by** an independent review of the clients at c716e7fc.

**Showed.** A person ticks "Get a second opinion", presses Ask, stops while the page waits, and closes it. The ledger shows two credit tokens drawn, and none charged. The promise is that a visit wastes at most one. A refusal leaves two in the same way.

**Cause.** A second opinion needs two tokens. The page draws both before it waits, and keeps nothing once it is closed.

**Tried.** No fix that keeps the second opinion is possible while the page stores nothing and a draw stays apart from its question. Both tokens must be there when the question leaves, and after the last draw there must be a wait, in which the page can be closed. We built none of these:

- To draw the second token as the question leaves, or once its first half is accepted, tells an issuer when this member asked.
- To store the tokens leaves a trace of the visit on the device, and brings back [C7](bug-c7-the-pages-storage.md).
- To give them back needs a message as the page closes, which a page that is killed or offline cannot send. It would also tell an issuer that this member had no answer.
- To charge a group only when its token is spent needs a token that names the group.

The loss is one credit more, and only for someone who chose to spend two. Within the visit, both tokens pay for later questions.

**Gone for every model that the device replays,** which is all that are shipped. There a second opinion catches nothing more, and doubles the committees that could read the question, so the page no longer offers one.
It remained for a model of over 4 MiB, until [such models were refused](bug-k-1-a-large-model-was-not-checked.md). The page now has no second opinion at all.

**Tests.** `test_a_visit_that_gives_up_wastes_one_credit_at_most`, in `tests/web/test_staged.py`, and `test_under_a_model_too_large_to_replay_nothing_is_drawn`, in `tests/web/test_replay.py`.
