# T-ledger-9: a full ledger refused paid repeats, later tickets and revocations

**Status: fixed.**

**Found by** an independent test of b2b8c582, and by a review as T-review-8.

**How it showed.** At 4 GiB, no repeat of a paid draw was answered while others drew, and `office revoke` said that the ledger had no majority.

**Cause.** The gate refused a whole batch for any write to a kind of key that can grow, even one that replaced a value. The store took every refusal for an outage, and repeated the batch for 5 s.

**Fix.** `ledger/room.py` says which writes need room: only those that make a new charge, draw, grant or code. The gate refuses those with a status of its own. Once a majority has said so, the store fails just those calls with `Full`, and sends the rest again.
An issuer then looks which of a group's draws are saved already. A gateway that has met a full ledger refuses newcomers for 30 s, before they sign anything.

**Tests.** `test_a_full_ledger_takes_what_was_paid_for_and_refuses_the_rest_as_full`, and `test_a_full_ledger_has_newcomers_refused_and_finishes_what_is_paid`.

**Cost.** While it is full, a batch with a new record is sent up to four times. An asker hears that there is no room, since the polls have no reason of their own for this.
