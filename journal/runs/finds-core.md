# The core under load, restarts and pauses

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/core/` at f22a852b.

An independent test of 5daa205b. Run each script as root, from the repository's root, with `.venv/bin/python`. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out. They use the harness, askers and checker in `../record/`. [The record of 5daa205b](the-record-of-5daa205b.md) has a verdict on each promise that a rehearsal checks.

| Find | In short |
|---|---|
| U-core-4 | A volunteer that was paused stays on the roster, and does not dial its gateway again |
| U-core-5 | Under overload, one lost poll leaves an ask neither accepted nor refused |

U-core-1, 2 and 3 were U-devices-3, 1 and 2, found a second time. Each showed once, and its control did not.

## The runs

Each had 16 volunteers and two gateways with two workers each, on four full cores, which will have added refusals and failures.

| Run | Asks | Answered | Refused | Accepted and failed | Undecided | Charged and unanswered | Wrong | Charged twice |
|---|---|---|---|---|---|---|---|---|
| `load.py 1 240 45 rolling,naps,keys` | 219 | 108 | 51 | 39 | 0 | 3 | 0 | 1 |
| `load.py 2 200 100 naps,workers`, on e9a94f6f | 738 | 153 | 492 | 57 | 1 | 3 | 0 | 0 |

The double charge is N-credit-7, which keys of 100 s make likely. It needed no pause: the key was retired between two parts of one try. In both runs the accounts added up, no saved record went back, and no honest machine rested.

## Leads not followed

- N-clients-8 seems not to be confined to eight lenders. Among 16, four paid second opinions were told to the end that too few volunteers were online. By reading, each retry or refused submission adds operators that the other half must avoid.
- Two ordinary asks ended 91 s after their acceptance. Their process, shared by 33 askers, was starved.
- A polite stop of a replica once logged a traceback from `ledger/replica/peer_gate.py`: "Event loop is closed".
- Under load, 23 refusals in the rehearsal said that "only an answer of up to 0 tokens would finish in time".
- By reading, a gateway refuses a committee whose host has lost its seat, while the client goes on counting it among its three.
- By reading, a gateway that hears a new nonce over 30 s late ignores that volunteer's next heartbeats for a while (`gateway/health.py`).
