# The pace, size and end of beats, and the tick

**Status: holds in part.** See [smaller polls, with the input sent ahead in fragments](fragments.md).

**The problem.** A client beats for at least 90 s whatever it asks, so every answer pays for about a hundred
beats. The budget was 0.15 core-seconds and 1 MB an answer. But a failover takes two beats (one to hear the
offer, one to send the question) and a tick, and a killed host may add only 5 s, a frozen one 8 s.

**Pace and tick.** The real cores ran on a made-up clock (`tests/support/rehearsal.py`), with stand-in
volunteers that need no time to connect or prefill. Each row is the worst of 48 phases, in seconds. The last
column is counted: 91 s, plus half a boundary.

| Beat | Tick | First token | A killed host adds | A frozen host adds | Beats an answer |
|---|---|---|---|---|---|
| 0.5 | 1.5 | 3.0 | 2.5 | 5.0 | 196 |
| 1 | 1 | 3.0 | 3.0 | 5.0 | 98 |
| **1** | **1.5** | **3.0** | **3.0** | **6.0** | **98** |
| 1.5 | 1.5 | 4.5 | 4.5 | 7.5 | 66 |
| 2 | 1.5 | 4.0 | 6.0 | 8.0 | 50 |

A beat of 1.5 s leaves half a second for a real prefill, so 1 s it is. The tick is the longest that stays
under 2 s with clocks half a second apart. A longer tick gathers a larger crowd, and needs less cover.

On real processes (16 volunteers, 600 + 150 tokens, one run each, the fault just after a beat), the time from
first token to last grew by these seconds. A client sees time in whole beats.

| Round trip | Host killed | Host frozen | Dealer killed | Dealer frozen | Relay frozen | Gateway |
|---|---|---|---|---|---|---|
| 10 ms | 3 | 4 | 3 | 3 | 0 | 10, killed |
| 20 ms | 4 | 5 | 4 | 2 | 1 | 14, frozen |

A lost gateway is dear: three missed beats, the lapse of its lease, and then all of a failover. Offering a crew
while the lease runs out could save two beats. It was left out, since the client would seal a question for a
gateway that may turn out to have no right to it. (It was [built later](simulation.md#what-a-lost-gateway-costs).)

**Size.** The longest question must fit one beat, which gives 4,352 bytes. Cutting questions in two would
nearly halve the bytes, but add a beat to the start and to every failover. The reply is 1,024 bytes, or 72
tokens (now 70), ten times what a pair makes in a second at 20 ms. Over both hops that is 1.05 MB an answer, counted
without HTTP's headers: **just over the budget.**

**Processor time**, in microseconds for each idle beat on the local network, over three spans of 10 s:

| Beats a second | Client | Relay | Gateway | An answer's 98 beats |
|---|---|---|---|---|
| 500 | 794 to 826 | 628 to 672 | 646 to 678 | 0.21 core-seconds |
| 1,500 | 619 to 636 | 543 to 551 | 515 to 528 | 0.17 core-seconds |

A signed beat adds 74 at the gateway's core. **This misses the budget too.** The guess had been 1.2 ms a beat in
all. The figures are more than twice those of the same code in a tight loop
([what a beat costs](cost-of-a-beat.md)) and fall with load, which suggests waking up cold. The client's profile
is flat. So the gain lies in fewer beats.

**Not built.** A gateway could compose its reply late in the period rather than at once. A failover would then
cost little more than one beat, and allow a slower pace. But every client would keep a request open at the
relay nearly all the time, and a slow link would miss the next beat.

**The end.** Beats stop at a boundary of 15 s, fixed when the question is asked. That tells the relay nothing
about the answer, however fine the boundary. A coarser one only blurs when the last question was asked: 60 s
would cost 22 more beats an answer.
