# V-page-5: a right code among other words was called unknown

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** "Your code is GR1V-…", or a code with words after it, gave "We don't know that code". So did the line that `group codes make` prints, at `sign-in`.

**Cause.** Only a label that ended in a colon was dropped.

**Fix.** `plain_code`, in `blindpair/protocol/drawing.py`, finds a long code among any words, and the page has the same. A text with two codes, or with none, is told to paste only the code. A short code is not looked for among words, since it could be the group's half of a mistyped long one, and a short code is shown to issuers.

**The same kind.** Settings and piped questions may begin with a byte order mark. One in UTF-16 is told to be saved as UTF-8. A file that cannot be used gets a sentence that names it, for any error of the disk.

**Test.** Both clients read `tests/protocol/pasted_codes.json`. The last tests of `tests/client/test_true_causes.py` have the files.
