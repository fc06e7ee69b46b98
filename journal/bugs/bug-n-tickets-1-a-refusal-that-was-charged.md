# N-tickets-1: a lying gateway charges for a refusal

**Status: fixed.**

**Found by** an independent review, in the simulator, with a gateway that refuses a submission and writes its ticket anyway.

A submission holds ticket 0, signed by its holder, and the gate cannot know what the gateway then told the client. If the asker repeats the question, the client goes on with ticket 1, and nothing is lost.
If the asker gives it up, the wallet offers the token for the next question. That question's first submission is refused with the old ticket 0, so the token is dropped. The record takes no ticket with the second question's mark, so it never joins the two. One credit is gone.

The only cure that we see is to treat every submission as charged. That loses the same credit whenever an honest gateway refuses one, so it was not built. A lying gateway can equally accept a question and give nothing.

**Fixed in protocol 7.** [The offer is now the acceptance](../decisions/the-offer-is-the-acceptance.md), so an honest gateway refuses only before anything is signed, and that cure costs nothing. A token that has signed stays with its question, and no ask that has signed is called refused.
`test_nor_does_a_false_refusal_cost_the_credit_of_one_who_never_asks_again`, in `tests/lab/test_tickets.py`, passes. The checker no longer excuses a liar's charged refusal.
