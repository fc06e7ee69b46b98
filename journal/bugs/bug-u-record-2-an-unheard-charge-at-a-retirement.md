# U-record-2: a charge that its client has not heard of is made again when its key is retired

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**It breaks** B9, and the runbook's word that after `token_key_floor` is raised, tokens "already charged can be retried for 90 s". N-credit-7 begins only after those 90 s.

**Steps.** `journal/finds/record/u-record-2_unheard_charge_at_a_retirement.py`. Kill the gateways after ticket 0 is saved, and before the client's next poll. Publish `token_key_floor=1`. Start the gateways once the roster has the new key.

**Got.** One ask, with no error, is answered for two charges, one under each key. The ledger's floor had not yet been raised.

**Repeats.** 3 of 3, the last on 21c99fd3. **Control:** if the client has heard of its acceptance, one charge.

**Cause.** The client offers ticket 0 again. `gateway/submissions.py`, `verify`, refuses that as expired without looking at the ledger, though it would take ticket 1. `client/request.py` then has `is_called_expired`, and drops the token in `poll` before it has tried ticket 1.

**Fix.** A ticket 0 that shows [a signed offer](../decisions/the-offer-is-the-acceptance.md) goes to the ledger under any key that a later ticket could have. `tests/bugs/test_found_in_record.py` shows it.
