"""How the registries agree on each roster, as one of them takes part.

    call ──▶ open ──▶ reveal ──▶ draw ──▶ vote ──▶ (opine ──▶ amend ──▶ vote) ...

Calls, reveals, opinions and votes go in a registry's own statement. Opening, drawing and amending
move the shared agenda on, by compare-and-set, so each (epoch, version) has one meaning.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.signing import Signer
from blindpair.protocol.charter import Charter
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S
from blindpair.protocol.roster import (
    Certificate,
    Edition,
    Listing,
    Publication,
    SignedRoster,
    is_edition_signed,
    listing_digest,
    sign_edition,
)
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import (
    Agenda,
    Call,
    Changes,
    Claim,
    Opening,
    Opinion,
    Reveal,
    Signed,
    Statement,
)
from blindpair.registry.rolls import Roll, carried_over, derive_listing

STRAGGLER_S = 1.0  # how long a majority waits for the rest
CALL_LIFE_S = 5.0
GIVE_UP_S = 10.0  # on an agenda that gets no majority

_is_edition_signed = lru_cache(maxsize=32)(is_edition_signed)  # every round reads the same votes


class Memory(Message):
    """Kept on disk as well as in the ledger, so that losing either makes us sign nothing twice."""

    agenda: Agenda | None = None
    vote: Certificate | None = None


decode_memory: Decoder[Memory] = Decoder(Memory)


class _Drawn(NamedTuple):
    randomness: bytes
    listing: Listing
    encoded: bytes
    digest: bytes
    changes: Changes  # of version 0


class Council:
    """Each round: `read`, supply the `wanted_rolls`, `speak`, then offer the `motion`, if any."""

    def __init__(self, charter: Charter, signer: Signer, memory: Memory) -> None:
        self._charter, self._signer = charter, signer
        self.position = [registry.key for registry in charter.registries].index(signer.public)
        self.agenda = memory.agenda
        self.statement = Statement(vote=memory.vote)
        self.rolls: dict[bytes, Roll | None] = {}  # by digest; None for one that is no good
        self._statements: Sequence[Statement] = ()
        self._secret: tuple[int, bytes] | None = None  # for which epoch; dropped once revealed
        self._drawn: _Drawn | None = None
        self._settled: Agenda | None = None  # the last that we saw a majority vote for
        self._since_s: dict[str, tuple[object, float]] = {}
        self._now_s = 0.0

    @property
    def memory(self) -> Memory:
        return Memory(self.agenda, self.statement.vote)

    @property
    def next_epoch(self) -> int:
        return self.agenda.opening.epoch + 1 if self.agenda else 1

    def read(self, agenda: Agenda | None, statements: Sequence[Statement], now_s: float) -> None:
        """Take in the ledger's present state. `statements` are in the charter's order."""
        self._statements, self._now_s = statements, now_s
        if agenda and self._is_current(agenda) and agendas.is_justified(self._charter, agenda):
            self.agenda = agenda
        self._recall(statements[self.position].vote)
        needed = {call.claim.roll_digest for call in self._calls_in_play()}
        self.rolls = {digest: roll for digest, roll in self.rolls.items() if digest in needed}

    def wanted_rolls(self) -> list[Signed[Call]]:
        return [call for call in self._calls_in_play() if call.claim.roll_digest not in self.rolls]

    def own_rolls(self) -> set[bytes]:
        """The digests of those that others may still need."""
        calls = (*self._calls_in_play(), self.statement.call)
        return {c.claim.roll_digest for c in calls if c and c.registry == self.position}

    def should_call(self, wants_new_epoch: bool) -> bool:
        """A minority cannot force a new draw, or it could go on until it liked one."""
        call = self.statement.call
        if call and call.claim.epoch == self.next_epoch and self._age_s("call", call) < CALL_LIFE_S:
            return False
        if len(self._next_calls()) >= self._charter.majority:
            return True
        if self.agenda and not self.certified() and self.agenda != self._settled:
            return self._age_s("uncertified", self.agenda.progress) > GIVE_UP_S
        return wants_new_epoch

    def call(self, roll_digest: bytes, publication: Publication, fresh_secret: bytes) -> None:
        epoch = self.next_epoch
        if not self._secret or self._secret[0] != epoch:
            self._secret = (epoch, fresh_secret)
        call = self._sign(Call(epoch, roll_digest, agendas.commit_to(self._secret[1]), publication))
        self.statement = replace(self.statement, call=call)
        self._since_s["call"] = (call, self._now_s)

    def speak(self, changes_from: Callable[[Listing], Changes]) -> None:
        """Bring our statement up to date. `changes_from` gives our own opinion of a listing."""
        if not self.agenda or self._opened_rolls() is None:
            return
        self._reveal(self.agenda.opening)
        if edition := self._edition():
            assert self._drawn
            self._vote(edition)
            agreed = Changes(dict(edition.removals), set(edition.separated))
            changes = agreed.joined(changes_from(self._drawn.listing))
            opinion = self._sign(Opinion(self.agenda.opening.digest(), *changes.in_order()))
            self.statement = replace(self.statement, opinion=opinion)

    def motion(self) -> Agenda | None:
        """What the ledger's agenda should be. It may only restore one that was lost or spoilt."""
        if opened := self._open():
            return opened
        if not self.agenda:
            return None
        moved = self._amend(self.agenda) if self.agenda.reveals else self._draw(self.agenda)
        return moved or self.agenda

    def certified(self) -> SignedRoster | None:
        """The agenda's roster, once the ledger shows a majority's votes for it."""
        if not (edition := self._edition()):
            return None
        assert self._drawn
        signatures = tuple(
            statement.vote.signatures[0]
            for position, statement in enumerate(self._statements)
            if statement.vote
            and statement.vote.edition == edition
            and self._is_vote_of(position, statement.vote)
        )
        if len(signatures) < self._charter.majority:
            return None
        self._settled = self.agenda
        return SignedRoster(self._drawn.encoded, Certificate(edition, signatures))

    def _is_current(self, agenda: Agenda) -> bool:
        """Whoever could undo a settled agenda would get the new draw that a stuck one brings."""
        if self._settled and not agendas.extends(self._charter, agenda, self._settled):
            return False
        return not self.agenda or agenda.progress >= self.agenda.progress

    def _open(self) -> Agenda | None:
        calls = tuple(call for call in self._next_calls() if self.rolls.get(call.claim.roll_digest))
        if agendas.agreed_publication(self._charter, calls) is None:
            return None
        if not self._has_waited("open", self.next_epoch, len(calls), len(self._statements)):
            return None
        return Agenda(Opening(self.next_epoch, int(self._now_s), calls))

    def _reveal(self, opening: Opening) -> None:
        if not self._secret or abs(opening.at_s - self._now_s) > MAX_CLOCK_SKEW_S:
            return
        reveal = self._sign(Reveal(opening.digest(), self._secret[1]))
        if agendas.reveals_for(self._charter, opening, [reveal]):
            self.statement, self._secret = replace(self.statement, reveal=reveal), None

    def _draw(self, agenda: Agenda) -> Agenda | None:
        said = (statement.reveal for statement in self._statements)
        reveals = agendas.reveals_for(self._charter, agenda.opening, said)
        if not self._has_waited("draw", agenda.opening, len(reveals), len(agenda.opening.calls)):
            return None
        return Agenda(agenda.opening, reveals)

    def _vote(self, edition: Edition) -> None:
        if not self.statement.vote or _follows(edition, self.statement.vote.edition):
            signature = sign_edition(self._charter, self._signer, edition)
            vote = Certificate(edition, ((self.position, signature),))
            self.statement = replace(self.statement, vote=vote)

    def _amend(self, agenda: Agenda) -> Agenda | None:
        said = (statement.opinion for statement in self._statements)
        opinions = agendas.opinions_for(self._charter, agenda.opening, said)
        before = agendas.agreed_changes(self._charter, agenda.opinions)
        after = agendas.agreed_changes(self._charter, opinions)
        if not after.exceeds(before) or not self.certified():
            return None
        return Agenda(agenda.opening, agenda.reveals, agenda.version + 1, opinions)

    def _edition(self) -> Edition | None:
        agenda, rolls = self.agenda, self._opened_rolls()
        if not agenda or not agenda.reveals or rolls is None:
            return None
        if not self._drawn or self._drawn.randomness != agenda.randomness():
            listing = derive_listing(self._charter, agenda, rolls)
            encoded = encode(listing)
            first = Changes({}, carried_over(self._charter, listing, rolls))
            digest = listing_digest(encoded)
            self._drawn = _Drawn(agenda.randomness(), listing, encoded, digest, first)
        agreed = agendas.agreed_changes(self._charter, agenda.opinions)
        changes = agreed.joined(self._drawn.changes).in_order()
        return Edition(agenda.opening.epoch, agenda.version, self._drawn.digest, *changes)

    def _recall(self, vote: Certificate | None) -> None:
        """After a wipe or a rewind, the ledger knows of a later vote of ours than we do."""
        ours = self.statement.vote
        is_later = vote and (not ours or _place(vote.edition) > _place(ours.edition))
        if vote and is_later and self._is_vote_of(self.position, vote):
            self.statement = replace(self.statement, vote=vote)

    def _is_vote_of(self, position: int, vote: Certificate) -> bool:
        return [signer for signer, _ in vote.signatures] == [position] and _is_edition_signed(
            self._charter, position, vote.signatures[0][1], vote.edition
        )

    def _next_calls(self) -> tuple[Signed[Call], ...]:
        said = (statement.call for statement in self._statements)
        return agendas.calls_for(self._charter, self.next_epoch, said)

    def _calls_in_play(self) -> tuple[Signed[Call], ...]:
        return (self.agenda.opening.calls if self.agenda else ()) + self._next_calls()

    def _opened_rolls(self) -> list[Roll] | None:
        calls = self.agenda.opening.calls if self.agenda else ()
        rolls = [roll for call in calls if (roll := self.rolls.get(call.claim.roll_digest))]
        return rolls if len(rolls) == len(calls) else None

    def _has_waited(self, step: str, subject: object, count: int, everyone: int) -> bool:
        if count < self._charter.majority:
            return False
        return count == everyone or self._age_s(step, subject) >= STRAGGLER_S

    def _age_s(self, timer: str, subject: object) -> float:
        """The time since `timer` was first asked about `subject`."""
        if timer not in self._since_s or self._since_s[timer][0] != subject:
            self._since_s[timer] = (subject, self._now_s)
        return self._now_s - self._since_s[timer][1]

    def _sign(self, claim: Claim) -> Signed[Claim]:
        return agendas.sign_claim(self._charter, self._signer, self.position, claim)


def _place(edition: Edition) -> tuple[int, int]:
    return edition.epoch, edition.version


def _follows(edition: Edition, last: Edition) -> bool:
    if edition.epoch != last.epoch:
        return edition.epoch > last.epoch
    return (
        edition.version > last.version
        and edition.listing_digest == last.listing_digest
        and dict(edition.removals).keys() >= dict(last.removals).keys()
        and set(edition.separated) >= set(last.separated)
    )
