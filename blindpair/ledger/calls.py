"""What callers ask of the ledger, what it replies, and the blocks in which seats agree on calls.

A *request* that only reads can be answered by each seat from its own books. Any other is signed,
which makes it a *call*, and takes effect when a block that holds it is applied.

Any of these may come from a liar. So the decoders bound every length, and raise `PeerFault`.
"""

import enum
import os
from collections.abc import Callable, Collection
from typing import Annotated, Protocol, Self

from msgspec import Meta, field

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger.records import Transfer
from blindpair.protocol.amendments import Chain
from blindpair.protocol.config import Config
from blindpair.protocol.receipts import MOST_STAMPS, LedgerReceipt, Stamp, Voucher
from blindpair.protocol.roster import Certificate
from blindpair.protocol.tickets import Entry

NO_KEY = "/"  # Any role may read it. Its version is the ledger's revision.
ABSENT = 0  # The version of a key that does not exist.
ATTEMPT_ID_BYTES = 8  # Every stored value begins with the id of the write that left it.

CALL_TIMEOUT_S = 1.0
PATIENCE_S = 5.0  # Long enough for several rounds of the agreement, and for a link to be redialled.
CALL_LIFE_BLOCKS = 4096

MAX_KEY_BYTES = 256
MAX_BATCH_PARTS = 1024
MAX_DRAWS = MOST_STAMPS
MAX_PART_KEYS = 2048
MAX_PAGE_KEYS = 4096
MAX_BLOCK_CALLS = 256
MAX_REQUEST_BYTES = 5 << 20  # The largest value is a roster, of 4 MiB.
MAX_BLOCK_BYTES = 6 << 20
MAX_REPLY_BYTES = 64 << 20

Number = Annotated[int, Meta(ge=0, le=2**62)]  # a height, a revision or a version
Key = Annotated[str, Meta(min_length=1, max_length=MAX_KEY_BYTES, pattern=r"\A[\x00-\x7f]*\Z")]
_Place = Annotated[bytes, Meta(max_length=MAX_KEY_BYTES + 1)]  # in the order of keys
_IN_A_PART = Meta(max_length=MAX_PART_KEYS)


def payload(stored: bytes) -> bytes:
    return stored[ATTEMPT_ID_BYTES:]


class Part(Message):
    """One transaction of a batch. It writes only if the keys have those `versions` and `values`.

    Writing None deletes. Its `reads` are answered unless it has written.
    """

    versions: Annotated[dict[Key, Number], _IN_A_PART] = field(default_factory=dict)
    values: Annotated[dict[Key, bytes], _IN_A_PART] = field(default_factory=dict)
    reads: Annotated[list[Key], _IN_A_PART] = field(default_factory=list)
    writes: Annotated[dict[Key, bytes | None], _IN_A_PART] = field(default_factory=dict)


class Batch(Message, tag="batch"):
    """Its reply is `Outcomes`. All that it writes gets one version, the ledger's next revision."""

    parts: Annotated[list[Part], Meta(max_length=MAX_BATCH_PARTS)]

    @property
    def is_writing(self) -> bool:
        return any(part.writes for part in self.parts)


class Glance(Batch, tag="glance"):
    """A reading from the books as they stand. A quorum must answer, which shows that a write can
    follow, but only so many need agree that one of them is honest.

    Liars can make it stale, and it brings no receipts. So it serves only to prepare a write that
    compares what it has read.
    """


class Draw(Message):
    """A debit of the group's account, which is kept under `key` and so counts once."""

    key: Key
    transfer: Transfer
    is_sparing: bool = False  # Then a draw of several must leave the group as many as it takes.
    codes: Number | None = None  # the version of the codes by which its issuer knew the member
    voucher: Voucher | None = None  # that an earlier ledger confirmed it


class Draws(Message, tag="draws"):
    """The books check and debit each in turn (`books/draws.py`). Its reply is `Drawn`."""

    attempt: Annotated[bytes, Meta(min_length=ATTEMPT_ID_BYTES, max_length=ATTEMPT_ID_BYTES)]
    draws: Annotated[list[Draw], Meta(max_length=MAX_DRAWS)]


class Listing(Message, tag="listing"):
    """The keys from `first` up to `end`, without it. Its reply is a `Page`.

    Seats keep their history for different times, so in a block it must have no `revision`.
    """

    first: _Place
    end: _Place
    revision: Number = 0  # a recent one, or else now
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_KEYS)] = MAX_PAGE_KEYS
    least_version: Number = ABSENT
    is_count: bool = False  # The page then has no rows.


