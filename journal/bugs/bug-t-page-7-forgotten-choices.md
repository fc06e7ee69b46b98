# T-page-7: the page forgot the choice of parts, and the launcher's language

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**Cause.** Try again kept the order for parts, but the screen learnt of them only from a refusal, which a paid question does not meet again. So it dropped its note, and blamed volunteers between parts. The page took its language from the browser alone.

**Fix.** What is known of an answer outlasts a try. The launcher leaves its language for the page, as it does the helpline.

**Tests.** The last two in `tests/web/test_true_words.py`.

**Cost.** The language needs a new launcher.
