# Cheaper polls, fewer blocks, and a door that follows spare time

**Status: holds.**

**The problem.** The peak means about 45,000 idle askers, and no run had counted them. A gateway's main process filled at 100 to 140 questions a second. An overloaded relay missed 90% of its best. The seats took 75% of a core.

**The method.** Three virtual cores of a machine whose load was between 50 and 95 for 32 cores. One cost differs by a fifth between runs. Only the relay's cost took three turns, by [a script](../../tests/relay/speed.py) with a stand-in for the gateway. [RESULTS](../../docs/RESULTS.md) has the ceilings.

## An idle asker: a tenth less time, and the same polls

| Microseconds a second, with TLS and 20 relays | Before | Now |
|---|---|---|
| Its poll, at the relay | 135, 117, 121 | 90, 89, 87 |
| Its poll, at a gateway's worker | about 125 | about 120 |
| Confirming the roster: a handshake takes 1.0 to 1.5 ms. The rate is arithmetic | about 140 | about 140; 20 with kept relays |

**The third line had never been counted.** Every 15 s a client asked two relays, drawn anew, for the roster's certificate. So it shook hands about as often, which by arithmetic is also 1.7 MB an hour. We found that only when the fleet had to play idle askers.

The fresh draw keeps two relays from holding a client in a past epoch. But each reply names the gateway's epoch, where no relay can change it. So in 65988776 a client kept its two while that equalled its own, and otherwise drew as before.
**We took that out again.** An independent test saw that two kept relays learn when a session starts and ends, to 15 s, so one colluding relay would time about three times as many askers. That was by reading, and not measured.
A client could instead always ask its session's own relay, which knows those times already, and draw only the second anew. That would save half of the handshakes, and is not built.
Two simpler rules would have raised the odds. A pair that is kept until one fails lets a colluder fail until its accomplice is drawn. A pair that is kept until a gateway objects holds a client that has no session.

At the relay, a session's head is parsed once, and a batched poll has no task. Against the gateway's cost in the same runs, those two took the relay from 1.08 to 0.73. Letting OpenSSL use the socket itself took it to 0.69, but a handshake then cost 1.4 ms where it had cost 1.2.
A quarter of what is left is the kernel's sending. A browser's longer head should gain more, and was not timed.

At the worker, X25519 takes 41 µs, the ten steps of HKDF 25, and the two ciphers 5. Only cryptography of our own could save much of that.

**The bytes are not halved, and cannot be for nothing.** A question is about 3.5 kB. If it may leave at any moment, and polls are equal, half the bytes take twice as long to carry it. [The script](cheaper-polls/cadence.py) played a tenth of the peak twice for each period:

| `poll_period_s` | MB an hour | Askers linked; guessing links 6.5 to 6.6% | From the first poll to the start | Unanswered, of about 1,100 |
|---|---|---|---|---|
| **1** | 13.1 | 8.3%, 7.7% | 1.68 s | 0, 0 |
| 1.5 | 8.7 | 8.0%, 7.5% | 2.20 s | 0, 0 |
| 2 | 6.5 | 7.7%, 7.5% | 2.71 s | **7, 12,** not traced |

So 1.5 s links no more, and with it the polls' time and bytes are down by a third. It costs about 0.8 s for each first token, and each death's pause is a few polls long. The peak's p99 and those pauses already sit at their goals, so **the default stays at 1 s.** Groups can amend it.

| Set aside, on paper | Why |
|---|---|
| Slower polls once an answer is over | A relay sees when they slow, and when a follow-up quickens them. That is the shorter stay, which linked more |
| Slower polls in old sessions, or in an agent's | A gateway could tell their questions from others', and a period longer than a batch rules some sessions out of each |
| A large poll now and then | A question waits for two of them |
| One tag for all the tokens of a reply | It saves a fifth, but removals need the room, and a wrong tag would need a second fetch |
| Idle polls under a kept key, with no X25519 | The gateway could follow a session from one question to the next |

The fleet now plays idle askers with their downloads. In a rehearsal, 1,500 took 0.23 cores to play, and 99.9% of their polls were answered.

## The door

The cheaper poll made overload worse: at five times the load a starved relay served 746 a second, where it had served 1,500 at twice. Each time that nobody was slowed for a moment, the door opened wide, and handshakes took everything for seconds.

