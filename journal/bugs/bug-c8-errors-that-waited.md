# C8: `serve` and `ask` sat on errors

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**Showed.** `serve` on a port in use said nothing for 150 s. `ask -` with a wallet that could not be written said nothing for 100 s.

**Cause.** `serve` waited for its standing session to end before it raised. The polling process closed only a copy of its socket.

**Fix.** `serve` takes its port first, and hangs up when it leaves for any reason. The polling process ends every question with a `Result`, after a fault of the disk or a bug too.

**Tests.** `tests/bugs/clients/test_hangs.py`.

**Cost.** A relay sees when `serve` stops on an error, as it does when `serve` is stopped by hand.

**An independent review** read `serve` and the polling process for an error that still waits, and found none.
