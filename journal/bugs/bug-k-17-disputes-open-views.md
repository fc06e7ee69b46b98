# K-17: a host that colludes with its partner's judge reads a question by signing a lie

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A host that colludes with its partner's judge reads a question by signing a lie. Two dealers can test a prompt for a phrase.

**Cause.** A second judge gets the view after 8 s, and dealers can make a check depend on the prompt.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. The liar's seed, with the one that a dealer shows the judge, unmasks the answer. The dealers' test of a phrase is not staged.
