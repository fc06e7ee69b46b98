# K-4: a changed client can take a committee's pay

**Status: fixed.**

**Found by** a reading of b2b8c582.

A later ticket used to take back an earlier committee's pay. Since [T-record-7](bug-t-record-7-pay-is-taken-back.md), a ticket says what its holder took, so an honest asker takes nothing back.

**Narrowed.** A changed client could say less: one took 100 tokens, and its host was paid for none. A fetch from an index is the client's own word that it has all before. So a gateway now refuses the next ticket if its receipt is for less. `test_a_client_that_understates_its_receipt_takes_no_pay_away`, in `tests/bugs/test_open_credit.py`, fails without that. It no longer requires that the liar is answered.
`test_a_holder_can_move_pay_to_accomplices_and_never_add_to_it` required the loss at either gateway, and now requires that the same one prevents it. The thieves of the lab and of `tools/record.py` now sign for all of the first answer, and so steal as much as before.

**What remains.** The liar can take its ticket to a gateway that never saw the fetches, or has forgotten them after two minutes. `test_nor_at_a_gateway_that_never_saw_its_fetches` is expected to fail. It can also deny the last reply, of up to 75 tokens.

**No rule can pay for just what was read.** Take a client that reads a reply, whose gateway then dies, and another whose gateway dies with that reply unsent. If the first says what the second does, every living machine has seen the same in both.
So a rule must underpay the first committee, or pay the second for output that nobody got. To pay by the hosts' own counts does the second: a committee could sign counts, hand over nothing, and use up the record's 2,046 before the next had earned any.

**Fixed in 0.7.0,** by taking the second course and dropping the cap: [pay goes by the members' counts](../decisions/pay-by-the-hosts-counts.md), and no client's word has a part in it. The tests are now in `tests/gateway/test_pay.py`.
