"""Keeps two commands from changing one folder at once."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.net.folder import try_lock


@contextlib.contextmanager
def alone_with(folder: Path) -> Iterator[None]:
    """It does not wait, since the other command may be suspended. The folder may be read-only."""
    with contextlib.ExitStack() as held:
        held.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
        if not try_lock(descriptor):
            raise BadInput(
                f"another command is changing {folder}, so nothing was done. Wait for it, or end it"
            )
        yield
