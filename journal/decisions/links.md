# Links between machines

**Status: holds in part.** See [what a volunteer spends outside the engine](a-volunteers-overhead.md).

**The problem.** One answer moves 36 MB of tape to each host, and about 4,000 small frames between the two.
Both ends must be known by their roster keys, and the roster changes every few minutes.

## Receiving

The first version used asyncio's streams. Two processes on loopback, on uvloop, two runs each; processor time
of one end. The machine was shared with other work.

| | asyncio's streams | One reused buffer that TLS decrypts into |
|---|---|---|
| Receiving 1 MB | 2,440 to 2,580 µs | 620 to 840 µs |
| Sending 1 MB | 670 to 760 µs | 620 to 680 µs |
| An exchange of 200 bytes each way | 44 to 46 µs | 32 to 33 µs |
| An exchange of 64 kB each way | 208 to 218 µs | 90 µs |
| One link's throughput | 0.4 GB/s | 1.2 to 1.6 GB/s |

With streams, receiving the tape would have added 90 ms to a host's 280 ms an answer. We had guessed that the
small frames would be the cost, and they were not. Raising the streams' limit to 1 MB only reached 1,760 µs.
The buffer costs 90 lines (`net/stream.py`), and also makes a receive safe to cancel. It has since been
[replaced](a-volunteers-overhead.md), because it kept 3 MB for each link.

A handshake costs the caller 3.4 to 3.7 ms, a hundred times an exchange. That figure brought the registries down: see
[the registries at scale](registries-at-scale.md).

## Pinning

The `ssl` module has no callback to verify a certificate, and a server that asks for one rejects any it cannot chain.

- Load every peer's certificate as trusted: 2,500 of them, again with every roster, and a newcomer could not
  even reach a registry to enrol. Not built.
- Authenticate the caller inside the link, by a signature: a handshake of our own to audit. Not built.
- **Chosen:** sign every certificate with one authority whose private key is public. The chain then always
  verifies and says nothing. TLS proves that the peer holds the key in its certificate, and we compare that key with
  the roster. Session tickets are off, so that every link has that proof.

## Two traps

- On uvloop, `connect_accepted_socket` with TLS did not return our protocol object, as asyncio's does. The tests ran
  on asyncio's loop and passed. Now two of them run on uvloop as well.
- In Python 3.11, a `TaskGroup` whose child fails just as its parent is cancelled raises the failure and drops the
  cancellation. The follower took that for a broken link and dialled again, so it never stopped, and a test hung.
