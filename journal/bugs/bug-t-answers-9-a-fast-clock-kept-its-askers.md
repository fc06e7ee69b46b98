# T-answers-9: a gateway whose clock was a minute fast served nobody, and kept its askers

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A lone ask ended undecided after 45 s, without trying the other gateway.

**Cause.** The gates refused its charges, and took its empty batches. Each of those told the gateway that it had the ledger.

**Fix.** While a ticket waits to be saved, only the answer to a batch with tickets counts. The gateway then says that it lacks the ledger, and its clients move.

**Test.** `test_an_asker_leaves_a_gateway_whose_ledger_takes_only_empty_batches`.

**Cost.** Such a gateway passes for well until somebody asks there, and that asker loses some seconds.
Its flag then also shows that somebody has asked.

**A first fix cost a ticket.** It counted no empty batch at all. As an outage ended, an idle gateway was then well before the one that held the ticket, and the client moved for nothing, which `test_no_answer_is_free_for_want_of_a_ledger` caught. The first empty batch now counts.
