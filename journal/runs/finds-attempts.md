# Fixes that were built and not kept

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/attempts/` at f22a852b.

Run a script from the repository's root, with `PYTHONPATH=.`. Each prints its numbers, beside those of today's code.

- [N-credit-3](../bugs/bug-n-credit-3-a-second-run-paid-again.md): a paid question is kept in a sealed file.
- [N-wallet-3](../bugs/bug-n-wallet-3-a-backup-put-back-twice.md): a wallet that proves to be a copy tries more of its tokens.
