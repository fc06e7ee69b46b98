"""A line of the outside check's record."""

import json
import sys

from blindpair_lab import clock


def note(kind: str, **fields: object) -> None:
    sys.stdout.write(json.dumps({"is": kind, "at": clock.unix_s(), **fields}) + "\n")
    sys.stdout.flush()
