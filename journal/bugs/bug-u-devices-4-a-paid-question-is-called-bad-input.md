# U-devices-4: `close` or `idle` has a paid question called bad input

**Status: fixed.**

**Found by** an independent test of 5daa205b, from an earlier test's lead.

**Promise.** `BadInput` means that the question can never be asked, and was free (D1).

**Steps.** Read the first piece of a stream. Call `idle`, or `close` from another thread, and read on. It raises `BadInput`, and a credit is spent. A program that follows the guide drops the question, and counts it as free.

**Repeats.** `journal/finds/devices/u-devices-4_a_paid_question_is_called_bad_input.py` showed it in 2 of 2 runs, once in each way. With neither call the stream ended with no error.

**Cause.** `_read` in `client/library.py` raises `BadInput` for any line that was hung up, whether or not its question has left.

**Fix.** It is a plain `BlindpairError`, which promises nothing about credit.

**Test.** `tests/client/test_shared_connection.py`, which had required `BadInput`.