| Change | A starved relay |
|---|---|
| One newcomer for 300 polls, and not for 50; a short line in the kernel, since in a long one all had given up | It still swung, between 1,100 and 3,000 |
| The door stays narrow while it turns people away, and follows the time to spare | Steady: 2,480 at twice, and 2,500 at five times, of a best of about 2,650 |
| It goes on widening while time is spare, since a mirror's or an issuer's callers come only once | 1,450 at five times: handshakes pushed out the slowed polls |
| But not while anyone is slowed | 1,010. The bench's own handshakes had stalled its polls, so the relay looked idle |
| The bench takes its handshakes in turns, and a crowd at an open door narrows it at once | 1,770 and 1,850; in a second run 2,290 and 2,220 |

**What it costs.** A full relay now keeps more people outside, where they try another, and slows those inside less. After a restart, 2,200 took 15 s to come in on a quarter of a core.
When 14,000 came at once to a relay with a whole core, **the bench finished almost no handshake in time,** while the relay was 39% busy. That case needs more cores for the callers.

## The gateway's main process: not doubled

Its profile is flat, and mostly waits for memory: each of an answer's 29 polls and 36 deliveries touches a dozen objects that have left the cache.

Fragments and output now touch half as many, an attempt's hot fields are slots, a token's signature is checked once and not three times, and seats use the needs that admission has reckoned. These were not timed alone.

| `bench gateway`, one run each | Before | Now |
|---|---|---|
| Share of a core at 110 a second | 0.61 | 0.40, with 16% of polls late on the crowded machine |
| At 130, before the slots | 0.70 | 0.59 |
| Offered 255: accepted, finished | 134, 163, beside a run of tests | 254, 246 |
| Offered 275 | 134, 203 | **153, 211, and 27 a second failed** |

In that last run the core was only 76% busy, and the scripted workers and seven seats shared two cores. They were probably what gave way, but we did not show that. So we claim half as much again, and not twice.

**Wrong guesses.** That the evidence, which is most of the pipe's bytes, flushes the cache, or that page tables are the cost. With no evidence and huge pages together, 0.59 cores became only 0.53.

**What stands in the way.** Of what is left, admission and its signatures take about a third, streaming polls and output a sixth each, and the pipe a seventh. Workers that answered fetches from copies of the output would save about an eighth.
To double it, the core must run in shards by token holder, under one boundary. Each would need the roster, and its own part of every volunteer's seats. That is not built.

## The seats

A block costs a seat about as much as fifty draws, and draws kept the ledger making blocks without a pause. Issuers also raced for each group's row, and rested to let each other in.

Now a busy issuer sends its draws at multiples of half a second, and the books apply a debit or a grant to the account as it stands. They had to go together, since rounds alone would make every write a race. `bench seats`, with two issuers and three gateways:

| Questions a second | A seat's share of a core | Blocks a second | Seconds for a draw: typical, slowest 1% | For a reading, typical |
|---|---|---|---|---|
| 20, before | 25% | 13.1 | 0.39, 1.8 | 0.07 |
| 20 | 11% | 4.5 | 0.50, 0.9 | 0.05 |
| 100, before | 27%, which was all that it could get | 10.5 | 1.43, 2.9 | 0.13 |
| 100 | 18% | 5.8 | 0.58, 1.2 | 0.07 |
| 300, before | 25%, likewise | 3.2 | 5.9, 7.9; **63% refused** | 0.68 |
| 300 | 23%, likewise | 3.1 | 4.4, 7.6; 6% refused | 0.25 |

At a quieter time, 300 took 28% of a core, and none was refused. No run had a core for each seat, or delays between them.

**The ledger still collapses at five times its capacity.** An issuer bounds its draws by what it can sign, and not by what the ledger has lately finished, so most outlast their callers. The bench's gateways do not hold back either.

Strangers may now shake hands 20 times a second, and not 100. Eight that never stopped took 6% of a seat's core, where they had taken 11%.

**Left.** A status is signed though its link proves the sender, which by arithmetic is an eighth of a block's cost. And each wave of calls still takes two blocks, since the first call to arrive starts one.
