# N-disputes-6: colluders make one true stall suspend two honest hosts

**How it showed.** An independent review gave a registry's `Suspensions` one true report of a withheld opening, and two false ones with earlier dates from two other groups. The host that froze and its honest partner were suspended. Neither colluder was.
It makes no difference whether the false reports come first, or are backdated afterwards. Nothing checks that their makers were the accused's partners.

**Cause.** `withholdings` makes a quarrel only of the report that brings the third group, in the order of their makers' own dates. The first two cost their makers nothing, so neither party to that quarrel need have cheated.
The attack needs a real stall just when an opening is due.

**Open.** No fix was tried. Going by the order of arrival would not stop reports that are made ahead. All three accusers could be made parties, but then one cheater takes three honest partners with it.

**Test.** `test_colluders_that_add_false_withholdings_to_a_true_one_pay_for_it`, in `tests/registry/test_suspension.py`, is expected to fail both ways.
