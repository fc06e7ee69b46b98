# K-41: a paid question was refused if the new model lacked its temperature

**Status: fixed.**

**Found by** [a check of tickets from outside](../runs/checking-tickets-from-outside.md).

**How it showed.** Asked again exactly, it was called bad input. This is the rest of N-upgrade-1.

**Cause.** As in [T-record-4](bug-t-record-4-a-new-model-charged-twice.md).

**Fix.** As for [T-record-4](bug-t-record-4-a-new-model-charged-twice.md), which says what remains.

**Test.** `tests/client/test_paying_once.py`.
