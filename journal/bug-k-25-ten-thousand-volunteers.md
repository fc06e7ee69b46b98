# K-25: with 10,000 volunteers the registries remove living ones, and miss epochs

**Found by** a reading of b2b8c582.

**How it showed.** With 10,000 volunteers the registries remove living ones, and miss epochs.

**Cause.** Not traced. TLS handshakes took 65% of their time.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_federation.py`. It stages only the suspected loop, on simulated time: if 1,000 links drop together, the door lets 100 a second back in, and the registry calls the rest gone after 4 s. That this caused the collapse is not proven.
