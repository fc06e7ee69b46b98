"""Polls: all that a client and a gateway say to each other (docs/protocol/polls.md).

The client owns its request, and a gateway knows only attempts. A poll says what the client wants
now, and its reply can be read with that poll alone, so either may be lost, repeated or overtaken.
Whatever they hold, they are padded to the configuration's sizes.
"""

import enum
import functools
import math
import re
from dataclasses import dataclass
from http import HTTPStatus
from typing import Annotated

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.job import Job
from blindpair.protocol import bhttp, ohttp
from blindpair.protocol.assignment import Committee
from blindpair.protocol.bhttp import Fields
from blindpair.protocol.changes import PackedChanges
from blindpair.protocol.config import PROTOCOLS, Rules
from blindpair.protocol.dispatch import Adopt, TagMismatch
from blindpair.protocol.envelopes import (
    MAX_SEALED_INPUT_BYTES,
    SEALED_TOKEN_BYTES,
    Manifest,
    Nonce,
    Question,
)
from blindpair.protocol.evidence import Expose
from blindpair.protocol.privacy_pass import Token
from blindpair.protocol.roster import Certificate, Roster, RosterVersion
from blindpair.protocol.tickets import Length, Mark, NotNow, Number, Ticket

VERSION = max(PROTOCOLS)
POLL_PATH = f"/poll/{VERSION}"
TOKENS_PER_REPLY = 75
BOOKING_BYTES = 8
NAME_BYTES = 8
MAX_NEWS_BYTES = 800  # of a roster's later version, in a reply

# The most that a poll takes beside its bytes of the sealed input, with its encapsulation.
AROUND_FRAGMENT_BYTES = 544  # the token too
AROUND_EARLY_FRAGMENT_BYTES = 888  # and also a fetch and an ask
AROUND_REST_BYTES = 1248
_AROUND_REPLY_BYTES = 96

_Name = Annotated[bytes, msgspec.Meta(min_length=NAME_BYTES, max_length=NAME_BYTES)]
_Booking = Annotated[bytes, msgspec.Meta(min_length=BOOKING_BYTES, max_length=BOOKING_BYTES)]


class Fetch(Message):
    """Send this attempt's output from `index` on. Indices count from the attempt's start."""

    manifest: Bytes32
    index: Count


class Claim(Message):
    """Beside a `Fetch` and an `Ask`: if you lack that attempt, adopt it from its committee."""

    manifest: Manifest
    input_hash: Bytes32  # of the sealed input, which the hosts hand over
    number: Number  # of its ticket
    length: Length  # likewise
    turn: Count  # how often the client has changed gateway since it sealed the attempt
    signature: Bytes64  # as in an `Adopt`

    @classmethod
    def signed(
        cls, holder: Signer, gateway: bytes, question: Question, ticket: Ticket, turn: int
    ) -> "Claim":
        manifest, input_hash = question.manifest, cls.hash_of(question.sealed_input)
        signature = Adopt.sign(holder, gateway, manifest.id(), turn)
        return cls(manifest, input_hash, ticket.number, ticket.length, turn, signature)

    @staticmethod
    def hash_of(sealed_input: bytes) -> bytes:
        return digest("sealed input", sealed_input)


class Acceptance(Message):
    """A gateway's signed word that it has admitted a holder's question. Any other honours it.

    It need not expire: once a token is charged, its next seven tickets go first at any time.
    """

    gateway: Bytes32
    signature: Bytes64

    @classmethod
    def signed(cls, gateway: Signer, holder: bytes) -> "Acceptance":
        return cls(gateway.public, gateway.sign("acceptance", holder))

    def is_for(self, holder: bytes) -> bool:
        return is_signed(self.gateway, self.signature, "acceptance", holder)


class Ask(Message, tag="ask"):
    """Book this committee's seats for an attempt.

    Beside a `Fetch` it names the fallback, and is answered only if the client should move.
    """

    epoch: Count
    roster_version: Count
    committee: Committee
    answer_length: Count  # of this attempt, which ends with its part of the answer
    left_s: Count  # until that part's deadline, or all of it until the part is accepted
    number: Count  # of the ticket that it would use
    input_length: Count  # the padded prompt and the answer so far, as its fragments show

    @property
    def job(self) -> Job:
        return Job(self.input_length, self.answer_length)

    model: Bytes32 | None = None  # so that a gateway that lacks it can refuse in time
    acceptance: Acceptance | None = None  # with which ticket 0 goes first, as a retry does
    token: Token | None = None  # needless, if a fragment has brought it


