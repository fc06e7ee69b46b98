# D6: a gateway or a dealer made honest hosts accuse each other

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e.

**How it showed.** A gateway sent 45 MB of junk to a host that lent 50 Mbit/s, and the host and its partner each complained that the other had stalled. One 8 MB message from a dealer did the same at 10 Mbit/s.

**Cause.** All links shared one budget for downloading, and the partner's link rested for the whole debt. A gateway's link never rested.

**Fix.** A link rests only for the bytes that it brought, at its even share of the line. While the processor's budget is in debt, every link also rests for the time that its message took.

At first that time left out decrypting and copying, so a flood still ran up a debt for which the partner rested. A link now counts them itself.

**Limits.** A flood that fills the real line stalls a host as any outage does, and a stall is no quarrel. No test fills a real line.

**Tests.** `bugs/disputes/test_provoked.py`, three in `volunteer/test_limits.py`, and two in `bugs/disputes/test_remainders_of_limits.py`. Of those, one charges a made-up cost, and one measures a real link.

**Cost.** A burst can pass the download limit by about one message for each link.

**An independent review** read the budgets of the first fix, and found no way from a flood to a deliberate complaint.

**An independent review** read the last fix for a way round it, and for an honest party that it refuses. It found neither.
