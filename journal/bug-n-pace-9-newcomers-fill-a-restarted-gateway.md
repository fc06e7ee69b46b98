# N-pace-9: newcomers can fill a restarted gateway before the accepted asks reach it

**Found by** tracing [two recorded runs](the-records-of-0-6-0.md), in which both gateways are killed under overload.

**How it showed.**

| Commit | Newcomers accepted in the gateway's first 6 s | Attempts at once | Accepted and failed |
|---|---|---|---|
| b2b8c582 | 0 | 175 | 19 |
| b6a51a88 | 0 | 151 | 13 |
| d5fe2ac1 | 28 | 200 | 106 |
| 28409a77 | 111 | 264 | 114 |

**Cause.** In `gateway/core.py`, newcomers wait only if a retry asked while the gateway could not serve, and then for 4 s. In the last run it could serve before any retry asked. In the one before, the 4 s ended as the clients that had to change gateway arrived. The retries then take the spare seats, and every answer slows.

**Open.** `test_nor_do_those_that_reach_a_restarted_gateway_before_the_retries`, in `tests/gateway/test_surge.py`, is expected to fail.

**[A patch](finds/record/n-pace-9.patch) waits, and is not applied.** In a gateway's first 12 s of serving, each retry that is new to it renews the 4 s. The bound keeps one token from shutting it for longer. The patch's test has the order of each bad run, and both cases fail without it.
With it, the first 118 of the other tests of surges and admission gave no failure. The rest, the simulator and a recorded run have not been tried.
It does not stop newcomers that come before every retry, so the expected failure stays. Only a wait at every start would.
