# A draw is one call, which the books carry out

**Status: holds.**

**The problem.** [Far past the ledger's capacity, nearly all draws failed](../runs/where-overload-goes.md). A draw waited for the ledger five times in turn, issuers raced for a group's row, and none held back.

**The rule.** An issuer sends all its waiting draws in one signed call, and has one under way at most. The books check, debit and record each (`ledger/books/draws.py`). The issuer takes only as many as fit in its next call, and sizes that by how long the last took (`ledger/draw_queue.py`).
