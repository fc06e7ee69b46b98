# K-13: two colluders in one committee read its question, at the odds in SECURITY

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** Two colluders in one committee read its question, at the odds in SECURITY.

**Cause.** Two members hold both shares.

**Open.** No fix has been run. `test_a_host_and_a_dealer_together_cannot_read_a_question`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows it.
