# V-limits-4: a restore held every draw of every copy in memory

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A million draws, in a backup and seven salvages, took 3,178 MB.

**Cause.** Only tokens' records and stubs were streamed. The daily check and a salvage kept the draws too.

**Fix.** A restore keeps all four kinds that can be many in a temporary SQLite file (`ledger/pile.py`). The check and a salvage keep draws as one sum. Memory still grows with the rows in which copies of one ledger differ from the furthest, and with the codes.

**Cost.** Room in the temporary folder for a copy of each ledger that is merged, and of their start.

**Test.** `test_neither_a_restore_nor_a_check_holds_the_draws_in_memory`.

**The first script** passes, in 188 MB. Its control was not run again.
