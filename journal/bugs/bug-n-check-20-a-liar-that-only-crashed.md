# N-check-20: the lab's lying registry crashed, in place of lying

**Status: fixed.**

**Found by** the outside check at 61316a5.

**Showed.** That registry logged 19,994 errors, and dropped every machine's session. So it never offered a roster that it alone had signed. No honest node was at fault.

**Cause.** The fix of N-check-18 gave a method a named argument, which the liar's wrapper did not pass on. The demo's tap on the issuer broke likewise, by the fix of N-office-4, and `tests/lab/test_demo.py` caught that.

**Fix.** The wrappers pass on named arguments.

**Test.** `tests/lab/test_liars.py`, which fails without the fix.

**Run again.** At c8b5815, in the acts `liars,complaints`, that registry offered a roster that it alone had signed 1,659 times, and logged no bug. Of 606 asks, none failed but 8 on stolen tokens. The checker's one finding was N-check-7.

**Cost.** None.
