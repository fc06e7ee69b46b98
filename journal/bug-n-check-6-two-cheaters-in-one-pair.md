# N-check-6: a signed lie went free, because its partner had lied first

**Showed.** In the outside check, at e15d0f4, a host had work 60 s after it signed a wrong token. It was evicted only for its next lie. No answer was wrong. In the runs of 58be72e and 1a87b0b, every signing cheater was out within 15 s.

**Cause.** Two cheaters were partners. One lied, and both reported that conflict. The other lied 6 s later, and the gateway saw the hosts differ. After 2.5 s more, the first was evicted for a lie that it had told as a dealer.
Since [D2's fix](bug-d2-a-view-for-nothing.md), a registry passes on only each host's first conflict in an epoch (`registry/archive.py`), so no judge hears the second. The quarrel that stands in for a verdict is void once either host is out (`registry/suspension.py`).
Registries do not log conflicts, so this is read from the code and the judges' logs, and reproduced on paper.

**Test.** `test_a_liar_answers_for_its_pairs_second_conflict`, in `tests/bugs/disputes/test_second_conflict.py`, beside a control that passes.

**Open.** Found too late to try a fix. Both rules are new in 0.3.0: the first bounds how many views a cheater can open, and the second how many machines it can take with it. Undoing either would bring back a worse bug.
