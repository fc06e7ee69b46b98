# O7: an ask that nobody accepted hung for 88 s, and got no hint

**Showed.** 17 asks in the outside check. One was refused 68 times, and its asker was told of none.
At e15d0f4 there were 18. One had been charged without hearing of it, so its second try did not count as a retry, and hung for 88 s too.

**Cause.** If the gateway changed while a submission was undecided, the request counted as charged, and swallowed every refusal. Yet it asked as a newcomer, with less and less time (`client/request.py`).

**Fix.** Such a request is now *in doubt*. It asks with its whole deadline, and if there is no room it submits as a retry, which admits no token. If it had been charged, it is served.
Otherwise the ledger says so, by the new reason 31, and it goes on asking as a newcomer. After 45 s it ends as `Unconfirmed`, with a hint, and the next try has the same token.

**Tried first.** Ending at 25 s once the ledger had spoken. After a power cut in the outside check, two asks ended so, a second before there was room.

**Tests.** `test_a_request_that_nobody_accepted_is_told_when_to_come_back`, and the first six in `tests/gateway/test_acceptance.py`.

**Cost.** A new reason. An ask that was charged without hearing so, and reaches no gateway, ends after 45 s in place of 88.

**What remains.** That ending is not a free refusal, and `test_an_ask_whose_decision_was_lost_is_refused_for_free` is expected to fail.
The first gateway may only be frozen, or a relay may hold a copy of the submission, so the token can be charged after the ledger has said that it was not.
To call it free needs a write that bars the earlier submission, and so a record for a token that has paid nothing. That was not built.

**An independent review** played 1,493 short rehearsals with random faults and replayed polls. No refused token was charged, and no question met a fourth committee.
But in about one in a hundred, the first gateway came back and charged after the ledger had said no, and the ask went unserved. Both clients now ask the ledger once more, after 30 s (`test_it_is_served_if_the_lost_gateway_comes_back_and_charges`).
It worked through that write, and did not build it either. A bar inside the token's record would itself be a record, and would fix the length and the count of attempts for whatever was asked next.
A sound one needs a key of its own for each token, which every first debit reads, and which the gate, the quotas, compaction and backups all know.
