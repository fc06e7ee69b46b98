# K-25: with 10,000 volunteers the registries remove living ones, and miss epochs

**Status: partly fixed.**

**Found by** a reading of b2b8c582.

**How it showed.** With 10,000 volunteers the registries remove living ones, and miss epochs.

**Cause.** Handshakes cost five times what they need, the door let only 100 a second in, and the silence of those at the door was counted against them. After a restart, a registry waited for arrivals to stop, which under churn they never do.

**Fix.** See [registries for ten thousand](../decisions/registries-for-ten-thousand.md), and then [a draw before a crowd](../decisions/a-draw-before-a-crowd.md).

**Still open.** Just after thousands have first been listed, the next epoch can be a minute late. The expected failure in `tests/bugs/test_open_federation.py` stages only one part of that: every vote carries every enrolment through the ledger again.

**Tests.** `tests/registry/test_crowds.py`. Its first test was the expected failure. The door now tells the attendance of those that it turns away, so the test joins the two as a registry does. It runs until all 1,000 are back, where it ran for 6 s, and looks every second.
