# N-clients-9: the page cut a long seed short, and gave another seed's answer

**Status: fixed.**

**Found by** an independent review of the clients at 5b0d5bf.

**Showed.** `ask` prints the seed that it drew, and 46% of those have 20 digits. Pasted into the page, one lost its last digit without a word. The answer was the reference's for that other seed.

**Cause.** The field took at most 19 characters.

**Fix.** It has no limit. Like the reference, the page uses a seed's low 64 bits.

**Test.** `test_a_long_seed_gives_the_references_answer`, in `tests/web/test_page.py`, in a real browser. Both cases fail without the fix.

**Cost.** None.

**An independent review** tried seven seeds in Chromium, of up to 61 digits. Each answer equalled the reference.
