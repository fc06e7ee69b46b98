# Where the time goes

**At the brief's peak, on the default rules, the network refused half of all asks.** The lab had flooded the ledger with handshakes by mistake, and the issuers could not sell tokens through a slow ledger.
So the servers were measured soundly only with stand-ins, at 300 and 450 a second, and the volunteers only at about half of the peak. **No run has shown both together.**
Even without that fault the p99 would have missed 40 s, because starved hosts keep their full share of the work.

## The questions

One machine carries about ten answers a second, so only many can answer these. Nobody had run the seven seats on more than one.

1. With stand-ins for the volunteers, on a third of the cores: do the servers carry 300 a second on the default rules? Which gives way first as the load rises?
2. With 2,500 real volunteers: where does an answer's time go, and why are the last ones last?
3. What do the joint deaths of a gateway, two seats and 5% of the volunteers cost?

## The runs

Both ran the product of 582f2c84: seven seats, and the engine of seven exchanges a token. Machines were virtual AMD EPYCs on shared hosts, 20 ms apart through tunnels that use their cores. None was left out for being slow.
Each ask had 600 + 300 tokens, a fifth came in bursts, and 5% of the volunteers were replaced each hour. Each client left after its one question, so **idle askers are not counted.** [TESTING](../docs/TESTING.md#on-many-machines) says how to repeat it.

| | [Stand-ins](where-the-time-goes/stand-ins.md) | [Real volunteers](where-the-time-goes/real.md) |
|---|---|---|
| Machines, cores | 59, 412 | 184, 1,412 |
| Volunteers | 2,500 | 2,502, of which 3% cheated; 18 to 8 cores |
| Asks a second | 190 for 50 s, 300 for 90 s, 450 for 40 s | 190 for 45 s, 300 for 295 s, 450 for 30 s |
| The window of the tables | 65 to 140 s | 60 to 260 s |
| Finished; refused; failed | 54,500; 0; 0 | 56,251; **53,978**; **321** |
| Wrong answers; lost or doubled charges; honest machines evicted | 0; 0; 0 | 0; 0; 0 |
| Promises broken | None | **The start within 2 s,** at every gateway |
| Askers linked (goal: 1%); by guessing | **1.6%**; 1.5% | **3.1%**; 3.1% |

## A request

In seconds. Each phase begins where the one above it ends. The servers' phases are given for both runs, since the real one's ledger was flooded. Those in italics overlap the others.

| Phase | Real: typical | 90% | Slowest 1% | Stand-ins: typical | 90% | Slowest 1% |
|---|---|---|---|---|---|---|
| **Whole** | **42.7** | **57.4** | **71.5** | | | |
| **The limit** | **21.0** | | | | | |
| Replay on the device | 0.07 | 0.15 | 0.43 | | | |
| Token | **6.9** | 14.7 | 15.8 | 0.00 | 0.00 | 0.00 |
| Offer | 0.31 | 1.27 | 5.43 | 0.28 | 0.32 | 0.64 |
| Submission | 0.80 | 0.90 | 3.75 | 0.81 | 0.84 | 0.98 |
| Waiting for the batch | 0.72 | 1.34 | 1.47 | 0.77 | 1.35 | 1.47 |
| The ledger's reading | 0.28 | 0.60 | 0.98 | 0.09 | 0.13 | 0.19 |
| Start: envelopes and first chunks | 0.75 | 1.07 | 1.62 | | | |
| Prompt | 0.40 | 0.68 | 1.07 | | | |
| Generation, with any retries | **28.4** | **43.4** | **56.4** | | | |
| Delivery of the last token | 0.69 | 1.11 | 1.91 | 0.73 | 1.20 | 3.49 |
| *Drawing the token, begun 3 s ahead* | 10.0 | 17.8 | 18.9 | 1.42 | 2.20 | 2.80 |
| *The ledger's write, after its reading* | 0.76 | 1.26 | 1.78 | 0.27 | 0.48 | 0.70 |
| *Delivery of the first token* | 0.76 | 1.24 | 3.22 | | | |
| *From asking to the first token* | 11.6 | 19.4 | 23.3 | | | |

**The limit** is the engine's 2,100 exchanges and one round trip for the question, at the 10 ms each way that hosts measured. Processors and lines are further off: an answer moved 22 MB, so 2,500 lines of 100 Mbit/s could carry 1,400 a second.
The typical request took 2.0 times the limit. With the stand-ins' ledger its phases would add up to about 32 s, or 1.5 times. The slowest 1% took 3.4 times.

## What the hosts did

Means, for requests with one attempt. The two hosts move in lock step, so an exchange takes the line's delay and the mean of their own times.

| | Up to the 90% | Slowest 1% |
|---|---|---|
| Frames on the line | 21.2 s | 21.3 s |
| In the engine, for the whole batch | 3.2 s | 7.3 s |
| Otherwise waiting for the partner's frame: TLS, dealing, the tunnel, a core | 4.9 s | **29.2 s** |
| Waiting for a dealer's chunk | 0.00 s | 0.00 s |
| Requests in the batch | 5.9 | 6.6 |
| Time stolen from the worse host's machine | 12% | **45%** |

**The last were last because their machines were slower.** Of the slowest 282, 248 had a host that lost over a tenth of its time, 32 had a retry, and 2 waited to start.

| Time stolen from the worse host's machine | under 2% | 2 to 5% | 5 to 10% | 10 to 20% | 20 to 40% | over 40% |
|---|---|---|---|---|---|---|
| Seconds in passes, typical | 25.0 | 25.9 | 27.0 | 30.4 | 37.8 | 48.6 |
| Requests in the batch, typical | 5.4 | 5.7 | 5.8 | 6.3 | 6.8 | 5.3 |

So a starved pair gets as much as any other, though the pairs were only a fifth full. Admission aims at the deadline of 90 s, and only 495 of 60,900 attempts were moved.
Load costs far less than starvation: on sound machines, batches of 2, 6, 10, 14 and 22 took 24, 26, 28, 29 and 32 s.

## What the machines did

In percent of one core, for each process. *Sending* is its time in the kernel. *Stolen* and *disk* are of its machine's time. What is left is waiting for other machines, or for work.

| | Computing | Sending | Waiting for a core | Stolen | Disk | The busiest | Core-seconds an answer |
|---|---|---|---|---|---|---|---|
| *Real, at 181 answers a second* | | | | | | | |
| Volunteer | 14 | 1 | 8 | 10 | 0.1 | 27 | 2.15 |
| Seat, flooded | 92 | 12 | 7 | 11 | 0.5 | **111** | 0.040 |
| *Stand-ins, at 300 asks a second* | | | | | | | |
| Seat | 49 | 11 | 5 | 10 | 0.8 | **91** | 0.017 |
| Gateway | 37 | 3 | 2 | 6 | 0 | 56 | 0.067, with workers |
| Each of its six workers | 26 | 2 | 1 | 6 | 0 | 44 | |
| Relay | 21 | 3 | 1 | 4 | 0 | 30 | 0.020 |
| Registry | 26 | 3 | 1 | 3 | 0 | 32 | 0.005 |
| Issuer | 21 | 3 | 2 | 1 | 0 | 24 | 0.002 |
| Clients, four asks a second to a process | 53 | 3 | 2 | 6 | 0 | 72 | 0.163, without the replay |

From a cold start, all 2,500 were listed at once, after 55 to 65 s. Registries were saturated with handshakes for 40 to 55 s of that.

## What gave way

1. **Handshakes took the seats' processor.** Each of the 184 machines held an idle link with the office's key. A seat keeps 64 of those and drops the oldest, which dials again 0.2 s later. The seats were at 85 to 100% before the first ask, and at 10% once those machines had stopped.
   On one machine, 60 idle links cost a seat 0.3% of a core, and 68 cost 9%. The stand-ins' run had 59 machines, which is why it showed nothing. Now only the machine that reads the books dials. But anybody who can reach a seat's port can cause the same.
2. **Draws collapsed long before charges.** With a write taking a second, gateways charged all that came, and two issuers sold about 140 tokens a second. Small groups waited as long as large ones, and 99% of the refusals were for want of a token. Of the failures, 291 were asks that came before the lab's opening grant had got through.
3. **A seat on a starved machine fell behind at 450 a second,** in the stand-ins' run, and refilled for 40 s. The others took 45 to 70% of a core, so the seats are the first servers to fill.
4. **The default rules opened all eight gateways.** They open by the seats at work, which rose from 7,500 to 37,500 at once. So none stood by, and a batch held 60 to 90 questions, where [130 are needed](linking-at-the-peak.md). They now [open by the load](gateways-open-by-load.md).
5. **The first 45 s had only two open gateways,** and one of them lost 38% of its time. First tokens took up to 54 s at the p99, and 29 of the run's 30 missed deadlines were of asks in its first minute.

**The joint deaths,** at 300 s, failed no accepted ask. The gateway's added 7.5 s to its answers at the median, and 21 s at most, and a host's 6.3 and 27 s. With five seats, reading and write took 3.4 s for the next 15 s, and then about a second again.

**Wrong guesses.** That a rehearsal with stand-ins covers the servers: it had the same nodes, but a third of the machines. And that dealers hold hosts up.

## Draws, afterwards

A draw reads twice and writes once, and an issuer's store had one queue for all three. A batch with any write in it waits for a block, so each step took one or two.
We ran the real store and accounts on a made-up clock, against a ledger that only delays and compares, with 300 draws a second for 30 s. It is slower than the real run, where the first case took 1.4 s.

| Seconds for a draw: typical, slowest 1% | Reading 0.09 s, write 0.27 s | 0.28 s and 0.76 s | The first, with four issuers |
|---|---|---|---|
| One queue | 2.7, 5.5 | 7.4, 15.6; **17% refused** | 3.9, 14.9 |
| **Readings in a queue of their own** | 1.5, 2.9 | 4.5, 13.1; 0.1% | 2.0, 5.9 |
| And a rest of one or two tries after each write | 1.5, 3.0 | 4.9, 13.8; 0% | 2.2, 6.4 |
| And no rest | 1.4, 6.0 | 5.4, 14.5; 1.9% | 2.5, 12.4 |

Every store now has both queues, and the rests are as they were. **Issuers still race for a group's row, so more of them are slower:** with four, two writes in five are lost. A debit that the books apply themselves would end that. It is not built.

The change shifted a simulated schedule, which showed an older gap. A ticket that its gateway had expected to be refused waited for the write, even after the reading had shown that it was good. It now starts with the others.

## The second run

**The question.** Since the first run, the engine's cost has halved, gateways have an intake and open by the load, newcomers pass over slow pairs, and draws are quicker.
Does the network now carry 300 answers a second on 2,500 real volunteers, on the default rules and through the joint deaths? Where does the time go now?

First, with 1,120 stand-ins on a fifth of the cores: does a third gateway open for the load, and does the intake let the bursts in?

## How it is measured

The lab's taps in gateways and hosts note when each attempt reaches each stage, and only in a fleet or a timed trial. A real node keeps no such record. Processes and machines are read from outside every 5 s.
Phases that span two machines are as exact as their clocks, which agree within tens of milliseconds.