class Watch(Message, tag="watch"):
    """Has any of these changed since revision `after`? Its reply is `Watched`.

    A seat holds that back for a while if none has. It is only a hint to read them.
    """

    after: Number
    keys: Annotated[tuple[Key, ...], Meta(max_length=64)] = ()
    prefixes: Annotated[tuple[Key, ...], Meta(max_length=8)] = ()

    def covers(self, changed: Collection[str]) -> bool:
        return any(key in self.keys or key.startswith(self.prefixes) for key in changed)


class Proof(Message):
    """That a configuration is signed and, with a certificate of one of its rosters, in force."""

    chain: Chain
    certificate: Certificate | None


class Amend(Message, tag="amend"):
    """Its reply is `Versions`. Without a proof it only reads them."""

    proof: Proof | None = None


class WantCheckpoint(Message, tag="checkpoint"):
    """For a backup, or because seats have replied differently. Its reply is `Noted`."""


class Proved(Message):
    """A token's record, with an earlier ledger's receipt for it."""

    epoch: Count
    record: Annotated[bytes, Meta(max_length=8192)]
    receipt: LedgerReceipt


class Reenter(Message, tag="reenter"):
    """See `reentry.py`. Its reply is `Reentered`."""

    records: Annotated[list[Proved], Meta(max_length=MAX_BATCH_PARTS)]


Request = Batch | Glance | Draws | Listing | Watch | Amend | WantCheckpoint | Reenter


def needs_block(request: Request) -> bool:
    match request:
        case Batch():
            return request.is_writing
        case Amend():
            return request.proof is not None
    return isinstance(request, Draws | WantCheckpoint | Reenter)


class Row(Message):
    version: Number
    stored: bytes


class Outcome(Message):
    """Of one part. A repeated call is told what held the first time, and gets no `rows`."""

    holds: bool
    rows: Annotated[list[Row | None], _IN_A_PART] = field(default_factory=list)


class Outcomes(Message, tag="outcomes"):
    """`stamps` are of the tickets that a gateway wrote or read: see `protocol/receipts.py`."""

    parts: Annotated[list[Outcome], Meta(max_length=MAX_BATCH_PARTS)]
    stamps: Annotated[list[Stamp], Meta(max_length=MOST_STAMPS)] = field(default_factory=list)


class Verdict(enum.IntEnum):
    """Of one draw."""

    PAID = 0  # by this attempt
    PAID_BEFORE = 1
    NO_CREDIT = 2
    NO_CONSENT = 3
    EXPIRED = 4
    NO_ROOM = 5
    OLD_CODES = 6  # The member's code may have been revoked since.
    UNSOUND = 7

    @property
    def is_paid(self) -> bool:
        return self <= Verdict.PAID_BEFORE


class Drawn(Message, tag="drawn"):
    """There is a stamp for each draw that `is_paid`, in their order."""

    verdicts: Annotated[list[Verdict], Meta(max_length=MAX_DRAWS)]
    stamps: Annotated[list[Stamp], Meta(max_length=MOST_STAMPS)]


class Page(Message, tag="page"):
    """It may be empty although there is more, since a seat looks at only so many keys."""

    rows: Annotated[dict[Key, Row], Meta(max_length=MAX_PAGE_KEYS)]
    count: Number
    rest: _Place | None = None  # where the next page begins


class Watched(Message, tag="watched"):
    has_changed: bool


class Versions(Message, tag="versions"):
    """Of the configurations that the ledger knows."""

    in_force: Count
    latest: Count


class Reentered(Message, tag="reentered"):
    are_in: Annotated[list[bool], Meta(max_length=MAX_BATCH_PARTS)]


class Noted(Message, tag="noted"):
    pass


class Reason(enum.Enum):
    """Only after `EXPIRED` or `SHARE_USED` may the call have taken effect, or yet take it."""

    FULL = "the ledger is full"
    SHARE_USED = "this writer has used up its share of the ledger"
    NO_RIGHT = "the ledger does not allow that call"
    TOO_OLD = "the ledger does not have that revision"
    AGAIN = "the call must be signed and sent again"  # Its block had no time left for it.
    EXPIRED = "the call is too old for the ledger to know what became of it"


