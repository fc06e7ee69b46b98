"""Every launcher that a bookmark can name, by its path at a mirror.

A bookmark holds the hash of one launcher, and cannot be updated. So a release that changes the
launcher keeps the last release's in `launchers/`, for good. They are the same for every federation
and come with the program, so a mirror that is new, or has lost its disk, has them all.
"""

import hashlib
from functools import cache
from importlib import resources

from blindpair.protocol.launching import LAUNCHER_PREFIX

_PACKAGE = resources.files("blindpair")


def newest() -> bytes:
    """What web/ builds, with its blanks unfilled: the bookmark holds what goes in them."""
    return (_PACKAGE / "ops/launcher.html").read_bytes()


def path_of(launcher: bytes) -> str:
    """It only tells our own few files apart. The bookmark checks the whole hash."""
    return LAUNCHER_PREFIX + hashlib.sha256(launcher).hexdigest()[:6]


@cache
def launchers() -> dict[str, bytes]:
    kept = (_PACKAGE / "mirror/launchers").iterdir()
    earlier = [file.read_bytes() for file in kept if file.name.endswith(".html")]
    return {path_of(each): each for each in (*earlier, newest())}
