"""Values that their writer cannot take back for a while. Each begins with the time of its writing.

Only folds delete, so a key that could be written just once would stay for good. These are
used again instead, once every reader has had time to see them. `rights.py` enforces that.
"""

SLACK_S = 60  # by which a writer's clock may differ from a replica's
_DATE_BYTES = 4


def dated(now_s: float, content: bytes) -> bytes:
    return int(now_s).to_bytes(_DATE_BYTES) + content


def date_of(value: bytes) -> int:
    return int.from_bytes(value[:_DATE_BYTES])


def content_of(value: bytes) -> bytes:
    return value[_DATE_BYTES:]
