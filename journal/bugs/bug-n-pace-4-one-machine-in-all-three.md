# N-pace-4: one machine in all three committees strands a question (open)

**Status: open.**

**Found by** the maintainers, with the simulator.

**Showed.** In 4 of 2,500 seeds, once [the simulator's excuses](bug-n-pace-3-any-fault-excused-every-failure.md) were gone. One volunteer was cut off from the gateways alone, or ended every attempt by a dispute that it never proved.
The roster kept it, and the answer failed although four sound volunteers stood idle.

**Cause.** A question is shown to three committees, and gets another only when the roster breaks one up. They share no machine if the network has enough, but among five or six volunteers one can sit in all three.

**Tried, and undone.** In both clients, the third committee left out whoever sat in both others. No machine then sat in all three among six or seven volunteers, but more couples could read a question with a gateway's help.
An independent review measured that again, in 400 shortlists for each size, and undid it: a leak is worse than a failed answer.

| Volunteers | Chance that a given one sits in all three | Couples that sit together | Couples that could read |
|---|---|---|---|
| 5 | 48%, and 40% with it | 96%, and 100% | 94%, and 93% |
| 6 | 25%, and 0 | 82%, and 100% | 80%, and **94%** |
| 7 | 11%, and 0 | 70%, and 75% | 66%, and 64% |
| 8 | 0 | 57% | 54% |

**Why it is open.** Among five, three committees of four must share two machines, and a fourth committee would break a promise of privacy. A gateway that could name the machine to leave out would be choosing the committee.
If each of six machines is missing from one of three committees, any two of them sit together in another. At least 12 of the 15 couples can then read, and so few only if the roster happens to list the right three pairs.

**Test.** The last in `tests/gateway/test_failover.py`, an expected failure. The simulator counts these failures apart, as `stranded by one machine`.
It does not excuse two machines. So of 3,000 schedules of the last code, from seed 98000001 on, one fails: in 98000361, two cheaters among six volunteers sit between them in all three committees. With the gateway of 111c932 it fails alike.
