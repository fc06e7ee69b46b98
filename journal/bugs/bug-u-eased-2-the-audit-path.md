# U-eased-2: the audit path is longer than its limit

**Status: open.**

**Found by** [an independent review](../runs/putting-back-what-was-eased.md) of the promises and checks that had been eased.

**How it showed.** It fitted only because `protocol/polls.py`, with 243 lines, had been taken off the list (E-25).

**Cause.** The client and the engine grew. That file fixes the sizes that a relay sees, so an auditor must read it. The other 30 files are still held to the limits.

**Open.** No fix has been run. `test_the_audit_path_is_short`, in `tests/test_audit_path.py`, is expected to fail.
