"""How many requests at once a machine takes, from what its owner lends."""

from dataclasses import dataclass

from blindpair.base.errors import BadInput

USUAL_ANSWER_TOKENS = 300

_MOST_SPARE_SEATS = 24

# For a usual request on `tiny`. A full machine slows its requests, so these are the rates at which
# they still end well within the deadline (journal/the-target-again.md).
_REQUESTS_PER_CORE = 48
_PREPROCESSING_MBIT_S = 1.0  # 8.2 MB in 65 s
_FRAMES_MBIT_S = 0.4  # 3.1 MB each way
_IDLE_MB = 100
_SEAT_MB = 20  # one request hosted, one dealt for, and the record of one that has ended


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
    """More seats than are advertised. The spare ones are for retries, and for adverts in flight."""
    return capacity + min(capacity, _MOST_SPARE_SEATS)


def capacity_for(
    cores: float, memory_mb: int, download_mbit_s: float, upload_mbit_s: float
) -> Capacity:
    # One process uses one core. To lend more, an operator runs more volunteers.
    by_processor = min(cores, 1.0) * _REQUESTS_PER_CORE
    seats = (memory_mb - _IDLE_MB) / _SEAT_MB
    by_memory = max(seats / 2, seats - _MOST_SPARE_SEATS)
    # Each seat receives one request's preprocessing and frames, and sends as much.
    by_line = min(download_mbit_s, upload_mbit_s) / (_PREPROCESSING_MBIT_S + _FRAMES_MBIT_S)
    count = int(min(by_processor, by_memory, by_line))
    if count < 1:
        raise BadInput("these limits on cores, memory and bandwidth leave room for no request")
    return Capacity(count, count)
