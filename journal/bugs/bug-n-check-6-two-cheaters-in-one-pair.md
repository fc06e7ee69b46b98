# N-check-6: a signed lie went free, because its partner had lied first

**Status: fixed.**

**Found by** the outside check at e15d0f4.

**Showed.** In the outside check, at e15d0f4, a host had work 60 s after it signed a wrong token. It was evicted only for its next lie. No answer was wrong. In the runs of 58be72e and 1a87b0b, every signing cheater was out within 15 s.

**Cause.** Two cheaters were partners. One lied, and both reported that conflict. The other lied 6 s later, and the gateway saw the hosts differ. After 2.5 s more, the first was evicted for a lie that it had told as a dealer.
Since [D2's fix](bug-d2-a-view-for-nothing.md), a registry passes on only each host's first conflict in an epoch (`registry/archive.py`), so no judge hears the second. The quarrel that stands in for a verdict is void once either host is out (`registry/suspension.py`).
Registries do not log conflicts, so this is read from the code and the judges' logs, and reproduced on paper.

**Fix.** A verdict names its attempt, and accounts for that conflict alone. Any other conflict of the pair suspends the remaining host after 20 s. A convict has [one such say](bug-d9-quarrels.md#a-limited-say), so it cannot take every past partner. A host also goes on reporting its partner when it is evicted itself.

**Not built.** Judging the second conflict. That opens the remaining host's view, and a convict pays nothing more for it, so with one judge's help it could read every question of its pair.

**Tests.** `tests/bugs/disputes/test_second_conflict.py`, and `registry/test_suspension.py`.

**Cost.** Nobody can tell this case from one cheater that lies twice before its eviction. So the honest partner of such a cheater is suspended for an hour. The second liar is suspended, and not evicted. A verdict is 34 bytes longer.

**An independent review** found no escape, and counted the honest partner's suspension as a bug. [N-disputes-3's fix](bug-n-disputes-3-a-convicts-partner.md) ends it, by judging the convict's view alone.
