# N-clients-10: `ask --patience-s inf` ended the background process

**Status: fixed.**

**Found by** an independent review of the clients at c716e7f.

**Showed.** The command said that the client had stopped unexpectedly. A second review gave the library such a patience after a failure, and the next try took a new credit token.

**Cause.** Options reach the background process as JSON, which has no infinity, and it could not read them.

**Fix.** The option takes at most a million seconds, and says so. The library checks that all its options can be read before it sends them.

**Tests.** `tests/bugs/clients/test_patience.py`, and `test_an_option_that_cannot_be_sent...` in `tests/client/test_library.py`. Both fail without the fix.

**Cost.** None.

**An independent review** gave each of the library's six options 30 odd values. Each raised in the caller or could be read at the other end, except raw JSON with a line break in it (`msgspec.Raw`).
Some raise `TypeError` or `ValueError`, and not `BadInput`, but nothing is sent then. In a real federation, a failed question kept its credit through three such options.
