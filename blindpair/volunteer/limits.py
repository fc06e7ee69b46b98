"""Keeps a volunteer within what its owner lends, by saying how long to rest. No I/O.

Seats alone would not: one request runs as fast as its partner and its dealers let it.
"""

from collections.abc import Callable

from blindpair.volunteer.channels import PARTNERS, Peer

_BYTES_PER_MBIT = 125_000 * 0.93  # the rest goes on headers, acknowledgements and rosters
_BURST_S = 0.25
_UPLOAD_BURST_S = 0.01  # for so long two chunks may leave together, at twice the rate
# Frames are small and urgent, so they wait only for a debt that preprocessing alone cannot run up.
_FRAMES_SLACK_S = 1.0
# Asking for the processor's time is a system call, at which the kernel may give our core away.
_METER_EVERY_S = 0.05
# No rest for the processor may pass for silence, whatever was computed since the last reading.
_LONGEST_PROCESSOR_REST_S = 1.0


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
        self._is_metered = cores < 1  # one process uses one core at most
        self._processor = Budget(cores, monotonic)
        self._download = Budget(download_mbit_s * _BYTES_PER_MBIT, monotonic)
        self.upload_bytes_per_s = upload_mbit_s * _BYTES_PER_MBIT
        self._upload = Budget(self.upload_bytes_per_s, monotonic, _UPLOAD_BURST_S)

    def note_sent(self, size_bytes: int) -> None:
        self._upload.spend(size_bytes)

    def rest_before_dealing(self) -> float:
        return max(self._processor_debt_s(), self._upload.debt_s())

    def rest_after_reading(self, peer: Peer, size_bytes: int) -> float:
        """A pause in reading slows a dealer, and our partner too, since frames go in lockstep."""
        self._download.spend(size_bytes)
        if peer is Peer.DEALER:
            return self._download.debt_s()
        if peer in PARTNERS:
            debt_s = max(self._upload.debt_s(), self._download.debt_s())
            return max(self._processor_debt_s(), debt_s - _FRAMES_SLACK_S)
        return 0.0

    def _processor_debt_s(self) -> float:
        now_s = self._monotonic()
        if self._is_metered and (over_s := now_s - self._metered_at_s) >= _METER_EVERY_S:
            before_s, self._used_s = self._used_s, self._processor_s()
            self._metered_at_s = now_s
            self._processor.spend(self._used_s - before_s, over_s)
            self._processor.forgive_beyond(_LONGEST_PROCESSOR_REST_S)
        return self._processor.debt_s()


_LONGEST_RUN_S = 0.02


class DealingShare:
    """Dealing earns as much processor time as everything else takes.

    So a light exchange waits for one chunk at most, and a heavy batch cannot starve the dealing.
    """

    def __init__(self) -> None:
        self._earned_s = 0.0
        self._ended_at_s = 0.0

    def rest_after(self, started_at_s: float, ended_at_s: float) -> float | None:
        """The times are of the processor, around one chunk. None means go straight on."""
        earned_s = min(self._earned_s + started_at_s - self._ended_at_s, _LONGEST_RUN_S)
        left_s = earned_s - (ended_at_s - started_at_s)
        self._earned_s, self._ended_at_s = max(left_s, 0.0), ended_at_s
        return None if left_s > 0 else -left_s