class Refusal(Message, tag="refusal"):
    reason: Reason
    detail: Annotated[str, Meta(max_length=200)] = ""

    def error(self) -> "Denied":
        return Full() if self.reason is Reason.FULL else Denied(self.reason, self.detail)


Stamped = Outcomes | Drawn
Reply = Outcomes | Drawn | Page | Watched | Versions | Noted | Reentered | Refusal


class Denied(Unavailable):
    """A `Refusal`, raised."""

    def __init__(self, reason: Reason, detail: str = "") -> None:
        super().__init__(f"{reason.value}: {detail}" if detail else reason.value)
        self.reason, self.detail = reason, detail


class Full(Denied):
    """The call has a write that `room.py` does not allow."""

    def __init__(self) -> None:
        super().__init__(Reason.FULL)


class Line(Protocol):
    """How a `Store` reaches the ledger."""

    name: str  # of the caller's certificate
    ledger: bytes  # the name of its first checkpoint, which every restore changes

    async def call(self, request: Request, timeout_s: float) -> tuple[Reply, bool]:
        """The reply, and whether the request may have been carried out more than once.

        A `Refusal` is raised, as its `error`. `timeout_s` is what one try should take. After
        `PATIENCE_S / CALL_TIMEOUT_S` times as long it raises `Unavailable`, except that a watch
        ends after `timeout_s`, with the reply that nothing has changed.
        """

    def receipt(self, entry: Entry) -> LedgerReceipt | None:
        """For an entry that a gateway has lately written, or read, through this line."""

    def voucher(self, work: bytes) -> Voucher | None:
        """For a stamp of a recent reply."""

    def clock_s(self) -> float:
        """A Unix time that the ledger would take as a charge's date, even if our clock is wrong."""

    async def close(self) -> None: ...


class Call(Message):
    """A signed request. It takes effect once at most, however many blocks hold it."""

    request: Annotated[bytes, Meta(max_length=MAX_REQUEST_BYTES)]
    after: Number  # a recent height; the call is good for `CALL_LIFE_BLOCKS` from there
    nonce: Annotated[bytes, Meta(min_length=16, max_length=16)]
    certificate: Annotated[bytes, Meta(max_length=4096)]
    signature: Annotated[bytes, Meta(max_length=128)] = b""  # of its name

    @classmethod
    def signed(
        cls,
        ledger: bytes,
        request: Request,
        after: int,
        certificate: bytes,
        sign: Callable[[bytes], bytes],
    ) -> Self:
        fields = encode(request), after, os.urandom(16), certificate
        return cls(*fields, sign(cls(*fields).name(ledger)))

    def name(self, ledger: bytes) -> bytes:
        """`ledger` is the hash of the first checkpoint, so no call outlives a restore."""
        after = self.after.to_bytes(8)
        return digest("ledger call", ledger, self.request, after, self.nonce, self.certificate)


class Seats(Message):
    """In the configuration's order. Their version follows its own, a step at a time."""

    version: Count
    members: Annotated[tuple[tuple[str, bytes], ...], Meta(max_length=64)]  # address, key

    @classmethod
    def of(cls, config: Config) -> Self:
        return cls(config.version, tuple((each.client, each.key) for each in config.replicas))


class Head(Message):
    """Where the books stand. The first checkpoint has height 0, and no block's name."""

    height: Number
    name: Annotated[bytes, Meta(max_length=32)]  # of the last block
    revision: Number
    seats: Seats  # that decide the next block


class Block(Message):
    height: Number
    previous: Annotated[bytes, Meta(max_length=32)]
    at_s: Count  # Unix time. Seats vote only for a block whose time is near their own.
    seats: Seats  # that decide the next block: the same as before, or `Books.due_seats`
    calls: Annotated[list[bytes], Meta(max_length=MAX_BLOCK_CALLS)]  # each an encoded `Call`
    is_light: bool = False  # It does few chores, since some seat's books are behind.


decode_request: Decoder[Request] = Decoder(Request)
decode_reply: Decoder[Reply] = Decoder(Reply)
decode_call: Decoder[Call] = Decoder(Call)
decode_head: Decoder[Head] = Decoder(Head)
_decode_block: Decoder[Block] = Decoder(Block)


def decode_block(body: bytes) -> Block:
    """Its calls are not looked at: the books pass over any that is unsound."""
    if len(body) > MAX_BLOCK_BYTES:
        raise PeerFault("the block is too large")
    return _decode_block(body)


def block_name(body: bytes) -> Bytes32:
    return digest("ledger block", body)
