# O7: an ask that nobody accepted hung for 88 s, and got no hint

**Status: fixed.**

**Found by** the outside check at 58be72e.

**Showed.** 17 asks in the outside check. One was refused 68 times, and its asker was told of none.
At e15d0f4 there were 18. One had been charged without hearing of it, so its second try did not count as a retry, and hung for 88 s too.
At d5fd883, two to five asks a run ended with a hint, but were not called free. Some had heard from the ledger, 25 s before, that their tokens had no record.

**Cause.** If the gateway changed while a submission was undecided, the request counted as charged, and swallowed every refusal (`client/request.py`).
And that a token has no record proved nothing: the first gateway may only be frozen, or a relay may hold a copy of the submission.

**Fix.** Such a request is *in doubt*, and goes on as a retry, which admits no token. If it had been charged, it is served, with a retry's precedence.
Otherwise the transaction that finds no record also *bars* the request's undecided submissions, which share a random name (`ledger/bars.py`). Every first debit reads the bar, and commits only if that is unchanged.
The request is then a newcomer like any other, whose refusal is free. The token has no record, so it can pay for any question of any length.

| Tried or considered | Why not |
|---|---|
| End at 25 s once the ledger has spoken | After a power cut in the outside check, two asks ended so, a second before there was room. It now has until 40 s, unless a gateway refuses it |
| Ask the ledger at once and again after 30 s, with no bar | It served most of those whose gateway came back and charged, but could call nothing free |
| A bar inside the token's record | It would be a record, and would fix the length and the count of attempts for whatever was asked next |
| Bar the attempts up to a number | The next question on that token counts from 1 |

**Tests.** `test_a_request_that_nobody_accepted_is_told_when_to_come_back`, the first nine in `tests/gateway/test_acceptance.py`, and two on a real ledger in `tests/ledger/test_accounts.py`, one of which freezes a debit between its read and its write.

In 396 seeds of the simulator that were altered to lose a gateway just as a question reached it, no promise broke and no ask ended undecided. With the bar left unwritten, 7 of the first 130 charged a refused ask.

**Cost.** A new reason, a field in a submission, and a kind of key, which goes when its token key is retired. Each first debit reads one more key.
An uncharged ask that loses its gateway starts about 3 s later, and if the next gateway is full it is refused, where it used to wait. A bar holds a token's last 32 series.

**What remains, and cannot be fixed.** If no gateway with the ledger and a committee can be reached until the 45 s are over, the client has seen the same whether the charge was saved or not. To call it free or accepted would be false in one of the two cases.
It ends as `Unconfirmed`, with a hint, and the next try has the same token. `test_an_ask_is_decided_though_no_gateway_is_left_to_ask` is an expected failure.
Only the need for a committee could be lifted, by a step that bars without submitting. That was not built.

**An independent review** found no way for an honest gateway to call a charged token free, and 3,000 first debits and bars in one batch were saved rightly. A token's bar takes under 400 bytes however often it is written.
It found one hole, [N-admission-1](bug-n-admission-1-a-kept-submission.md).
The bar also has a cost in privacy, [N-admission-2](bug-n-admission-2-a-marked-token.md): the ledger sees a token at the moment that its client changes gateways, and that token may pay for a later question.
A restore drops every bar, but no gateway that outlives it can charge past one, since it also retires every token key: `test_a_gateway_that_outlives_a_restore_brings_no_record_back`, in `tests/ledger/test_backup.py`.

**The checkers.** The simulator allows that ending only then. It used to allow it after any fault on the way.
The outside check never allows it, since it breaks promise B6. Its finding now says whether every way was lost within 6 s of a submission, and none came back for 11 s.
In the four records of d5fd883 that covers all but three, which were asked just before a restore.

**In 0.5.0** [tickets](../decisions/tickets.md) keep such an ask to one charge. It is still neither accepted nor refused, and the outside check saw that under overload.

**Fixed in protocol 7.** [The offer is now the acceptance](../decisions/the-offer-is-the-acceptance.md), and a gateway with no room for newcomers honours another's. In `test_a_full_gateway_honours_the_offer_of_one_that_has_died`, in `tests/gateway/test_offers.py`, such an ask is answered, and not merely renamed.
The old test asserted that an ask is refused exactly if it was not charged, which no client can know. `test_an_ask_is_decided_though_no_gateway_is_left_to_ask` now requires, at 24 moments of the gateway's death, that a refused ask has signed nothing and that any other was accepted. The simulator's excuse for an ask that was "crowded out in doubt" is gone.
