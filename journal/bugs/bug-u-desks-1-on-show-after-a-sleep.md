# U-desks-1: a question was on show after a sleep

**Status: fixed.**

**Found by** [an independent test](../runs/finds-desks.md) of 17015747.

**How it showed.** A laptop with no lock on its screen woke after 150 s with the question on show, in Firefox and Chromium. Two minutes should blank it.

**Cause.** One timer counted the two minutes, and a timer stands still in a sleep.

**Fix.** The page also compares the date with that of the last use, four times a second, and before any new sign of life counts. It reads `new Date()`, because the browser tests move `Date.now` to skip a question's waits.
On a starved machine, two tests of `tests/web/test_page.py` once failed with it, and the run was ended before it said why.

**Test.** `web/test/hiding.test.ts`.

**Cost.** A clock that is set two minutes forward blanks the screen too.
