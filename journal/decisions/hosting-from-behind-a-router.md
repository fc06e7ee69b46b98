# Hosting from behind a router

**Status: holds in part.** See [homes that host without showing where they are](private-addresses.md).

This is the record of work that was released only in 0.7.0. [What changed on the way](private-addresses.md) has an entry of its own.

**The problem.** Only a volunteer that could be dialled could host. Most homes cannot be, and every colluder can. With a fifth of the honest machines reachable, 3% of all machines read 1.9% of questions, and not 0.45%.
This entry is about the links. [The rules](../../docs/protocol/federation.md#routers) fit on half a page.

## What was chosen, and against what

The alternatives were weighed on paper, and not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says where a machine is? | Each registry, by dialling or really punching | The machine's word would let it aim others at a stranger. Comparing the ports that registries see misses a router that answers strangers with a reset |
| When do two punch? | Each when it gets the roster or its envelope. The earlier call is dropped, and the later gets through | A rendezvous puts a server on the path of every question |
| From which port? | Two of their own, chosen by the system | The listening port. Two ports can hold only one connection, and in a small federation two machines deal for each other. Two each give four, which is as many as they can need. It would also have had to be shared, so that a second copy of the node could start unnoticed |
| What keeps the router's port? | One registry's punched link, pinged every 10 s | The links that carry heartbeats, made from a hole: each redial would meet its own half-dead predecessor |
| How is a stream forwarded? | TLS to the forwarder ends after the greeting, and the two ends shake hands over the bare sockets | TLS within TLS encrypts twice, and needs a second kind of link beside the tuned one |
| Which mapping? | UPnP, by `async-upnp-client`, which is pure Python | NAT-PMP's Python libraries were last released in 2021 and 2023, and we found none for PCP |

A hole also listens. Otherwise a router that lets strangers in, which is the easiest kind, would have the machine itself refuse the earlier call, and be classed as closed. Nobody watches that listener: a caller is taken from it only when the roster or an envelope asks for that very place.
Punched connections end with a reset, so that the same two ports can meet again at once.

A volunteer searches for a router only when its own address is private, and a registry sees it at a public one. So no local network, trial or test can search the network around it, whatever its settings.

## What each route costs

Five volunteers in one process, each behind Linux's NAT in a namespace of its own, at 50 ms, 20 Mbit/s up and 0.5% loss. Each link was made 20 times. The answer was run once, so its differences are within the luck of lost packets. All four were exact.

| Dealer to host | The link is up, median | Slowest | An answer of 100 tokens |
|---|---|---|---|
| Dialled | 0.26 s | 0.27 s | 20.9 s |
| Dialled back | 0.33 s | 0.34 s | 20.4 s |
| Punched | 0.26 s | 0.27 s | 24.6 s |
| Forwarded | 0.76 s | 1.76 s | 20.6 s |

The forwarder copied 2.7 MB. A probe still costs a registry one handshake for an open volunteer, but four for a punchable one, and one at each try for a closed one.

In a whole network of 14 volunteers at 20 ms, of which 8 were punchable and 3 closed, all 15 answers were exact, with no retry, and each had a host behind a router. None needed a forwarder.
The UPnP library takes 12 MB, so only a volunteer that searches loads it. The reckoning of `--memory-mb` does not count that.

## A dealer's clock

A host used only to be dialled by its dealer, behind [a slot scheduler](a-dealers-clock.md). Now it may dial, and a dealer could refuse again and again to time each first packet. So the dial itself waits for an instant, as does all that a forwarder does, since it may be hosting too.
The roster lists numbers and not names, or the dealer's name server could time the look-up.

## A forwarder must not be able to frame anyone

To garble is only to break TLS, which is silence and no breach. That left two ways.

- Stalls with hosts of six groups make a dealer sit out. So no stall is reported over a forwarded link. The price is that a dealer that poses as closed can stall hidden hosts for nothing. It could already end any attempt by saying that it had been cancelled.
- When two dealers differ, both rest until the honest one goes to a judge, and it heard of that only from its host. A forwarder could have dropped that word. The registries now pass the proof on too.

## A dealer that never links

[N-check-19](../bugs/bug-n-check-19-a-lasting-cut.md) stayed open because a dealer dials only once it has its envelope. If its absence were a stall, a gateway could part any couple by withholding one, and be shown further committees.
Having both ends complain does not help, since the gateway can deliver the two envelopes a minute apart. So the host has the registries summon the dealer, which then links without an envelope. Only a link that still does not come is a stall, 8 s after the envelope.

A host used to note an absence only as it gave up. But the dealer gives up at the same moment, and the gateway may cancel the host first. It now notes both kinds halfway.

## Sleep

The steady clock may stand still in sleep, and after a change of address nothing tells a machine that its links are dead. It would have waited 15 s for each registry. It now dials again as soon as the wall clock jumps.
A host that woke also reported its partner and its dealers for stalling, which counted towards a dealer's sitting out. It no longer does.

## What is not known, or not done

- Only Linux's NAT and miniupnpd were tried: no router from a shop, no carrier's NAT, and no macOS or Windows.
- A router that lets in any port of an address that it has called, but resets other strangers, passes the probe. Two such machines cannot meet. They are parted as a stall. Each keeps its class while it meets others, and is closed for an hour after three partners in a row have failed.
- Two machines behind one router that does not loop back, of which one is open, fail in the same way.
- Nothing is punched over IPv6.
