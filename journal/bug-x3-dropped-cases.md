# X3: true evidence is crowded out, or dropped by a judge with a full disk

**Showed.** By reading, and now on paper.

- Five false alarms by any client fill a judge's queue for a gateway, and eight fill the gateway's. A true canary is then dropped.
- A judge whose disk is full fails every hearing on a host.
- A group that makes up 20 operators has 20 cases heard before an honest host's.

The outside check met the second at e15d0f4. Three judges with full disks dropped the hearings on one signed liar, so after 20 s it was suspended with three honest machines, and never evicted.

**Cause.** `Gateway._prosecute` neither waits for room nor tries again. A hearing spools the preprocessing to a file in the judge's folder. `DisputeQueue` rations by operator, a name that a group chooses freely.

**Test.** All three are in `tests/bugs/disputes/test_dropped_cases.py`, each beside a control that passes.

**Open.** Not reached. Suggested: keep a canary and try again until its evidence expires; spool to memory when the disk is full; ration by group first.
