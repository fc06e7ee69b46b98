"""Volunteers, a ledger and a gateway that speak to real cores, and compute next to nothing."""

import os
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field

from nacl.bindings import crypto_scalarmult_base

from blindpair.base.errors import ClientFault
from blindpair.base.signing import Signer
from blindpair.ledger.bars import apply
from blindpair.ledger.meter import Debit, Meter, Refusal, Write
from blindpair.ledger.records import Committee, TokenId
from blindpair.model.tokenizer import ASCII, PRINTABLE
from blindpair.mpc import seeds
from blindpair.mpc.job import EXCHANGES_PER_TOKEN
from blindpair.mpc.seeds import output_masks
from blindpair.protocol.dispatch import AdvertisedCapacity, Ended, FromVolunteer, Outcome, Tokens
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    HostSecrets,
    Part,
    Question,
    Seat,
    open_as_dealer,
    open_as_host,
    reply_key,
    seal_tokens,
)
from blindpair.protocol.polls import Ask, Poll, Reply, Stream, Submit
from blindpair_lab.cheating.cheaters import flipped
from blindpair_lab.cheating.fisher import OFFER
from blindpair_lab.simulation.sketch import continuation


def round_trip_ms_for(pace_s: float) -> int:
    """The one from which a gateway must guess this pace, for a pair that it has not measured.

    The computing is spelt out, so that a gateway that allows less for it fails the tests.
    """
    return int(2000 * (pace_s - 0.015) / EXCHANGES_PER_TOKEN)


@dataclass(eq=False)
class Volunteer:
    seats: int
    signer: Signer = field(default_factory=Signer.generate)
    sealing_secret: bytes = field(default_factory=lambda: os.urandom(32))
    pace_s: float = 0.02
    first_token_s: float = 0.0
    round_trip_ms: int = 0
    nonce: bytes = bytes(8)
    is_awake: bool = True
    is_leaving: bool = False
    garbles: bool = False  # a tag, which only the asker can tell
    alters_a_token: bool = False
    colludes: bool = False  # with its partner, on the same wrong token
    alter: Callable[[Tokens], Tokens] = lambda tokens: tokens
    excuse: Outcome | None = None  # given for every question

    @property
    def key(self) -> bytes:
        return self.signer.public

    @property
    def sealing_key(self) -> bytes:
        return crypto_scalarmult_base(self.sealing_secret)

    def advertise(self) -> AdvertisedCapacity:
        return AdvertisedCapacity(
            self.nonce, self.seats, self.seats, self.round_trip_ms, self.is_leaving
        )


