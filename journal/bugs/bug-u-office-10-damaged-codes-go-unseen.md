# U-office-10: an issuer with damaged codes refuses every draw, and `status` says that all is well

**Status: fixed.**

**Found by** an independent test of f1d53f81.

`status` is to exit with 0 only if all is well. The only issuer's file `members` was cut short while it ran. It refused a good code with "try again in 2 s", though the ledger had every code. Neither the office's status nor its own group's had a problem.

`journal/finds/office/damaged_codes.py` shows it on the real programs. Its `--control` leaves the file whole.

**Cause.** `issuer/copier.py` copies the codes, and so mends the file, only at a start or when one changes. The address that `status` probes does not look at that file.

**Fix.** Since 104eea58 a running issuer mends the file. `tests/issuer/test_damaged_codes.py` has the test.
