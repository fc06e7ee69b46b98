"""A community inference network where nobody can link who asked to what was asked.

import blindpair

with blindpair.connect("me") as network:  # the folder that `blindpair sign-in` made
    print(network.ask("May my landlord change the locks?"))
"""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from blindpair.client.library import (
        BadInput,
        BlindpairError,
        Connection,
        Paused,
        Refused,
        TooLong,
        connect,
        stop,
    )

__all__ = [
    "BadInput",
    "BlindpairError",
    "Connection",
    "Paused",
    "Refused",
    "TooLong",
    "connect",
    "stop",
]


def __getattr__(name: str) -> object:
    """Every node imports this package, and none of them should load the client with it."""
    if name not in __all__:
        raise AttributeError(name)
    from blindpair.client import library

    return getattr(library, name)
