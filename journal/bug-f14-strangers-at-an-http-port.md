# F14: strangers exhausted a relay's memory and connections

**How it showed.** 2,000 callers that asked for the roster and never read cost a relay over 1,000 MB. One address could take all 32,768 connections.
We also found that a caller which never began its TLS handshake cost 256 kB, and counted against no limit.

**Cause.** Each caller got a roster encoded anew, which its transport copied whole. Connections were counted only in total, and only after the handshake.

**Fix,** for every role's HTTP port.

- A relay encodes each roster once. Any large reply is written in pieces of 16 kB, as the caller takes them.
- Connections count from the moment that they are accepted. One address, or one IPv6 /48, may hold 4,096.
- When the port is full, a newcomer takes the place of the oldest connection of the address that has most.
- Behind nginx the relay sees one address, so nginx allows each caller 1,024 requests at once.

A TLS caller that never reads a 500 kB reply now costs 142 kB, and it cost 1,452 kB. So one address can still take 600 MB, and eight can take 4.7 GB.

**Tests.** `bugs/federation/test_http_ports.py`, and two in `net/test_http.py`.

**Cost.** A download of 500 kB over TLS takes 2.6 ms of processor time, both ends together, and it took 1.3 ms.

**An independent review** found two holes, and closed them (two tests in `net/test_http.py`).

- A caller could send 32 requests with long headers behind one whose reply it never read. That cost 5.7 MB for each connection, or 23 GB for one address. A caller with two requests waiting is now dropped.
- The new accept loop spun on a whole core when no descriptor was free. It now pauses.

**Still open.** With long headers a connection cost up to 0.7 MB afterwards, so one address can take some 3 GB. `test_one_address_cannot_take_a_small_servers_memory` is an expected failure.
A lower limit for an address would shut out those behind a phone network's. The cure is one budget of bytes for each address, which aiohttp's parser does not report.
Behind nginx, by reading, all callers share one address's 4,096 places, and nginx counts each IPv6 address by itself.
