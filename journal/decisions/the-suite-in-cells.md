# The suite in cells

**Status: holds.**

`make test` took 51 minutes, and kept about nine of 32 cores at work. Five of eight whole runs had failed, each on a test that
fails only now and then. The aim was 25 minutes, with every test kept as it is.

## What we knew

An earlier study ran 4,919 of the 5,824 tests on eight cores, and extrapolated the rest: 36,600 core-seconds, of which federations
take 21,900, ledgers 6,300, pure computing 5,800, and all else 2,700. So perfectly full cores would need about a quarter of an hour.

| Option | What the study found |
|---|---|
| More workers for xdist, on equal shares | Federations got one core each, and 7 of 49 tests starved |
| Admit each file by its cost | 70% of the cores at work, against 27%. Two of 4,787 tests failed |
| One start at a time | Three starts took 149 core-seconds, not 288, since nodes poll while they wait |
| A founded template, priorities, starting the ledger first | No clear gain |

xdist gives a worker its next file as soon as it is free, whatever that file costs. So it had to have as few workers as the heaviest
files allow, one for six cores, and those idled through the light ones. We replaced it with `tests/support/suite/`.

## Choices

- **Fork, after one collection.** Collecting takes 23 s, so 400 fresh interpreters were out of the question.
- **A keeper for each cell.** It adopts orphans and kills them, which works without root. With root it is also process 1 of a
  namespace, so that nothing survives even the keeper's own death, and the lab's searches of `/proc` read only their own cell.
- **Turns come from the runner, over a socket.** We first meant to use lock files. But those are not first come, first served, a
  stuck start would hold one for two minutes, and a federation that is founded by the guide cannot tell when its start is over.
  A turn now ends after 20 s at the latest. The runner also learns from it which files start federations, and how long they queued.
- **No story is split.** The study's sketch dealt out tests that share a `network`. That costs another start for each piece, and
  bets that no test depends on an earlier one. No such file takes over 370 s, so the run does not need it.
- **Computing is held to a fifth of the cores** while timed tests wait, and does not fill the machine. It needs only a sixth to end
  in time, and a low priority is no defence against a neighbour on the same physical core.
- **Temporary files are in memory.** The study found no gain in time from that. But one audit writes 3 GB, and a sync on a shared
  disk may wait for others' writes. A failed cell's files are copied to the disk.

## Installing

Both lists of pins, without a cache, on twelve shared cores, once each:

| Installer | Seconds |
|---|---|
| pip without bytecode, then `compileall` on all cores | 54 + 11 |
| **uv, with bytecode** | 11 |

A fresh clone then installed everything in 71 s, as a user without root, on Debian's own Python. The browsers were already there.

## A wrong guess: one session for all

At first only the computing cells had sessions of their own. On crowded cores `judge/test_node.py` then took 240 s for 56 core-seconds, and missed a promise
of 30 s. Linux was sharing the processor among sessions first. So all the timed cells together got the share of one local network, and each of them
about as much as one cell at low priority. Every cell now has its own session.

## The same tests

We listed the tests just before and after the change: 5,824 and 5,857. Two went with the code that they tested, both of `test_schedule.py`, which checked
the lists for xdist. The 35 new ones are in `tests/suite/`.

## Tests that depended on the machine's speed

No test's limit, load or seed changed. The figures are from single runs on twelve cores that other work crowded.

**A network of homes, and the audit.** The guess was that one wire carried too much traffic. It carries little. But with uplinks or a capture, it looks up
who made each new connection, by reading every node's descriptors in `/proc`, and forwards nothing meanwhile. Most connections are made during the start,
when the ledger is least able to wait.

| Time in that lookup | Connections | Before | After |
|---|---|---|---|
| `test_a_network_of_homes_…`, in one wire | 752, then 249 | 15.1 s | 0.3 s |
| `test_nothing_leaks_…`, over four wires | 1,215, then 1,387 | 31.8 s | 18.5 s |

For uplinks it now reads only the volunteers' descriptors, and the ledger's ports, which had 531 of the 752 connections, have the other wires. The
other servers cannot, since all that a volunteer sends must pass one queue. An audit must still read every node's, and only does so more cheaply.
Both tests passed before and after, so we removed a cause that we measured, and not a failure that we saw.

