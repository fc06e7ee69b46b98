# A gateway of many cores

**Status: holds in part.** See [gateways hold only attempts](gateways-hold-attempts.md), and [aiohttp's client is in, and pyhpke is not](pyhpke-and-aiohttp.md).

**The problem.** An asker hides among the questions of one tick of one gateway. A gateway was one process, and a question
cost it about 46 ms. So 300 a second needed 16 gateways, and the attacker then linked 3.95% against a goal of 1%. Three
gateways would do, if each could carry 100 questions a second: 10,000 beats, 5,500 open requests and 2,500 links.

Unless they say otherwise, figures are from a shared Xeon whose speed varied by a third with its other load.

## One desk, many fronts

Nearly all of a beat is HTTP and cryptography, which need no state. So *fronts* do that, and end the volunteers' links
too, since at this rate the hosts' signatures alone take half a core. The *desk* keeps every request, the tick and the
ledger, and gets only vetted words, in batches. Without further processes, one front runs inside the desk's, by the same code.

| Set aside, on paper | Why |
|---|---|
| Several desks, each with a share of the tokens | Spreading a tick over the pairs needs one count, and leases one owner |
| Threads | The interpreter's own work is half of a front's time, and holds its lock |
| Forking fronts from the desk | A replacement would copy gRPC's threads. A fresh interpreter costs a second |
| One listening socket for all fronts | Whoever wakes first takes the caller, and keeps it for hours. The desk holds a socket for each, and the kernel spreads callers by hash |
| Separate processes for links | A lost front would then cost only a beat, and not the crews of a seventh of the volunteers. But the cores would be split for good between two loads |
| A relay of many cores | Relays do not split the crowd, so more of them will do, and so will nginx |

**The relay must learn nothing from a slow desk.** A front answers idle beats alone, so a reply that waited for the desk
would mark the others. It leaves at a fixed time, and is empty if the desk was late, which the protocol takes as a lost reply.
That time rose from 40 to 150 ms, to outlast a tick's work. Two things follow:

- A desk that is always late would answer nobody. So it drops beats that are already too old, and catches up.
- Clients would never leave a frozen desk whose fronts go on answering. So a front whose pulses go a second without
  an echo fails every beat, before opening it.

A real front got 1,500 beats a second, half of them signed, in 14 spans of 12,000. In 13, the two kinds' times could not be
told apart (medians within 0.25 ms, p from 0.08 up), with the desk frozen again and again in two of them. In the very first
span, signed beats came back 0.4 ms sooner, with p under 0.005. That did not recur in the ten spans that were run to find it.

## A cheap desk

The core alone, on a made-up clock, at 100 questions a second among 2,500 volunteers, in percent of a core (one run each, side by side):

| | Looking at the time | Hosts' tokens and leases | Fetches | Admission | Tick | In all | Longest stop |
|---|---|---|---|---|---|---|---|
| Before | 22.6 | 17.0 | 13.8 | 5.4 | 5.9 | 65 | 209 ms |
| After | 5.4 | 10.5 | 6.4 | 4.8 | 1.2 | 28.5 | 30 ms |

On a busier day the same run took 38%, with a stop of 80 ms, and 150 a second took 50%. Admission had been 16.6%
until placement stopped at the first faultless candidate.

- Every running request was examined five times a second. Now each says when something could next be due, and a dropped
  link wakes those that it served. The scan that remains compares one number each, so a heap of timers was not built.
- The hosts' trails stay encoded, and their marks are compared by fingerprints that the fronts make. They are most of the
  desk's 800 MB. They are bounded for each attempt, and not in total: a total would let a flood push colluders' evidence out.
- A full garbage collection took over 100 ms, every 6 to 40 s. With a higher threshold none ran.
- With a quick ledger, nearly every call went alone. On real etcd, 100 tokens a second took 28 to 29% of a core. Pausing 20 ms
  between batches left 12 to 14%, and a hold takes 40 ms, not 5. Pausing 50 ms left 11 to 12%, which was not worth the delay.

## A cheaper beat

Microseconds for an idle beat, at 1,500 a second on the local network, in three alternate runs:

| | Client | Relay | Gateway | An answer's 98 beats |
|---|---|---|---|---|
| Before (one process) | 554 to 826 | 279 to 519 | 275 to 338 | 0.11 to 0.16 core-seconds |
| After (a desk and a front) | 296 to 324 | 203 to 225 | 221 to 262 | 0.07 to 0.08 |

A signed beat adds about 100 over all three, and about half are signed.

- **HPKE** is now composed from libsodium's X25519 and `cryptography`'s HKDF and AES-GCM: sealing 81 (was 125), opening 62 (was 85).
  [Earlier](cost-of-a-beat.md) that seemed too little to audit a key schedule for. But it is 30 lines, held to the RFCs' vectors and to `pyhpke`.
  OpenSSL checks an Ed25519 signature in 112 and libsodium in 56, so that stayed.
- **Calls** go through a small pool over llhttp, in place of aiohttp's client.
- **Bursts.** A busy front or relay naps until the next 10 ms mark, and then does each step for a dozen requests in a row.

A front alone, at 1,500 beats a second of which 55% were signed, three alternate runs each:

| Server | Woken for each request | In bursts of 10 ms | Of 20 ms |
|---|---|---|---|
| **aiohttp** | 329 to 427 | **276 to 287** | 238 to 298 |
| uvicorn on llhttp | 280 to 422 | | |
| llhttp with no server around it: the floor | 258 to 282 | 196 to 224, with the first kind of nap | |

aiohttp stays. uvicorn's gain is within the noise, and the floor would be a web server of our own, facing strangers.
Granian, embedded, answered nothing in the one try that it got. Bursts of 20 ms would make more questions miss the tick
for which their pair was chosen.

## At full size

2,500 stand-in volunteers, 300 questions a second, and three gateways of seven fronts, each alone on a virtual machine with
8 EPYC cores. One run each, of a few minutes. Stand-ins send no trails, so real volunteers will cost a gateway somewhat more.

| | Refused | Linked | The desk | A front | The machine, with its tunnel |
|---|---|---|---|---|---|
| Before the cheap desk and the bursts | 11% | 1.36% | 90 to 95% | 65%, at fewer beats | 88 to 92% |
| After | none of 42,000 | 0.77% (0.69 to 0.85) | 76 to 80% | 63 to 78% | 81 to 92% |

So three gateways carry the peak, and the goal for linking is met. **The goal of 60% is missed**, for the machine and for each
process. A question cost the gateway 55 ms there, the relay 29 and the client 70, each with all else that it does, which is about
twice the figures above. Two such machines would not carry the peak if the third died. That takes a fourth gateway, or faster cores.

What is left to gain, by the profiles: aiohttp's server, about a third of a front; one signature for a host's whole bundle, in
place of one for each request in it; and fewer beats.

## Wrong guesses

- That the cryptography was the cost. It is under a third of a front. The rest is flat, and twice as dear as in a tight loop,
  which is why napping gained more than any library.
- That a nap could be one blocking sleep between turns of the loop. The loop accepts one connection in each turn, so new callers
  queued, timed out, and called again: a sixth of the beats failed. A burst is now twelve turns.
- That fronts would leave the desk idle. In the first run at full size, before the work above, it took 90 to 95% of its core.
- That the parts, measured alone, would add up: they gave 45% for the desk, and it took nearly 80% on a machine whose every core was busy.
