# What the checkers hold, and what they excuse

**Status: holds.**

[TESTING](../../docs/TESTING.md) says how to run each kind of test. This entry keeps their rules and reasons as that page had them at f22a852b.

## How the files share a machine

`make test` runs `pytest --cells`. It collects the tests once, and forks a process, called a cell, for each file. Plain `pytest FILE` runs in one process, which a debugger needs.
A file that is marked `story` follows one federation's life, so selecting one of its tests also runs those before it.

| Subject | Rule |
|---|---|
| Order | The longest go first. A long file is dealt out by test, but tests that share a module's fixture, such as a network, stay together and in order |
| Cores | Tests on a real clock fail if they must queue, so they book 65% of the cores, by their recorded means. Tests that only compute take another 20%, at a low priority. On a busy machine, lower the first with `--timed-share`. `taskset` limits a run to some cores |
| Starts | One federation starts at a time for each eight cores |
| Memory | The files' recorded peaks may add up to 80% of what was free |
| With root | A cell has its own loopback, process ids and mounts, and its temporary files are in memory. Without root, cells share those |
| Clean-up | Whatever a cell started ends with it, also after Ctrl-C. A cell that dies, or is silent for twice its test's time limit, fails the run |
| Failures | Each is printed as it happens, with the files that ran beside it, and the folder in which its temporary files are kept |

The costs are in `tests/support/suite/costs.tsv`. A file that has no row is booked as a federation, and `make light` leaves it out. To measure some files, or all, run `make suite TESTS="--record FILES"` on an idle machine, and commit the table.
If a file meets no real clock, change its kind to `computes` by hand.

`make quick` takes the changed test files, and then those nearest to the change by imports and by folder, until their recorded costs fill its time. It names any changed file that was too long for it.

## What the lab's checker holds

The simulator, trials and runs on many machines share one checker. Beside comparing each token with the reference, it holds these rules.

| Subject | Rule |
|---|---|
| Tickets | Each attempt whose receipt a member took has a saved ticket to itself, and a dealer begins only on a token's next ticket. A token never has more than [are open at its age](../../docs/protocol/polls.md): 7 in 90 s, 11 in an hour and 16 in all. The checker has its own copy of that table. An honest client signs none early |
| Credit | No question takes a second token, fails without a hint of when to ask again, or puts a charged token back in the wallet |
| A gateway's lies | Word of a charge that was never made passes only if a gateway is recorded as having lied about that submission. No lie excuses a charged refusal |
| Parts | Each ends within 90 s of its acceptance. There are at most 7, the asker is told first, and 300 tokens of `tiny` are one part |
| Colluders | A device stops a token only if two of that committee are dishonest. No question goes back to forgers |
| Exclusion | A liar gets no new work 30 s after its lie, even without judges or the ledger. The time stops only while too few registries are up |
| One for one | A machine rests only beside one that has cheated it, and no longer than that one does, at every registry. No honest one is evicted |
| Waits | An attempt waits at most 2 s for its batch and the ledger together, unless a replica or its gateway was struck then or in the 15 s before. A restart's wait for room, and the hold before a next part, do not count |
| Receipts | Since 0.8.0, a committee that has begun waits at most 2 s more for its ticket to be saved, with the same exceptions |
| Pay from above | Since 0.8.0, a ticket pays no more than the second slowest of its unharmed members computed, once 150 s have passed. A fault or lie of any gateway excuses the whole run, as does one of a real replica |

A failure with a hint breaks none of these rules, and only the simulator asks whether it was needless. The time between an answer's parts is not checked, and no restore is played.
A promise that breaks just as D9, K-20, K-30, K-33 or N-pace-4 breaks it is listed under `known_bugs`, apart from the `violations`. `trial` and `simulate` exit with 1 for either. The suite's runs fail only for a violation, since each of those bugs has its own failing test.

## The simulator

A seed decides a small federation, its requests and its faults. Every node runs its real code in one process, on a simulated clock and network, against one copy of the ledger's books. Two seeds in three replace the engine with a sketch, so that answers can have up to 1,000 tokens.
Machines crash, stall, lie and collude, and the ledger loses its majority or its replies. Thieves take all that a token gives. Gateways keep tickets back, accept falsely, or refuse and then charge.
An asker whose question had left asks again after the hint, which shows whether its credit survived. The checker sees every write to the ledger, and their number must equal the saved tickets.

Few faults excuse a failed ask by themselves ([which do](../bugs/bug-n-pace-3-any-fault-excused-every-failure.md)). The checker works out for how much of its 90 s, or 45 s if it was never accepted, there was a way from its client, through a relay, to an honest gateway with the ledger and a committee. Each loss of a way, or of a machine in use, costs 15 s more.
The ask may fail only if what is left was too short for its tokens, at the pace seen in that run. One that lost no time may never fail. An ask that had no committee only because a faulty machine sat in all of its three is reported as the known bug N-pace-4. A first try that is neither accepted nor refused is never excused.

In the simulator, computing takes no time, buffers never fill and clocks agree. It has no rewound disks or elections in the ledger. A seed repeats only on the commit that ran it.

With `--routers`, half of each schedule's volunteers are behind made-up routers. With `--gateways`, gateways fail in mid-answer and try to snatch each other's attempts, and members spoil adoptions. In every schedule an attempt may go only where its asker has gone, and no answer that has begun may restart if only gateways failed.

## Trials

A trial starts a whole federation on one machine, with a process for each node and seven ledger replicas, plays a workload on it, and judges the history.

