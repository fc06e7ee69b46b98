# N-disputes-6: colluders made one true stall suspend two honest hosts

**How it showed.** An independent review gave a registry's `Suspensions` one true report of a withheld opening, and two false ones with earlier dates from two other groups. The host that froze and its honest partner were suspended. Neither colluder was.
It made no difference whether the false reports came first, or were backdated afterwards. On a real registry each colluder must also have been drawn as the accused's partner.

**Cause.** Only the report that brought the third group was a quarrel, in the order of their makers' own dates. The first two cost their makers nothing, so neither party to that quarrel need have cheated.

**Fix.** The three reports are one quarrel, and all their makers are parties. A report counts only if its maker still has its say, so none is free.
The accused uses its say as a host, by which it could already take three with it. So no machine, and no part of a group's allowance, puts out more honest machines than before.

**Not chosen.** Any rule that picks one accuser. Colluders can report before the true one or after it, and under any date. Charging the accusers' groups in place of the machines would let colluders in honest groups put others out and keep their own seats.

**Tests.** `test_colluders_that_add_false_withholdings_to_a_true_one_pay_for_it`, and the three after it, in `registry/test_suspension.py`.

**Cost.** A host that withholds its opening takes three honest partners with it, where it took one. So does a slow one that freezes at just that moment with three partners in an hour.
If one of them has used its say on another cheater, it takes a fourth report. The two honest hosts of the attack are still suspended, now with both colluders.
