# U-record-4: one server's fast clock dates charges in the future, and their later tickets do not open

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**It breaks** D55, by which ticket 4 opens 16 s after the charge and no fault can use an answer up, and D5, by which the asker is told how long to wait. T-answers-9 and T-answers-10 end when the clock is put right. This stays in the ledger.

**Steps.** `journal/finds/record/u-record-4_charge_dated_in_the_future.py`. One server runs a gateway and a replica, as `alder` does in the founding guide. Set its clock two hours fast, ask, and put it right once the question is charged. Four attempts are then lost, by killing the gateways' workers.

**Got.** The charge is dated two hours ahead. The ask is paused with no output, and told to ask again in 10 s. With that server off, the next try ends the same way at the other gateway. By reading, that lasts for the two hours, the client forgets a question after one, and an answer in five or more parts needs no lost attempt.

**Repeats.** 3 of 3, the last on 21c99fd3. **Control:** with a right clock, ticket 4 gives the answer.

**Cause.** Only the one gate that takes a batch checks its date (`ledger/vetting.py`), and `ledger/connection.py` goes round the gates until it reaches the one with the gateway's own clock. `protocol/tickets.py`, `enter`, then counts the token's age as 0 until that date.

**Narrowed.** If a charge lies over 30 s ahead of a gate's clock, tickets 0 to 6 are open. Any token may have those within 90 s, so a liar gains nothing beyond the bound. The same rule keeps a slow gate from shutting them. Tickets from 7 on still wait for the false date.
To open them all would let one slow gate hand out every token's sixteen. To have witnesses check the date is too late, since they are asked after the write.

**Test.** `test_tickets_open_though_one_servers_clock_was_fast_at_the_charge`, which was expected to fail.

**Its expected failure** is in `tests/bugs/test_open_asks.py`.

**Fixed in 0.7.0.** The witnesses come too late, but a gate can ask the others for the time beforehand. It does so once a minute, and at once if its clock has been set. Unless a majority agree with it, it goes by the middle clock (`ledger/replica/clock.py`). So no single server's clock can date a charge, or open a ticket.

Two other ways were weighed on paper. A gate that refused to serve when outvoted would stop all charges while two replicas are down and a third has a wrong clock. To let a later ticket correct a future date would mend only half of this bug, and would let a slow server backdate other gateways' charges.

**Test.** `tests/ledger/test_clock.py` has real replicas, one of them two hours fast. It replaces the expected failure, which handed the rule a false date that no gate now takes. A charge that 0.6.0 misdated still waits for its date.
