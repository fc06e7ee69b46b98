"""How the registries sign the versions of one listing, as one of them takes part. No I/O.

Changes only grow, so they need no order and no leader. Each registry gives its opinion, and signs
all that a majority's opinions have ever held. It shows those opinions as its *grounds*, so what a
liar tells one registry soon counts at all of them.

A version's number counts its changes. Two majorities share an honest registry, whose versions each
include the last. So two signed versions with one number are the same.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol.changes import GRAVITY, Changes, Removal
from blindpair.protocol.config import Config
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    RosterVersion,
    SignedRoster,
    is_version_signed,
    listing_digest,
    sign_version,
)
from blindpair.registry.agenda import Opinion, Signed, Statement, is_genuine, sign_claim

# An opinion must fit in a claim. Gateways keep any further couples apart by the log alone.
_MOST_COUPLES = 1500

_is_version_signed = lru_cache(maxsize=32)(is_version_signed)  # Every round reads the same ones.


class Versions:
    def __init__(self, config: Config, signer: Signer, position: int, listing: Listing) -> None:
        self._config, self._signer, self._position = config, signer, position
        self.listing, self._encoded = listing, encode(listing)
        self._digest = listing_digest(self._encoded)
        self._certificate: Certificate | None = None  # the last that we saw a majority sign
        self._signed_number = 0  # of our own last version
        self._weighed: object = None  # the opinions that last gave us nothing new to sign

    @property
    def is_settled(self) -> bool:
        """Whether a majority have signed all that we have."""
        return bool(self._certificate and self._certificate.version.number >= self._signed_number)

    def opine(self, statement: Statement, changes: Changes) -> Statement:
        """Our opinion never goes back on what we have signed."""
        signed = self._changes_in(statement.partial.version if statement.partial else None)
        room = max(0, _MOST_COUPLES - len(signed.separated))
        couples = set(sorted(changes.separated - signed.separated)[:room])
        changes = signed.joined(changes._replace(separated=couples))
        opinion = Opinion(self.listing.epoch, self._digest, changes.packed())
        if statement.opinion and statement.opinion.claim == opinion:
            return statement
        return replace(
            statement, opinion=sign_claim(self._config, self._signer, self._position, opinion)
        )

    def sign(self, statements: Sequence[Statement], known: RosterVersion | None) -> Statement:
        """Our statement, with a further version if one is due. A majority have signed `known`."""
        statement = statements[self._position]
        last = statement.partial.version if statement.partial else None
        if any(each and self.is_superseded_by(each) for each in (last, known)):
            return statement
        is_first = not last or last.epoch < self.listing.epoch
        self._signed_number = last.number if last and not is_first else 0
        # Fresh opinions wait for the last version, or under steady churn no three might ever match.
        opinions = self._opinions(statements, with_fresh=is_first or self.is_settled)
        has_majority = len({each.registry for each in opinions}) >= self._config.majority
        if (is_first and not has_majority) or self._weighed == (opinions, last, known):
            return statement
        changes = self._agreed(opinions).joined(self._changes_in(last))
        changes = changes.joined(self._changes_in(known))
        version = RosterVersion(
            self.listing.epoch, _number_of(changes), self._digest, *changes.in_order()
        )
        if version == last:
            self._weighed = opinions, last, known
            return statement
        self._signed_number = version.number
        grounds = self._fewest(opinions)[-2 * len(statements) :]
        return replace(statement, partial=self._partial(version), grounds=grounds)

    def sign_bare(self, statements: Sequence[Statement]) -> Statement:
        """Our statement, once a version is overdue. If we or another have none, we sign version 0.

        A liar can show one registry more grounds than it can pass on, so that no three versions
        match. The draw must stand all the same, or the liar would do that until it liked one.
        Version 0 has no changes, so it contradicts no other.
        """
        statement = statements[self._position]
        version = RosterVersion(self.listing.epoch, 0, self._digest)
        is_ours = statement.partial and statement.partial.version.listing_digest == self._digest
        have_signed = [bool(each.bare and each.bare.version == version) for each in statements]
        is_needed = not self._certificate or any(have_signed)
        if not (is_ours and is_needed) or have_signed[self._position]:
            return statement
        return replace(statement, bare=self._partial(version))

    def certified(self, statements: Sequence[Statement]) -> SignedRoster | None:
        signatures: dict[RosterVersion, list[tuple[int, bytes]]] = defaultdict(list)
        newest = self._certificate.version.number if self._certificate else -1
        partials = {
            (position, each.version): each
            for position, statement in enumerate(statements)
            for each in (statement.bare, statement.partial)
            if each and each.version.listing_digest == self._digest and each.version.number > newest
        }
        for (position, version), partial in partials.items():
            if _is_partial_of(self._config, position, partial):
                signatures[version] += partial.signatures
        for version, signed in sorted(signatures.items(), key=lambda each: each[0].number):
            if len(signed) >= self._config.majority:  # More would only take room in a reply.
                self._certificate = Certificate(version, tuple(signed[: self._config.majority]))
        return SignedRoster(self._encoded, self._certificate) if self._certificate else None

    def is_superseded_by(self, version: RosterVersion) -> bool:
        return version.epoch >= self.listing.epoch and version.listing_digest != self._digest

    def _partial(self, version: RosterVersion) -> Certificate:
        signature = sign_version(self._config, self._signer, version)
        return Certificate(version, ((self._position, signature),))

    def _changes_in(self, version: RosterVersion | None) -> Changes:
        if version and version.listing_digest == self._digest:
            return version.changes
        return Changes({}, set())

    def _opinions(
        self, statements: Sequence[Statement], *, with_fresh: bool
    ) -> list[Signed[Opinion]]:
        """Those on this listing, with the fresh ones last. A registry may have given several."""
        grounds = (it for each in statements for it in each.grounds[: 2 * len(statements)])
        fresh = [each.opinion for each in statements if each.opinion and with_fresh]
        return [
            each
            for each in dict.fromkeys([*(it for it in grounds if it not in fresh), *fresh])
            if each.claim.listing_digest == self._digest and is_genuine(self._config, each)
        ]

    def _agreed(self, opinions: Iterable[Signed[Opinion]]) -> Changes:
        """What a majority hold. A machine gets the gravest removal that so many would give it."""
        words: dict[int, Changes] = {}
        for each in opinions:
            changes, earlier = (
                _read(each.claim, len(self.listing.machines)),
                words.get(each.registry),
            )
            words[each.registry] = earlier.joined(changes) if earlier else changes
        majority, removals = self._config.majority, defaultdict[int, list[Removal]](list)
        for changes in words.values():
            for position, removal in changes.removals.items():
                removals[position].append(removal)
        couples = Counter(couple for changes in words.values() for couple in changes.separated)
        return Changes(
            {
                position: sorted(kinds, key=GRAVITY.__getitem__)[-majority]
                for position, kinds in removals.items()
                if len(kinds) >= majority
            },
            {couple for couple, count in couples.items() if count >= majority},
        )

    def _fewest(self, opinions: list[Signed[Opinion]]) -> tuple[Signed[Opinion], ...]:
        """Less each earlier opinion of a registry that adds nothing to what is agreed."""
        agreed, kept = self._agreed(opinions), opinions
        latest = {each.registry: each for each in opinions}
        for opinion in (each for each in opinions if each is not latest[each.registry]):
            fewer = [each for each in kept if each is not opinion]
            if self._agreed(fewer) == agreed:
                kept = fewer
        return tuple(kept)


def later_partial(
    config: Config, position: int, ours: Certificate | None, saved: Certificate | None
) -> Certificate | None:
    """Of the one on our disk and the one in the ledger, which no other registry can erase."""
    if not saved or saved == ours or not _is_partial_of(config, position, saved):
        return ours
    return ours if ours and ours.version.place > saved.version.place else saved


def _is_partial_of(config: Config, position: int, partial: Certificate) -> bool:
    return [signer for signer, _ in partial.signatures] == [position] and _is_version_signed(
        config, position, partial.signatures[0][1], partial.version
    )


def _number_of(changes: Changes) -> int:
    gravity = sum(map(GRAVITY.__getitem__, changes.removals.values()))
    return gravity + len(changes.separated)


@lru_cache(maxsize=64)
def _read(opinion: Opinion, machines: int) -> Changes:
    """One that makes no sense holds nothing."""
    try:
        return opinion.changes.unpacked(machines)
    except PeerFault:
        return Changes({}, set())
