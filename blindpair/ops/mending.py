"""A group's folder has several copies of the configuration, and the signatures that prove them.

So a copy that a bad sector or a flipped bit has changed can be told, and replaced.
"""

import contextlib
from pathlib import Path

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.net.folder import write_atomically
from blindpair.net.keeper import Keeper
from blindpair.net.member import read_config
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config


def mend_config(group: Path, genesis: Config) -> None:
    """The group's own copy. One that is later than all that the folder proves is left alone."""
    progress = Keeper(group, genesis).progress
    if _read_if_kin(path := group / CONFIG_FILE, progress.latest):
        return
    copies = (_read_if_kin(each, progress.latest) for each in group.glob(f"*/{CONFIG_FILE}"))
    sound = (progress.newest.config if progress.newest else genesis, *filter(None, copies))
    write_atomically(path, encode(max(sound, key=lambda each: each.version)))


def hand_config(role: Path, config: Config) -> None:
    """A role keeps its copy only if that is the group's, or follows from it."""
    kept = _read_if_kin(path := role / CONFIG_FILE, config)
    if not kept or kept.version < config.version:
        write_atomically(path, encode(config))


def _read_if_kin(path: Path, sound: Config) -> Config | None:
    """None unless the file is `sound`, an ancestor of it, or one that names it as an ancestor."""
    with contextlib.suppress(BlindpairError):
        config = read_config(path)
        pairs = zip(lineage(config), lineage(sound), strict=False)
        return config if all(ours == theirs for ours, theirs in pairs) else None
    return None
