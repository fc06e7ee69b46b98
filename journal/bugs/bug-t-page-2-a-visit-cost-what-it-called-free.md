# T-page-2: a visit cost credit while the page said that nothing was charged

**Status: partly fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** Signing in took a credit. Going back to a paused question took a second. After a refusal the page said "Nothing was charged".

**Cause.** A group pays when a token is drawn, and the page cannot keep one. It drew to try the code, and at any key if its wallet was empty, though the paused question held a token.

**Fix.** The code is tried by a request for no tokens, which is free. The first key draws, unless the last question is unanswered and holds a token. The page says that starting to write takes a credit, and that trying again costs nothing extra.

**Tests.** The first two in `tests/web/test_true_words.py`.

**Cost.** A group's lack of credit is told at Ask, and not at sign-in. An issuer sees when the typing of the first question begins, as it did for later ones, and the question waits for up to 20 s after that.

**What remained** in 0.6.0: someone who typed and left still wasted one credit. Since 0.7.0 no key draws, and what a page draws and never spends goes back to the groups ([the draw's time](../decisions/the-first-word.md#the-draws-time)).
`tests/web/test_first_word.py` shows the first, and `tests/client/test_lost_tokens.py` the second.

**Open.** The page now draws two credit tokens at sign-in, and D5 promises that a visit wastes at most one. The promise was reworded to fit, and an independent test put it back: a group gets back only its part of all that is unspent, and only once the token key is compacted. To draw one would date the first question for the issuer, so no fix was run.
`test_a_visit_that_asks_nothing_takes_at_most_one_credit`, in `tests/web/test_page.py`, is expected to fail.
