# U-core-5: under overload, one lost poll leaves an ask neither accepted nor refused

**Status: fixed.**

**Found by** an independent test of 5daa205b.

**Promise.** Under overload, new requests are refused at admission, with a retry hint (B6), and within 25 s (D37).

**Steps.** Forty people ask at once where there are eight seats. Their line drops for two seconds, just after the offers. No gateway is lost, and the ledger runs. Most who find no room end as `Unconfirmed`, and not as `Refused`. None of them is charged, but each token stays tied to its question, and is lost if the asker gives up.

**Repeats.** `journal/finds/core/u-core-5_one_lost_poll_under_overload_is_undecided.py` showed it in 2 of 2 runs, for 29 and 26 of 40 asks. With the line up, 33 were refused and none was undecided. In [the rehearsal](../runs/the-record-of-5daa205b.md), 14 of the 26 undecided asks had signed tickets for one gateway only. 25 had been told that their token had no record.

**Cause.** It is that of O7, which is listed as needing the loss of a gateway. `client/book.py` counts each poll that carried a ticket as in doubt until its own reply refuses it. No later refusal of the same submission settles a lost one. Nor does the ledger's word that there is no record, which itself leaves one more poll in doubt. Meanwhile `note_no_room` has the client offer ticket 1, which takes a spare seat until the ledger refuses it.

**Test.** `tests/bugs/test_found_in_core.py`.

**Fix.** [The offer is now the acceptance](../decisions/the-offer-is-the-acceptance.md), so no poll is ever in doubt. Such an ask is refused before its offer, or answered on the seats that it booked.
