# N-pace-4: one machine in all three committees strands a question (open)

**Showed.** In 4 of 2,500 seeds, once [the simulator's excuses](bug-n-pace-3-any-fault-excused-every-failure.md) were gone. One volunteer was cut off from the gateways alone, or ended every attempt by a dispute that it never proved.
The roster kept it, and the answer failed although four sound volunteers stood idle.

**Cause.** A question is shown to three committees, and gets another only when the roster breaks one up. They share no machine if the network has enough, but among five or six volunteers one can sit in all three.

**Why it is open.** Among five, three committees of four must share two machines, and a fourth committee would break a promise of privacy. Among six, a better draw could avoid it: the later dealers would have to be chosen with the third committee in mind, in both clients. That was not built, because it helps colluders.
If each of six machines is missing from one of three committees, any two of them sit together in another, and at least 12 of the 15 couples can read there. In 1,000 of the present shortlists, 82% of couples sat together, and just under 80% could read.

**Test.** The last in `tests/gateway/test_failover.py`, an expected failure. The simulator counts these failures apart, as `stranded by one machine`.
