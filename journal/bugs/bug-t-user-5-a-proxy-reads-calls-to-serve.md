# T-user-5: with `http_proxy` set, calls to `serve` went to the proxy

**Status: partly fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A proxy read the whole question, from the asker's address.

**Cause.** HTTP libraries send even a call to 127.0.0.1 to the proxy, unless `no_proxy` names it. `serve` offered only such an address.

**Fix.** `serve` refuses to take a port if its own environment would send calls there to a proxy. `serve --socket` listens on a socket in the private folder instead. No proxy can be sent there, and no other user can listen there while `serve` is off.

**Test.** `test_serve_takes_no_port_whose_calls_would_go_to_a_proxy` and `test_serve_offers_a_socket_that_only_its_user_can_reach`, in `tests/client/test_shared_computer.py`.

**Cost.** Whoever has a proxy must add `127.0.0.1,localhost` to `no_proxy`, or use the socket.

**What remains.** Since 0.7.0 the socket is the default, so only whoever gives `--port` is open to this. Many programs can use no socket. `serve` cannot see a proxy that only the calling program is given, and cannot guard its port while it is not running.
