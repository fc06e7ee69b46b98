# D2, D15a: a host opened its partner's view for nothing

**Status: fixed.**

**Found by** an independent review of the disputes at 58be72e. It was known before, at least in part.

**How it showed.** A host can make a conflict of any past step, by signing a second result.

- D2: it kept its own dealer busy until the witness against it had forgotten the attempt. With the judge of its partner's view it then read the answer, unaccused. With one registry it could show the conflict to its own dealer alone.
- D15a: without the ledger, it gave each registry another conflict, and three views were opened.

**Cause.** Members acted on any one registry's word. Registries agreed on one conflict at a time through the ledger, and without it each went its own way. Nothing followed from a conflict that no judge could decide.

**Fix.** The ledger's turn is gone, and [four rules](../../docs/protocol/disputes.md#proof) replace it. That also ends [D3](bug-d3-stale-conflicts.md) and [D4](bug-d4-one-registry-held-every-turn.md). The two dealers' clocks still differ a little, and a conflict that is shown in that moment costs the cheater [a suspension](bug-d9-quarrels.md).
A report waits for a majority of registries and no longer for all, since reports now go one at a time and a silent registry would have held up each for 30 s.

**Tests.** `bugs/disputes/test_late_conflict.py` and `test_escapes.py::test_without_the_ledger_one_eviction_opens_one_view`. `registry/test_registries.py` has split conflicts, also with a registry down.

**Cost.** A dealer keeps a master seed until 120 s after the attempt began, where it was 30 s after its end. If a pair's first conflict cannot be judged, the liar is suspended and not evicted.
A cheater can still expose two questions for each pair, and one more if one of only three registries helps it.

## What an independent review found

**D2 was still partly open.** A host keeps only as many ended attempts as it has seats, and a dealer keeps 1,024. So a cheater need only wait until its busy partner has forgotten, and no verdict can follow. It then answers for the view only by the quarrel.

That quarrel was void if any member was out. A cheater could therefore pick an attempt whose dealer had since been suspended, read the answer with one judge's help, and lose nothing.
One dealer that is out no longer voids a conflict. That is safe, since a conflict takes a host or both dealers.

An accomplice could still void it by accusing the honest host, or both dealers. To suspend the remaining host regardless would have let machines that are already out take all their partners with them.

**A second independent review** read the mended rule of quarrels, and found no new hole. The stricter checker passed 200 fresh simulator seeds, with 30 suspensions, and a real trial with an unsigned liar. Its new tests fail on the old checker.

## The rest of the fix

A registry opened the view at once, and decided 20 s later whether the quarrel was void. It now decides first. It passes a conflict on only once it has bound itself to hold both hosts out, unless a verdict for that attempt comes.
And being accused no longer uses up a machine's [say](bug-d9-quarrels.md#a-limited-say). So an accomplice that makes a conflict void also keeps the view shut.

**Tests.** `test_a_host_whose_partner_has_forgotten_opens_no_view_for_free`, and `test_no_view_is_opened_by_a_conflict_that_may_be_void` in `registry/test_archive.py`.

**Cost.** A conflict waits for the verdict on an earlier one that has both of its dealers, or one of its hosts with another partner. If none comes, it is not judged, though its lie was signed. That is part of what is left of D9.
The simulator's seed 5163 showed it: a host's first conflict lost its accuser to a power cut, so its next, with another partner, was not judged. It was suspended 10 s after that lie, where it would have been evicted. The checker had demanded an eviction, and now takes a suspension in that case.

**A third independent review** found no way, by reading, to open a view without answering for it.
