"""An issuer works from memory, so that a full disk stops no sale. It saves again later."""

from pathlib import Path

from blindpair.net.folder import write_atomically
from blindpair.net.logs import Event, log


class NotSaved(Event):
    """The disk is full, or takes no writes."""

    what: str


def is_saved(path: Path, data: bytes) -> bool:
    try:
        path.parent.mkdir(mode=0o700, exist_ok=True)
        write_atomically(path, data)
    except OSError:
        log(NotSaved(path.parent.name))
        return False
    return True