class Submit(Message, tag="submit"):
    """An attempt. Its ticket names the manifest's committee, and at least the manifest's length."""

    token: Token
    ticket: Ticket
    question: Question
    left_s: Count
    booking: _Booking  # the offer's
    have: Count | None = None  # Until it is saved, fetch the holder's last attempt from here.


class Fragment(Message):
    """Bytes of the sealed input that the client calls `name`. The first come with the token."""

    name: _Name
    offset: Count
    data: bytes
    token: Token | None


class Rest(Message, tag="rest"):
    """A `Submit` and a fetch of its output, less all that the gateway has or can work out."""

    name: _Name
    offset: Count  # `question` has its sealed input only from here on
    ticket: tuple[Number, Length, Mark, Bytes64]
    question: Question
    left_s: Count
    booking: _Booking
    have: Count | None = None

    @classmethod
    def of(cls, submit: Submit, name: bytes, offset: int) -> "Rest":
        ticket, question = submit.ticket, submit.question
        brief = (ticket.number, ticket.length, ticket.mark, ticket.signature)
        question = replace(question, sealed_input=question.sealed_input[offset:])
        return cls(name, offset, brief, question, submit.left_s, submit.booking, submit.have)

    def fits(self, start: bytes) -> bool:
        """Whether it makes a sealed input with `start`, which is what the fragments brought."""
        return self.offset <= min(
            len(start), MAX_SEALED_INPUT_BYTES - len(self.question.sealed_input)
        )

    def after(self, token: Token, start: bytes) -> Submit:
        number, length, mark, signature = self.ticket
        members = self.question.manifest.terms.committee.members
        ticket = Ticket(number, length, members, mark, signature)
        whole = start[: self.offset] + self.question.sealed_input
        question = replace(self.question, sealed_input=whole)
        return Submit(token, ticket, question, self.left_s, self.booking, self.have)


class Poll(Message):
    fetch: Fetch | None = None
    step: Ask | Submit | Rest | None = None
    objection: TagMismatch | Expose | None = None
    fragment: Fragment | None = None
    claim: Claim | None = None


class SignedPoll(Message):
    """A poll, signed with the token's one-time key for one gateway alone."""

    holder: Bytes32
    poll: bytes
    signature: Bytes64

    @classmethod
    def signed(cls, holder: Signer, gateway: bytes, poll: Poll) -> "SignedPoll":
        encoded = encode(poll)
        return cls(holder.public, encoded, holder.sign("poll", gateway, encoded))

    def open(self, gateway: bytes) -> Poll:
        if not is_signed(self.holder, self.signature, "poll", gateway, self.poll):
            raise ClientFault("the poll is not signed for this gateway")
        return decode_poll(self.poll)


class Stream(Message):
    """An attempt's sealed output from hosts A and B. Even an empty one means: saved."""

    manifest: Bytes32
    index: Count
    sealed: tuple[bytes, bytes]

    @property
    def count(self) -> int:
        return min(map(len, self.sealed)) // SEALED_TOKEN_BYTES

    def has(self, index: int) -> bool:
        return self.index <= index < self.index + self.count


class Offer(Message, tag="offer"):
    """The seats are booked: seal the rest of the answer for that committee, with these nonces.

    To a newcomer this is the acceptance. A refusal can come only before it, when nothing is signed.
    """

    nonces: tuple[Nonce, Nonce, Nonce, Nonce]
    booking: _Booking  # its name, which is good for one submission
    signature: Bytes64 | None = None  # of the `Acceptance`, if the ask was for ticket 0


class PackedRemovals(Message):
    """A roster's certificate, less all that the client has already, so that it fits in a reply.

    A client that fetched it from a relay instead would show that it had a question.
    """

    version: Count
    changes: PackedChanges
    signatures: tuple[tuple[Count, Bytes64], ...]

    @classmethod
    def of(cls, roster: Roster, known_version: int = 0) -> "PackedRemovals":
        signatures = roster.signed.certificate.signatures
        return cls(roster.version, roster.changes_since(known_version).packed(), signatures)

    def certificate(self, roster: Roster) -> Certificate:
        """For `roster.amend`, which checks the signatures."""
        changes = roster.changes.joined(self.changes.unpacked(len(roster.listing.machines)))
        listing = roster.signed.certificate.version.listing_digest
        version = RosterVersion(roster.epoch, self.version, listing, *changes.in_order())
        return Certificate(version, self.signatures)


