# Chance in the tests of the page and the client

**Status: superseded.** It is of code from before 0.7.0.

CI failed three of them by chance in one run: [N-steady-1](../bugs/bug-n-steady-1-a-pause-after-a-sleep.md), [-2](../bugs/bug-n-steady-2-the-longest-session.md) and [-3](../bugs/bug-n-steady-3-the-first-reply.md). So the tests that drive a browser, or a client in real time, were read for the same kinds. The causes below were found by reading. They were not each made to fail first.

| Kind | Where | Now |
|---|---|---|
| A bound on real time | Both tests of "within 10 s"; the rhythm while hiding | The page's own time, less the spans in which it got no turn |
| | The slow phone's 100 ms | Judged by when the page has each poll leave. Each arrival is held to it only in `make thorough` |
| | The spread of the slow showing | A mock clock |
| A status that passes | A killed host or gateway; the seconds of a pause | Every status in view is recorded |
| A race with the page | A box measured, and then probed | One evaluation |
| | The answer ends before its host is killed | It takes twice as long |
| | Two moves of the clock with no reply between, which is an outage | A reply is heard after each |
| A late ledger or reply | The tampered token, trying again, fishing | A refusal or a lost trick changes nothing |
| | A move to the other gateway on the stage | It lists one, unless a test wants two |
| | A probe taken for a poll of our gateway | The poll is opened |
| Times scaled down too far | Python clients, with 1.25 to 5 s for admission | The clocks stand still while the process gets no turn. An agent in its own process gets 7.5 s |
| | A deadline of 3 or 4 s that provokes a failure, and then binds the second try | 6 s or more, or a moved clock |

**What failed.** The slow phone's first replacement judged the gaps between polls. An independent check showed that it passed a page whose polls all left 60 ms later once it asked. It now judges their phase.

## Runs

[chance/adversity.py](../../tests/support/adversity.py) forces the page's lots to one end, and stops the browser, the test, the ledger or all for 3 s, about every 14 s. The cores were shared, at a load of 120 to 195.

| Run | Tests | As expected | Failed |
|---|---|---|---|
| Before the sweep: lots high, stalls; cut short | 25 | 23 | 2: a long seed, and a long question in Chromium. Their reports were lost |
| A first draft, with no stalls | 14 | 4 | 9, since their network did not start under that load. The slow phone once skipped a poll, and its replay took 20 s. So a starved thread now counts as a stall |
| The Python client's, with no stalls | 184 | 184 | 0 |
| Lots high, stalls, seed 1 | 109 | 108 | 1: the lost connection, in Firefox |
| Lots low, stalls, seed 2 | 129 | 128 | 1: a long question's follow-up, in Firefox |

All of those were on protocol 6. On protocol 7 six files ran once, with no stalls, and two tests failed. A forged token is now refused at its ask, which the test of ohttp-ts did not allow for. And a stopped answer was not seen to reach its end in 60 s. That is not traced. The test allowed neither for a second attempt nor for the 90 s that an answer may take, and now does.

## Still open

- **The two failures in Firefox are not traced.** Both were on a real network whose ledger had been stopped. In the first no token, or no model, ever came, and that test now types until both have. In the second the question never reached the gateway's queue. A draw that fails would explain both: an issuer waits 5 s for its ledger, and the page then says so and stops. Five stalls aimed at a draw did not repeat it.
- The page's stopwatch takes any block of its own thread of over 250 ms for the machine's, even one that the page caused. A witness in a worker could tell them apart.
- In the slow phone's test a poll that comes 250 ms late counts as a stall. `web/test/courier.test.ts` covers the thread that could make it so.
- `test_library.py` wants its agent to wake within each 2 s.
