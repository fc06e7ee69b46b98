# X4: with half of the processor taken, later asks failed

**Showed.** On real machines at 3e1622d, 49 of the 428 asks that were accepted from 15 s after the starvation failed. The aim is under 2%.

**Cause.** Not established. [A margin on queueing](a-cut-is-not-overload.md#a-margin-on-queueing) was meant to cure it, and that run was not repeated.

**Test.** **None shows it.** In the rehearsal, with half taken, none of 182, 122 and 173 later asks failed, at 3, 4 and 8 asks a second; with three quarters taken, none of 58. That was before G5's fix.
`tests/bugs/gateway/test_starvation.py` keeps the case of 4 a second, and passes. It proves no cure: the rehearsal shares the processor evenly, and starves neither gateways nor clients.

**Open.** Not reached. Suggested: run the scenarios `starve-half` and `starve-three-quarters` on an otherwise idle machine, and fix what still fails.
