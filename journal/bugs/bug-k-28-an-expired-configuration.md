# K-28: nobody can ask once the configuration has gone two years unamended, and about 350 amendments fill the roster

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** Nobody can ask once the configuration has gone two years unamended, and about 350 amendments fill the roster.

**Cause.** The roster carries the whole chain.

**Narrowed.** An amendment cannot be taken back, and the one that overfilled the roster would have stopped the federation at once. `publish` now refuses a chain of over 3 MiB, which leaves the groups up to two years to found again. The first test of `ops/test_old_age.py` fails without that.

**The expiry must stay.** A client that hears only from former registries sees just what it would see if the groups had never amended. If it asks in the second case, it asks in the first, on a roster of their friends. `status` warns of the date, and an empty amendment renews it. The second test is expected to fail.

**Not reached.** A chain that starts from a later root. Saved launchers read the whole chain, so it would strand them.
