# N-credit-8: a retry with no seed that came before its hang-up paid again

**Status: fixed, but for a gap.**

**Found by** an independent test of 0.6.0 before its release, as a lead.

**How it showed.** A program sent `serve` its request again, and only then closed the first connection. That made two charges, and one answer was read.

**Cause.** An unread answer was looked for only as a request came.

**Fix.** When a reader leaves, a like request whose own question has not left takes its answer over. A question that hides does not leave until 40 s after the one before has ended.

**Test.** `test_so_does_one_that_comes_before_the_hang_up`, in `tests/client/test_serve_again.py`, fails without it.

**What remains.** Two requests with no seed that both stay open until both have left are two samples, for two credits. With `--now` that takes a second or two.

**No rule ends that.** Take two programs. Each sends a request with no seed, sends the same on a second connection, and reads only the second until its answer has come. One wanted two samples, and then reads the first.
The other was retrying, and then closes the first. Until the second answer is whole, `serve` has had the same bytes from both, at the same times. So it must treat them alike:

- If it asks again, the retry has paid twice.
- If it shares the first answer, the other program gets one sample twice, which is a wrong answer. To break the first connection instead fails a request that was accepted and sound.
- If it waits for the first to be read or closed, neither program is ever answered. Any limit on that wait leads to one of the other two.

We chose the first, since it loses nothing: the unread answer is kept for an hour, and the next like request gets it for free. A program that sends a seed pays once. To [number its tries](bug-w-clients-5-a-retry-was-given-another-sample.md) is not enough.
`test_a_retry_with_no_seed_pays_nothing_though_the_first_caller_lingers`, in `tests/bugs/test_open_second_tries.py`, is expected to fail.

Since 0.7.0, a like request that hides waits until the earlier answer is read or given up, for up to 100 s after its end. `test_a_like_request_with_no_seed_waits_to_see_whether_it_is_a_retry` shows that.
