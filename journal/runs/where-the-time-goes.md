# Where the time goes

**Status: holds** for the commits of 0.7.0 that it names. [The peak of 0.8.0](the-peak-of-0-8-0.md) has the later runs.

The brief's peak ran three times on the default rules, with 2,500 real volunteers. Only the third had its 45,000 idle askers.

| | [The first run](#the-first-run) | [The second](#the-second-run) | [The third](#the-third-run) |
|---|---|---|---|
| Refused | **49%,** after the lab had flooded the ledger by mistake | **5.6%,** all in the first 100 s | **3.6%** |
| Accepted, and failed | **321** | 5 | 2 |
| Seconds for a request: typical, slowest 1% | 42.7, **71.5** | 31.6, **59.5**; once calm, 28.5, **40.8** | 32.4, **65.0**; once calm, 30.0, **60.8** |
| The limit | 21.0 | 18.9 | 18.9 |
| Time stolen from the volunteers' machines | 10% | 5% | 12% |

**The network still misses the goals for time, refusals, late starts and linking.** In the second run, pairs came in too late. That is mended, and in the third the tail is made by starved machines, which get as many questions as any other.
Gateways still open too late for a burst. A gateway's death no longer restarts its answers, but pauses them for as long as a restart did.

## The first run

One machine carried about ten answers a second, so only many could answer these questions. Nobody had run the seven seats on more than one.

1. With stand-ins for the volunteers, on a third of the cores: do the servers carry 300 a second on the default rules? Which gives way first as the load rises?
2. With 2,500 real volunteers: where does an answer's time go, and why are the last ones last?
3. What do the joint deaths of a gateway, two seats and 5% of the volunteers cost?

### The runs

The servers were measured soundly only with stand-ins, and the volunteers only at about half of the peak.
Both runs had the product of 582f2c84: seven seats, and the engine of seven exchanges a token. Machines were virtual AMD EPYCs on shared hosts, 20 ms apart through tunnels that use their cores. None was left out for being slow.
Each ask had 600 + 300 tokens, a fifth came in bursts, and 5% of the volunteers were replaced each hour. Each client left after its one question, so **idle askers are not counted.** [TESTING](../../docs/TESTING.md#on-many-machines) says how to repeat it.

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

### A request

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

### What the hosts did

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

### What the machines did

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

### What gave way

1. **Handshakes took the seats' processor.** Each of the 184 machines held an idle link with the office's key. A seat keeps 64 of those and drops the oldest, which dials again 0.2 s later. The seats were at 85 to 100% before the first ask, and at 10% once those machines had stopped.
   On one machine, 60 idle links cost a seat 0.3% of a core, and 68 cost 9%. The stand-ins' run had 59 machines, which is why it showed nothing. Now only the machine that reads the books dials. But anybody who can reach a seat's port can cause the same.
2. **Draws collapsed long before charges.** With a write taking a second, gateways charged all that came, and two issuers sold about 140 tokens a second. Small groups waited as long as large ones, and 99% of the refusals were for want of a token. Of the failures, 291 were asks that came before the lab's opening grant had got through.
3. **A seat on a starved machine fell behind at 450 a second,** in the stand-ins' run, and refilled for 40 s. The others took 45 to 70% of a core, so the seats are the first servers to fill.
4. **The default rules opened all eight gateways.** They open by the seats at work, which rose from 7,500 to 37,500 at once. So none stood by, and a batch held 60 to 90 questions, where [130 are needed](../decisions/linking-at-the-peak.md). They now [open by the load](../decisions/gateways-open-by-load.md).
5. **The first 45 s had only two open gateways,** and one of them lost 38% of its time. First tokens took up to 54 s at the p99, and 29 of the run's 30 missed deadlines were of asks in its first minute.

**The joint deaths,** at 300 s, failed no accepted ask. The gateway's added 7.5 s to its answers at the median, and 21 s at most, and a host's 6.3 and 27 s. With five seats, reading and write took 3.4 s for the next 15 s, and then about a second again.

**Wrong guesses.** That a rehearsal with stand-ins covers the servers: it had the same nodes, but a third of the machines. And that dealers hold hosts up.

### Draws, afterwards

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

[A short run with 1,120 stand-ins](../decisions/gateways-open-by-load.md#on-many-machines) came first, and showed that gateways open and that bursts get in.

Commit abbe52d4 then ran once, on 135 virtual AMD EPYCs with 1,020 cores. It had 2,522 volunteers, 26 to 8 cores, and six gateways. Delay, lengths, churn and cheaters were the first run's, and again **no idle askers were played.**
Asks came at 190 a second for 20 s, and then at 300 for 325 s. The joint deaths came at 320 s. **That commit passed over slow pairs by default, and the release does not,** so its tail should be longer.

Bursts fall by chance, and 9 of the peak's 17 came in its first 65 s. So the run has three parts:

| Asked from | The rise: 20 to 95 s | Calm: 120 to 240 s | The deaths: 290 to 345 s | The five minutes: 20 to 320 s |
|---|---|---|---|---|
| Asks a second | 378 | 249 | 324 | 301 |
| Refused | **5,670 of 28,382** | 0 of 29,857 | 0 of 17,819 | **5,671 of 90,330** |
| Accepted, and failed | 5 | 0 | 0 | 5 |
| Seconds to finish: typical, slowest 1% | 41.1, **68.6** | 28.5, **40.8** | 33.7, 49.7 | 31.6, **59.5** |
| To the first token, slowest 1% | **11.1** | 6.9 | 16.8 | **12.3** |

Of 101,300 asks, 95,624 finished. **No answer was wrong, no charge was lost or doubled, and no honest machine was evicted.** The five that failed ran out of time. Askers linked were **1.29%,** where guessing links 1.26%.
The checker reported one broken promise, a start after 2.3 s.

### A request, now

In seconds, as [above](#a-request). The lab's whole tables are kept, for [the five minutes](where-the-time-goes/second.md) and [the calm](where-the-time-goes/second-calm.md).

| Phase | Five minutes: typical | 90% | Slowest 1% | Calm: typical | 90% | Slowest 1% |
|---|---|---|---|---|---|---|
| **Whole** | **31.6** | **45.9** | **59.5** | **28.5** | **34.2** | **40.8** |
| **The limit** | **18.9** | | | **18.9** | | |
| Replay on the device | 0.17 | 1.41 | 3.71 | 0.16 | 0.27 | 1.41 |
| Token | 0.00 | 0.00 | 2.29 | 0.00 | 0.00 | 0.00 |
| Offer | 0.36 | 1.31 | 3.32 | 0.37 | 1.29 | 2.32 |
| Submission | 0.79 | 0.88 | 1.93 | 0.78 | 0.85 | 1.04 |
| Waiting for the batch | 0.74 | 1.33 | 1.46 | 0.74 | 1.33 | 1.46 |
| The ledger's reading | 0.12 | 0.26 | 0.35 | 0.11 | 0.15 | 0.21 |
| Start: envelopes and first chunks | 0.78 | 1.06 | 1.68 | 0.73 | 0.89 | 1.19 |
| Prompt | 0.49 | 0.73 | 1.25 | 0.46 | 0.57 | 0.80 |
| Generation, with any retries | **26.6** | **40.3** | **53.3** | **24.2** | **29.7** | **36.1** |
| Delivery of the last token | 0.72 | 1.13 | 1.78 | 0.70 | 1.10 | 1.29 |
| *Drawing the token, begun 3 s ahead* | 1.45 | 2.37 | 6.72 | 1.28 | 2.06 | 2.69 |
| *The ledger's write, after its reading* | 0.39 | 0.67 | 0.94 | 0.34 | 0.47 | 0.81 |
| *From asking to the first token* | 4.50 | 6.75 | 12.3 | 4.42 | 5.40 | 6.85 |

**The limit** is the engine's 1,800 exchanges and one round trip, at the 10.5 ms each way that hosts measured. The typical request took 1.7 times that, and the slowest 1% took 3.1 times. The very last took 94 s.
Processors and lines are further off. An answer took 1.5 core-seconds of the volunteers and moved 17 MB, so their 776 cores could give about 500 a second, and lines of 100 Mbit/s about 1,900.

The replay's tail is the lab's: one process replayed for four asks a second, and they queued in bursts. Counted from the replay's end, the slowest 1% took 58.7 s, and 9.6 s to the first token.

### The hosts and machines, now

| Means, for requests with one attempt | Five minutes: up to the 90% | Slowest 1% | Calm: up to the 90% | Slowest 1% |
|---|---|---|---|---|
| Frames on the line | 19.5 s | 19.8 s | 19.4 s | 19.3 s |
| In the engine, for the whole batch | 3.2 s | **14.0 s** | 2.3 s | 3.2 s |
| Otherwise waiting for the partner's frame | 4.3 s | **20.6 s** | 2.9 s | **15.4 s** |
| Waiting for a dealer's chunk | 0.00 s | 0.00 s | 0.00 s | 0.00 s |
| Requests in the batch | 9.0 | **29.9** | 7.2 | 6.6 |
| Time stolen from the worse host's machine | 7% | 14% | 5% | **23%** |

| Why the slowest 1% were last | Five minutes | Calm |
|---|---|---|
| Moved off a slow pair, and begun again | 328 | 3 |
| A retry, after a member or the gateway was lost | 214 | 87 |
| A slower machine: over a tenth of its time was stolen | 170 | 205 |
| More work: a large batch | 129 | 0 |
| None of those | 2 | 4 |

| The five minutes, in percent of one core | Computing | Sending | Waiting for a core | Stolen | Disk | The busiest, and its worst 5 s | Core-seconds an answer |
|---|---|---|---|---|---|---|---|
| Volunteer | 13 | 1 | 15 | 5 | 0.3 | 29, 69 | 1.51 |
| Seat | **62** | **13** | 3 | 4 | 0.9 | **78, 108** | 0.021 |
| Gateway | 46 | 4 | 2 | 5 | 0 | 62, **97** | 0.065, with workers |
| Each of its six workers | 36 | 2 | 2 | 5 | 0 | 54, 74 | |
| Relay | 26 | 5 | 2 | 10 | 0 | 39, 49 | 0.024 |
| Registry | 37 | 6 | 3 | 7 | 0.1 | 46, 59 | 0.007 |
| Issuer | 35 | 5 | 5 | 7 | 0 | 42, 77 | 0.003 |
| Clients | 56 | 4 | 23 | 2 | 0 | 66, 84 | 0.29, with the replay |

### What now stands in the way

1. **Pairs come in too late.** Only 250 of 1,261 pairs worked until 50 s, since the rest wait until those are two thirds full. That is a batch of 36, which alone takes about 40 s. Then the batch fell to 7.

   | Requests in the batch | under 4 | 4 to 8 | 8 to 14 | 14 to 22 | 22 to 30 | 30 to 38 | 38 to 46 |
   |---|---|---|---|---|---|---|---|
   | Seconds in passes, typical | 23.7 | 24.6 | 26.8 | 29.5 | 33.9 | 38.7 | 41.3 |

   An hour later the rules would again aim at half full, where a typical request should take about 38 s. No run has lasted that long. For a p99 of 40 s, pairs must be counted by their pace, and not by their seats.
2. **Slow answers filled the gateways.** An answer polls for as long as it lasts. The first three gateways ran at 76 to 97% of a core from 45 to 95 s, where stand-ins of 27 s had cost about 60%. They made nearly every refusal.
   Two more took questions from 65 s, at 37 to 63%, but the first three still refused about 1,400. A newcomer that one gateway refuses does not try another.
3. **That rise then kept too many gateways open.** Up to 14,500 answers were under way, which opened all six, and the peak is remembered for an hour. In the calm, 7,000 to 8,000 needed three or four. So none stood by, and a batch held 104 questions, where [130 are needed](../decisions/linking-at-the-peak.md).
4. **Starved machines and cheaters make the calm's tail.** Passes took 24 s where under 5% was stolen, 27 s at 10 to 20%, and 32 s beyond. And 4.5% of the answers had a retry, far more than the churn explains, as cheaters were caught and replaced. Those took 34 s, against 28.
5. **A gateway's death restarts all its answers.** Their longest pause was 10.0 s at the median and 17.4 at most, where others had 3.0. They finished in 44 s, and 55 at the p99. For a lost member in the calm, it was 4.1 s against 2.2.
6. **The seats have the least room of any server,** at 75% of a core. With two dead, and 1,400 answers restarting, readings took 0.6 s. Of 106,419 attempts 31 started later than 2 s, 28 of them in the 16 s after the deaths. The latest took 3.3 s.

**Wrong guesses.** That stand-ins show when gateways fill: their pace does not fall with the batch, so they hid the first three of these. And that the tail would again be mostly starved machines.

**To repeat it,** see [TESTING](../../docs/TESTING.md#on-many-machines). These traps cost us time:

- Before the first ask, every volunteer must be serving, and the seats nearly idle. All were listed 35 s after a cold start.
- A machine loses 5 to 10% of its time to its host, and a few lose over 40%. We leave none out.
- Clocks differ by tens of milliseconds. That once put a rest just before its lie, so compare the two times before you believe a false rest.
- The table's *gateways in use* counts standbys that carry only cover.
- Judge with the commit that played. Another's checker found 56,000 false payouts.

## The third run

**The question.** Since the second run, every pair works, gateways open for each 3,000 paid answers, new sessions pass over a full gateway, answers outlive their gateway, and draws are shorter after heavy churn.
None of that has run at full size, and no run has had the peak's 45,000 idle askers. One machine carries about ten answers a second, so it cannot say:

1. Does the peak now meet its goals on the default rules, with the idle askers? What do those cost?
2. Do the joint deaths restart any answer of the dead gateway, and does the p99 stay under 50 s?
3. How many askers are linked in the five minutes, and how many around the deaths?

A run on 58 cores came first, with 400 stand-ins, one gateway, 50 asks a second and 15,000 idle askers. It asked how many machines their polls need. Every promise held, and every idle poll was answered.
A machine's tunnel is one process, and took 65% of a core for one relay and 86% for three. So each relay got a machine of its own. The gateway's six workers took 47% of a core each, so gateways got seven, as the runbook allows on eight cores.

Commit 582be357 then ran once, on 157 virtual machines with 1,120 cores, 20 ms apart: 2,522 volunteers, eight gateways, 20 relays and 45,000 idle askers. Rates, lengths, churn, cheaters and the deaths at 320 s were the second run's.
That run's seed was not kept. So we took 189079 beforehand, whose 17 bursts fall in the same steps of 15 s. The two runs took 952,000 core-seconds.

**The machines were worse than last time.** The volunteers' lost 12% of their time to their hosts, against 5%, and 15 of 97 lost a fifth or more. The third gateway's lost a third. None was left out, and the run was not repeated.

| Asked from | Goal | The five minutes: 20 to 320 s | The rise: 20 to 95 s | Calm: 120 to 240 s | The deaths: 290 to 345 s |
|---|---|---|---|---|---|
| Asks | | 90,351 | 28,385 | 29,862 | 17,809 |
| Refused | under 1% | **3.4%** | 4.0% | 0.5% | 9.7% |
| Accepted, and failed | under 0.1% | 2 | 2 | 0 | 0 |
| Seconds to finish: typical, slowest 1% | 40; 50 in the deaths | 32.4, **65.0** | 35.2, 69.0 | 30.0, 60.8 | 33.8, **60.9** |
| To the first token, slowest 1% | 10 | **18.2** | 10.1 | 8.4 | 25.7 |

The five minutes include questions that the deaths caught. Up to 290 s, the slowest 1% took 65.2 s, and 10.2 s to the first token.

Of 101,300 asks, 97,696 finished. **No answer was wrong, the ledger's audit found no charge lost or doubled, and no honest machine was evicted.** Of the cheaters, 197 were evicted, the slowest after 18.8 s. The two asks that failed ran out of time, on hosts that lost nearly half of theirs.
**84 of 108,948 attempts started later than 2 s,** the latest after 2.9 s: 54 at the starved gateway, and 2 after the deaths.
The checker also reported one pair as suspended without cause. One of the two had been told to cheat, and its partner logged it as misbehaving. We then found [a lie that the lab fails to note](../bugs/bug-t-trial-1-a-rest-without-a-noted-lie.md), which fits.

### A request, with idle askers

In seconds, for the five minutes. [The lab's whole tables](where-the-time-goes/third.md) are kept.

| Phase | Typical | 90% | Slowest 1% |
|---|---|---|---|
| **Whole** | **32.4** | **49.8** | **65.0** |
| **The limit** | **18.9** | | |
| Replay on the device | 0.10 | 0.26 | 1.41 |
| Token | 0.00 | 0.00 | 0.00 |
| Offer | 0.38 | 2.36 | 5.37 |
| Submission | 0.81 | 1.00 | 4.86 |
| Waiting for the batch | 0.75 | 1.33 | 1.46 |
| The ledger's reading | 0.15 | 0.31 | 0.56 |
| Start: envelopes and first chunks | 0.67 | 1.10 | 1.73 |
| Prompt | 0.48 | 0.88 | 1.63 |
| Generation, with any retries | **27.1** | **43.9** | **59.0** |
| Delivery of the last token | 0.74 | 1.33 | 4.54 |
| *Drawing the token, begun 3 s ahead* | 0.75 | 1.30 | 1.96 |
| *The ledger's write, after its reading* | 0.46 | 0.82 | 1.19 |

| Means, for requests with one attempt | Up to the 90% | Slowest 1% |
|---|---|---|
| Frames on the line | 19.4 s | 19.5 s |
| In the engine, for the whole batch | 2.2 s | 5.9 s |
| Otherwise waiting for the partner's frame | 5.7 s | **36.0 s** |
| Requests in the batch | 8.4 | 10.2 |
| Time stolen from the worse host's machine | 14% | **34%** |

| In percent of one core | Computing | Sending | Waiting for a core | Stolen | The busiest, and its worst 5 s | Core-seconds an answer |
|---|---|---|---|---|---|---|
| Volunteer | 11 | 2 | 11 | 12 | 21, 33 | 1.21 |
| Seat | 47 | 11 | 5 | 13 | 66, 91 | 0.015 |
| Gateway, with standbys | 32 | 3 | 7 | 16 | 60, 84 | 0.080, with workers |
| Each of its seven workers | 31 | 3 | 8 | 16 | 62, 82 | |
| Relay | 31 | 10 | 4 | 11 | 52, 65 | 0.031 |
| Registry | 33 | 6 | 3 | 15 | 40, 55 | 0.006 |
| Issuer | 23 | 4 | 1 | 11 | 28, 48 | 0.002 |

### What idle askers cost

| 45,000 of them | |
|---|---|
| Their polls that were answered | 94%; the slowest 1% of the worst 5 s took 0.92 s |
| MB an hour each | **19.9:** 12.4 in polls, and 7.5 in rosters, patches and certificates |
| Between them and the relays | **2.0 Gbit/s,** and 6,300 downloads a second |
| Relays' cores, **without TLS** | 6.6 |
| Gateways' cores, at most | 15.0 |

So the goal of halving 13 MB an hour is missed. Each fetched a whole roster every 150 s, as the shortest sessions do. These idlers follow the roster at once, and never probe, so a quarter of them polled the dead gateway to the end. Real ones would have moved.

### What stands in the way now

1. **Starved hosts make the tail, and it is the largest miss.** Of the slowest 871, 565 had a host that lost over a tenth of its time, and 294 had a retry. None was last for a large batch, so putting every pair to work did what it should.

   | Stolen from the worse host's machine, during the request | under 2% | 2 to 5% | 5 to 10% | 10 to 20% | 20 to 30% | 30 to 40% | over 40% |
   |---|---|---|---|---|---|---|---|
   | Requests with one attempt, from 20 to 290 s | 2,404 | 7,318 | 15,817 | 25,871 | 10,312 | 6,366 | 2,631 |
   | Seconds to finish: typical | 25.4 | 26.4 | 28.4 | 31.5 | 37.8 | 46.9 | 55.8 |
   | Slowest 1% | 36.5 | 34.4 | 38.2 | 49.6 | 62.6 | 67.0 | 74.5 |

   Each of 1,800 exchanges waits until both hosts are running. Where no host lost a tenth, the p99 was 38.3 s with retries, but that was a third of the requests, and is no result for the network.
   Gateways moved 2,865 answers off slow pairs. The second run also passed newcomers over them, which is now off: [whatever gives slow pairs less gives colluders more](../decisions/every-pair-works.md#starved-hosts-no-rule-is-free). So there is no small, safe fix, and we made none.
2. **Gateways open too late for a burst.** Two carried the first 40 s. The fourth closed at about 250 s, in the calm, and took its share again only at about 320 s, half a minute after the load had returned.
   The starved third gateway counted as a whole one, and by then took 30 a second where the others took 120. A double burst at 315 s then had 1,166 refused, beside five standbys.
   Passing over did help: after the burst at 281 s, two standbys took about 2,000 questions. We did not trace why it failed at 315 s, since a refusal's record names no gateway. By reading, a session settles on its gateway's first reply, even on the empty one that a late core gives.
3. **The dead gateway's answers were adopted, but paused for 11 s at the median,** and 19 s at the p99, where the goal is 3. Others' longest pause is 3.0 s, and a restart's was 10.0 s in the second run.
   All 3,605 finished, 2,879 on the same ticket. None took another for the gateway's sake: 710 had also lost a member, and 16 were moved off slow pairs.
   Four fifths of the claims went to one gateway, as they should, just when it had opened for newcomers and idle askers too. Its machine was 83 to 88% busy, with 8% stolen. Claims got through 4.7 s after the death at the median, and 10.7 s at the 90%. Confirming one took 1.3 s, and the next piece 2.2 s more.
   Spreading them over the standbys would be quicker, and would link more askers.
4. **Linking is just over its goal, and far over it for adopted answers.**

   | Started | Askers | Linked by the lab's attacker | By guessing in the batch |
   |---|---|---|---|
   | In the five minutes | 85,865 | **1.03%** (0.97 to 1.10) | 1.00% |
   | From 28 s before the deaths | 16,850 | **1.15%** (1.00 to 1.32) | 0.98% |
   | After the deaths | 8,300 | **1.28%** (1.06 to 1.54) | 1.13% |
   | At the dead gateway, in its last 35 s | 4,347 | 0.69% (0.48 to 0.98) | 0.53% |

   The attacker is within chance of guessing, or nearly so, and batches decide. Guessing links 1.28% while five gateways were open, 1.74% at the starved one, and 1.07% of those who passed over to a standby. It does not use which roster a client holds, so what shorter draws show is still unmeasured.
   **Nor does it use the move.** A host sees where its attempt is adopted, and in which batch. Relays see where a client goes, and when. Of 2,807 adopted askers, guessing among those with the same first batch and adopter links **3.8%.** With the adoption's batch too it links **18%,** and 188 are alone.
   Those two are counts of such groups, and no attack was run. The second assumes that the attacker knows which poll brought each claim. A restart shows the same batch, so this is [N-link-1](../bugs/bug-n-link-1-a-late-retry.md)'s kind, but it needs no delay. [U-link-2](../bugs/bug-u-link-2-a-gateways-death-tells-askers-apart.md) has the attack, which came later.

**Wrong guesses.** That the study's p99 of 38 s would hold: it is fitted to the second run's machines. That an adoption pauses for 4 s, as it did with 70 answers. And that the lab could judge one: its tables crashed in the rehearsal, and it kept no passage for an attempt whose gateway died. Both were mended before the run.

### The first word and linking, beside 0.6.0

On a made-up clock, each in its own commit.

| | ee594123 | 582be357 |
|---|---|---|
| `study rates peak`: linked, of 18,718; guessing links 0.64% | 0.72% (0.60 to 0.85) | 0.73% (0.61 to 0.86) |
| The same town, seed 0: seconds to the first word, typical and slowest 1% | 4.15, 5.15 | 4.15, 5.15 |
| `days agent --seed 3000 --runs 4`, a quiet day: the page's askers linked, by the attacker that both have | 7.8% | 5.9% |
| The same for `ask -`, and for `ask` | 2.0%, 4.0% | **5.3%,** 4.0% |
| The page by the better attacker; the first word within 10 s | 9.2%; 69% | 6.0%; 80% |

The last row's first cell is the day `0.6.0` in the newer commit. The town has recorded timings for hosts and no page, so it shows only that the protocol's start is unchanged. On real machines the first token typically took 4.5 s, in both the second run and the third.
`ask -` is named more often, though nothing that it does has changed, [since pages are harder to tell apart](../decisions/the-first-word.md#the-rule-of-070).

## How it is measured

The lab's taps in gateways and hosts note when each attempt reaches each stage, and only in a fleet or a timed trial. A real node keeps no such record. Processes and machines are read from outside every 5 s.
Phases that span two machines are as exact as their clocks, which agree within tens of milliseconds.
