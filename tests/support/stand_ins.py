"""Volunteers and a ledger that speak to real cores, and compute next to nothing."""

import os
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from nacl.bindings import crypto_scalarmult_base

from blindpair.base.errors import ClientFault
from blindpair.base.signing import Signer
from blindpair.gateway.batch import Save
from blindpair.ledger.charging import Void
from blindpair.ledger.records import TokenId
from blindpair.model.tokenizer import ASCII, PRINTABLE
from blindpair.mpc import seeds
from blindpair.mpc.job import EXCHANGES_PER_TOKEN
from blindpair.protocol import counts, tickets
from blindpair.protocol.dispatch import (
    Adopt,
    Adopted,
    AdvertisedCapacity,
    Ended,
    FromVolunteer,
    Outcome,
    Payment,
    Tokens,
)
from blindpair.protocol.envelopes import (
    HostSecrets,
    Part,
    Seat,
    open_as_dealer,
    open_as_host,
    reply_key,
    seal_tokens,
)
from blindpair.protocol.needs import MOST, Means
from blindpair.protocol.tickets import Record, Use
from blindpair.volunteer.capacity import seats_for
from blindpair.volunteer.pace import Promise
from blindpair_lab.cheating.cheaters import flipped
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
    promise: Promise | None = None  # if it is not the truth about `pace_s`
    room: int | None = None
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
    means: tuple[Means, ...] = ()
    memory_kb: int = MOST

    def __post_init__(self) -> None:
        self.spare = max(1, seats_for(self.seats) - self.seats)
        self.forwarding: int | None = None

    @property
    def key(self) -> bytes:
        return self.signer.public

    @property
    def sealing_key(self) -> bytes:
        return crypto_scalarmult_base(self.sealing_secret)

    @property
    def token_us(self) -> tuple[int, int]:
        fixed_s, each_s = self.promise or Promise(self.pace_s)
        return round(1e6 * fixed_s), round(1e6 * each_s)

    def advertise(self, hosted: int = 0, dealt: int = 0) -> AdvertisedCapacity:
        """It has so many attempts of gateways that are lost."""
        (fixed_us, each_us), most = self.token_us, self.seats + self.spare
        hosting, dealing = max(0, self.seats - hosted), max(0, self.seats - dealt)
        return AdvertisedCapacity(
            self.nonce,
            hosting,
            dealing,
            self.round_trip_ms,
            self.is_leaving,
            spare=(max(0, most - hosted - hosting), max(0, most - dealt - dealing)),
            token_us=(fixed_us + hosted * each_us, each_us),
            memory_kb=self.memory_kb,
            means=self.means,
            forwarding=self.forwarding,
            room=self.room,
        )


@dataclass(eq=False)
class Work:
    """A whole committee's work on one attempt. It moves only while all four are awake."""

    manifest: bytes
    committee: list[Volunteer]
    parts: dict[Seat, Part] = field(default_factory=dict)
    sealed: list[bytes] = field(default_factory=list)
    sent: int = 0
    began_at_s: float = 0.0
    payment: Payment | None = None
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

    def hand_over(self, seat: Seat, adopt: Adopt, payment: Payment) -> Iterator[FromVolunteer]:
        member = self.committee[seat]
        yield Adopted(self.manifest, adopt.name, self.parts[seat].sealed_input, payment)
        if seat.is_host and self.sent:
            whole = self.sealed[seat][: 6 * self.sent]
            yield member.alter(Tokens.signed(member.signer, self.manifest, 0, whole))

    @property
    def length(self) -> int:
        return next(iter(self.parts.values())).manifest.terms.job.answer_length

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
    """The real rule of tickets, and the gate's check of it, on a dictionary."""

    is_up: bool = True
    loses_replies: bool = False  # It saves each batch, but the gateway does not hear so.
    floor: int = 0  # Tokens of earlier keys have expired.
    records: dict[TokenId, Record] = field(default_factory=dict)
    batches: list[tuple[float, Save]] = field(default_factory=list)

    @property
    def charges(self) -> int:
        return len(self.records)

    @property
    def writes(self) -> int:
        return sum(len(record.entries) for record in self.records.values())

    @property
    def pay(self) -> Counter[bytes]:
        return sum(map(tickets.pay, self.records.values()), Counter())

    def view(self) -> list[tuple[float, int, int, int]]:
        """Every ticket sent, as a replica sees it: when, its date, its number and its length."""
        return [
            (at_s, save.at_s, use.entry.ticket.number, use.entry.ticket.length)
            for at_s, save in self.batches
            for use in save.uses.values()
        ]

    def save(self, save: Save, now_s: float) -> dict[TokenId, Record | Void | None] | None:
        self.batches.append((now_s, save))
        if not self.is_up:
            return None
        found = {token: self._enter(token, use, save.at_s) for token, use in save.uses.items()}
        for token, said in save.counts.items():
            if old := self.records.get(token):
                self.records[token] = counts.filed(old, said)
                assert self.records[token] == old or counts.follows(old, self.records[token])
            found[token] = self.records.get(token)
        return None if self.loses_replies else found

    def _enter(self, token: TokenId, use: Use, at_s: int) -> Record | Void | None:
        if token.epoch < self.floor and token not in self.records:
            return Void.EXPIRED
        old = self.records.get(token)
        new = tickets.enter(old, use, at_s)
        if isinstance(new, Record) and new != old:
            assert tickets.follows(old, new, at_s)
            self.records[token] = new
        return self.records.get(token)
