# V-user-12: a router forgot the port, and accepted asks failed

**Status: partly fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A home's UPnP service restarted, and forgot two volunteers' ports. They stayed listed as open, and three asks in a row failed after 92 s.

**Cause.** A mapping was renewed every 20 minutes, and probed every 10 to 20. A failed call prompted neither.

**Fix.** An open host behind a router that misses its partner's or its dealer's link renews its mapping at once, and then asks the registries to probe it. It does so at most every 30 s.

**Cost.** The first attempt may be lost. A gateway that withholds envelopes can cause a renewal and a probe every 30 s.

**What is left.** A machine whose port was forwarded by hand, at the address that it enrolled, is still probed only every 10 to 20 minutes. So is one whose router refuses the renewal.

**Test.** `tests/registry/test_probing.py`: a dealer that never calls.

**The first script** passes, but it can do so without the fix, since its one ask may need no new call. A copy that waits 15 s and asks four times ran twice, on starved cores. The ports came back both times, and 7 of 8 asks finished. The other failed after 90 s, and was not traced. The probe then ran beside the renewal, and could have found the port shut. It now follows it, and in one run since, 4 of 4 finished.