@dataclass(eq=False)
class Work:
    """A whole committee's work on one attempt. It moves only while all four are awake."""

    manifest: bytes
    committee: list[Volunteer]
    parts: dict[Seat, Part] = field(default_factory=dict)
    sealed: list[bytes] = field(default_factory=list)
    sent: int = 0
    earned_s: float = 0.0
    unread: int = 0  # the work that its prompt still needs, in output tokens

    def start(self) -> Iterator[tuple[Volunteer, FromVolunteer]]:
        for seat, member in zip(Seat, self.committee, strict=True):
            if excuse := member.excuse or self._objection(seat):
                yield member, Ended(self.manifest, excuse)
                return
        self.earned_s = -max(host.first_token_s for host in self.committee[:2])
        self.sealed = [self._seal(seat) for seat in (Seat.HOST_A, Seat.HOST_B)]

    def run(self, time_s: float) -> Iterator[tuple[Volunteer, FromVolunteer]]:
        if not self.sealed or not all(member.is_awake for member in self.committee):
            return
        pace_s = max(member.pace_s for member in self.committee)
        self.earned_s += time_s
        count = max(0, self.earned_s // pace_s)
        self.earned_s -= count * pace_s
        count, self.unread = max(0, count - self.unread), max(0, self.unread - int(count))
        index, self.sent = self.sent, self.sent + int(count)
        for host, sealed in zip(self.committee, self.sealed, strict=False):
            if part := sealed[6 * index : 6 * self.sent]:
                yield host, host.alter(Tokens.signed(host.signer, self.manifest, index, part))

    @property
    def is_done(self) -> bool:
        return bool(self.sealed) and 6 * self.sent >= len(self.sealed[0])

    def _objection(self, seat: Seat) -> Outcome | None:
        open_part = open_as_host if seat.is_host else open_as_dealer
        try:
            open_part(self.parts[seat], self.committee[seat].sealing_secret)
        except ClientFault:
            return Outcome.BAD_ENVELOPE
        return None

    def _seal(self, seat: Seat) -> bytes:
        secrets = open_as_host(self.parts[seat], self.committee[seat].sealing_secret)
        masked = bytearray(self._masked_answer(secrets))
        if self.committee[seat].alters_a_token:
            masked[len(masked) // 2] ^= 1 + seat  # the same error from both would be collusion
        key = reply_key(self.manifest, secrets.seed, secrets.input_key)
        sealed = seal_tokens(key, 0, bytes(masked))
        return (
            flipped(sealed, 6 * (len(masked) // 2) + 1) if self.committee[seat].garbles else sealed
        )

    def _masked_answer(self, secrets: HostSecrets) -> bytes:
        part = self.parts[Seat.DEALER_A]
        master = open_as_dealer(part, self.committee[Seat.DEALER_A].sealing_secret)
        job = part.manifest.terms.job
        tokens, _ = seeds.unmask_input(secrets.masked_input, master, job)
        answer = continuation(tokens, job.answer_length)
        if self.committee[0].colludes and self.committee[1].colludes:
            answer = bytes(PRINTABLE[PRINTABLE.index(token) - 1] for token in answer)
        return seeds.mask_output(ASCII, answer, master, job)


@dataclass
class Ledger:
    """The real meter's rules, on a dictionary."""

    is_up: bool = True
    loses_replies: bool = False  # It saves each batch, but the gateway does not hear so.
    floor: int = 0  # Tokens of earlier keys have expired.
    meters: dict[TokenId, Meter] = field(default_factory=dict)
    bars: dict[TokenId, bytes] = field(default_factory=dict)
    batches: list[tuple[float, list[Write]]] = field(default_factory=list)
    recalls: dict[object, list[tuple[bytes, int]]] = field(default_factory=dict)  # by gateway

    @property
    def closed(self) -> list[Committee]:
        """Of each closed record, the committee that finished its answer."""
        meters = self.meters.values()
        return [each.entries[-1].attempt.committee for each in meters if each.is_closed]

    def view(self) -> list[tuple[float, str, tuple[object, ...]]]:
        """Every write, as a replica can read it: of what is sealed, only its serial and size."""
        return [
            (at_s, type(write).__name__, _as_seen(write)[2:])
            for at_s, batch in self.batches
            for write in batch
        ]

    def save(self, writes: list[Write], now_s: float) -> list[Meter | Refusal] | None:
        self.batches.append((now_s, writes))
        if not self.is_up:
            return None
        results: list[Meter | Refusal] = []
        for write in writes:
            if write.token.epoch < self.floor:
                results.append(Refusal.EXPIRED)
                continue
            record, bar = self.meters.get(write.token), self.bars.get(write.token, b"")
            result, self.bars[write.token] = apply(record, bar, write)
            results.append(result)
            if isinstance(result, Meter):
                self.meters[write.token] = result
        return None if self.loses_replies else results


def _as_seen(write: Write) -> Write:
    write = write._replace(receipt=write.receipt[:4].ljust(len(write.receipt)))
    write = write._replace(kept=write.kept[:12].ljust(len(write.kept)))
    return write._replace(secret=b"", series=b"") if isinstance(write, Debit) else write


def stream_of(
    question: Question, secrets: Mapping[bytes, bytes], answer: str, first: int, last: int
) -> Stream:
    """Output `first` to `last` of an attempt at the end of `answer`, as its hosts would seal it.

    `secrets` are the members' sealing secrets, by key.
    """
    manifest, terms = question.manifest.id(), question.manifest.terms
    keys = [secrets[member] for member in terms.committee.members]
    master = open_as_dealer(question.part(Seat.DEALER_A), keys[Seat.DEALER_A])
    places = map(PRINTABLE.find, answer.encode()[-terms.job.answer_length :])  # -1 is in no answer
    pairs = zip(places, output_masks(master, terms.job), strict=False)
    masked = bytes((place + mask) % 256 for place, mask in pairs)

    def sealed_by(seat: Seat) -> bytes:
        host = open_as_host(question.part(seat), keys[seat])
        sealed = seal_tokens(reply_key(manifest, host.seed, host.input_key), 0, masked)
        return sealed[SEALED_TOKEN_BYTES * first : SEALED_TOKEN_BYTES * last]

    return Stream(manifest, first, (sealed_by(Seat.HOST_A), sealed_by(Seat.HOST_B)))


class Gateway:
    """An honest gateway, whose committees make `pace` output tokens of `answer` for each poll.

    `answer` includes the padding. An attempt whose manifest is put in `lost` makes no more.
    """

    def __init__(self, secrets: Mapping[bytes, bytes], answer: str, pace: int = 20) -> None:
        self._secrets, self.answer, self.pace = secrets, answer, pace
        self.accepted: dict[bytes, Submit] = {}  # by manifest
        self.lost: set[bytes] = set()

    @property
    def charges(self) -> int:
        return len({submit.token for submit in self.accepted.values()})

    def say(self, poll: Poll) -> Reply:
        if isinstance(poll.step, Submit):
            self.accepted[poll.step.question.manifest.id()] = poll.step
        fetch = poll.fetch
        offer = OFFER if isinstance(poll.step, Ask) else None
        if fetch is None or fetch.manifest not in self.accepted:
            return Reply(None, offer)
        is_lost = fetch.manifest in self.lost
        last = fetch.index if is_lost else fetch.index + self.pace
        question = self.accepted[fetch.manifest].question
        stream = stream_of(question, self._secrets, self.answer, fetch.index, last)
        return Reply(stream, offer if is_lost else None)
