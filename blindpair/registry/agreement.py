"""How the registries agree on each listing, as one of them takes part. There is no I/O here.

As among Tor's directory authorities, each registry publishes a *vote* on who is present, and all
derive the same listing from those votes. Commit-and-reveal gives the draw its randomness.

    phase       we say                       it ends once
    IDLE        a wish, if an epoch is due   a majority wish
    CALLING     a call, and a receipt        an agenda has a majority's receipts
    REVEALING   our secret                   an agenda has a majority's secrets
    SIGNING     an opinion, and a version    a majority have signed it (`versions.py`)

A phase that lasts too long is given up, by a wish for the next epoch.

Two steps leave a choice: whose votes count, and whose secrets. Each is settled by the ledger's
order. Of the furthest agendas, the one that was saved first counts, and we copy it under our own
key before we act on it. A liar that then rewrites its agenda only moves it behind those copies.
"""

import enum
from collections.abc import Callable, Mapping, Sequence
from itertools import combinations, takewhile

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer
from blindpair.protocol.changes import Changes
from blindpair.protocol.config import Config
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S
from blindpair.protocol.log import witnesses
from blindpair.protocol.roster import Listing, Publication, RosterVersion, SignedRoster
from blindpair.registry import agenda as agendas
from blindpair.registry.agenda import (
    Agenda,
    Call,
    Claim,
    Opening,
    Receipt,
    Reveal,
    Signed,
    Statement,
    Wish,
)
from blindpair.registry.versions import Versions, later_partial
from blindpair.registry.votes import Vote, derive_listing

STRAGGLER_S = 1.0  # how long a majority waits for the rest
GIVE_UP_S = 10.0
_GIVE_UP_ROUNDS = 8
_MACHINES_PER_WAIT = 2500  # Large votes take time to save and check, so both waits grow with them.


class Phase(enum.Enum):
    IDLE = enum.auto()
    CALLING = enum.auto()
    REVEALING = enum.auto()
    SIGNING = enum.auto()


class Memory(Message):
    """Kept on disk as well as in the ledger, so that losing either makes us sign nothing twice."""

    agenda: Agenda | None = None  # the last that we acted on
    statement: Statement = Statement()


decode_memory: Decoder[Memory] = Decoder(Memory)


