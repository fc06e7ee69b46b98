"""What machines and registries say to each other. All of it goes over one link.

Heartbeats go up and updates come down at any time. A machine has one request under way at most.

Release 0.4.0 can read a `Join`, its `Ruling` and the first `Update`. That is how a machine on
either side of the upgrade gets the chain, and learns from it what to install.
"""

from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message
from blindpair.protocol.amendments import Chain
from blindpair.protocol.directory import MAX_EPOCHS
from blindpair.protocol.enrolment import Enrolment
from blindpair.protocol.launching import Endorsement
from blindpair.protocol.log import Word
from blindpair.protocol.notices import Attestation, Conviction, Notice
from blindpair.protocol.progress import Extent
from blindpair.protocol.roster import MAX_ROSTER_BYTES, UNLIMITED, Certificate, SignedRoster
from blindpair.protocol.routes import HOLES, Reach
from blindpair.protocol.veils import Unveiled

MAX_REQUEST_BYTES = 2**17
MAX_FILE_BYTES = 2**26
MAX_NOTICES_PER_REPLY = 64
MAX_SEALING_KEYS = 8  # that a machine holds at once. It has two at most, unless epochs are short.
MAX_WORDS_PER_REPLY = 128  # so many of the largest proofs fit in a frame
MAX_LOCATED = 1024
SUMMONS_S = 8.0  # a host waits about so long for the link of a dealer that it has summoned
FRAMES_PER_CHECK = 30  # what checking a notice against a large roster takes from a link's rate
KEEPALIVE_S = 5.0  # updates come at least this often, if only empty ones
LINK_SILENCE_S = 15.0
READ_WITHIN_S = 8.0  # A host that leaves a letter unread for longer is as good as silent.

_Port = Annotated[int, msgspec.Meta(ge=0, lt=2**16)]


class Join(Message, tag="join"):
    """The first message. Answered by a `Ruling`."""

    enrolment: Enrolment


class Rejoin(Join, tag="rejoin"):
    """As `Join`, from a volunteer that was `Replaced`. It is refused while the other is linked."""


class Replaced(Message, tag="replaced"):
    """The last message on a volunteer's link, once another has come with the same key.

    A volunteer closes its link before it makes the next. So one that reads this has a copy running.
    """


MOST_HOSTED = 1000


class Heartbeat(Message, tag="heartbeat"):
    draining: bool
    config_version: Count = 1  # the latest for which the machine has all that it needs
    hosted: Annotated[int, msgspec.Meta(ge=0, le=MOST_HOSTED)] = 0  # attempts that are paid for
    # Only in a link's first, in case the registry has lost all record of signing it.
    newest: Certificate | None = None
    # Only in a link's first, and when they change: the entry for the next listing, and every
    # sealing key that the machine holds. Only its keys may differ from the entry that it joined by.
    enrolment: Enrolment | None = None
    sealing_keys: Annotated[tuple[Bytes32, ...], msgspec.Meta(max_length=MAX_SEALING_KEYS)] = ()
    lent_gb: Count = UNLIMITED  # a volunteer's data cap


class Download(Message, tag="download"):
    """The only message on a link of its own. Answered by the file with this SHA-256, bare."""

    digest: Bytes32


class Newest(Message, tag="newest"):
    """As `Download`, for the newest signed roster. It is for a group that knows no living relay."""


class Ready(Message, tag="ready"):
    """From `status`. Answered by a `Ruling`, once the registry has next read the ledger."""


class Upholding(Message, tag="upholding"):
    """As `Download`, but from another registry, for this one's word on each verdict in force."""


class Offer(Message, tag="offer"):
    """From a service or a registry, on a link of its own. The registry asks for what it lacks, by
    `Newest` for the `Proofs` and by `Download`, and ends with an `Offer` of its own."""

    extent: Extent


class Follow(Message, tag="follow"):
    """Another registry's first message, in place of `Join`. It then gets updates, and may fetch."""


class Fetch(Message, tag="fetch"):
    """Answered by `Fetched`, once for each epoch."""

    epoch: Count


class FetchSince(Fetch, tag="fetch since"):
    """From the holder of an earlier listing. It may be answered by `Patched`."""

    listing_digest: Bytes32


class Report(Message, tag="report"):
    """Answered by a `Ruling`."""

    notice: Notice


