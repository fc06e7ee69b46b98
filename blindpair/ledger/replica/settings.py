"""What one replica is told: where everyone is, and where it listens itself."""


def majority(seats: int) -> int:
    return seats // 2 + 1


def bad_disks_survived(seats: int) -> int:
    """A confirmed write is on a majority's disks, and one of those must be sound."""
    return majority(seats) - 1
