# N-disputes-3: a convict that signed two lies took its honest partner with it

**Status: fixed.**

**Found by** a trial on `small`, and the simulator at 7da1ca3. The record does not say who ran them.

**How it showed.** A host lied in two attempts before its verdict arrived. It was evicted for the first, and 20 s after the second its honest partner was suspended for an hour.
A trial on `small` showed it, and so did the simulator's seed 501885 at 7da1ca3. It happened three times in one run of the outside check: the other lie was beside the same partner, beside another, and as a dealer.

**Cause.** [N-check-6's fix](bug-n-check-6-two-cheaters-in-one-pair.md), by which a verdict accounts only for its own attempt. We keep that fix. Without it a signed lie goes free.
But no judge heard a pair's second conflict, and registries, judges and members all took a machine to have one verdict.

**Fix.** A convict is tried for each of its conflicts. Once a host's first has convicted its partner, the registries pass its next on, and so on.
They tell only that host and its dealer, so only the convict's view opens. A further verdict bars nobody, and only accounts for its attempt. If the verdicts are late, the last of them frees the partner.
A partner that told the second lie itself clears the convict, gets no further hearing, and is suspended as before.

**Not built.** An independent review worked through two other rules on paper.

- Going by who reported the second conflict. A liar reports what an honest host would.
- Having a host drop its partner at the first conflict. Two lies can be told in one pass, or signed afterwards, and two dealers could close every pair.

**Tests.** `test_a_host_that_signs_several_lies_takes_no_partner_with_it`, in `lab/test_staged.py`, runs every role's real code in the simulator. `bugs/disputes/test_second_conflict.py` shows who is told what.
`test_a_convict_that_signed_two_lies_takes_no_partner_with_it`, in `registry/test_suspension.py`, was the expected failure, and now has the second verdict.
The outside check no longer excuses that suspension. The trials' checker does so only if a further verdict was late, or a fault took a member or two judges.

**Cost.** Judges replay each of a convict's lies. A partner that colludes with the judge of the convict's view can read each question in which the convict lied, and one more, for which it is suspended.
The hearings come one after another, so several slow ones can pass the 20 s, as in [D8](bug-d8-lies-that-went-free.md). A convict can still take one machine with it on purpose, as any cheater can by a false complaint.

## What an independent review found

- **A convict's verdicts had no bound.** With its partner and a dealer it could bring true charges without end. Judges would replay each, and every registry and judge keep each verdict for good. Only the first reaches the ledger or a roster.
  A machine now has at most 64, after which judges replay no more. `test_a_convict_cannot_fill_a_registry_with_verdicts` and `test_a_convict_is_tried_again_only_while_there_is_room_for_the_verdict` show it.
- **By reading, no honest machine's view opens in a further hearing,** unless two judges have convicted it falsely. Those two and its partner could then read up to 64 of the pair's questions, where they could read two. We keep the fix, since two such judges can already evict whom they like.
  Otherwise the gain is the convict's lies beyond the first, and it goes to a partner or a dealer that has a judge's help.
- In 36 simulated runs, one or two hosts lied at every chance, up to 11 times in all. Each was evicted, and nobody was suspended.

## What remains

**Partly fixed.** A host keeps the record of one ended attempt for each seat, as in [N-evidence-1](bug-n-evidence-1-a-lie-held-back.md). If its partner lies in more attempts than that before the first verdict, it cannot bring the rest, and is suspended for them.
A second independent review showed that with real volunteers: `test_a_partner_can_bring_each_lie...`, in `bugs/disputes/test_dropped_cases.py`, is an expected failure. It needs gateways to go on using the pair after its first dispute. In eight simulated runs with one seat for each volunteer, no liar got to tell a second lie.
By reading, a partner that never hears of a conflict is suspended too. No fix was built: more records would pass a volunteer's memory limit, and the rules above were found unsound.
That review also read the bound of 64, and found that it shields no liar: a machine's first verdict always has room.

**Since fixed** by [one for one](../decisions/one-for-one.md). One verdict frees the convict's partner, whatever else the convict signed. `tests/protocol/test_standing.py` shows it.
