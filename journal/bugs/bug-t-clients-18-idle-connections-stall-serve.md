# T-clients-18: another user stalled `serve` with idle connections

**Status: fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** With 1,050 silent connections, the owner had no reply in 45 s.

**Cause.** The user was checked only once a request had come, and each connection holds a file.

**Fix.** Whenever 256 connections are open, the next one has all those of other users cut off. One reading of the kernel's table does for all of them. Below that, they get their 403 as before.

**Test.** `test_another_users_idle_connections_do_not_stall_serve`, in `tests/client/test_shared_computer.py`.

**Cost.** None for the owner.

**Tried.** A first version counted connections that it had just cut off, and kept asyncio's backlog of 100. Its test took 50 s on a busy machine, and under 8 s with both mended.
