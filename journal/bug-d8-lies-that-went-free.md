# D8, E2: signed lies went free on a slow line, on `small`, or in the last epoch

**How it showed.** With a witness that lent 3 Mbit/s, a lie late in a usual answer was unconvicted after 200 s. A lie in a committee of the last epoch was ignored. On `small`, a usual transcript has 211 MB, and a judge takes 64 MiB.

**Cause.** Exclusion waited for a verdict, and a judge gives up on exhibits after 30 s. Registries forgot an epoch by their clocks, while gateways still gave it work.

**Fix.** A conflict without a verdict now [suspends its committee](bug-d9-quarrels.md) after 20 s. The fix for O6 made every node age epochs by the rosters' own dates, so that lie is now judged.

**Tests.** `test_a_witness_on_a_slow_line_is_heard` and `test_a_lie_in_a_committee_of_the_last_epoch_is_judged`, in `bugs/disputes/test_escapes.py`.

**Cost.** The liar beside a slow witness is suspended with three honest machines, and not evicted.

**Still open.** On `small` a judge still takes no transcript of a usual answer (E2). Sending it step by step was suggested, and not tried. `bugs/engine/test_long_evidence.py` and `bugs/disputes/test_limits_and_proofs.py` have the expected failures.