class Agreement:
    """Each round: `read`, `wish`, `call` if `should_call`, supply the `wanted_votes`, and `speak`.

    Then save the `copies`, the `memory`, the `statement` and the `motion`, in that order.
    """

    def __init__(self, config: Config, signer: Signer, memory: Memory, lost_epoch: int = 0) -> None:
        """A ledger that was lost may have seen any epoch up to `lost_epoch`."""
        self.config, self._signer = config, signer
        self._lost_epoch = lost_epoch if lost_epoch in config.epochs else 0
        self._rounds: tuple[object, int] = None, 0  # the present step, and how many it has had
        self.position = [registry.key for registry in config.registries].index(signer.public)
        is_ours = memory.agenda and memory.agenda.opening.epoch in config.epochs
        self.agenda = self._adopted = memory.agenda if is_ours else None
        self.statement = memory.statement
        self._statements: Sequence[Statement] = ()
        self._written: Agenda | None = None  # under our key
        self._votes: dict[Signed[Call], Vote | None] = {}  # None for one that was not to be had
        self._held: dict[int, Signed[Call]] = {}  # each registry's first sound call, while calling
        self._versions: Versions | None = None
        self._known: RosterVersion | None = None
        self._contrary: Agenda | None = None  # the last that differed from what we have signed
        self._since_s: dict[str, tuple[object, float]] = {}
        self._now_s = 0.0

    @property
    def memory(self) -> Memory:
        return Memory(self._adopted, replace(self.statement, wish=None, receipt=None, opinion=None))

    @property
    def epoch(self) -> int:
        """The last that has been begun."""
        opened = self.agenda.opening.epoch if self.agenda else self.config.epochs.start - 1
        shown = self._known.epoch if self._known else 0
        return max(opened, _epoch_of(self.statement.call), shown, self._lost_epoch)

    @property
    def phase(self) -> Phase:
        if self.agenda and self.agenda.opening.epoch == self.epoch:
            if not self.agenda.reveals:
                return Phase.REVEALING
            return Phase.IDLE if self._versions and self._versions.is_settled else Phase.SIGNING
        # A machine may know of an epoch that the ledger has lost. Its calls then never come.
        return Phase.CALLING if self.epoch in self.config.epochs else Phase.IDLE

    def read(
        self,
        written: Mapping[int, Agenda],
        statements: Sequence[Statement],
        now_s: float,
        known: RosterVersion | None = None,
    ) -> None:
        """Take in the ledger's present state. Both go by each registry's position, and the agendas
        come in the order in which they were `written`.

        `known` is the last signed version that any machine has shown us. If our disk was lost and
        the ledger restored, only that keeps us from signing its epoch a second time.
        """
        self._statements = [each.only_of(at) for at, each in enumerate(statements)]
        self._now_s = now_s
        self._known = known if known and known.epoch in self.config.epochs else None
        self._recall(statements[self.position])
        self._follow(written)
        in_play = self._calls_in_play()
        self._votes = {call: vote for call, vote in self._votes.items() if call in in_play}

    def wish(self, wants_new_epoch: bool) -> None:
        """A minority cannot force a new draw, or it could go on until it liked one."""
        signed, phase = self.certified(), self.phase
        number = signed.certificate.version.number if signed and phase is Phase.SIGNING else None
        step, (last, rounds) = (phase, self.epoch, number), self._rounds
        self._rounds = step, (rounds := rounds + 1 if step == last else 0)
        # By time alone, every step would be given up on a ledger that is slow.
        is_stuck = self._has_waited("phase", step, GIVE_UP_S) and rounds >= _GIVE_UP_ROUNDS
        is_stuck |= self.epoch <= self._lost_epoch  # Nobody will ever sign that one.
        wish = Wish(self.epoch + (wants_new_epoch if phase is Phase.IDLE else is_stuck))
        if not self.statement.wish or self.statement.wish.claim != wish:
            self.statement = replace(self.statement, wish=self._sign(wish))

    def should_call(self) -> bool:
        return agendas.wished_epoch(self.config, self._with_ours()) > self.epoch

    def call(self, vote_digest: bytes, publication: Publication) -> None:
        epoch = agendas.wished_epoch(self.config, self._with_ours())
        call = Call(epoch, int(self._now_s), vote_digest, bytes(32), publication)
        call = replace(call, commitment=agendas.commit_to(self._secret_of(call)))
        self.statement, self._held = replace(self.statement, call=self._sign(call)), {}

    def wanted_votes(self) -> list[Signed[Call]]:
        """The `holders` have a copy of any that its maker has taken back."""
        return [call for call in self._calls_in_play() if call not in self._votes]

    def holders(self) -> tuple[Signed[Receipt], ...]:
        return self.agenda.receipts if self.agenda and not self._is_calling() else ()

    def take_vote(self, call: Signed[Call], vote: Vote | None) -> None:
        """None for one that is not in the ledger, or is no good."""
        self._votes[call] = vote
        if vote and self._is_calling() and call.claim.epoch == self.epoch:
            self._held.setdefault(call.registry, call)

    def copies(self) -> dict[bytes, Vote]:
        """The votes that our receipt promises to keep, by their digests."""
        held = ((call, self._votes.get(call)) for call in self._held.values())
        return {call.claim.vote_digest: vote for call, vote in held if vote and self._is_calling()}

    def own_votes(self) -> set[bytes]:
        """The digests of those that others may still need."""
        calls = (*(self.agenda.opening.calls if self.agenda else ()), self.statement.call)
        receipts = self.agenda.receipts if self.agenda else ()
        ours = {it.claim.vote_digest for it in calls if it and it.registry == self.position}
        return ours | {it.claim.vote_digest for it in receipts if it.registry == self.position}

    def speak(self, changes_from: Callable[[Listing], Changes]) -> None:
        """Bring our statement up to date. `changes_from` gives our own opinion of a listing."""
        self._give_receipt()
        if self.agenda and self.agenda is self._adopted and not self.agenda.reveals:
            self._reveal(self.agenda.opening)
        if (versions := self._drawn()) and versions.listing.epoch > self._lost_epoch:
            self.statement = versions.opine(self.statement, changes_from(versions.listing))
            self.statement = versions.sign(self._with_ours(), self._known)
            if self._has_waited("version", versions, GIVE_UP_S / 2):
                self.statement = versions.sign_bare(self._with_ours())

    def motion(self) -> Agenda | None:
        """What we should write as our agenda: a further step, or a copy of the one that counts."""
        step = self._open() or self._draw() or self.agenda
        return None if _agree(step, self._written) else step

    def certified(self) -> SignedRoster | None:
        """The agenda's roster, once the ledger has shown a majority's signatures on it."""
        versions = self._drawn()
        return versions.certified(self._statements) if versions else None

    def _recall(self, saved: Statement) -> None:
        """After a wipe or a rewind, the ledger knows of later words of ours than we do."""
        ours = self.statement
        self.statement = replace(
            ours,
            call=self._later(ours.call, saved.call),
            reveal=self._later(ours.reveal, saved.reveal),
            partial=later_partial(self.config, self.position, ours.partial, saved.partial),
        )
        if self.statement.partial != ours.partial:
            self.statement = replace(self.statement, grounds=saved.grounds)
        if self.statement.call != ours.call:
            self._held, self._votes = {}, {}

    def _later(
        self, ours: Signed[Claim] | None, saved: Signed[Claim] | None
    ) -> Signed[Claim] | None:
        """Of two for one epoch, the saved one is what others have seen."""
        if not saved or saved.registry != self.position or saved.claim.epoch < _epoch_of(ours):
            return ours
        return saved if agendas.is_genuine(self.config, saved) else ours

    def _follow(self, written: Mapping[int, Agenda]) -> None:
        """Take the first of the furthest agendas, unless we have acted on one that is as far."""
        signed = self.statement.partial
        if signed and self._versions and self._versions.is_superseded_by(signed.version):
            # After a wipe we may find a liar's first, and then the one that we signed.
            self._contrary, self.agenda, self._adopted, self._versions = (
                self.agenda,
                None,
                None,
                None,
            )
        sound = {
            at: agenda
            for at, agenda in written.items()
            if agendas.is_justified(self.config, agenda) and not _agree(agenda, self._contrary)
        }
        known = filter(None, (self._adopted, *sound.values(), self.agenda))
        first = max(known, key=lambda agenda: agenda.progress, default=None)
        if not _agree(first, self.agenda):  # Its receipts may name other holders.
            self._votes = {call: vote for call, vote in self._votes.items() if vote}
            self._versions = None
        self.agenda, self._written = first, sound.get(self.position)
        if first and _agree(first, self._written):
            rivals = [at for at, each in sound.items() if each.progress == first.progress]
            ahead = list(takewhile(lambda at: _agree(sound[at], first), rivals))
            # A different one may lie between a liar's and our copy. Its writer gets time to follow.
            is_safe = self.position in ahead or len(ahead) >= witnesses(self.config)
            if is_safe or self._has_waited("rival", first.randomness(), STRAGGLER_S):
                self._adopted = first

    def _is_calling(self) -> bool:
        return self.phase is Phase.CALLING and _epoch_of(self.statement.call) == self.epoch

    def _calls_in_play(self) -> list[Signed[Call]]:
        calls = list(self.agenda.opening.calls if self.agenda else ())
        if self._is_calling():
            said = agendas.genuine(self.config, self.epoch, (it.call for it in self._with_ours()))
            calls += ({call.registry: call for call in said} | self._held).values()
        return calls

    def _give_receipt(self) -> None:
        own = self._held.get(self.position) if self._is_calling() else None
        if own and self._has_enough("calls", len(self._held), len(self.config.registries)):
            names = tuple(sorted(map(agendas.name_of, self._held.values())))
            receipt = self._sign(Receipt(self.epoch, own.claim.vote_digest, names))
            self.statement = replace(self.statement, receipt=receipt)

    def _open(self) -> Agenda | None:
        if not self._is_calling():
            return None
        receipts = agendas.genuine(
            self.config, self.epoch, (it.receipt for it in self._with_ours())
        )
        # A liar's receipt may name a call of its own that it has shown only to another.
        choices = (receipts, *combinations(receipts, max(0, len(receipts) - 1)))
        return next(filter(None, map(self._open_with, choices)), None)

    def _open_with(self, receipts: tuple[Signed[Receipt], ...]) -> Agenda | None:
        names = agendas.receipted(self.config, receipts)
        calls = (call for _, call in sorted(self._held.items()) if agendas.name_of(call) in names)
        agenda = Agenda(Opening(self.epoch, tuple(calls)), receipts)
        return agenda if agendas.is_justified(self.config, agenda) else None

    def _reveal(self, opening: Opening) -> None:
        """For one opening of an epoch, ever. Otherwise a liar could choose between two draws."""
        own = next((call for call in opening.calls if call.registry == self.position), None)
        is_timely = abs(opening.at_s - self._now_s) <= MAX_CLOCK_SKEW_S
        if own and is_timely and _epoch_of(self.statement.reveal) < opening.epoch:
            reveal = Reveal(opening.epoch, opening.digest(), self._secret_of(own.claim))
            self.statement = replace(self.statement, reveal=self._sign(reveal))

    def _draw(self) -> Agenda | None:
        if not self.agenda or self.agenda.reveals:
            return None
        opening, said = self.agenda.opening, (each.reveal for each in self._with_ours())
        reveals = agendas.reveals_for(self.config, opening, said)
        is_drawn = self._has_enough("reveals", len(reveals), len(opening.calls))
        return replace(self.agenda, reveals=reveals) if is_drawn else None

    def _drawn(self) -> Versions | None:
        agenda = self.agenda
        if not self._versions and agenda and agenda is self._adopted and agenda.reveals:
            votes = [vote for call in agenda.opening.calls if (vote := self._votes.get(call))]
            if len(votes) == len(agenda.opening.calls):
                listing = derive_listing(self.config, agenda, votes)
                self._versions = Versions(self.config, self._signer, self.position, listing)
        return self._versions

    def _secret_of(self, call: Call) -> bytes:
        """It follows from our key, so a restart between call and reveal spoils no epoch."""
        subject = encode((call.epoch, call.at_s, call.vote_digest))
        return digest("epoch secret", self._signer.secret(), self.config.digest(), subject)

    def _with_ours(self) -> list[Statement]:
        """The statements as they will be once ours is saved."""
        statements = list(self._statements)
        statements[self.position] = self.statement
        return statements

    def _has_enough(self, timer: str, count: int, everyone: int) -> bool:
        if count < self.config.majority:
            return False
        return count == everyone or self._has_waited(timer, self.epoch, STRAGGLER_S)

    def _has_waited(self, timer: str, subject: object, wait_s: float) -> bool:
        """Since `timer` was first asked about `subject`."""
        if timer not in self._since_s or self._since_s[timer][0] != subject:
            self._since_s[timer] = (subject, self._now_s)
        ours = (it for call, it in self._votes.items() if it and call.registry == self.position)
        scale = 1 + max((len(vote.enrolments) for vote in ours), default=0) / _MACHINES_PER_WAIT
        return abs(self._now_s - self._since_s[timer][1]) >= scale * wait_s  # A clock may go back.

    def _sign(self, claim: Claim) -> Signed[Claim]:
        return agendas.sign_claim(self.config, self._signer, self.position, claim)


def _epoch_of(signed: Signed[Claim] | None) -> int:
    return signed.claim.epoch if signed else 0


def _agree(one: Agenda | None, other: Agenda | None) -> bool:
    return (one and one.randomness()) == (other and other.randomness())