`--model dictionary`, or a file, runs another model and checks every token against its reference.
A workload has one event on each line. `--scenario` adds ready-made faults, such as `kills`, `gateway`, `no-majority` or `starve-half`. In `lying-ledger`, two replicas forge, forget, replay and equivocate in turn. In `lying-registry`, a quarter of the volunteers cheat while one registry lies. In `colluders`, a third forge past the MACs whenever two of them meet.

Each request comes from a real client, on time, whatever became of earlier ones. It may also hang up, read slowly, or ask again after a hint (`asks_again`). With `replay` it is a thief: a changed client that takes all that its token gives for 90 s.
A fault can `kill`, `restart`, `wipe`, `rewind`, `pause`, `cut` or `starve` a machine, or make it `leave`, `join`, `cheat` or `collude`. Faults with the same `at` strike different machines while any are left. `blindpair_lab/workloads/workload.py` defines the format.

To measure a network's cost, `bench federation --real` plays a new workload as a trial, at 20 ms with churn and cheaters:

It prints the answers a second and each role's core-seconds an answer, from 45 s until the last ask. The lab's own wire and clients are counted apart. It also prints where the time went, unless it runs another release. Without `--real`, the volunteers are stand-ins that compute nothing.

A trial or an upgrade run that is overdue fails, and first shows the stacks of all its Python processes: on standard error, and in each node's log.

The trial writes `history.jsonl`, `report.json` and `report.html`, and exits with 1 if any promise broke. A network that failed every request explicitly would keep them all, so the report also says whether the
[target's conditions](../../docs/RESULTS.md) on time, failures and refusals held. Costs are those of all nodes, divided by the finished answers, so canaries, retries and idle time count against them. The clients' own work is left out.

| In `report.json` | Meaning |
|---|---|
| `ledger_writes_per_answer`, `retries_per_answer` | Saved tickets, and retries, for each finished answer |
| `batch_wait_max_s` | The longest wait for a batch's boundary |
| `ledger_wait_p50_s`, `ledger_wait_max_s` | The wait from there until the envelopes leave |
| `forgeries`, `stopped_by_device` | How often colluders forged, and how often a device rejected output |
| `work_after_lying_s` | For each liar, the time from its first lie to its last new work, with nothing excused |
| `cheaters_suspended`, `honest_suspended` | Those that still rest at the end |
| `in_parts` | Requests that came in parts |
| `replay_answers_max` | The most answers that one token gave a thief, beside its first |

Each line of `history.jsonl` has a request's `parts`, its `stops`, the `tokens_taken`, the `sequel` if it was asked again, and each attempt's ticket `number`.

**A trial needs a machine that is not overloaded.** A reading of the ledger that takes over 0.5 s can break the rule on waits, which is the open bug G9. The suite's trials share one disk, so they leave that rule to the simulator and `tests/gateway/test_batching.py`.

## Homes

With `--loss` or `--behind-nat`, `up` and `trial` give each volunteer a home: network namespaces with a real router and a line of its own. They need root, a C compiler, and Debian's `iproute2` and `nftables`.
Nothing in this machine's own network changes, and nothing is left, even after SIGKILL. Other commands work as usual, from an ordinary shell.

| Router | Share | What it does |
|---|---|---|
| `open` | the rest | Forwards every port |
| `punchable` | 70% of `--behind-nat` | Keeps a caller's port, and drops what nobody asked for |
| `strict` | 30% of it | Drops that too, and gives each connection a random port |

All that a home sends waits in its router's queue, which holds 50 ms. It is then lost, or delayed by half the round trip. Downloads have no limit. A second `up` keeps these options, unless you give them again.
The report counts homes' bytes as whole packets, and its `routers` say how often the volunteers behind each kind hosted and dealt.

`blindpair bench homes --out DIR` runs the main job on such homes, with churn and cheaters, and prints where the seconds go. Give it a core for every two homes. Trust it only if `idle_round_trip_ms` is near 50, and little time is stolen or spent waiting for a core.

## The outside check

The checker of a trial was written with the system, and could share its mistakes. So an independent review wrote another from these documents, and runs it on a federation founded by [the guide](../../docs/guides/founding.md).

`tools/fault_schedule.py` holds overlapping faults for 20 machines, in which every role lies in turn, seven volunteers collude, and two of the ledger's seven disks go bad at once. `tools/fault_run.py` plays them on real machines, and `tools/rehearsal.py` on one.
`tools/record.py` records what real clients send and get back, and reads the ledger and the roster every second. `tools/outside_check.py` judges that record, and takes only the plaintext reference from Blindpair. Its own tests plant a fault for each rule.

The checker lets an accepted request fail only if its token was stolen, or if the recorded faults and cuts left it no relay, gateway, ledger quorum or four volunteers for long enough. It reckons that as [the simulator](#the-simulator) does, but allows only 5 s to recover from an outage, and nothing for the loss of a machine that had a substitute. It allows an honest machine to be suspended only as [the rule](../../docs/protocol/disputes.md) does: in the one quarrel that each liar has, or with a group that has no seat left or has made up machines. Only a verdict may bring it back.

It counts charges by the tickets in the ledger, whatever the client heard, and excuses none that is lost or doubled. A tenth of the asks are a thief's, who signs any ticket of a used token. The checker holds each token to its own copy of [the table of tickets](../../docs/protocol/polls.md), by its own clock.
Each part of an answer has 90 s, and a device may reject output only if two of its committee cheat. A liar's 30 s run from its first lie, even if its victim was out, and a colluder's from when a canary catches it.
