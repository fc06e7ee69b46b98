# N-pace-4: one machine in all three committees strands a question (partly fixed)

**Showed.** In 4 of 2,500 seeds, once [the simulator's excuses](bug-n-pace-3-any-fault-excused-every-failure.md) were gone. One volunteer was cut off from the gateways alone, or ended every attempt by a dispute that it never proved.
The roster kept it, and the answer failed although four sound volunteers stood idle.

**Cause.** A question is shown to three committees, and gets another only when the roster breaks one up. They share no machine if the network has enough, but among up to seven volunteers one could sit in all three.

**Fix.** In both clients, the third committee leaves out whoever sat in both others, as far as a committee can still be drawn. In 400 shortlists for each size:

| Volunteers | Chance that a given one sits in all three | Couples that could read with a gateway's help |
|---|---|---|
| 5 | 48%, now 40% | 94%, as before |
| 6 | 25%, now 0 | 80%, now **94%** |
| 7 | 11%, now 0 | 66%, now 65% |
| 8 to 12 | 0, as before | as before |

**Cost.** That rise among six, for which the fix was first turned down. No draw avoids one: if each of six machines is missing from one committee, any two sit together in another.
The first committee is as it was, and colluders who can shrink a network to six can shrink it to four, where they read nearly everything.

**What remains.** Among five, three committees of four must share two machines. Likewise two or three faulty machines can spoil all three committees between them.
A fourth committee would break a promise of privacy, and a gateway that could name the machine to leave out would be choosing the committee.

**Tests.** The last three in `tests/gateway/test_failover.py`, of which the one among five is an expected failure. The clients' shared vectors draw among five, six and seven.
The simulator counts what remains apart, as `stranded`.
