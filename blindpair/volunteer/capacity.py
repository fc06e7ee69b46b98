"""How many requests at once a machine takes, from what its owner lends."""

from dataclasses import dataclass

from blindpair.base.errors import BadInput

USUAL_ANSWER_TOKENS = 300

_MOST_SPARE_SEATS = 24

# For a usual request on `tiny`, which takes 40 to 55 s (see journal/a-volunteers-overhead.md).
_REQUESTS_PER_CORE = 48
_TAPE_MBIT_S = 6.0  # 33 MB in 48 s
_FAST_TAPE_MBIT_S = 7.0  # in 38 s, as pairs on good lines take it (journal/a-dealers-line.md)
_FRAMES_MBIT_S = 0.5
_IDLE_MB = 100
_SEAT_MB = 12  # one request hosted, and one dealt for


@dataclass(frozen=True)
class Capacity:
    hosting: int
    dealing: int
    tokens: int = 0  # in all the answers that it hosts at once; 0 for no limit but the seats

    @property
    def usual_answers(self) -> int:
        """What the roster says of it, and what cover goes by."""
        return min(self.hosting, self.tokens // USUAL_ANSWER_TOKENS or self.hosting)


def seats_for(capacity: int) -> int:
    """More seats than are leased. The spare ones are for retries, and for leases in flight."""
    return capacity + min(capacity, _MOST_SPARE_SEATS)


def capacity_for(
    cores: float, memory_mb: int, download_mbit_s: float, upload_mbit_s: float
) -> Capacity:
    # One process uses one core. To lend more, an operator runs more volunteers.
    by_processor = min(cores, 1.0) * _REQUESTS_PER_CORE
    seats = (memory_mb - _IDLE_MB) / _SEAT_MB
    by_memory = max(seats / 2, seats - _MOST_SPARE_SEATS)
    by_download = download_mbit_s / (_TAPE_MBIT_S + _FRAMES_MBIT_S)
    hosting = int(min(by_processor, by_memory, by_download, upload_mbit_s / _FRAMES_MBIT_S))
    # A full line makes new requests' first tokens late. A small one keeps its last seat.
    by_upload = min(upload_mbit_s / _TAPE_MBIT_S, round(upload_mbit_s / _FAST_TAPE_MBIT_S))
    dealing = int(min(by_processor, by_memory, by_upload))
    if min(hosting, dealing) < 1:
        raise BadInput("these limits on cores, memory and bandwidth leave room for no request")
    return Capacity(hosting, dealing)
