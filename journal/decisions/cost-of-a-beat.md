# What a beat costs, and how HTTP is served

**Status: holds in part.** See [smaller polls, with the input sent ahead in fragments](fragments.md), and [cheaper polls, fewer blocks, and a door that follows spare time](cheaper-polls.md).

**The problem.** Every open client beats, so at the peak gateways and relays handle tens of thousands of
Oblivious HTTP requests a second. The same ports face anyone, so every wait must be bounded too.

**Measured** as processor time on one core, with a 4,352-byte request and a 1,024-byte response, three runs
each. The servers ran on uvloop, over loopback without TLS, with 40 connections and 20,000 requests a run.

| | Microseconds |
|---|---|
| The X25519 exchange alone: the floor for any gateway | 36 |
| Opening a request with `pyhpke`, that exchange included | 84 to 85 |
| All of a gateway's OHTTP and Binary HTTP work | 104 to 107 |
| Serving HTTP with an empty handler | 47 to 53 |
| A server that does both | 213 to 214 |
| Our relay | 178 to 182 |
| A client: sealing, and then calling | 122 to 124, and 96 to 148 |

So one gateway process can open at most about 4,700 beats a second before it does anything with them, and
one relay passes about 5,500. The parts add up to about 155, yet the whole is 214, probably
because each half pushes the other out of the cache. That was not confirmed.

**Choices.**

- `pyhpke` stays. A key schedule written by hand for our one suite could save at most the 48 above the
  floor, under a quarter of a beat, and would be cryptography of our own to audit. It was not built. Fewer
  beats, or more gateway processes, gain more. ([Later it was](a-gateway-of-many-cores.md#a-cheaper-beat).)
- aiohttp's low-level server, without its router and middleware. A handler gets a path, a body and a
  credential, so no role can log or forward an address by mistake.
- aiohttp bounds neither a slow body nor a slow reader. Rather than a timer for each step of each request,
  a connection has one deadline that moves as it makes progress, and a sweep aborts those that are late.
- aiohttp's error log quotes the peer's address and the bytes that it sent, and by default it inflates
  compressed bodies. Both are off, and tests hold them so.
- The relay bounds waiting requests for each gateway, not in total. With one shared bound, a single frozen
  gateway would fill it within its 5 s time limit, and cut off the healthy ones.

**A wrong guess about nginx.** The first configuration hid `Set-Cookie` in the `server` block and other
headers in the `location` block. nginx does not merge such lists, so a gateway could have set a cookie on a
client. The check that both relays share found it.
