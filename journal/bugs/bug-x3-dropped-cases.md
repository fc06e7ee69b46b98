# X3: true evidence was crowded out, or dropped by a judge with a full disk

**Status: partly fixed.**

**Found by** an independent review of the disputes at 58be72e, by reading.

**Showed.** By reading, and then on paper.

- Five false alarms by any client filled a judge's queue for a gateway, and eight filled the gateway's. A true canary was then dropped.
- A judge whose disk was full failed every hearing on a host.
- A group that made up 20 operators had 20 cases heard before an honest host's.

The outside check met the second at e15d0f4. Three judges with full disks dropped the hearings on one signed liar, so after 20 s it was suspended with three honest machines, and never evicted.

**Cause.** `Gateway._prosecute` neither waited for room nor tried again. A hearing spooled the preprocessing to a file, to pass it to a seconder. `DisputeQueue` rationed by operator, a name that a group chooses freely.

**Fix.**

- A hearing uses no disk. A judge replays the exhibits as they arrive and keeps none, and the members show them to the seconder themselves. It reads its model once, as it prepares.
- A canary waits for each of its judges separately, and is brought again until that judge has answered, for four minutes. A judge answers an unsound case too, and computes no more of a false alarm's answer than the hosts signed.
- A group has at most three of a judge's 16 hearings, and one job at a time at its processor. Its failed charges count against all its names.
- When there is no room, a hearing of over 10 s gives way to a case whose bringer has no worse a record. Otherwise a trickle of exhibits would hold a place for ten minutes.

**Not chosen.** Spooling to memory when the disk is full: one view of `small` has up to 1.2 GB.

**Tests.** `tests/bugs/disputes/test_dropped_cases.py`, whose second runs real judges in a process that can open no file. In `tests/judge/`, a judge that names every colleague, and a group's failed charges.

**Cost.** New messages between members and judges. The members upload a convicting view twice.

**An independent review** found four more ways to lose a true case, or a judge. All are fixed, and each test fails without its fix.

- Members gave a case up 25 s after its first failure, even if it had only waited for its turn or given way. On paper, honest hosts lost cases with no attacker, once hearings took 100 s. The 25 s now run afresh after any call of 8 s or more.
  So a lying judge or accuser can make a witness upload again and again, for up to 13 minutes.
- A judge kept the first four findings of one accuser and witness, and refused the rest. Two judges could each hold four others, and neither would second the other's. Those with the lowest digests now stay.
- If a party's link broke just after a conviction, the judge could not send it to a colleague, and refused it as heard already. With the second judge down, the liar went unconvicted. Both parties now come again, and a charge that was upheld is heard again.
- A full disk ended any node that fetched an unshipped model or a page. It now uses what it fetched, from memory. A registry needs a page on disk, so it waits for room, but only for a new page.

The tests are in `bugs/disputes/test_dropped_cases.py`, `judge/test_node.py` and `net/test_files.py`.

**Still open.** Each has an expected failure in the first of those files.

- False alarms that outrun the judges for four minutes on end cost some canaries their hearing. Each takes an attempt, and costs a judge only a run of the plain model. A gateway cannot tell them from true ones, and cannot keep all.
- False accusers that fill a group's three places, or all 16, can break off any hearing of over 10 s. Real operators soon have the worse record, but fresh names of the accuser's own group never do. The liar is then only suspended, with its committee. That was tried on the queue alone.
  Doubling the time of a case that has given way would let false accusers hold every place for minutes, and so delay the short cases that are now heard within 10 s.
