# S-8: TLS sessions were resumed, which ties a person's connections together

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** A client with TLS 1.2 resumed its session at our servers, by an id that it sends in the clear.

**Cause.** Only tickets were turned off. The new test also found that nginx, with `ssl_session_tickets off`, still sent tickets under TLS 1.3. It could not use them, but a client shows one on its next connection.

**Fix.** Our servers and `deploy/relay/nginx.conf` take only TLS 1.3, and send no ticket.

**Cost.** A client with only TLS 1.2 cannot connect. Every browser that the page supports has 1.3. nginx must be 1.19.4 or later.

**Test.** `tests/interop/test_no_resumption.py`, on both servers.

**The first script** can no longer connect with TLS 1.2, and ends in that error.
