"""Keeps a volunteer within what its owner lends, by saying how long to rest. No I/O.

Seats alone would not: one request runs as fast as its partner and its dealers let it.
"""

import math
from collections.abc import Callable

from blindpair.volunteer.channels import PARTNERS, Peer

_BYTES_PER_MBIT = 125_000 * 0.93  # the rest goes on headers, acknowledgements and rosters
FORWARDING_SHARE = 0.5
"""Of the upload. The rest is for our own work, or two accomplices could make us stall at it."""

_BURST_S = 0.25
_UPLOAD_BURST_S = 0.01  # for so long two chunks may leave together, at twice the rate
# Frames are small and urgent, so they wait only for a debt that preprocessing alone cannot run up.
_FRAMES_SLACK_S = 1.0
# Asking for the processor's time is a system call, at which the kernel may give our core away.
_METER_EVERY_S = 0.05
# No rest for the processor may pass for silence, whatever was computed since the last reading.
_LONGEST_PROCESSOR_REST_S = 1.0
DEALING_SHARE = 0.6  # of the upload, which frames cannot take from it
_LINKS_SHARE = 0.5  # of the processor, while we are in debt, for any one link but a partner's


class Budget:
    """So much a second. It may be overdrawn, and then says for how long."""

    def __init__(
        self, rate: float, monotonic: Callable[[], float], burst_s: float = _BURST_S
    ) -> None:
        self._rate, self._monotonic, self._burst_s = rate, monotonic, burst_s
        self._paid_at_s = monotonic()

    def spend(self, amount: float, over_s: float = 0.0) -> None:
        """`over_s` is how long the spending took. What that time earned counts towards it."""
        earliest_s = self._monotonic() - self._burst_s - over_s
        self._paid_at_s = max(self._paid_at_s, earliest_s) + amount / self._rate

    def forgive_beyond(self, debt_s: float) -> None:
        self._paid_at_s = min(self._paid_at_s, self._monotonic() + debt_s)

    def debt_s(self) -> float:
        return max(0.0, self._paid_at_s - self._monotonic())


class Throttle:
    def __init__(
        self,
        monotonic: Callable[[], float],
        processor_s: Callable[[], float],
        cores: float,
        download_mbit_s: float,
        upload_mbit_s: float,
    ) -> None:
        self._processor_s, self._used_s = processor_s, processor_s()
        self._monotonic, self._metered_at_s = monotonic, monotonic()
        self._is_metered = cores < math.inf
        self._processor = Budget(cores, monotonic)
        self._cores, self.download_bytes_per_s = cores, download_mbit_s * _BYTES_PER_MBIT
        self._download = Budget(self.download_bytes_per_s, monotonic)
        self._from_gateways = Budget(self.download_bytes_per_s, monotonic)
        self._resting_until_s: list[float] = []  # one for each link that rests for its bytes
        self.upload_bytes_per_s = upload_mbit_s * _BYTES_PER_MBIT
        self.sent_bytes = 0
        self._upload = Budget(self.upload_bytes_per_s, monotonic, _UPLOAD_BURST_S)
        self._dealing = Budget(DEALING_SHARE * self.upload_bytes_per_s, monotonic, _UPLOAD_BURST_S)

    def note_sent(self, size_bytes: int) -> None:
        self.sent_bytes += size_bytes
        self._upload.spend(size_bytes)

    def note_dealt(self, size_bytes: int) -> None:
        self._dealing.forgive_beyond(self._upload.debt_s())  # It may use what the frames leave.
        self.note_sent(size_bytes)
        self._dealing.spend(size_bytes)

    def rest_before_dealing(self) -> float:
        """A long prompt's frames run up seconds of debt, and a host would take that for a stall."""
        return max(self._processor_debt_s(), min(self._upload.debt_s(), self._dealing.debt_s()))

    def rest_after_reading(self, peer: Peer, size_bytes: int, took_s: float = 0.0) -> float:
        """A pause in reading slows a dealer, and our partner too, since frames go in lockstep.

        Each link rests for what it brought, and for the time that we took over it. Were it to rest
        for the debts of others, any of them could stall it until we accused an honest peer.
        """
        rest_s = self._rest_for_bytes(peer, size_bytes)
        if peer in PARTNERS:
            return max(rest_s, self._processor_debt_s(), self._upload.debt_s() - _FRAMES_SLACK_S)
        return max(rest_s, min(self._processor_debt_s(), took_s / (_LINKS_SHARE * self._cores)))

    def _rest_for_bytes(self, peer: Peer, size_bytes: int) -> float:
        """While we are in debt, the links that are busy share the line evenly."""
        self._download.spend(size_bytes)
        if peer is Peer.GATEWAY:  # it is heard at once, unless it floods us
            self._from_gateways.spend(size_bytes)
            debt_s = self._from_gateways.debt_s()
        else:
            debt_s = self._download.debt_s() - (0 if peer is Peer.DEALER else _FRAMES_SLACK_S)
        if debt_s <= 0:
            return 0.0
        now_s = self._monotonic()
        others = [until_s for until_s in self._resting_until_s if until_s > now_s]
        rest_s = min(debt_s, size_bytes * (1 + len(others)) / self.download_bytes_per_s)
        self._resting_until_s = [*others, now_s + rest_s]
        return rest_s

    def _processor_debt_s(self) -> float:
        now_s = self._monotonic()
        if self._is_metered and (over_s := now_s - self._metered_at_s) >= _METER_EVERY_S:
            before_s, self._used_s = self._used_s, self._processor_s()
            self._metered_at_s = now_s
            self._processor.spend(self._used_s - before_s, over_s)
            self._processor.forgive_beyond(_LONGEST_PROCESSOR_REST_S)
        return self._processor.debt_s()
