"""What registries tell each other through the ledger, and what follows from it.

Each has a `Statement` and an `Agenda` that only it writes. An agenda holds the signed claims that
justify it, and the furthest counts, whoever wrote it. So nobody leads, and nobody is believed.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from statistics import median_high
from typing import Generic, NamedTuple, TypeVar

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Certificate, Publication, Removal

Removals = dict[int, Removal]  # by position in the listing
Couples = set[tuple[int, int]]

_GRAVITY = {removal: rank for rank, removal in enumerate(Removal)}
_FAILURES = 2  # Any restart can cause one, and that should not cost the next epoch a vote.
_MOST_CALL_BYTES = 1 << 15  # or a liar's call could leave an agenda no room for opinions


class Changes(NamedTuple):
    """All that the versions of one epoch's roster differ in. It only ever grows."""

    removals: Removals
    separated: Couples

    def joined(self, other: "Changes") -> "Changes":
        both = sorted([*self.removals.items(), *other.removals.items()], key=_place_and_gravity)
        return Changes(dict(both), self.separated | other.separated)  # The gravest comes last.

    def exceeds(self, earlier: "Changes") -> bool:
        return earlier != self == self.joined(earlier)

    def in_order(self) -> tuple[tuple[tuple[int, Removal], ...], tuple[tuple[int, int], ...]]:
        return tuple(self.removals.items()), tuple(sorted(self.separated))


class Call(Message, tag="call"):
    """It is time for `epoch`: here is whom I see, and a commitment to my part of the randomness."""

    epoch: Count
    at_s: Count  # Unix time, by the caller's clock
    vote_digest: Bytes32
    commitment: Bytes32
    publication: Publication
    failures: Count = 0  # of the epochs just before, how many in a row gave the caller no roster


class Reveal(Message, tag="reveal"):
    """Given only once the calls are fixed, so that nobody can fit the machines to the draw."""

    opening_digest: Bytes32
    secret: Bytes32


class Opinion(Message, tag="opinion", cache_hash=True):
    opening_digest: Bytes32
    removals: tuple[tuple[Count, Removal], ...]
    separated: tuple[tuple[Count, Count], ...] = ()


Claim = TypeVar("Claim", Call, Reveal, Opinion)


class Signed(Message, Generic[Claim]):
    registry: Count  # its position in the configuration
    claim: Claim
    signature: Bytes64


class Statement(Message):
    call: Signed[Call] | None = None
    reveal: Signed[Reveal] | None = None
    opinion: Signed[Opinion] | None = None
    partial: Certificate | None = None  # with this registry's signature alone


class Opening(Message):
    epoch: Count
    calls: tuple[Signed[Call], ...]

    @property
    def at_s(self) -> int:
        """The median of a majority's clocks, so that no one registry can misdate an epoch."""
        return median_high(call.claim.at_s for call in self.calls)

    def digest(self) -> bytes:
        return digest("opening", encode(self))


class Agenda(Message):
    """An epoch is opened, then drawn by `reveals`, then revised by `opinions`."""

    opening: Opening
    reveals: tuple[Signed[Reveal], ...] = ()
    version: Count = 0
    opinions: tuple[Signed[Opinion], ...] = ()

    @property
    def progress(self) -> tuple[int, bool, int]:
        return self.opening.epoch, bool(self.reveals), self.version

    def randomness(self) -> bytes:
        secrets = [reveal.claim.secret for reveal in self.reveals]
        return digest("epoch randomness", self.opening.digest(), *secrets)


decode_agenda: Decoder[Agenda] = Decoder(Agenda)
decode_statement: Decoder[Statement] = Decoder(Statement)


def sign_claim(config: Config, signer: Signer, registry: int, claim: Claim) -> Signed[Claim]:
    return Signed(registry, claim, signer.sign("claim", config.digest(), encode(claim)))


def commit_to(secret: bytes) -> bytes:
    return digest("epoch commitment", secret)


def calls_for(
    config: Config, epoch: int, calls: Iterable[Signed[Call] | None]
) -> tuple[Signed[Call], ...]:
    small = (call for call in calls if call and len(encode(call)) <= _MOST_CALL_BYTES)
    return tuple(call for call in _genuine(config, small) if call.claim.epoch == epoch)


