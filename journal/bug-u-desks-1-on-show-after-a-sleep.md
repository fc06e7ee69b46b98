# U-desks-1: a question was on show after a sleep

**Found by** [an independent test](finds/desks/README.md) of 17015747.

**How it showed.** A laptop with no lock on its screen woke after 150 s with the question on show, in Firefox and Chromium. Two minutes should blank it.

**Cause.** One timer counted the two minutes, and a timer stands still in a sleep.

**Open.** `journal/finds/desks/u-desks-1.patch` also compares the date with that of the last use, four times a second, and before any new sign of life counts. It reads `new Date()`, because the browser tests move `Date.now` to skip a question's waits.
It passes the test below, but was not kept. On a starved machine, the fifth and sixth of `tests/web/test_page.py` failed with it, and the run was ended before it said why. Run again, both passed, with it and without it. Most browser tests have not been run with it, nor has the original script. Apply it, run `make page`, and run `tests/web` on an idle machine.

**Test.** The last in `tests/bugs/test_open_page.py` is expected to fail.
