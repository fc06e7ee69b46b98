# N-founding-1: the office could give every launcher a root of its own

**Status: fixed.**

**Found by** the maintainers, by reading, while fixing F2.

**How it showed.** Found by reading, while fixing F2. `accept` took a genesis whose `previous` named a root that the office had made, and showed nothing of it.

**Cause.** A launcher trusts the first root that the configuration names. With its own there, the office could sign a chain, and so a page, for every launcher. Only `office found` kept `previous` empty.

**Fix.** Each founder refuses a genesis with earlier roots, former groups or pardons.

**Tests.** `ops/test_review.py::test_no_founder_accepts...[a root of the office's before it]`.

**Cost.** None.
