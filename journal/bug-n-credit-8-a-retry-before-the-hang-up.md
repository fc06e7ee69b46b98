# N-credit-8: a retry with no seed that came before its hang-up paid again

**Found by** an independent test of 0.6.0 before its release, as a lead.

**How it showed.** A program sent `serve` its request again, and only then closed the first connection. That made two charges, and one answer was read.

**Cause.** An unread answer was looked for only as a request came.

**Fix.** When a reader leaves, a like request whose own question has not left takes its answer over. A question that hides does not leave until 40 s after the one before has ended.

**Test.** `test_so_does_one_that_comes_before_the_hang_up`, in `tests/client/test_serve_again.py`, fails without it.

**What remains.** Two requests with no seed that both stay open until both have left are two samples, for two credits. With `--now` that takes a second or two. Nothing tells them from a retry, so a rule that spared the retry would give two callers one sample.
`test_a_retry_with_no_seed_pays_nothing_though_the_first_caller_lingers`, in `tests/bugs/test_open_second_tries.py`, is expected to fail.