@functools.lru_cache(maxsize=64)
def removals_for_reply(roster: Roster, version: int, known_version: int) -> PackedRemovals | None:
    """`None` if they would not fit. `version` is the roster's, which changes in place."""
    removals = PackedRemovals.of(roster, known_version)
    return removals if len(encode(removals)) <= MAX_NEWS_BYTES else None


class Reason(enum.IntEnum):
    """Why admission refuses a step. The tens say what the client does next."""

    # No committee would do better. A free question is refused, unless it `may_pass`.
    BUSY = 10
    TOO_LONG = 11  # for this committee: ask it for a part, or if that cannot be, step down
    OLD_EPOCH = 12
    MALFORMED = 13
    TOKEN_FORGED = 14
    TOKEN_EXPIRED = 15

    # Step down the list of committees. That counts, unless the roster has removed a member.
    UNAVAILABLE = 20

    # Ask again, for the same committee.
    STALE = 30


class Refusal(Message, tag="refusal"):
    """Of this step. It ends only a question that has signed nothing, and any other asks again."""

    reason: Reason
    retry_after_s: Count = 0
    fits: Count = 0  # with `TOO_LONG`: the longest attempt that would finish in time
    removals: PackedRemovals | None = None  # with `UNAVAILABLE`, if the client's roster is older
    part: Count | None = None  # with `TOO_LONG`: the longest part, if not `fits`; 0 if none can be
    prompt_fits: Count = 0  # with `TOO_LONG` and no `fits`: the longest prompt that would do
    # With `TOO_LONG`: it would fit, but for the load or the time lost.
    # With `BUSY`: a question that has time left should ask again after `retry_after_s`.
    may_pass: bool = False


Decision = Offer | Refusal | NotNow


class Reply(Message):
    """`stream` answers the fetch, and `decision` the step. Without either, say the same again."""

    stream: Stream | None = None
    decision: Decision | None = None
    held: Count | None = None  # of the sealed input, after a fragment or a `Rest` that lacks some

    @property
    def is_busy(self) -> bool:
        return isinstance(self.decision, Refusal) and self.decision.reason is Reason.BUSY

    @property
    def is_welcome(self) -> bool:
        return self.stream is not None or isinstance(self.decision, Offer)


# What a gateway tells everyone, in every reply to a poll, of how many are asking.

BATCHES_COUNTED = 10
"""The anonymity set is counted over this many batches, and its size changes only between counts."""

_FIELD = b"status"
_VALUE = re.compile(rb"([0-9]{1,6})(;busy)?(;no-ledger)?(;no-pairs)?(?:;e([0-9]{1,10}))?(;full)?")


@dataclass(frozen=True)
class GatewayStatus:
    """Most of the gateway's recent batches held at least `size` questions, cover included.

    `is_busy` says that half of its seats are taken, and the rest are for real askers.
    Idle clients are told what it lacks too, so that to change gateway does not mark an asker.
    `epoch` is the newest that the gateway knows. The relay can neither change nor hide it.
    """

    size: int = 0
    is_busy: bool = False
    lacks_ledger: bool = False
    epoch: int = 0
    lacks_pairs: bool = False  # It hears too few of those at work, or is about to stop.
    is_full: bool = False  # It is short of time of its own, so new sessions should go elsewhere.

    def can_serve(self, epoch: int) -> bool:
        """For a client whose roster is of that epoch. One behind it has lost the registries."""
        return not (self.lacks_ledger or self.lacks_pairs or 0 < self.epoch < epoch)

    def fields(self) -> Fields:
        busy = b";busy" if self.is_busy else b""
        ledger = b";no-ledger" if self.lacks_ledger else b""
        pairs = b";no-pairs" if self.lacks_pairs else b""
        full = b";full" if self.is_full else b""
        return ((_FIELD, b"%d%s%s%s;e%d%s" % (self.size, busy, ledger, pairs, self.epoch, full)),)

    @classmethod
    def read(cls, fields: Fields) -> "GatewayStatus":
        """A gateway that says nothing intelligible has promised no company."""
        found = _VALUE.fullmatch(dict(fields).get(_FIELD, b""))
        if not found:
            return cls()
        size, busy, ledger, pairs, epoch, full = found.groups()
        return cls(int(size), bool(busy), bool(ledger), int(epoch or 0), bool(pairs), bool(full))


