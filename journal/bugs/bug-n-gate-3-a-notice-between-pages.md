# N-gate-3: a notice that moved between pages was on none for a moment

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review read a fake ledger after each of a registry's writes. A saved notice, which 256 others had pushed off its page, was missing until the next page was written.
It was lost if every registry that had it died at that moment and lost its disk.

**Cause.** Each save [placed all the notices afresh](bug-n-gate-1-filling-the-ledger.md), by hash and in order of importance, and pages are written one at a time.

**Fix.** A notice stays on its page, and a new one goes wherever there is room (`registry/pages.py`). Only one that has room nowhere displaces less important ones.
Those are first copied to any page with room for them, and that is saved before they leave. So no moves can form a ring.
A page that is not as its writer last saw it, as after a lost reply, makes it plan again.

**Tests.** In `registry/test_flood.py`: `test_a_notice_that_moves_to_another_page_is_always_on_one`, and the three after it, which shuffle the notices, lose replies, and fill the pages.

**Cost.** None in format. A large verdict that must displace small notices takes one write for each page that they go to.
When no page has room for a notice, it still gives way to a more important one: that limit is [N-gate-1](bug-n-gate-1-filling-the-ledger.md)'s.

**An independent review** found a hole. If the write that displaced some notices went unanswered, the registry believed each to be on two pages, and its next plan could drop the only real copy.
That lasted until its next reading of the ledger, up to 30 s. Now it first rewrites each such page as it knows it, which shows a write that applied, and defeats one that is late.
`test_a_copy_stays_though_the_write_that_displaced_its_original_went_unanswered` failed before. Of 400 random histories with late writes, lost replies, restarts and expiry, 6 lost a notice before, and none does now.
