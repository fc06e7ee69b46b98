# N-pace-5: after a gateway's restart, newcomers took the seats of accepted requests

**Status: fixed.**

**Found by** the maintainers, with the simulator.

**Showed.** In seed 35 of the simulator, once [its excuses](bug-n-pace-3-any-fault-excused-every-failure.md) were gone. A gateway lost power for 2 s. Two retries then waited over 20 s for a seat, and one missed its deadline.

**Cause.** Newcomers and retries had both been waiting, and came in together. Retries have spare seats, but too few for all of them at once.

**Fix.** A gateway that is asked for a retry while it hears no pair, or lacks the ledger, keeps newcomers waiting for the next 4 s. Anyone can pose as a retry, but only at a gateway that cannot serve anyway.

An independent review found that at first it was enough to hear under half of the pairs. Then anyone, with no token, could keep newcomers from the rest for as long as that lasted.

**Tests.** `test_no_newcomer_takes_the_seat_of_a_retry...` and `test_nobody_keeps_newcomers_waiting...`, in `tests/gateway/test_surge.py`.

**Cost.** Newcomers start up to 4 s later after an outage. A standby that takes over a dead gateway's clients could serve all along, so there the spare seats are still all that retries have.
