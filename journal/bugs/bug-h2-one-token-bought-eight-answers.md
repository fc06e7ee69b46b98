# H2, K(a), K(c): one token bought eight answers

**Status: fixed.**

**Found by** an independent review of the project's record and tests at 58be72e. It was known before, at least in part.

**Showed.** One token bought eight answers of 16 output tokens. With an accomplice as host it bought eight of 300, and the committees made 2,400 output tokens for the pay of 300.

**Cause.** The spare was 128 at any length, and whatever a client had not fetched was given back, pay and all.

**Fix.** The spare is no longer than the answer. Debits follow the further host, so an accomplice hides nothing by withholding its reports. A committee keeps its pay for all that both hosts signed. What was made and not sent is waste, and all that is made stays within twice the allowance.
Since one host can now waste a whole answer by signing junk, a pair whose hosts end over 64 output tokens apart is rested for 160 s.

The two cases above now give two answers each, and the second is paid for: 600 made, 600 paid.

**Tests.** `tests/bugs/gateway/test_tokens.py`, `tests/gateway/test_waste.py` and the toys of `tests/ledger/test_meter.py`.

**Cost.** Two hosts that each sign a whole answer of junk use up an honest token. A short answer survives fewer faults: by arithmetic, one of 16 output tokens is sure to survive only one wrong tag, or three lost gateways, where it survived seven. An honest pair is rested too if one host alone loses its gateway while the other works on. The ledger's cost is under [H1](bug-h1-an-answer-died-with-its-gateway.md).

**Still open, as expected failures.**

- The spare buys one short second answer. It must exist, because output that follows a wrong tag is sent in vain, and any client can claim a wrong tag.
- An accomplice reads a second answer. To a gateway that is a client who was cut off, and to refuse it would let one bad host burn a token.
- If it can also delay the honest host's link until the whole answer is made, it reads four. Since [N-credit-2](bug-n-credit-2-two-wrong-tags.md), only 96 output tokens of each later attempt then count (`test_a_client_that_delays_the_cancellations...`).
- K(c): one long length can be spent on several short answers.
- A client that has its answer can get a second if the model changes, and so pass the length plus 128. No fix can keep both that bound and one charge: an honest client with 250 of 300 needs 300 more under the new model, and one half of a second opinion needs them with all 300.
  We tested that argument. To go on from the 250 would give an answer that neither model gives. To refuse only those who had everything stops nobody, since a cheat leaves the last output token unfetched.
  Kept output helps only if the old committee had finished. What is left is to serve the old model until the token's key is retired, and an amendment could then not withdraw a model for weeks.

**Mended.** The first fix of [H1](bug-h1-an-answer-died-with-its-gateway.md) gave a second answer whenever a gateway died, and the outside check saw a token of 100 yield 235 and 230. Receipts have ended that:
`tests/gateway/test_receipts.py::test_a_thief_keeps_to_the_length_and_128_whenever_its_gateway_dies`. Without them, 11 of its 24 cases fail. The 230 came in the act `unfetched`, which was run again and showed no such token.

Only binding a retry to its question would end these. By reading, reusing the prompt's mask would let a host of one attempt and a dealer of another read the prompt; a linear fingerprint does not bind, since the accomplice leaks its key; and commitments need 5 kB more in a poll. None was built.
The prompt would not be enough either: a retry's input ends with the answer so far, where a cheat can put another question.

**An independent review** found that the smaller spare let one bad host use up a short answer's token, and fixed that ([N-credit-1](bug-n-credit-1-one-bad-machine-used-up-a-token.md)). Two could ([N-credit-2](bug-n-credit-2-two-wrong-tags.md)).
Another found one way past the receipts, [a debit that lands late](bug-h1-an-answer-died-with-its-gateway.md), and closed it.

**Across models there is a proof with one premise, and no attempt,** by a third review. If the answer must start afresh on the same token, an honest client alone passes the bound, with 250 and then 300.
The premise is that the old model cannot finish it. To serve that model for some minutes more would mend every second try that comes in that time, though not a later one.

**That grace period was then tried, and failed.** The meter refused a new model while any kept epoch ran the record's, and in the rehearsal a second try went on under the old one. Neither client was changed.
An honest client with 259 of 300 then read just 300, if it came 0, 60 or 200 s after the change, and a thief that had its whole answer got nothing more.
But a thief only has to leave the last output token unfetched, and wait until the old epoch is dropped: it read 599, where the bound is 428. An honest client that came as late read 559.
Never to forfeit kept the bound in all those cases, but told that honest client that its token bought no more, which is worse.
So any grace period that ends while the token is good breaks one promise or the other. One that outlasts the token's key, up to 60 days, would break neither, by reading. Every volunteer would have to run each old model for so long, even one withdrawn as harmful. That was not built.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md), which withdrew the promise that it broke.
