# F14: strangers exhausted a relay's memory and connections

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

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

**A second fix.** With long headers a connection still cost up to 0.7 MB, so one address could take some 3 GB. Behind nginx, four addresses that read slowly could take all of the relay's places for nginx's one address.

- A request's headers have at most 12 kB in all, counted together with those of the request before it.
- All requests and replies under way share 128 MB. Beyond that, the oldest exchange of the address that holds most is cut off. No address has a lower limit of its own, which would shut out those behind a phone network's.
- nginx takes a roster from the relay at once, and keeps it on disk for a slow reader. It allows a caller 128 such downloads, and counts an IPv6 /48 as one caller. No test covers the /48.

The last three tests of `bugs/federation/test_http_ports.py` show it, and `interop/test_nginx.py::test_slow_readers_behind_nginx_hold_none_of_the_relays_connections`.

**An independent review** found that this fix at first allowed only 32 headers of 512 bytes. A browser that opens a mirror's page brings the cookies of the group's other websites, and got status 400.
A header may again have 2 kB, and a request 48. See `net/test_http.py::test_a_browser_may_bring_the_cookies_of_a_groups_own_website`.
