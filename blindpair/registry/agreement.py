"""How the registries agree on each roster, as one of them takes part. There is no I/O here.

    call ──▶ open ──▶ reveal ──▶ draw ──▶ sign ──▶ (opine ──▶ revise ──▶ sign) ...

As among Tor's directory authorities, each registry publishes a *vote* on who is present, and all
derive the same listing from a majority's votes. Commit-and-reveal gives the draw its randomness.

Calls, reveals, opinions and signatures go in a registry's own statement. Opening, drawing and
revising go in its own agenda. Of those that are equally far, the one that the ledger saved first
counts, so among honest registries each (epoch, version) has one meaning.

A liar can spoil an epoch, by changing its agenda or taking back its vote, but not one in which it
is `left_out`. A spoilt epoch is given up unsigned.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.signing import Signer
from blindpair.protocol.config import Config
from blindpair.protocol.directory import MAX_CLOCK_SKEW_S
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    Publication,
    RosterVersion,
    SignedRoster,
    is_version_signed,
    listing_digest,
    sign_version,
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
from blindpair.registry.votes import (
    Vote,
    carried_over,
    derive_listing,
    held_by_majority,
    rests_on_one,
)

STRAGGLER_S = 1.0  # how long a majority waits for the rest
PATIENCE_S = 2.0  # and how long, if it has reason to want them
CALL_LIFE_S = 5.0
GIVE_UP_S = 10.0  # on an agenda that gets no majority

_is_version_signed = lru_cache(maxsize=32)(is_version_signed)  # every round reads the same ones


class Memory(Message):
    """Kept on disk as well as in the ledger, so that losing either makes us sign nothing twice."""

    agenda: Agenda | None = None
    partial: Certificate | None = None


decode_memory: Decoder[Memory] = Decoder(Memory)


class _Drawn(NamedTuple):
    randomness: bytes
    listing: Listing
    encoded: bytes
    digest: bytes
    changes: Changes  # of version 0
    suspended: frozenset[bytes]


class Agreement:
    """Each round: `read`, supply the `wanted_votes`, `speak`, then offer the `motion`, if any."""

    def __init__(self, config: Config, signer: Signer, memory: Memory) -> None:
        self.config, self._signer = config, signer
        self.position = [registry.key for registry in config.registries].index(signer.public)
        is_ours = memory.agenda and memory.agenda.opening.epoch in config.epochs
        self.agenda = memory.agenda if is_ours else None
        self.statement = Statement(partial=memory.partial)
        self._votes: dict[tuple[int, bytes], Vote] = {}
        self._missed: set[Signed[Call]] = set()  # A later call may bring the same vote.
        self._statements: Sequence[Statement] = ()
        self._shown: Agenda | None = None  # the one that counts among those in the ledger now
        self._contrary: Agenda | None = None  # the last that differed from what we have signed
        self._secret: tuple[int, bytes] | None = None  # for which epoch; dropped once revealed
        self._drawn: _Drawn | None = None
        self._settled: Agenda | None = None  # the last that we saw a majority sign
        self._since_s: dict[str, tuple[object, float]] = {}
        self._now_s = 0.0

    @property
    def memory(self) -> Memory:
        return Memory(self.agenda, self.statement.partial)

    @property
    def next_epoch(self) -> int:
        return self.agenda.opening.epoch + 1 if self.agenda else self.config.epochs.start

    @property
    def suspended(self) -> frozenset[bytes]:
        """By a majority of the votes of the last draw."""
        return self._drawn.suspended if self._drawn else frozenset()

    def read(
        self, written: Mapping[int, Agenda], statements: Sequence[Statement], now_s: float
    ) -> None:
        """Take in the ledger's present state. Both go by each registry's position, and the agendas
        come in the order in which they were `written`."""
        self._statements, self._now_s = statements, now_s
        furthest = sorted(written.items(), key=lambda each: self._rank(each[1]), reverse=True)
        self._shown = next((each for at, each in furthest if self._counts(at, each)), None)
        self.agenda = self._shown or self.agenda
        self._recall(statements[self.position].partial)
        calls = self._calls_in_play()
        needed = set(map(_vote_name, calls))
        self._votes = {name: vote for name, vote in self._votes.items() if name in needed}
        self._missed.intersection_update(calls)

    def wanted_votes(self) -> list[Signed[Call]]:
        untried = (call for call in self._calls_in_play() if call not in self._missed)
        return [call for call in untried if _vote_name(call) not in self._votes]

    def take_vote(self, call: Signed[Call], vote: Vote | None) -> None:
        """None for one that is not in the ledger, or is no good."""
        if vote:
            self._votes[_vote_name(call)] = vote
        else:
            self._missed.add(call)

    def own_votes(self) -> set[bytes]:
        """The digests of those that others may still need."""
        calls = (*self._calls_in_play(), self.statement.call)
        return {c.claim.vote_digest for c in calls if c and c.registry == self.position}

    def should_call(self, wants_new_epoch: bool) -> bool:
        """A minority cannot force a new draw, or it could go on until it liked one."""
        call = self.statement.call
        if call and call.claim.epoch == self.next_epoch and self._age_s("call", call) < CALL_LIFE_S:
            return False
        if len(self._next_calls()) >= self.config.majority:
            return True
        if self.agenda and self._needs_fuller_opening(self.agenda):
            return True
        if self.agenda and not self.certified() and self.agenda != self._settled:
            return self._age_s("uncertified", self.agenda.progress) > GIVE_UP_S
        return wants_new_epoch

    def call(self, vote_digest: bytes, publication: Publication, fresh_secret: bytes) -> None:
        epoch = self.next_epoch
        if not self._secret or self._secret[0] != epoch:
            self._secret = (epoch, fresh_secret)
        commitment = agendas.commit_to(self._secret[1])
        at_s, failures = int(self._now_s), self._failures()
        call = self._sign(Call(epoch, at_s, vote_digest, commitment, publication, failures))
        self.statement = replace(self.statement, call=call)
        self._since_s["call"] = (call, self._now_s)

    def speak(self, changes_from: Callable[[Listing], Changes]) -> None:
        """Bring our statement up to date. `changes_from` gives our own opinion of a listing."""
        if not self.agenda or self._opened_votes() is None:
            return
        self._reveal(self.agenda.opening)
        if version := self._version():
            assert self._drawn
            self._sign_version(version)
            agreed = Changes(dict(version.removals), set(version.separated))
            changes = agreed.joined(changes_from(self._drawn.listing))
            opinion = self._sign(Opinion(self.agenda.opening.digest(), *changes.in_order()))
            self.statement = replace(self.statement, opinion=opinion)

    def motion(self) -> Agenda | None:
        """What we should write as our agenda: a further step, or one that the ledger has lost."""
        steps = [self._open()]
        if agenda := self.agenda:
            steps += [self._revise(agenda) if agenda.reveals else self._draw(agenda), agenda]
        new = (step for step in steps if step and step != self._shown)
        return next((step for step in new if self._may_write(self.position, step)), None)

    def certified(self) -> SignedRoster | None:
        """The agenda's roster, once the ledger shows a majority's signatures on it."""
        if not (version := self._version()):
            return None
        assert self._drawn
        signatures = tuple(
            statement.partial.signatures[0]
            for position, statement in enumerate(self._statements)
            if statement.partial
            and statement.partial.version == version
            and self._is_partial_of(position, statement.partial)
        )
        if len(signatures) < self.config.majority:
            return None
        self._settled = self.agenda
        return SignedRoster(self._drawn.encoded, Certificate(version, signatures))

    def _failures(self) -> int:
        agenda = self.agenda
        if not agenda or self.certified():
            return 0
        is_signed = self._settled and self._settled.opening.epoch == agenda.opening.epoch
        return 0 if is_signed else 1 + agendas.failures_before(self.config, agenda.opening)

    def _rank(self, agenda: Agenda) -> tuple[tuple[int, bool, int], bool]:
        """After a restart we may find a liar's first, and then the one that we signed."""
        return agenda.progress, agenda != self._contrary

    def _counts(self, writer: int, agenda: Agenda) -> bool:
        return (
            self._may_write(writer, agenda)
            and self._is_current(agenda)
            and agendas.is_justified(self.config, agenda)
        )

    def _may_write(self, writer: int, agenda: Agenda) -> bool:
        return writer != agendas.left_out(self.config, agenda.opening)

    def _is_current(self, agenda: Agenda) -> bool:
        """Whoever could undo a settled agenda would get the new draw that a stuck one brings."""
        settled = self._settled
        if settled and agenda != settled and not agendas.extends(self.config, agenda, settled):
            return False
        return not self.agenda or agenda.progress >= self.agenda.progress

    def _open(self) -> Agenda | None:
        calls = self._usable_calls()
        if agendas.agreed_publication(self.config, calls) is None:
            return None
        opening, everyone, wait_s = (
            Opening(self.next_epoch, calls),
            len(self._statements),
            STRAGGLER_S,
        )
        if (suspect := agendas.left_out(self.config, opening)) is not None:
            rest = replace(opening, calls=tuple(call for call in calls if call.registry != suspect))
            if agendas.agreed_publication(self.config, rest.calls) and not self._is_doubtful(rest):
                opening, everyone = rest, everyone - 1
            else:
                wait_s = PATIENCE_S
        has_waited = self._has_waited("open", opening.epoch, len(opening.calls), everyone, wait_s)
        return Agenda(opening) if has_waited else None

    def _is_doubtful(self, opening: Opening) -> bool:
        """A liar may have chosen these calls, so as to fill the pairs with dead machines."""
        votes = {call.registry: self._votes.get(_vote_name(call)) for call in opening.calls}
        known = {registry: vote for registry, vote in votes.items() if vote}
        is_short = len(known) == len(votes) < len(self._statements)
        return is_short and rests_on_one(self.config, known)

    def _needs_fuller_opening(self, agenda: Agenda) -> bool:
        """Whoever is missing from a doubtful one says so by a call, and the others give it up."""
        opening, reveal = agenda.opening, self.statement.reveal
        if agenda.reveals or agendas.reveals_for(self.config, opening, [reveal]):
            return False
        if all(call.registry != self.position for call in opening.calls):
            return self._opened_votes() is None or self._is_doubtful(opening)
        return self._is_challenged(opening) and self._is_doubtful(opening)

    def _is_challenged(self, opening: Opening) -> bool:
        callers = {call.registry for call in self._usable_calls()}
        return not callers.issubset(call.registry for call in opening.calls)

    def _reveal(self, opening: Opening) -> None:
        if not self._secret or abs(opening.at_s - self._now_s) > MAX_CLOCK_SKEW_S:
            return
        if self._secret[0] != opening.epoch:
            return
        if self._is_doubtful(opening) and (
            self._age_s("doubt", opening) < PATIENCE_S or self._is_challenged(opening)
        ):
            return
        reveal = self._sign(Reveal(opening.digest(), self._secret[1]))
        if agendas.reveals_for(self.config, opening, [reveal]):
            self.statement, self._secret = replace(self.statement, reveal=reveal), None

    def _draw(self, agenda: Agenda) -> Agenda | None:
        said = (statement.reveal for statement in self._statements)
        reveals = agendas.reveals_for(self.config, agenda.opening, said)
        if not self._has_waited("draw", agenda.opening, len(reveals), len(agenda.opening.calls)):
            return None
        return Agenda(agenda.opening, reveals)

    def _sign_version(self, version: RosterVersion) -> None:
        if not self.statement.partial or _follows(version, self.statement.partial.version):
            signature = sign_version(self.config, self._signer, version)
            partial = Certificate(version, ((self.position, signature),))
            self.statement = replace(self.statement, partial=partial)
        elif version != self.statement.partial.version:
            self._contrary = self.agenda

    def _revise(self, agenda: Agenda) -> Agenda | None:
        said = (statement.opinion for statement in self._statements)
        opinions = agendas.opinions_for(self.config, agenda.opening, said)
        before = agendas.agreed_changes(self.config, agenda.opinions)
        after = agendas.agreed_changes(self.config, opinions)
        if not after.exceeds(before) or not self.certified():
            return None
        return Agenda(agenda.opening, agenda.reveals, agenda.version + 1, opinions)

    def _version(self) -> RosterVersion | None:
        agenda, votes = self.agenda, self._opened_votes()
        if not agenda or not agenda.reveals or votes is None:
            return None
        if not self._drawn or self._drawn.randomness != agenda.randomness():
            listing = derive_listing(self.config, agenda, votes)
            encoded = encode(listing)
            first = Changes({}, carried_over(self.config, listing, votes))
            digest = listing_digest(encoded)
            suspended = held_by_majority(self.config, votes)
            self._drawn = _Drawn(agenda.randomness(), listing, encoded, digest, first, suspended)
        agreed = agendas.agreed_changes(self.config, agenda.opinions)
        changes = agreed.joined(self._drawn.changes).in_order()
        return RosterVersion(agenda.opening.epoch, agenda.version, self._drawn.digest, *changes)

    def _recall(self, partial: Certificate | None) -> None:
        """After a wipe or a rewind, the ledger knows of a later partial of ours than we do.

        No other registry can erase it. Of two for one version, that one is what others have seen.
        """
        ours = self.statement.partial
        is_later = partial and (not ours or _place(partial.version) >= _place(ours.version))
        if partial and is_later and self._is_partial_of(self.position, partial):
            self.statement = replace(self.statement, partial=partial)

    def _is_partial_of(self, position: int, partial: Certificate) -> bool:
        return [signer for signer, _ in partial.signatures] == [position] and _is_version_signed(
            self.config, position, partial.signatures[0][1], partial.version
        )

    def _next_calls(self) -> tuple[Signed[Call], ...]:
        said = (statement.call for statement in self._statements)
        return agendas.calls_for(self.config, self.next_epoch, said)

    def _usable_calls(self) -> tuple[Signed[Call], ...]:
        return tuple(call for call in self._next_calls() if self._votes.get(_vote_name(call)))

    def _calls_in_play(self) -> tuple[Signed[Call], ...]:
        return (self.agenda.opening.calls if self.agenda else ()) + self._next_calls()

    def _opened_votes(self) -> list[Vote] | None:
        calls = self.agenda.opening.calls if self.agenda else ()
        votes = [vote for call in calls if (vote := self._votes.get(_vote_name(call)))]
        return votes if len(votes) == len(calls) else None

    def _has_waited(
        self, step: str, subject: object, count: int, everyone: int, wait_s: float = STRAGGLER_S
    ) -> bool:
        if count < self.config.majority:
            return False
        return count == everyone or self._age_s(step, subject) >= wait_s

    def _age_s(self, timer: str, subject: object) -> float:
        """The time since `timer` was first asked about `subject`."""
        if timer not in self._since_s or self._since_s[timer][0] != subject:
            self._since_s[timer] = (subject, self._now_s)
        return abs(self._now_s - self._since_s[timer][1])  # The clock may have been put back.

    def _sign(self, claim: Claim) -> Signed[Claim]:
        return agendas.sign_claim(self.config, self._signer, self.position, claim)


def _vote_name(call: Signed[Call]) -> tuple[int, bytes]:
    """Not by digest alone: a liar could name another's vote as its own, and have it missed."""
    return call.registry, call.claim.vote_digest


def _place(version: RosterVersion) -> tuple[int, int]:
    return version.epoch, version.number


def _follows(version: RosterVersion, last: RosterVersion) -> bool:
    if version.epoch != last.epoch:
        return version.epoch > last.epoch
    return (
        version.number > last.number
        and version.listing_digest == last.listing_digest
        and dict(version.removals).keys() >= dict(last.removals).keys()
        and set(version.separated) >= set(last.separated)
    )
