# D8, E2: signed lies went free on a slow line, on `small`, or in the last epoch

**Status: partly fixed.**

**Found by** independent reviews of the disputes and of the engine at 58be72e.

**How it showed.** With a witness that lent 3 Mbit/s, a lie late in a usual answer was unconvicted after 200 s. A lie in a committee of the last epoch was ignored. On `small`, a usual transcript has 211 MB, and a judge takes 64 MiB.

**Cause.** The transcript was one message, and a judge gave up on exhibits after 30 s. Registries forgot an epoch by their clocks, while gateways still gave it work.

**A first fix** only [suspended the committee](bug-d9-quarrels.md) of a conflict without a verdict, and left the liar unconvicted.

**Fix.** The transcript goes a step to a frame, each of the size that the schedule gives, and the judge [replays it as it comes](bug-x3-dropped-cases.md). A hearing breaks off after 30 s of silence, or ten minutes in all.
The members sent as much within the request's own deadline, so their lines can do it again. They stop sending once the accused is evicted.
The fix for O6 made every node age epochs by the rosters' own dates, so a lie in the last epoch is judged.

**Tests.** `bugs/engine/test_long_evidence.py`, and in `bugs/disputes/test_escapes.py`, `test_a_witness_on_a_slow_line_is_heard`, which now demands the eviction, and `test_a_lie_in_a_committee_of_the_last_epoch_is_judged`.

**Cost.** A format. Such a verdict can take longer than the 20 s after which the committee is suspended, so its three honest members are out until the verdict frees them.

**Run.** In a trial on `small` with 8 volunteers, prompts of 312 bytes and answers of 16 tokens, the liar was evicted in 13.8 s, of which each judge took about 7.
It had lied in a second attempt meanwhile. No judge hears a pair's second conflict, so its honest partner was suspended for that one. A usual answer's replay is several times as long, and was not run in a trial.

**Still open.** An independent review counts that cost as a bug. On `small`, the accuser's two uploads for a lie at the end of a usual answer take over 30 s at the default 100 Mbit/s.
The suspension still stops the liar within 30 s, and a longer wait would not. `bugs/disputes/test_slow_verdicts.py` has the expected failure.
