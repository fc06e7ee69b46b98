# W-clients-5, W-clients-9: a numbered retry was given another sample, or paid again

**Status: fixed, but for a gap.**

**Found by** an independent test of the fixes, at 9d7b8d97.

**How it showed.** A request with no seed found `serve` down. A second sample of the same body was then asked for, and the first's retry was given that sample's text (5). And a true retry paid again if any request of its size had just failed (9).

**Cause.** To narrow [N-credit-8](bug-n-credit-8-a-retry-before-the-hang-up.md), `serve` read the header `x-stainless-retry-count`, and guessed which open request a retry repeated.

**No rule can tell.** OpenAI's Python library, at 3.77, sends the count and nothing that names the request. It makes an idempotency key, but its client sets no header for that, so the key is never sent. Take two programs:

- One sends a request, gives it up behind a proxy that keeps the connection, and retries.
- The other's first sample is refused a connection. It sends a second sample, and then retries the first.

From both, `serve` gets one body with the count 0, which stays open, and then the same with the count 1. If it shares the answer, the second program gets one sample twice. If it does not, the first pays twice.

**Fix.** The header is ignored again, and its code is deleted. Another request's answer is worse than a second charge, after which the unread answer is kept for the next like request. A retry with a seed still shares, since there is then only one answer.

**What remains.** W-clients-9 is now a case of N-credit-8. *Unfixable.*

**Test.** `test_no_request_without_a_seed_is_given_an_open_ones_answer`, in `tests/client/test_retries.py`.

**The first scripts.** That of 5 gives two texts for two credits. That of 9 shows two charges, and now so does its control.
