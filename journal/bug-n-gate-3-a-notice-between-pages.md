# N-gate-3: a notice that moves between pages is on none for a moment

**How it showed.** An independent review read a fake ledger after each of a registry's writes. A saved notice, which 256 others had pushed off its page, was missing until the next page was written.

**Cause.** [An item goes on to the next page with room](bug-n-gate-1-filling-the-ledger.md), and pages are written one at a time, with pauses. Before that fix it was dropped for good.

**What it costs.** The writer still has the notice on its disk, and puts it back after a restart. A reader sees it at its next reading, 30 s later. It is lost only if every registry that has it dies at that moment and loses its disk.
A withdrawal is moved only by other withdrawals.

**Open.** No fix was tried. The new page would have to be written first, and when all are nearly full, the moves can form a ring.

**Test.** `test_a_notice_that_moves_to_another_page_is_always_on_one`, in `tests/registry/test_flood.py`, is expected to fail.
