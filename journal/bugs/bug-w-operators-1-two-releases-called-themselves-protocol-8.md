# W-operators-1: two releases that could not work together both called themselves protocol 8

**Status: fixed.**

**Found by** an independent test of 2798c002, which no release held.

**How it showed.** Groups of a federation of f22a852b installed that commit one at a time. A new gateway dated its charges 1970, and failed accepted asks while the status showed no problem. Three new seats cut every old caller off.

**Cause.** A seat's reply had gained a field under the same protocol. An old caller refuses it, and a new one read its absence as a clock at zero.

**Fix.** The release speaks [protocol 9](../decisions/protocol-9.md). It starts no role until the groups have signed the upgrade, and takes no call or vote from a seat of another release.

**Test.** `tests/ops/test_upgrade_from_protocol_8.py`. The first script cannot judge it, since it expects the two to serve together.
