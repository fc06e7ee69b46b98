# A review of the tests

**Status: superseded.** It is of code from before 0.7.0.

Some 70 changes had landed, each with only its own tests run. An independent review ran the whole suite, read every
change to an existing check, planted 15 faults, and simulated 1,700 new seeds.

## Checks that had grown weaker

| It was | It is |
|---|---|
| The audit let any substitute hold an attempt's seeds. With five judges that is every judge | only once somebody has missed one of the crew's own judges. A volunteer that pleads to the substitute first now fails it |
| The simulation chose a gateway to harm at random, though one of the two now stands by | it prefers one that has requests. Then none of 147 such troubles hit a standby beside a healthy, busy gateway, so that case is staged |
| The tests of the linking attacker's strength had moved from two gateways to three, where it links more | two again; the defences stay on three |
| Thin cover could leave 2% of ticks empty, and left 0.36% | 0.5%, and none unless a crowd was reported |
| A test's longest wait for a tick had grown by 0.25 s, which only early questions need | another holds a punctual question to a tick and 50 ms |

One planted fault survived the tests of who pays: a client that took some tokens, lost its crew and hung up, for free.
It has a test now.

## What failed

- **A stale first beat** (one seed). A frozen gateway woke, took a request over from a beat that had lain there, and
  so set its deadline too late. It took the client's giving up for a hang-up, and charged. Later beats now correct that.
- **A client that reads a wrong token and hangs up before its next beat** (one seed). It had been cut off, so the lie was
  6.5 s old, and the checker allows 3. Nobody else can know of that lie. We added no excuse, so such a seed fails.
- A planted bug showed a second symptom first, at which its test stopped looking. One test opened a roster that had
  expired since it was collected, and one met the 200 ms that Hypothesis allows an example.
- Two nodes of one test never started. Its process had used gRPC, whose threads woke in the forked children and failed
  before the exec. The tests now turn gRPC's handling of forks off.

## Ten minutes on two cores

We guessed that much of the time was waiting, which more workers would overlap. One run each:

| Workers | Minutes | Core-minutes | Trials that failed |
|---|---|---|---|
| **2** (with lint) | 22.1 | 35 | 0 |
| 3 | 19.7 | 36 | 0 |
| 3, files in the order of their names | 20.0 | 35 | 2 |
| 4 | 21.1 | 39 | 4 |

The suite is bound by the processor, so it cannot take under 17 minutes without doing less. An idle network takes 0.4 of
a core, and the trials last as long as their faults do. We kept two workers, and every test.

The starved trials broke no promise, but one showed a cliff. Fifty questions' first tokens took over 15 s, so the gateway
shunned every busy pair for an epoch, and 41 accepted asks waited on an idle network until they failed. Using a shunned
pair as a last resort would cure that, but would hand work back to a staller, so it was left as it is, [until later](../decisions/a-last-resort.md).
