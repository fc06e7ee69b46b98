"""What a server and the core's process say to each other. Both are one operator's.

A server does the checks that need no state, so that they can be spread over several processes.
It numbers its own polls and links.
"""

from collections.abc import Callable, Sequence

from blindpair.base.codec import Bytes32, Count, Message, encode
from blindpair.mpc.transcript import Transcript
from blindpair.protocol.dispatch import (
    Adopted,
    AdvertisedCapacity,
    Counted,
    Ended,
    FromVolunteer,
    Tell,
    Tokens,
)
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import GatewayStatus, Poll

# Against a link's limit. With these, no mix of messages takes much over a tenth of a core.
_MESSAGE_FRAMES = 1.0
_SIGNATURE_FRAMES = 4.0
_TOKEN_FRAMES = 1 / 32
_NOTICE_FRAMES = 32.0  # dear, since the core itself checks it, and an honest host sends few


class Delivery(Message, tag="delivery"):
    """A host's `Tokens`, as the core needs them. Only a dispute looks inside `encoded`."""

    manifest: Bytes32
    index: Count
    sealed: bytes
    fingerprints: bytes | None  # of each token's round hashes; None unless the host signed those
    encoded: bytes


Report = AdvertisedCapacity | Delivery | Ended | Tell | Counted | Adopted


def verified(volunteer: bytes, message: FromVolunteer) -> Report:
    if not isinstance(message, Tokens):
        return message
    prints = None
    if isinstance(message.transcript, Transcript) and (proof := message.as_proof()).is_from(
        volunteer
    ):
        prints = proof.fingerprints()
    return Delivery(message.manifest, message.index, message.sealed, prints, encode(message))


def cost_in_frames(said: Sequence[FromVolunteer], reports: Sequence[Report]) -> float:
    """Of verifying a bundle. An honest one has a single signature, which is checked once."""
    cost, last_good = len(said) * _MESSAGE_FRAMES, None
    for message, report in zip(said, reports, strict=True):
        if isinstance(message, Tokens) and isinstance(report, Delivery):
            good = None if report.fingerprints is None else message.signature
            if good is None or good != last_good:
                cost += _SIGNATURE_FRAMES
            cost += len(message.sealed) // SEALED_TOKEN_BYTES * _TOKEN_FRAMES
            last_good = good
        elif isinstance(message, Tell) or (isinstance(message, Adopted) and message.payment):
            cost += _NOTICE_FRAMES
    return cost


class Ping(Message, tag="ping"):
    """It waits its turn, so its `Pong` shows how far behind the core is."""


class Polled(Message, tag="polled"):
    """A poll that `holder` signed for this gateway. Answered with `Answer`."""

    number: int
    holder: Bytes32
    poll: Poll


class Dialled(Message, tag="dialled"):
    """A machine has opened a link. Answered with `Admit` or `Dismiss`."""

    link: int
    peer: Bytes32


class Linked(Message, tag="linked"):
    link: int
    volunteer: Bytes32


class Heard(Message, tag="heard"):
    link: int
    reports: list[Report]


class Unlinked(Message, tag="unlinked"):
    link: int


class Pong(Message, tag="pong"):
    status: GatewayStatus
    secrets: tuple[Bytes32, ...] = ()  # all that open polls from now on


class Behind(Message, tag="behind"):
    """For a batch that the core has taken too late to answer. It is at work, and not frozen."""


class Answer(Message, tag="answer"):
    number: int
    reply: bytes  # encoded


class Admit(Message, tag="admit"):
    link: int


class Post(Message, tag="post"):
    link: int
    frame: bytes


class Dismiss(Message, tag="dismiss"):
    link: int


ToCore = Ping | Polled | Dialled | Linked | Heard | Unlinked
TellCore = Callable[[ToCore], None]
ToServer = Pong | Behind | Answer | Admit | Post | Dismiss
