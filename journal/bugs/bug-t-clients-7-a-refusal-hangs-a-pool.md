# T-clients-7: a refusal in a worker hung `multiprocessing.Pool`

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** The pool's thread died as it unpickled `Refused`, and `map` never returned.

**Cause.** By default an exception is unpickled by calling its class on its message. Several of ours take other arguments.

**Fix.** `BlindpairError.__reduce__` rebuilds any of them from its message and its fields.

**Test.** `test_an_error_arrives_whole`, in `tests/client/test_errors_between_processes.py`.

**Cost.** None.
