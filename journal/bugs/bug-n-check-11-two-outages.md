# N-check-11: a long answer that meets two outages runs out of time

**Status: fixed, but for a gap.**

**Found by** the outside check at c2b7ba7.

**Showed.** In the outside check's whole schedule, at c2b7ba7, one answer failed with 239 of its 282 tokens. It had been accepted just before the overload. Then both gateways were killed, one of them for 3 s, and 25 s later everything lost power for 10 s.

**Cause.** Those 13 s cost it 50 s without output. The first time, its client took 9 s to leave the silent gateway. The second time, it had its next offer 12 s after the power was back.
Each retry then waited 5 to 6 s in its gateway to be counted, and 2 s for the prompt. Admission leaves time for one retry, and this answer needed two.

**Test.** `test_a_long_answer_under_load_outlives_its_gateways_death_and_then_a_power_cut`, in `tests/bugs/outside/test_stranded_answers.py`, is expected to fail. It has one client, so its retries are quicker, and its pace is slower than the run's to make up for that.

**Where the time went**, by the run's records.

| | Gateways | Power |
|---|---|---|
| Until a gateway had its volunteers, a roster and the ledger | 5.5 s | 22 s |
| Until the retry was queued | 5 s | 1 s |
| Waiting for a boundary and a place to restart | 5.5 s | 6 s |
| Reading the prompt | 2 s | 2 s |

The ledger was back no sooner than the roster. The first 5 s are probes, a stale nonce and an offer. The places are [the cap on restarts](../decisions/a-collapse-of-retries.md): over 100 retries came at once.

**Not fixed.** The test's answer also changes pairs once, on a guess, but it is as late when moves are forbidden.
To give places first to the retries with the least time to spare might have saved this one, which lacked about 7 s. That was not built: a client states its own time left, and the order would say something of when in the second it polls.
We went through the test's 90 s again. Its output takes 53 s and its outages 28, which leaves 7 s of the client's 88 for two restarts. Each takes 5 s or more: an offer, a boundary, a debit and the prompt. Neither waits for a recall, and kept output would save only the last second of each attempt.
So only admission could mend it, by refusing every answer that two outages of unknown length would make late.
The second try was answered on the same credit token.

**In 0.5.0** [tickets](../decisions/tickets.md) made its test pass. The outside check still saw long answers run out of time after two or more outages and lost members.

**Its expected failure** is in `tests/bugs/test_open_asks.py`. With outages of 32 s in all, an answer of 53 s stops at 282 of its 300 tokens.
