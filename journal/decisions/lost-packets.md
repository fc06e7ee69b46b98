# Lost packets

**Status: holds.**

**The problem.** Hosts move in lock step, so both wait out each of TCP's retransmissions, for every answer on their pair. At 50 ms and 0.5% loss that added over 10 s to an answer whose exchanges take 45.5.

Commit 93834844 tried many cures, and its entry of this name has the numbers. Sending frames twice on TCP, shorter timeouts and BBR did not help. A second connection helps, but two hosts that punch through their routers have ports for only one. Datagrams with one to spare did, and those are ported here, with a new design around them.

## The design

Datagrams go under a partner's link, so the engine sees the same messages in the same order, and no rule of blame changes. A frame is cut into pieces of up to 1,150 bytes, and followed by their exclusive or. Each piece is sealed with AES-GCM, under a key that its sender drew for this link and sent inside it.

| What was wrong in 93834844, or might be | Now |
|---|---|
| The round trip was measured once. When 50 ms became 160, frames cost 2.18 times their size | Every acknowledgement is timed, as in RFC 6298. A timeout sends all frames by TCP until a probe has measured afresh |
| No backing off (RFC 8085) | Each timeout doubles that pause, up to 30 s, and 32 frames in time halve it. In simulation, datagrams carry over 98% of the bytes at 0.5% loss, and under 2% at 20% |
| Small probes passed where large datagrams did not | A probe is as large as any datagram |
| A peer could say "I hear you" of any port at its address, such as a neighbour's behind a shared router | It must repeat a probe's random challenge, inside the link, every 15 s. An unproven port gets under ten probes in the first minute, and four in each later one |
| Every far pair paid for datagrams | They start when TCP has lost two packets in about seven seconds, and [end with the losses](../bugs/bug-r-10-starved-pairs-turned-to-datagrams.md). Until then a frame costs two tests of a variable, and there is no socket |
| A random port, which an owner cannot forward | The number of the machine's TCP port |
| Frames on the link could arrive out of order, and had to be held | Whenever the link carries a frame, it first carries all that are unacknowledged |

A loss that the parity repairs is not taken for congestion. Up to a few percent of loss, a pair therefore takes more than TCP would. What bounds it is lock step: two frames a round trip, so a longer queue slows it at once.

QUIC was not tried. Its streams retransmit as TCP does, and its datagrams would leave all of the above to us but the cipher.

## Against RFC 4787

[Punching for TCP](private-addresses.md#against-the-rfcs) was checked against RFC 5382. For UDP we again had a published list of the requirements, and not the whole text.

| A router | So datagrams |
|---|---|
| Must map a port alike for every destination (REQ-1), but need not keep its number | Go first to the number that the peer names, and then to whichever its datagrams come from. If a router changes the number, the other end must let strangers in |
| Should keep a machine on one address (REQ-2) | Go only to the link's address, and are taken only from it |
| Must keep a silent mapping for two minutes (REQ-5), refreshed by what goes out (REQ-6) | Probe at least every 15 s from both ends, since Linux can forget after 30 |
| May filter by address and port (REQ-8) | Both ends probe, which opens both filters |
| Must send a packet for its own address back in (REQ-9) | Do not count on it |
| Must not end a mapping for an ICMP error (REQ-12) | Ignore those too |
| Must pass fragments (REQ-14) | Do not count on it: 1,189 bytes at most |

Where datagrams cannot pass, as between a router that changes ports and one that forwards only TCP, the pair runs on TCP and promises accordingly.
