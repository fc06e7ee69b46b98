# F4: one stranger shut a registry's door

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e.

**How it showed.** A caller asked for files and hung up. Within 84 s it held all of a registry's links, and no machine could join or come back.
We also found that one member could take all sixteen places for downloads, by asking and never reading.

**Cause.** Requests for a file, or for the newest roster, queued without bound in one queue, and each kept its link until its turn.

**Fix.** Each caller has a queue of its own, of at most 16, and only the first of each waits for the shared one. A caller is a member's key, or a stranger's address, or its IPv6 /48.
One group takes at most four of the sixteen places. Nobody waits for over 30 s: whoever is turned away asks again.
The door of every port for links now counts an IPv6 /48 as one address too.

**Tests.** In `tests/bugs/federation/test_registry_port.py`: `test_a_stranger_that_asks_for_files_and_hangs_up_leaves_nothing_behind`,
`test_a_stranger_that_asks_without_end_delays_no_other_address` and `test_a_member_that_never_reads_its_files_keeps_nobody_from_theirs`.

**Cost.** Strangers behind one address download one at a time.

**An independent review** read the last fix for a way round it, and for an honest party that it refuses. It found neither.
