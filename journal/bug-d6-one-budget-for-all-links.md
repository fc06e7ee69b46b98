# D6: a gateway or a dealer made honest hosts accuse each other

**How it showed.** A gateway sent 45 MB of junk to a host that lent 50 Mbit/s, and the host and its partner each complained that the other had stalled. One 8 MB message from a dealer did the same at 10 Mbit/s.

**Cause.** All links shared one budget for downloading, and the partner's link rested for the whole debt. A gateway's link never rested.

**Fix.** A link rests only for the bytes that it brought, at its even share of the line. While the processor's budget is in debt, every link also rests for the time that its message took.

**What remains.** The time spent in decrypting a flood is not charged to its link, and a flood that fills the real line stalls a host as any outage does. Both give only stalls, which are no quarrel.
`tests/bugs/disputes/test_remainders_of_limits.py::test_the_time_that_a_flood_takes_is_charged_to_its_own_link` is expected to fail. It shows the uncharged time, at a made-up cost for each frame. No test fills a real line.

**Tests.** `bugs/disputes/test_provoked.py`, and three in `volunteer/test_limits.py`.

**Cost.** A burst can pass the download limit by about one message for each link.

**An independent review** read the budgets, and found no way from a flood to a deliberate complaint.
