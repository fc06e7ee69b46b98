# An internet of namespaces

**Status: holds.**

The target for homes has packet loss and NAT. [The local network](local-network.md) puts a TCP forwarder before each port, which can delay bytes and ration them. But it cannot lose a packet, since TCP ends at it, and there is nothing in it to punch through.

## The options

| | Why not, or why |
|---|---|
| The forwarder stalls now and then, as a loss would | It would measure our guess about TCP: tail loss probes, timeouts and the window after a loss are the very things in question |
| netem | The kernels that we had were built without it |
| Named namespaces, by `ip netns` | They outlive a launcher that is killed |
| **Nameless namespaces, nftables, tbf, and a delay line on a TUN device** | Chosen. The kernel removes each with its last user, and the delay lines end with their maker's pipe |

The delay line is 80 lines of C, since it carries every packet. Each home has its own, so they spread over the cores.

## What had to be right

- **A home has two namespaces, even with its ports forwarded.** A queue on the machine's own device would hold TCP back before it filled, which a router's queue does not.
- **Homes use CUBIC.** Our kernel's default was BBR, which shrugs off random loss and would have flattered every result. Windows, macOS and most Linux distributions use CUBIC.
- **A router drops a stranger's packet before it remembers it.** Otherwise the first SYN of a punch takes the port that the other side is about to use.
- **127.0.0.1 in a home is the backbone's.** A local network's configuration names loopback, and the user's shell must reach it. So the forwarders listen both inside and outside, and a folder can be started with homes or without.
- **No forwarder stands between a home and a server.** We first meant to keep it there, with a transparent socket to pass on the caller's address. But a registry finds a machine's class by really punching with it. So the backbone rewrites the port, and does that path's cuts and counts.
- **Nobody asks for a neighbour.** All namespaces share one table, of 1,024 by default, which 256 homes would fill.

## What it costs, and leaves out

It needs root, so delay and a slow uplink alone still use the forwarders. Bytes between homes are whole packets, with headers, acknowledgements and duplicates, so they are not comparable with the forwarders' counts.
Only what a home sends is delayed, rationed and lost: downloads have no limit, and a server is half as far as another home. Losses are independent, where Wi-Fi's come in bursts. No router maps ports on request, or forgets an idle connection.
The audit's capture misses the homes' connections. It reads only the clients' HTTP from there, and has the volunteers' traffic from inside TLS.
