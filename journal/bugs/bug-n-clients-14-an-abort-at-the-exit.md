# N-clients-14: `ask -` once aborted as it refused a paste

**Status: fixed, but for a gap.**

**Found by** a run of the tests on a busy machine.

**How it showed.** In `test_a_refused_paste_is_all_taken_off_the_terminal`, the command died of SIGABRT, where it should exit with 2.

**The likely cause.** A daemon thread imports the library while the person types. Python ends such a thread wherever it is, which a native module that is being loaded may not survive.

**Fix.** An exit waits for those imports.

**Not proven.** About ninety exits in mid-import did not repeat it, so no test shows it.
