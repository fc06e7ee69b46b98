# N-clients-10: `ask --patience-s inf` ended the background process

**Found by** an independent review of the clients at c716e7f.

**Showed.** The command said that the client had stopped unexpectedly.

**Cause.** Options reach the background process as JSON, which has no infinity, and it could not read them.

**Fix.** The option takes at most a million seconds, and says so.

**Test.** `tests/bugs/clients/test_patience.py`, which fails without the fix.

**Cost.** None. By reading, a program that gives the library an option of the wrong type still ends its process so.
