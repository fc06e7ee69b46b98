"""Whether a link's line loses packets. No I/O.

TCP also sends a packet again when the peer, or a machine on the way, has only paused. The peer then
reports a duplicate. Datagrams would not help such a pair, and would cost it time that it is short
of (journal/bugs/bug-r-10-starved-pairs-turned-to-datagrams.md).
"""

import math

from blindpair.net.tcp import Sending

_MEMORY_S = 10.0
_LOSSY_FROM = 1.5  # losses remembered: two within seven seconds
LOSSY_FOR_S = 30.0


class Losses:
    def __init__(self, now_s: float) -> None:
        self.lossy_until_s = -math.inf
        self._unsettled = Sending()  # Reports of its duplicates may still be on their way.
        self._by_tcp, self._recent, self._counted_at_s = 0, 0.0, now_s

    def read(self, seen: Sending, now_s: float) -> None:
        """A retransmission is judged only once something later has been acknowledged."""
        if seen.acknowledged_bytes > self._unsettled.sent_bytes + 1:  # TCP counts its greeting.
            lost = max(self._by_tcp, self._unsettled.retransmitted - seen.duplicated)
            self.count(lost - self._by_tcp, now_s)
            self._unsettled, self._by_tcp = seen, lost

    def count(self, packets: int, now_s: float) -> None:
        if packets:
            kept = math.exp((self._counted_at_s - now_s) / _MEMORY_S)
            self._recent, self._counted_at_s = kept * self._recent + packets, now_s
            if self._recent > _LOSSY_FROM:
                self.presume(now_s)

    def presume(self, now_s: float) -> None:
        self.lossy_until_s = now_s + LOSSY_FOR_S
