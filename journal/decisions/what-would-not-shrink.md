# What would shrink, and what would not

**Status: holds.**

**The problem.** The aims were 15,500 lines of production code, an audit path of 25 files, one harness over the cores, and a suite of 15 minutes on
two cores, all with no feature lost and no test eased. This is what was tried for the packages that all roles share. Three of the four aims were missed.

## Lines

Code alone, without comments or blank lines. Amendments and key rotation were added to the same packages meanwhile, and are not counted here.

| Package | Before | Taken out | Aim | How |
|---|---|---|---|---|
| `net/` | 1,475 | 184 | 950 | [aiohttp's client](pyhpke-and-aiohttp.md); one class for a link |
| `ledger/` | 1,752 | 150 | 1,400 | `make` unpacks etcd; protobuf's own parser reads etcd's log; a transaction sees its own writes, so a grant and a draw are one function; folding uses the audit's reader |
| `judge/` | 587 | 86 | 450 | one queue where there were two layers; four files for eight |
| `cover/` | 403 | 53 | 300 | its stock of sentences is a data file, which is 45 of those |
| `protocol/` | 2,049 | 17 | 1,800 | only tidying |

The commits are 29d5fb2, "Gather the ledger's store and its replica into whole files, and leave unpacking etcd to make"; d8a9f1a, "Gather the judge and
cover into whole files"; and a3fcc65, "Fold an epoch with the audit's own reader, write slices in one place, and put the question first in its file".

We had guessed that much would be dead or doubled. A search for names that production code never uses found ten in the whole package, and the lab or the
tests use each. What is left in these packages is a defence or a measured saving:

| Not done | Lines | Why not |
|---|---|---|
| The event loop's own TLS for links | about 250 | It costs [0.8 core-seconds an answer](a-volunteers-overhead.md) by an earlier measurement, and cannot keep to the instants that hide [a dealer's clock](a-dealers-clock.md) |
| pyhpke | 35 | 27% more for a gateway worker |
| Reading only binary HTTP of known length | about 20 | Another client may send either form |
| Starting etcd to ask how far its log reaches | 107 | It would vote before it had caught up |

## The audit path

Privacy and right answers rest on more than 25 files. We listed those that hold a secret, decide who sees one, or decide what is accepted, and
`docs/CODE.md` names what was left off and what holds it instead. A test fails if a listed file is missing or the list passes 4,000 lines.

The limits later became 30 files and 5,000 lines, and lots, the lagged layer and polls in fragments took the list to 5,152. We kept the limits.
`client/draft.py`, which now holds an attempt's secrets, took the place of `protocol/polls.py`, which holds none. No code shrank: an auditor still has to read both.

## Harnesses

The anonymity study and the study of the slowest answers each had an event heap and a gateway's shell of their own. They now use the rehearsal's.
The "puppets" were a stand-in gateway of 25 lines, which joined the other stand-ins, and an attacker, which joined the lab's: 11d603e, "Run the anonymity
and tail studies on the rehearsal's clock and gateway shell, and keep the fishing gateway with the lab's attackers".

So the rehearsal steps the cores of clients and gateways, the rig those of volunteers, and the simulator runs whole nodes. We did not move the first two
onto the simulator. It takes over a process's clock and randomness, so each test would need a fork and about a second to found a federation. And a
test that counts polls, or plays a gateway's part by hand, would have become another test.

## The suite's time

Profiles of the simulator, the anonymity study and the kernel's tests were flat, [as before](a-shorter-suite.md). Three things were worth doing, in one
run each on a busy virtual machine:

| | Core-seconds before | After |
|---|---|---|
| 24 simulated schedules, with the engine warmed up before the fork | 52 | 48 |
| The sanitisers' test, built at `-Og`, with the warnings from a build of their own | 50 | 30 |
| The two VAES tests, with one driver between them | two builds of 15 | one |

That is under two minutes of processor time in all. The suite was not timed on two cores afterwards, and 15 minutes would take about half the work.

On the way, the test that a seed replays exactly was found failing. A node iterated over a set of messages, and msgspec's hash of a message differed
from one process to the next: 26adb7a, "Follow the registries in the configuration's order, so that a simulated seed replays exactly".
