# N-check-19: a lasting cut between a few volunteers fails answers, and used up their tokens

**Status: partly fixed.**

**Found by** an independent review of the servers under faults at c716e7f.

**Showed.** Some honest volunteers could not reach each other for 130 s, while all reached the registries and the gateway. An accepted question had eight attempts on its three committees, each ended as silent after 6 s, and its token then bought no more.
In a run with no other fault, 16 of 208 asks were accepted and failed. Two questions were charged twice there, but that run also retires the token key soon after the cut, which may be why.

**Cause.** A link that never comes up leads to no complaint, so the roster does not part the couple, and the question keeps its committees. A token avoids a committee after three failures, and three times three is more than its eight attempts.

**Fix, of the token alone.** An attempt that a member ends as silent, before either host has signed any output, counts as declined. The meter forgives 16 of those, and the token avoids a committee only after nine. The gateway's circuits space them out: six tries in a row made 18.

**Test.** `tests/bugs/gateway/test_lasting_cut.py` fails without the fix.

**An independent review** cut 12 real volunteers off from each other for 110 s. The first version of the fix saved the token, but still avoided each committee after three such attempts. So the question stayed unanswered after the cut had healed, where before a second token got the answer.
They now count as little as a decline (`test_a_try_after_the_cut_has_healed_is_answered`). In that real case, run again, the answer came 7 s after the healing, on its one token.

**A second review** played 160 rehearsals with the fix and 160 without, of up to five tries among 5 to 12 volunteers. One volunteer was frozen, or falsely reported silence, or turned the work down. As many were answered either way.
A plain false report used up 7 tokens of 40 before, and none now. A host that reports silence and then signs output used up 7 before and 5 now, all among five or six volunteers ([N-pace-4](bug-n-pace-4-one-machine-in-all-three.md)).

**Cost.** More attempts fall under [N-check-14](../../docs/KNOWN-ISSUES.md), and their committees may have read the prompt without pay. A dishonest asker gains nothing, since its accomplice could already say that it declined.
A host that reports silence and then signs output costs the token one of its eight attempts, yet is held to no more than a decline. So it can use a token up from two of its committees, where it needed all three.

**What remains,** as an expected failure. The answer still fails, since the roster does not part such couples. Attempts that made some output before they fell silent still count towards the eight, and so do those beyond the 16. In rehearsals of a cut that never healed, the eighth or ninth try used the token up, after 11 to 12 minutes.

**In 0.5.0,** [tickets](../decisions/tickets.md) keep the credit. The first try still fails, and its test is still expected to.

**Since [one for one](../decisions/what-a-host-says.md#stalls),** a partner's link that never comes up is a stall, so the roster parts that pair. A dealer's is not. The test's rehearsal has no registries, and so still fails.

**Narrowed under protocol 7.** A dealer that cannot reach its host now reports a stall, so the roster parts them. The host cannot, since a gateway may have withheld the dealer's envelope. `tests/volunteer/test_dead_links.py` shows it. Each end is parted from two others at most, or it could choose its company. So a wider cut still fails answers, and the rehearsal without registries is still expected to fail.
