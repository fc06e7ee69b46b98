# K-24: one replica can stop new rosters, half of the issuers can stop the key's change, and hundreds of addresses can fill any port

**Status: open.**

**Found by** a reading of b2b8c582.

**How it showed.** One replica can stop new rosters, half of the issuers can stop the key's change, and hundreds of addresses can fill any port.

**Cause.** The federation is trusted with availability.

**Open.** No fix has been run.

**Its expected failure** is in `tests/bugs/test_open_federation.py`. Two tests show the issuers and the port. The replica is not staged.
