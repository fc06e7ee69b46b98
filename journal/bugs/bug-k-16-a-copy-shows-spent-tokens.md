# K-16: a copied or restored folder shows a gateway two spent tokens, which ties old questions to a new one

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A copied or restored folder shows a gateway two spent tokens, which ties old questions to a new one.

**Cause.** A wallet learns what is spent only by offering it. Probing each token would let a gateway link the whole wallet.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_charges.py`.
