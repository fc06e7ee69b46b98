"""What the members of a committee say to each other. Whoever dials sends `Hello` first."""

from collections.abc import Iterable

from blindpair.base.codec import Bytes32, Count, Decoder, Message
from blindpair.model.forms import AnyModel, Imported
from blindpair.mpc.dealer import Chunk, SignedDigest

MAX_CHUNK_BYTES = 8 * 2**20  # a chunk holds at least one row, and a row of `small` is over 6 MB
MAX_IMPORTED_CHUNK_BYTES = 16 * 2**20  # A row that samples among 65,535 tokens has 16 MB.

SILENCE_S = 3.0
"""A peer that says nothing for this long is taken for frozen or cut off."""


class Hello(Message):
    """The caller is the host A of our pair, or else one of our dealers."""

    is_partner: bool
    is_calling_back: bool = False  # it cannot be dialled, and is our host B or a host that we feed
    beyond: Bytes32 | None = None  # to a forwarder: the machine that the call is really for


class Ping(Message, tag="ping"):
    """Both ends send these. A partner also answers, which measures the round trip."""

    sent_at_ms: Count


class Pong(Message, tag="pong"):
    sent_at_ms: Count


class Frame(Message, tag="frame"):
    """One exchange of the engine, for all of the pair's requests.

    One that has only words goes in no message: see `BARE` in mpc/host.py.
    """

    data: bytes


class Ready(Message, tag="ready"):
    """Dealer to host. Either may get its envelope first, so the host answers with a `Want`."""

    manifest: Bytes32


class Want(Message, tag="want"):
    """Host to dealer: send the chunks whose index is below `limit`."""

    manifest: Bytes32
    limit: Count


class Preprocessing(Message, tag="preprocessing"):
    manifest: Bytes32
    chunk: Chunk


class Stop(Message, tag="stop"):
    """The request is over here. A dealer says so too, or its host would take it to have stalled."""

    manifest: Bytes32
    is_finished: bool


class Contradiction(Message, tag="contradiction"):
    """Host to dealer: you and the other dealer signed different chunks. Take it to the judge."""

    manifest: Bytes32
    signed_digests: tuple[SignedDigest, SignedDigest]  # by side


FromPartner = Ping | Pong | Frame
FromDealer = Ping | Ready | Preprocessing | Stop
FromHost = Ping | Want | Stop | Contradiction

decode_hello: Decoder[Hello] = Decoder(Hello)
decode_from_partner: Decoder[FromPartner] = Decoder(FromPartner)
decode_from_dealer: Decoder[FromDealer] = Decoder(FromDealer)
decode_from_host: Decoder[FromHost] = Decoder(FromHost)


def most_chunk_bytes(models: Iterable[AnyModel]) -> int:
    has_imported = any(isinstance(each, Imported) for each in models)
    return MAX_IMPORTED_CHUNK_BYTES if has_imported else MAX_CHUNK_BYTES
