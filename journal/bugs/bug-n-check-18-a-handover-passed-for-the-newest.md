# N-check-18: after an amendment, restarted registries gave out its first roster as the newest

**Status: fixed.**

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** After a rolling restart, both honest relays went back four epochs, for 18 s. On real processes with two of four registries late, a relay served such a roster for 30 s. It listed a volunteer that had since been withdrawn.

**Cause.** A registry that starts takes the last handover from the ledger, to carry on from its token keys. That roster may be of any age. The registry gave it out at once, and learnt the newest only when its seat had read the ledger, up to 30 s later.

**Fix.** A registry gives out no roster, and endorses no page, until its seat has published one. That was already so in a federation without amendments. The rule needs no disk, so it holds for a registry that has lost its own.

**Test.** `tests/bugs/federation/test_stale_handover.py` fails without the fix, with the registries' disks and without.

**Cost.** If all registries restart, a machine that starts with them waits for its first roster: up to 30 s while a majority is away, and longer if a draw was under way. A registry that an amendment brings in gives out none until that is in force.
A lying registry can still give a machine that has just started any roster that has not expired, until an honest one is heard.

**An independent review** brought back, eight times, a registry that had missed an amendment. The relay never served a stale roster.
