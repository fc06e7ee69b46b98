# K-12: a relay that colludes with a gateway knows who holds which token

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** A relay that colludes with a gateway knows who holds which token.

**Cause.** The design stops one party, and not two.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_leaks.py`. A real relay passes the sealed bytes on unchanged, so the two need only compare them.