**The port fuzzer's `Renewal`.** It went on until a forged vote happened to hold one, for at most 150 s. By the forger's odds, one vote in twelve does,
and each takes eight writes to the ledger. So a slow ledger left too few draws. It now picks a frame with a type that has not been sent, while there is one.
The test then passed at a load of 180, on 32 cores.

**The two restore tests** failed alone because they are late chapters of a story, and need the amendment or the upgrade before them. Selecting a test of a file that is
marked `story` now runs the earlier ones too.

**The staller's test is not mended.** At a load of 80 to 120, `test_a_stallers_pair_…[8]` failed in one run of three: 4 of its 36 asks were refused,
since no committee was free. Its pause takes every volunteer off the roster for 8 s. In that run the next listing came 14 s after their removal, the one after took 14 s more,
and one write to the ledger took 2.5 s. So the asks of 20 s arrived at once, beside eleven retries, on six volunteers. A refusal is the right answer to that. We think
that the cure is a ledger which stays quick on busy cores. Until then, the runner's spare cores are what protects this test.

**`bench federation` without `--real`.** A volunteer sleeps for up to 2 ms before each of its slots, on purpose, and 125 stand-ins share one thread. They no longer sleep.
With 125 of them and 5 asks a second for 20 s, side by side on six cores each: all 100 asks failed before, and all 100 finished after, in a median of 48 s.

## Every run while it was built

None was whole. All but the last row had twelve cores that other work shared, and the machine's load was 35 to 180.

| What ran | Timed share | Minutes | Passed | Failed |
|---|---|---|---|---|
| A sample of every kind, by `make test` | 0.65 | 5 | 408 | none |
| The cheap files, with one session for all. We stopped it | 0.65 | 11 | 817 | `test_a_true_objection_is_heard_…`, starved as told above |
| The rest of them, that test among them, and small federations | 0.8 | 9 | 4,116 | none |
| Middling federations, and the new ledger's seats | 0.8 | 9 | 251 | none |
| Upgrades, stories and the ledger's faults. We stopped it | 0.8 | 19 | 385 | `test_stand_ins_answer_…` |
| The newest files | 1 | 2 | 39 | none |
| `make quick`, for a change to the gateway's core | 0.65 | 3.3 | 2,391 | none |
| Four files on two cores, without root | 0.65 | 2 | 34 | none |

`test_stand_ins_answer_…` met G9: every ask finished, but one write to the ledger took 2.36 s, while four threads wanted each core. Unlike the trials' tests, it allows no long wait.

`make quick` missed its three minutes there, so its budget went from 65 s of each core to 50. That was not timed again.

We also played the scheduler on paper, with the study's costs on 32 cores. It took 41 minutes at a timed share of 0.55, 35 at 0.65 and 30 at 0.75. But a fifth of the booked time
was that of 20 new files, which had no record yet and mostly take seconds. So expect about 27 minutes at the study's speed, which it put a quarter below an idle machine's.
The timed tests are the limit: computing ended after 19 minutes.

## The first whole run

