# U-clients-6: a program's own timeout is called a stuck agent, and the advice costs a credit

**Status: fixed.**

**Found by** an independent test of b5b473f8.

**Breaks** B9, and the guide's word that a program which times out pays once.

**Steps.** A program's alarm raises `TimeoutError` during `ask`. The program never gets that. It gets "the client's agent does not answer; end it with `blindpair stop`", of a healthy agent. It does so, asks the same again, and has paid twice.
The script is `finds/clients/u-clients-6_a_programs_own_timeout_pays_again.py`.

**Repeats.** See [the table](../runs/finds-clients.md). The control raises an exception of another class.

**Cause.** `_read` in `blindpair/client/library.py` takes any `TimeoutError` for its socket's.

**Fix.** A line to the agent waits with `poll`, and catches no `TimeoutError`. It costs nothing.

**Test.** `test_a_programs_own_alarm_is_not_taken_for_a_stuck_agent`, in `tests/client/test_shared_connection.py`.
