# N-disputes-6: colluders make one true stall suspend two honest hosts

**Status: fixed.**

**Found by** an independent review.

**How it showed.** An independent review gave a registry's `Suspensions` one true report of a withheld opening, and two false ones with earlier dates from two other groups. The host that froze and its honest partner were suspended. Neither colluder was.
It makes no difference whether the false reports come first, or are backdated afterwards. On a real registry each colluder must also have been drawn as the accused's partner.

**Cause.** `withholdings` makes a quarrel only of the report that brings the third group, in the order of their makers' own dates. The first two cost their makers nothing, so neither party to that quarrel need have cheated.
The attack needs a real stall just when an opening is due.

**Open.** No rule that picks one accuser can help, since colluders can report before the true one or after it, and under any date.

**A fix that was undone.** It made all three reporters parties, and counted a report only if its maker still had its say. The colluders then paid, though the two honest hosts were still suspended.
An independent review found it worse than the bug. An honest reporter that had been in another quarrel no longer counted, so a real withholder could reach six points and stay in, against the promise. And each withholder took three honest partners, not one.

These figures are for an hour of the real draw and the real `Suspensions`, as in `blindpair odds --quarrels`. Each is the mean of three runs. A withholder does so beside every honest partner.

| Attacker | Honest machines out, without the fix and with it | Withholders left in at six points, likewise | Honest machines out by the best attack, either way |
|---|---|---|---|
| One group | 1.3%, 4.0% | 0 of 32, 1 of 33 | 9.5% |
| Two groups | 2.7%, 7.5% | 0 of 63, 3 of 61 | 18.2% |
| A tenth of the machines | 7.1%, 20.9% | 0 of 154, 22 of 164 | 54.6% |

Counting a report whose maker has no say would keep the promise. But colluders that are out anyway could then add any number for nothing, which is this bug again.

**Test.** `test_colluders_that_add_false_withholdings_to_a_true_one_pay_for_it`, in `tests/registry/test_suspension.py`, is expected to fail both ways. The test before it fails with the fix that was undone.

**Since fixed** by [one for one](../decisions/one-for-one.md). Stalls no longer add up to a quarrel. `tests/protocol/test_standing.py` shows it.
