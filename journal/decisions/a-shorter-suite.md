# A shorter suite, but not ten minutes

**Status: overturned.** See [the suite in cells](the-suite-in-cells.md).

`make test` took [22 minutes on two cores](../runs/a-review-of-the-tests.md), and 35 core-minutes. We looked for processor time to
save without touching any check. We found little. What helped was to leave no core idle. Figures are from a virtual
machine that was busy with other work, one run each unless it says otherwise.

## Where the time goes

The whole suite once, before any change, on 32 cores: 1,393 tests and 2,280 core-seconds, children included.
Then nine files on two cores, after the changes and among other changes to the system.

| File in `tests/` | Core-seconds before | After, in two runs |
|---|---|---|
| `lab/test_simulation.py` | 319 | |
| `lab/test_trial_recovery.py` | 255 | |
| `lab/test_audit.py` | 152 | |
| `web/test_page.py` | 127 | |
| `lab/test_trial_faults.py` | 112 | 98, 114 |
| `federation/test_apart.py` | 90 | 90, 87 |
| `lab/test_staged.py` | 85 for 8 tests | 120 for 11, 101 for 13 |
| `anonymity/test_relay_view.py` | 82 | 89, 82 |
| `lab/test_fleet.py` | 78 | |
| `lab/test_collusion.py` | 74 | |
| `gateway/test_fronts.py` | 70 | |
| `gateway/test_network.py` | 48 | 46, 41 |
| `lab/test_trial_load.py` | 42 | 42, 41 |

So no file on real nodes became measurably cheaper.

## What we guessed, and what was so

| Guess | Found |
|---|---|
| Every node pays for its imports | A local network already forks them from one parent. Its start takes 5.6 core-seconds, and no role has a fifth of that |
| RSA keys, or reference answers, are made again and again | Neither stands out in a profile |
| One thing polls in an idle network | Of 0.33 cores, etcd takes 0.13, the registries 0.06, and the supervisors and the volunteers 0.04 each. It is some 7,000 wake-ups a second, mostly for leases and probes whose pace is part of the promises |
| The simulation has a hot spot | One: registries verified the same votes in every round, 6% of its time. The rest is spread over the nodes' own code |

## What we kept

A registry now reads its table in one call, not two, verifies a vote once, and hashes a listing once. A replica that does
not claim the lead no longer commits an entry to find that out. The simulation records the hosts' scripts before it forks.
Three runs of each, in turn or side by side:

| | Before | After |
|---|---|---|
| 22 simulated schedules, core-seconds | 20.4, 27.1, 24.2 | 21.5, 17.4, 18.8 |
| An idle network, cores | 0.34, 0.33, 0.41 | 0.34, 0.34, 0.31 |

The first is probably a gain. The second is within the noise.

These were tried and left, since each saves little and touches how the ledger runs: one thread for etcd (0.007 of a core),
gRPC without its probes, retries and tracing (0.03), and etcd saving its index once a second (0.01).
Debian's own Python ran the simulation 5% faster than one built without optimisation.

## No idle core

A trial waits for much of its time, but fails if it must queue, so more workers were no cure. And xdist starts with the files
that have the most tests, which leaves the longest for last.

Now the longest go first, and one more worker runs only tests that meet no real clock, at the lowest priority. Its `nice` is not
enough: Linux may share the processor among sessions first, so it also lowers a session of its own.
The same nine files on two cores, with no failure in either run:

| | Tests | Core-seconds | Seconds | Cores busy |
|---|---|---|---|---|
| Two workers | 68 | 545 | 362 | 75% |
| **Two, and one that fills in** | 65 | 566 | 293 | 96% |

The priority [has since been raised](../runs/a-second-review-of-the-tests.md) from 19 to 10.

That would bring 35 to 38 core-minutes to 18 to 20 minutes, which is an estimate. Ten minutes would take half the work:
fewer schedules or shorter trials. We kept every test.

## One network at a time

That estimate was right, and the schedule was wrong: on two cores the whole suite failed both times that it ran.

| On two cores | Minutes | Failed |
|---|---|---|
| Two workers and the filler, at fe7d14e | 18 | six tests, after one starved network [had shunned every pair](../runs/a-second-review-of-the-tests.md). That was cured in the gateway |
| The same, at 738cec1 | 18 | a staller's trial, which had one ask of 36 refused |
| **One worker and the filler**, at dfef68f, two runs side by side | 29, 29 | none |

In the second, 16 asks came while the other worker was starting a whole federation. Nearly every crew was replaced at once, and tokens crawled for some 14 s. We think that
the volunteers' leases were late. A refusal is what the system promises when it is short of processor time, and the trial rightly allows none, so we changed neither. Two cores now run one
network at a time. It is slower than the 22 minutes that we began with, but a suite must pass before it can be quick.
