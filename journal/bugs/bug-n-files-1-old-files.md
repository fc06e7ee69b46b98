# N-files-1: an old invitation, or an old copy of the office, took a folder back

**Status: fixed.**

**Found by** an independent review of the operator's tools at c716e7f, by reading.

**Showed.** In tests of the commands, and not on a running federation.

- `join` with its invitation again replaced the volunteer's amended configuration with the invitation's. Its registries might all have left since.
- `group accept` took a bundle that a copy of the office's folder from before a restore had written. The true office's next bundle would then seem to begin a new ledger, and a stopped replica would set its data aside.

**Cause.** Neither compared the file with what the folder already knew.

**Fix.** `join` keeps a configuration that descends from the invitation's. `accept` refuses a bundle for an earlier ledger.

**Tests.** `tests/ops/test_old_files.py`. One case of each fails without the fix.

**Cost.** None.