From a fresh clone, on 24 cores at a timed share of 0.7, while other work kept the machine's load near 90: **32.5 minutes.** 6,315 tests passed, 108 failed as expected, 2 that are marked as races passed, 18 were skipped, and **one failed.**
That was `test_a_laptop_that_wakes_at_another_address_is_listed_there`, by [a race in the registries](private-addresses.md#a-find-of-the-first-whole-run), which is mended. The timed tests took 27,000 core-seconds, where the table books 33,000.

## The second, which the machine's host interrupted

On 32 cores with no other work, and the default share. We stopped it after 17 minutes, with three quarters of the timed work done and **four failures.** In its tenth minute the host paused the virtual machine. The kernel's log shows that, and the wall clock came back 105 s ahead of the steady one.

| Test | Cause |
|---|---|
| `test_fifty_askers_at_once_…` | It ran across the pause. Nodes open tickets by the wall clock, and the checker ages them by the lab's, which never steps |
| `test_polls_of_every_kind_look_alike`, twice | It began later. But the lab's clock is set once for the whole run, so it stayed 105 s behind the clients', and no poll matched a packet |
| `test_a_gateway_whose_clock_is_wrong_…[3600]` | A read of the ledger timed out, while the host was still at work on the machine. That this was the cause is not proved |

Nothing was changed for them. Setting the lab's clock anew in each cell would limit a step to the cells that it strikes.

The lab's clock is now set in each cell.

## On the seats, and with the new engine

| Commit | Beside it | Minutes | Passed | Failed |
|---|---|---|---|---|
| The switch, 582f2c84, on 28 cores | A load of 60 to 75 | 29 | 6,130 | 13, of two causes |
| 474de531, with the new engine and servers | A load near 110. We stopped its last cell | 23 | 6,443 | 22, of five causes |

| Failed | Cause | Mend |
|---|---|---|
| `registry/test_probing.py`, twelve tests | gRPC made its sockets outside the test's namespace, and so reached etcd. The seats' callers make theirs inside | The ledger starts inside too |
| `lab/test_restart.py` | `office evictions` listed rows in the order of the registries' pages | It sorts them, and the test sorts 0.4.0's |
| `ops/test_upgrade.py`, ten | The first chapter expected engine 16 | It expects 17 |
| `gateway/test_admission.py` | **A fault:** an evicted member was told of a forgone attempt, with its token's id | Only those who serve are told |
| `client/test_agent.py`, two | **A fault:** a small network whose pairs all work counted as busy, so its agents left early | That shorter stay [is gone](overload-at-the-front.md#idle-askers-not-halved) |
| `ledger/test_faults.py`, eight | The checker's own test expected the old rule of pay | It expects two whole tickets |
| `lab/test_port_fuzz.py` | The forger made a revocation about once in thousands of tries, and new messages shifted its draws. Two new types were also missing from the census | It steers towards the types that it lacks. Neither new type leaves a machine |

The next run, of b2cb6d97, was `make test` in a fresh clone with the machine otherwise idle. It took **23.5 minutes.** 6,585 tests passed, and one failed by chance: in `web/test_notices.py` the page drew its own seed, and about one answer in ten ends before the length that the test expects to cut it. It now has a seed, and compares the text too.

Its last three minutes were one piece of `anonymity/test_linking.py`, which began late because its recorded cost was old. That run's costs are now the table's.

**Fifteen minutes is out of reach by scheduling.** The tests take 28,300 core-seconds, which is 14.7 minutes of all 32 cores: 14,700 in federations, 6,500 that only compute, 3,600 in ledgers and 3,500 in others. At the timed share of 0.65, the timed ones alone need 17.5 minutes. That share may now be too careful, since no test failed for want of a core at a load of 110. We have not tried a higher one.

The run after it, of 43283401, we stopped after 15 minutes, for the mended commit. It had failed `test_a_hidden_pair_meets_…` by a race in the test. It summoned a dealer within milliseconds of the epoch, when only two of the three registries had taken that roster. It now waits for all three, as other tests do. We also gave `test_linking.py` the simulator's limit for a hang, since one of its tests had taken half of the default. Nobody independent has checked these two changes, or the page's seed.

## With adoption, datagrams and groups' codes

A profile showed that each simulated seed spent half of its time counting the model's sizes, in every fork. The simulator and the fork server now count once, and the count itself is five times faster. That took the suite from 28,300 core-seconds to 23,600. About 600 new tests have since taken back half of the gain. The rest of the profile is flat: imports, handshakes, and the odds that each founding counts.

| Commit | Machine | Minutes | Outcome |
|---|---|---|---|
| ee4d0464 | Crowded | 20.7 | 12 failed. All were tests that unfinished changes had outdated or broken, and one an expected failure that passed |
| 73a87d60 | Nearly quiet | 18.6 | 7,085 passed |
| d8c67732, a fresh clone | Quiet | 19.2, with the install | 7,199 passed, and one failed by chance |

That one was `test_a_stopped_network_starts_again_…`, and **a fault of the product.** Restarted registries had begun to vote by what they knew after 8 s, with or without a crowd. The volunteers were slow to start, so the next listing had one of them at its former port. It was removed 3 s later, just after `up` had said that all was ready. A registry now votes so only if it has met a crowd. The test is unchanged.

## The last runs

Each was `.ci/run` in a fresh clone on 32 quiet cores, with the install. Debian's packages were already there, except in CI. Nothing was done for speed between them, so the difference is the machine's.

| Commit | Minutes | Outcome |
|---|---|---|
| f22a852b | 16.6 | 7,201 passed |
| f22a852b, in CI | 17.3 | Passed |
| 9cb99ff5 | 15.3 | 7,422 passed |

So three runs in a row passed, and **none was within 15 minutes.**