def left_out(config: Config, opening: Opening) -> int | None:
    """The registry whose agendas do not count in this epoch, and whose call is done without.

    One registry can spoil an epoch, and the others cannot tell which it was. So while epochs
    keep failing, each is left out in turn.
    """
    count = len(config.registries)
    keeps_failing = count > config.majority and failures_before(config, opening) >= _FAILURES
    return opening.epoch % count if keeps_failing else None


def failures_before(config: Config, opening: Opening) -> int:
    """By all but one of a majority, so that a liar can hide none by its choice of calls."""
    told = sorted((call.claim.failures for call in opening.calls), reverse=True)
    return min([_FAILURES, *told[: config.majority - 1]])


def reveals_for(
    config: Config, opening: Opening, reveals: Iterable[Signed[Reveal] | None]
) -> tuple[Signed[Reveal], ...]:
    promised = {call.registry: call.claim.commitment for call in opening.calls}
    opening_digest = opening.digest()
    return tuple(
        reveal
        for reveal in _genuine(config, reveals)
        if reveal.claim.opening_digest == opening_digest
        and promised.get(reveal.registry) == commit_to(reveal.claim.secret)
    )


def opinions_for(
    config: Config, opening: Opening, opinions: Iterable[Signed[Opinion] | None]
) -> tuple[Signed[Opinion], ...]:
    genuine, opening_digest = _genuine(config, opinions), opening.digest()
    return tuple(each for each in genuine if each.claim.opening_digest == opening_digest)


def is_justified(config: Config, agenda: Agenda) -> bool:
    opening, (removals, separated) = agenda.opening, agreed_changes(config, agenda.opinions)
    return (
        opening.calls == calls_for(config, opening.epoch, opening.calls)
        and agreed_publication(config, opening.calls) is not None
        and agenda.reveals == reveals_for(config, opening, agenda.reveals)
        and (not agenda.reveals or len(agenda.reveals) >= config.majority)
        and agenda.opinions == opinions_for(config, opening, agenda.opinions)
        # Nobody signs the version, but each one removed something, or made a removal graver.
        and agenda.version <= len(separated) + sum(1 + _GRAVITY[each] for each in removals.values())
    )


def extends(config: Config, later: Agenda, earlier: Agenda) -> bool:
    """Whether `later` is of a later epoch, or has the same draw and further removals."""
    if later.opening.epoch != earlier.opening.epoch:
        return later.opening.epoch > earlier.opening.epoch
    before, after = (agreed_changes(config, each.opinions) for each in (earlier, later))
    return (
        (later.opening, later.reveals) == (earlier.opening, earlier.reveals)
        and later.version > earlier.version
        and after.exceeds(before)
    )


def agreed_publication(config: Config, calls: Sequence[Signed[Call]]) -> Publication | None:
    counts = Counter(call.claim.publication for call in calls)
    return next((each for each, count in counts.items() if count >= config.majority), None)


@lru_cache(maxsize=8)  # Each round asks several times, and a mass loss makes opinions long.
def agreed_changes(config: Config, opinions: tuple[Signed[Opinion], ...]) -> Changes:
    counts = Counter(couple for opinion in opinions for couple in set(opinion.claim.separated))
    separated = {couple for couple, count in counts.items() if count >= config.majority}
    return Changes(_agreed_removals(config, opinions), separated)


def _agreed_removals(config: Config, opinions: Sequence[Signed[Opinion]]) -> Removals:
    """For each machine, the gravest removal that a majority would at least give it."""
    counts: dict[int, list[Removal]] = defaultdict(list)
    for opinion in opinions:
        for position, removal in dict(opinion.claim.removals).items():
            counts[position].append(removal)
    return {
        position: sorted(removals, key=_GRAVITY.__getitem__)[-config.majority]
        for position, removals in sorted(counts.items())
        if len(removals) >= config.majority
    }


def _place_and_gravity(removal: tuple[int, Removal]) -> tuple[int, int]:
    return removal[0], _GRAVITY[removal[1]]


def _genuine(config: Config, claims: Iterable[Signed[Claim] | None]) -> list[Signed[Claim]]:
    """One for each registry, in the configuration's order: reordering must not make a new draw."""
    genuine = {each.registry: each for each in claims if each and _is_genuine(config, each)}
    return [genuine[registry] for registry in sorted(genuine)]


@lru_cache(maxsize=64)
def _is_genuine(config: Config, signed: Signed[Claim]) -> bool:
    if signed.registry >= len(config.registries):
        return False
    key = config.registries[signed.registry].key
    return is_signed(key, signed.signature, "claim", config.digest(), encode(signed.claim))
