# O8: a second opinion was admitted and charged by halves

**Status: fixed.**

**Found by** the outside check at 58be72e.

**Showed.** In the outside check 28 second opinions failed with no hint, and 12 of them paid for nothing.

**Cause.** The two requests were admitted separately. One busy reply ended one, and so the question, though the other was charged (`client/question.py`).

**Fix.** In both clients, neither half is sealed until both have an offer, and neither is refused while the other may be charged. Once one is accepted, the other shows a digest of its token's signature, and the gateway admits that one as it would a retry.
Only a newcomer that passed admission by itself may bring another in, and only one, which may need no more than it did. The ask counts as accepted, and its deadline starts, when both halves are.

**Tests.** `test_a_second_opinion_is_answered_or_refused_as_a_whole`, and six in `tests/gateway/test_acceptance.py`.

**Cost.** A new field in an ask and a submission. It tells a gateway which two tokens are one question, which their alternate polls already showed. A gateway can pass its limit by one attempt for each that it has admitted.

**After a move.** A later outside check had one half charged and finished at a second gateway, where the other was a newcomer. That found no room, then met 14 s without the ledger, and ran out of its 45 s.
Now a retry that is its token's first at a gateway may bring one in too, as a *guest*. That gateway does not know how the token was admitted, so each guest could move and bring another without end. So it takes only eight guests in one deadline, and they have no say in its limit.
A mark in the record would instead show the ledger who asked for a second opinion. The tests are `test_a_second_opinion_is_whole_though_its_gateway_dies_between_the_halves` and the next.

**After a whole first half.** That has nothing to retry, so the next gateway never heard of it. Now a gateway *endorses* the pass of each newcomer that it accepts, with its signature, and any gateway takes that for one guest (`gateway/companions.py`).
It costs one signature for each request, and 104 bytes within a reply's and a poll's padding. Any accepted question now gives its asker a pass for a few minutes, but the eight places are the same.
The tests are `test_a_second_opinion_is_whole_though_its_gateway_dies_after_the_first_half` and the next. If neither half was charged, [the bar](bug-o7-an-ask-that-nobody-accepted.md) makes their refusal free.

**What remains.** The second half may find no committee or no ledger, or the eight places taken, as an attacker with enough credit can arrange. After 45 s the ask ends with a hint, and a second try keeps the first half's output and token.
`test_a_second_opinion_is_whole_though_its_second_half_finds_no_committee` is expected to fail.

| Considered | Why not |
|---|---|
| The first half fetches nothing until the second is accepted | Each try that ends so would waste a whole answer, and the third would use the token up |
| Hold the first half in the queue, and save both charges in one transaction | It would end most of what remains. But the halves come a poll apart, so the wait for a batch could pass 2 s, and the ledger would see which two tokens are one question. Not built |

**An independent review** read the endorsement, and found no way past the eight places. A pass is good once at each gateway, and again after its restart. It ties together only the two halves, as it did before.

An earlier one found three more ways to charge one half alone, and each has a test that failed. The second half had named the first's manifest, which a member of its committee knew, and could use first.
The place was also lost if the second half lost a member while it was queued, or if the first had had to retry. The place now belongs to the first half's token, and then to the one token that takes it.

**In 0.5.0** the two halves are ordinary requests on [tickets](../decisions/tickets.md), so no credit is lost. But the second half has no precedence any more, and the outside check saw three second opinions paused for want of room after their first half was charged.

**Fixed in protocol 7.** [The offer is now the acceptance](../decisions/the-offer-is-the-acceptance.md). Neither half signs until both hold a signed offer, so both go before newcomers everywhere, and share one deadline. `test_a_second_opinion_is_answered_or_refused_whole` passes unchanged, and `tests/gateway/test_offers.py` has two more on real cores. The first half's seats wait a poll or more for the second's offer.
