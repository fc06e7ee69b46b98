# N-worker-1: a gateway's frozen worker had honest pairs rested

**Status: fixed.**

**Found by** an independent review.

**Showed.** In an independent review, `test_a_lost_worker_is_replaced_and_its_answers_go_on[SIGSTOP]` failed in one run of four: an answer did not finish within 90 s. That run's logs do not say why. A run with tracing showed an honest pair rested for 160 s, and the rehearsal gives the same failure from that cause.

**Cause.** A frozen worker is replaced after 5 s, and the reports on its links are lost. If it had one host of a pair, the other was by then over 64 output tokens ahead, which passed for [junk](bug-h2-one-token-bought-eight-answers.md). A question whose three pairs were all rested had nowhere to go. The faster the hosts, the likelier that was.

**Fix.** The gateway knows which links it lost with a worker. No pair is rested for an attempt that had a host on one of them (`Core.excuse`).

**Test.** `test_a_frozen_worker_rests_no_pair`, in `tests/gateway/test_waste.py`. Without the fix, all of its 12 answers fail. The test that first showed the bug is unchanged. Three traced runs of it then passed with six lopsided attempts, three of them in one run, and rested no pair.

**Cost.** A host whose junk meets the loss of a worker is not rested for it. The junk still counts as waste.

**What remains.** Partly fixed. An attempt that must [keep in step](bug-n-credit-2-two-wrong-tags.md) is cancelled as soon as it is lopsided. If the other host's reports then miss the next batch, the pair is rested for 160 s, though both are honest. A slow link does that, and so does a frozen worker before it is found.
A second independent review showed it: `test_an_honest_pair_is_not_rested_for_reports_that_miss_one_batch`, in the same file, is an expected failure.
No fix was built. To excuse every such cancellation would let a host sign junk for free on the tokens that can least afford it. To wait for late reports would let it meet more tokens first.

**Closed in 0.5.0** by [tickets](../decisions/tickets.md).