def coarse_size(count: int) -> int:
    """Rounded down to two leading bits: 0, 1, 2, 3, 4, 6, 8, 12, 16, 24 and so on."""
    dropped = max(0, count.bit_length() - 2)
    return count >> dropped << dropped


# The wrapping: every poll has one size, and so has every reply.

decode_poll: Decoder[Poll] = Decoder(Poll, ClientFault)
_decode_signed_poll: Decoder[SignedPoll] = Decoder(SignedPoll, ClientFault)
_decode_reply: Decoder[Reply] = Decoder(Reply)


def pack_poll(rules: Rules, poll: SignedPoll | None) -> bytes:
    """The plaintext of an Oblivious HTTP request. `None` is a poll that only idles."""
    request = bhttp.Request(
        "POST", f"/poll/{rules.protocol_version}", encode(poll) if poll else b""
    )
    size = rules.poll_request_bytes - ohttp.REQUEST_OVERHEAD_BYTES
    return bhttp.pad(bhttp.encode_request(request), size)


def unpack_poll(plaintext: bytes) -> SignedPoll | None:
    if plaintext == _idle_poll(len(plaintext)):  # as most are
        return None
    request = bhttp.decode_request(plaintext)
    if request.method != "POST" or request.path not in [f"/poll/{each}" for each in PROTOCOLS]:
        raise ClientFault("the request is not a poll of a protocol that this release speaks")
    return _decode_signed_poll(request.content) if request.content else None


@functools.lru_cache(maxsize=1)
def _idle_poll(size: int) -> bytes:
    return bhttp.encode_request(bhttp.Request("POST", POLL_PATH)).ljust(size, b"\0")


def pack_reply(rules: Rules, reply: Reply | None, status: GatewayStatus | None = None) -> bytes:
    return pack_encoded_reply(rules, encode_reply(rules, reply) if reply else b"", status)


def encode_reply(rules: Rules, reply: Reply) -> bytes:
    """Output gives way to a long decision. The next fetch brings what was cut."""
    encoded = encode(reply)
    excess = len(encoded) + _AROUND_REPLY_BYTES - rules.poll_response_bytes
    if excess <= 0 or reply.stream is None:
        return encoded
    count = max(0, reply.stream.count - math.ceil(excess / (2 * SEALED_TOKEN_BYTES)))
    sealed = tuple(each[: count * SEALED_TOKEN_BYTES] for each in reply.stream.sealed)
    return encode(replace(reply, stream=replace(reply.stream, sealed=sealed)))


def pack_encoded_reply(rules: Rules, reply: bytes, status: GatewayStatus | None) -> bytes:
    response = bhttp.Response(HTTPStatus.OK, reply, status.fields() if status else ())
    size = rules.poll_response_bytes - ohttp.RESPONSE_OVERHEAD_BYTES
    return bhttp.pad(bhttp.encode_response(response), size)


def unpack_reply(plaintext: bytes) -> Reply | None:
    response = bhttp.decode_response(plaintext)
    if response.status != HTTPStatus.OK:
        raise PeerFault("the response is not a reply to a poll")
    return _decode_reply(response.content) if response.content else None


def unpack_status(plaintext: bytes) -> GatewayStatus:
    return GatewayStatus.read(bhttp.decode_response(plaintext).headers)


def next_multiple(now_s: float, period_s: float) -> float:
    """The first moment after `now_s` on a clock that all share, such as a batch boundary."""
    return (math.floor(now_s / period_s) + 1) * period_s


# A batch of polls: many clients' sealed polls in one call from a busy relay, and their replies in
# one.
#
# A call costs both ends more than a poll's cryptography does. Polls and replies each have one size,
# so a batch is just those, end to end.

BATCH_PATH = "/batch"
BATCH_TYPE = "application/octet-stream"
MAX_BATCHED = 64


def split_batch(batch: bytes, size: int) -> list[bytes]:
    if len(batch) % size or not 0 < len(batch) <= MAX_BATCHED * size:
        raise PeerFault(f"a batch has 1 to {MAX_BATCHED} parts of {size} bytes")
    return [batch[start : start + size] for start in range(0, len(batch), size)]


def unread(size: int) -> bytes:
    """In place of the reply to a poll that did not open. It spoils no other."""
    return bytes(size)
