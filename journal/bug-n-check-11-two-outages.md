# N-check-11: a long answer that meets two outages runs out of time

**Showed.** In the outside check's whole schedule, at c2b7ba7, one answer failed with 239 of its 282 tokens. It had been accepted just before the overload. Then both gateways were killed, one of them for 3 s, and 25 s later everything lost power for 10 s.

**Cause.** Those 13 s cost it 50 s without output. The first time, its client took 9 s to leave the silent gateway. The second time, it had its next offer 12 s after the power was back.
Each retry then waited 5 to 6 s in its gateway to be counted, and 2 s for the prompt. Admission leaves time for one retry, and this answer needed two.

**Test.** `test_a_long_answer_under_load_outlives_its_gateways_death_and_then_a_power_cut`, in `tests/bugs/outside/test_stranded_answers.py`, is expected to fail. It has one client, so its retries are quicker, and its pace is slower than the run's to make up for that.

**Not fixed**, and not tried. The second try was answered on the same credit token.
