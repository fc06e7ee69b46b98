# Fixes that were built and not kept

Run a script from the repository's root, with `PYTHONPATH=.`. Each prints its numbers, beside those of today's code.

- [N-credit-3](../../bug-n-credit-3-a-second-run-paid-again.md): a paid question is kept in a sealed file.
- [N-wallet-3](../../bug-n-wallet-3-a-backup-put-back-twice.md): a wallet that proves to be a copy tries more of its tokens.
