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