class Read(Message, tag="read"):
    """That letter has reached a host, and so has all before it. Nothing answers this."""

    letter: Bytes64  # its name


class Second(Message, tag="second"):
    """A judge's own signature under a verdict that it holds, and that the registry would not take
    because its first judges have left. Answered by a `Ruling`, which accepts once two have."""

    conviction: Conviction
    judge: Attestation


class Listening(Message, tag="listening"):
    """A volunteer's, before its first heartbeat, and again whenever it should be probed anew."""

    port: _Port  # to try at the address that its link comes from, or 0
    changes: Count = 0


class CallFrom(Message, tag="call from"):
    """The registry cannot dial the volunteer, and asks for a `Punch` from one of its holes."""

    hole: Annotated[int, msgspec.Meta(ge=0, lt=HOLES)]


class Punch(Message, tag="punch"):
    """The only message on a link of its own, which shows the registry that hole's outside port."""


class PunchAt(Message, tag="punch at"):
    """The reply: the registry is dialling that hole from this port, and is to be dialled there."""

    port: _Port


class Found(Message, tag="found"):
    """What the registry will vote for, and the IPv4 address that it sees, if any."""

    reach: Reach
    host: Annotated[str, msgspec.Meta(pattern=r"\A[0-9.]{0,15}\Z")]


class Locate(Message, tag="locate"):
    """A volunteer asks for the addresses that an epoch's listing has veiled at these positions."""

    epoch: Count
    positions: Annotated[tuple[Count, ...], msgspec.Meta(max_length=MAX_LOCATED)]


class Located(Message, tag="located"):
    """The reply: those that the registry knows."""

    places: Annotated[tuple[Unveiled, ...], msgspec.Meta(max_length=MAX_LOCATED)]


class Summon(Message, tag="summon"):
    """From a host whose dealer's link has not come up. Answered by a `Ruling`."""

    dealer: Bytes32


class Summoned(Message, tag="summoned"):
    """To that dealer: link to this host, even if you have no envelope for it."""

    host: Bytes32


class Weight(Message, tag="weight"):
    """It follows an `Update` that shows a large listing, so that the machine gives the registry
    that it asks first the time to send so much. Otherwise all four would be sending it."""

    listing_bytes: Annotated[int, msgspec.Meta(ge=0, le=MAX_ROSTER_BYTES)]


class Fetched(Message, tag="fetched"):
    roster: SignedRoster | None


class Patched(Message, tag="patched"):
    patch: bytes


class Ruling(Message, tag="ruling"):
    objection: Annotated[str, msgspec.Meta(pattern=r"\A[ -~]{0,200}\Z")] = ""  # empty: accepted


class Update(Message, tag="update"):
    """What has changed since the last updates on this link."""

    certificates: Annotated[tuple[Certificate, ...], msgspec.Meta(max_length=MAX_EPOCHS)] = ()
    notices: Annotated[tuple[Notice, ...], msgspec.Meta(max_length=MAX_NOTICES_PER_REPLY)] = ()
    # Only to a mirror. They replace all that this registry sent before.
    endorsements: Annotated[tuple[Endorsement, ...], msgspec.Meta(max_length=MAX_EPOCHS)] = ()
    chain: Chain | None = None  # the latest amendment, so that the machine can prepare for it
    # Only to gateways, judges and registries: what is new in this registry's log, in its order.
    log: Annotated[tuple[Word, ...], msgspec.Meta(max_length=MAX_WORDS_PER_REPLY)] | None = None
    is_log_whole: bool | None = None  # it has now told all of it, and every lasting notice


Request = (
    Join
    | Rejoin
    | Download
    | Newest
    | Ready
    | Upholding
    | Offer
    | Follow
    | Heartbeat
    | Fetch
    | FetchSince
    | Report
    | Read
    | Second
    | Listening
    | Punch
    | Locate
    | Summon
)
Prompt = CallFrom | Found | Summoned  # These come unasked, to a volunteer that is `Listening`.
Reply = Ruling | Fetched | Patched | Located | Replaced | Update | Weight | Prompt

decode_request: Decoder[Request] = Decoder(Request)
decode_reply: Decoder[Reply] = Decoder(Reply)
decode_punch_at: Decoder[PunchAt] = Decoder(PunchAt)
