# R-10: starved pairs turned to datagrams for good

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** By reading, and then on 16 real volunteers, 20 ms apart through a tunnel that lost nothing. The tunnel was stopped about once a second, for 30 ms on average. Within 15 s all 16 sent their frames as datagrams. Of TCP's 103 retransmissions, the peers had reported 99 as duplicates.
A pair on datagrams sends three times the packets, and seals each in Python. That cost volunteers 14% more of the processor.

**The cause.** Every retransmission counted as a loss. TCP sends its last packet again after about two round trips of silence, and a virtual machine that loses its core is that silent. Nothing ever turned a pair back.

**The fix** is in `net/losses.py`.

- A retransmission is no loss if the peer reports it as a duplicate (RFC 2883). It is judged only once something later has been acknowledged, so that the report has come, however long the pause was.
- Frames go as datagrams only until 30 s after the last losses. A frame that its spare piece repaired counts as one. Probes go on, so the way back is open at once.

Each end decides for what it sends, and no message changed.

**What it costs.** Datagrams start one tick later, 0.25 s. A line that is lossy in one direction only shows its sender no repairs, so that end waits out two retransmissions in every 30 s. A peer that reports no duplicates is judged as before.

A peer's kernel may also answer two duplicates that come together with one report. On crowded cores that happened in 6 of about 900 pauses of two retransmissions, and hung our first test, which waited for both. The other one then counts as a loss, and two such within seven seconds cost a pair 30 s on datagrams.

**At the peak,** with 2,522 volunteers on virtual machines, no pair was on datagrams at the end. TCP had retransmitted about 700 times on each machine, and 80 to 88% of those were reported as duplicates. Nobody had counted them before the fix.

**Tests.** `tests/net/test_losses.py`; in `tests/net/test_tcp.py`, a real pause; in `tests/volunteer/test_lossy_lines.py`, a pair that only pauses, and one that returns to its link.
