# U-asking-1: a stream that is read on after an interrupt ends as if it were whole

**Status: fixed.**

**Found by** an independent test of cd12cdb8.

**Promise.** `stream` "raises unless they were the whole answer".

**Steps.** A program sets an alarm while it waits for a piece, catches its own `TimeoutError`, and goes on reading the same stream. The loop ends at once, with no error, after 1 of 200 letters. The script is `journal/finds/asking/u-asking-1_an_interrupted_stream_ends_quietly.py`.

**Repeats and control.** With no alarm the answer is whole. Under the library of 0.5.0 the same program gets a `BlindpairError`.

**Cause.** `client/library.py` hands out a generator. One that any exception has passed through raises only `StopIteration` from then on. By reading, a caught Ctrl-C and an error from `on_note` do the same.

**Fix.** A stream ends quietly only if it has itself seen the whole answer. After any other end, every further read raises. It costs nothing.

**Test.** `test_a_stream_that_was_cut_never_ends_as_if_it_were_whole`, in `tests/client/test_shared_connection.py`.
