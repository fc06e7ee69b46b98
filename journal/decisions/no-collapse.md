# An overloaded server sheds connections, not requests

**Status: holds in part.** See [overload at the front](overload-at-the-front.md).

**The problem.** A relay that served 5,800 polls a second served 819 when it was offered 7,800. It read every request before refusing it. The issuer collapsed too.

**The rule** is in `net/queueing.py`. Addresses take turns, a request that has waited 0.25 s loses its connection, and a server that is behind lets few new ones in. The aim was 90% of the best at twice and at five times the capacity.

**Measured** with `blindpair bench front ROLE RATE...`, once each, in plain HTTP. Callers and network shared 7 or 14 cores of a busy machine, where the same load differs by a tenth between runs.

| Role | Microseconds each | Best, a second | At about twice | At five times or more |
|---|---|---|---|---|
| Issuer, before | 1,180 | 854 | | 666, and 246 at 18 times |
| Issuer | 353 | 2,858 | 2,858 | 2,675 |
| Worker, first door | 123 | 8,102 | 8,051 | 7,117 |
| Worker | 115 | 8,758 | 7,987 | 8,758 |
| Relay, first door, 14 cores | 95 | 9,871 | 9,871 | 8,375 at four times, 9,246 at nine |
| Relay, second door | 77 | 10,248 | 7,407 | |
| Relay | 87 | 10,127 | **7,606** | **7,799** |
| Mirror, before | 270 | 3,567 | | 3,464 |
| Mirror, second door | 133 | 7,041 | 7,041 | 5,422 |
| Mirror | 122 | 7,918 | 7,918 | **5,479** |

The relay and the mirror miss the aim. The relay used only three quarters of a core then. It may shed too much at once, or have lacked a core; we did not find out.
Five seconds after an overload, each served a light load in full. Beside 15,000 callers at one address, a relay served 2,000 others in full. Beside one group's 10,000 tokens a second, an issuer served 531 of the others' 560 in the same seconds, and refused none.

**Each change.**

- OpenSSL's raw RSA, in place of GMP's, is nearly all of the issuer's gain. `cryptography` does not offer it, so we call the system's library. The floor is 280.
- A server on llhttp, in place of aiohttp's, is all of the mirror's gain. The worker's 195 and the relay's 170 come from an earlier day, so their gain is less sure. Opening and answering a poll alone takes about 100, so little is left in HTTP.
- Recognising an idle poll without parsing it was not measured alone.

**Three doors.** The first opened wide whenever the queue was empty, so the whole backlog rushed in. The second stayed narrow for 2 s after any refusal, and left the server idle. The third opens wide in a lull, but only every 50 ms.
Barring a refused address was dropped: to a gateway, that address is an honest relay.

**What it costs.** One more dependency, and no pipelined requests. A caller can wait five seconds at the door. TLS was not measured, and a flood of connections from many addresses is left to a firewall.
