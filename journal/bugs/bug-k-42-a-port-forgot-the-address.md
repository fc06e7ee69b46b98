# K-42: `join --port` forgot the address, and `--address` the port

**Status: fixed.**

**Found by** a reading of b2b8c582.

**Cause.** Either option rewrote both from their defaults.

**Fix.** The one that is not given comes from the saved settings. It costs nothing.

**Test.** `test_a_volunteers_address_and_port_are_each_remembered`.
