"""An asker takes `Refused` to mean that her question has cost nothing, and may drop or reword it.

Whatever stops a try before it has its credit token cannot know that. So every refusal passes
through `told_truly`, which turns it into `Paused` if an earlier try may have been charged.
"""

import contextlib
from collections.abc import Callable, Hashable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client import settings
from blindpair.client.events import Paused, TooLong
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.vault import Vault

if TYPE_CHECKING:
    from blindpair.client.client import Client

_RETRY_S = 10


@contextlib.contextmanager
def as_refusal() -> Iterator[None]:
    """What an ask lacks before anything is sent costs nothing, and may come at any time."""
    try:
        yield
    except Unavailable as error:
        raise Refused(str(error), _RETRY_S) from None


@contextlib.contextmanager
def told_truly(is_paid: Callable[[], object]) -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        if isinstance(refusal, TooLong) or not is_paid():  # An offer is of another question.
            raise
        raise Paused(refusal.reason, refusal.retry_after_s) from None


def is_paid_by(client: "Client", sent: Hashable, seed: int | None) -> bool:
    """Whether an earlier try may have been charged, and waits to go on."""
    return bool(client.unanswered.paid(sent, seed) or client.keepsakes.paid(sent, seed))


def are_words_paid_by(client: "Client", prompt: str, seed: int | None) -> bool:
    """With that seed, whichever request came to them."""
    stores = client.unanswered, client.keepsakes
    return seed is not None and any(it.has_paid_for(prompt, seed) for it in stores)


def is_paid_in(folder: Path, sent: Hashable, seed: int | None) -> bool:
    """For a caller that can reach no agent, by what the last one has left."""
    with contextlib.suppress(OSError, BadInput), settings.open_home(folder) as (_, home):
        return bool(Keepsakes(Vault(home)).paid(sent, seed))
    return False
