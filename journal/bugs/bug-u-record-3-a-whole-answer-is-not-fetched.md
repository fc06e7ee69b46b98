# U-record-3: an accepted ask fails while its whole answer lies at the gateway

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**It breaks** the runbook's "at worst, questions are refused" (D44): an accepted and paid ask fails that needs nothing more from the ledger.

**Steps.** `journal/finds/record/u-record-3_whole_answer_is_not_fetched.py`. Slow one host until the client signs its next ticket. Then let that host run, and pause three replicas.

**Got.** The first committee finishes. The ask gets no further token, and is paused at its deadline. Asked again, with the ledger still down, it has the whole answer within seconds.

**Repeats.** 2 of 2, the second on 21c99fd3. In two other runs the first ask was not accepted, and the script now asks again after a refusal. **Control:** with no slow host, the answer finishes without the ledger.

**It also takes pay** (D3). With `--again` the asker interrupts and asks again, and reads all 300 tokens from the first committee. When the ledger returns, the waiting ticket is saved. That committee is paid for 37, and another for 263 that nobody reads. The known loss of pay is of up to 18. That showed in 2 of 3 runs, with 73 paid in the second. In the other the first attempt gave nothing more, so the script could not tell.

**Cause.** While it has a submission, `client/request.py`, `_next_poll`, sends no fetch for the running attempt, and `gateway/fragments.py` would replace one. Nothing ends a submission that waits for the ledger.

**The pay is fixed.** A client reads nothing past its [receipt](../decisions/receipts-in-tickets.md). The test of the pay required it to read on, so it was replaced by one that requires each committee's pay to equal what was read from it.

**Open: the wait.** The same rule means that asking again no longer gets the answer while the ledger is down. It comes when the ledger is back, on the same credit. To read on would leave the first committee unpaid, and the client cannot learn that its ticket will never be saved. `tests/bugs/test_found_in_record.py` shows it.

**Narrowed in 0.7.0.** [Pay no longer goes by receipts](../decisions/pay-by-the-hosts-counts.md), so a client reads on once its submission has lapsed, after 48 s on a made-up clock. A move with less time left still fails. To fetch with every other poll while a submission waits would end it, and was not built.

**Fixed in 0.7.0.** A submission now carries `have`, the index from which its client lacks the last attempt's output, and the gateway answers with that output until the new ticket is saved. A whole `Fetch` would have cost 40 of the 928 bytes that let a retry go in one poll; the index costs three. The test lost its mark.
