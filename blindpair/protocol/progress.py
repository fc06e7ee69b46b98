"""How far a federation has come: its last amendment, the one in force, and its last token keys.

None of these may ever go back, and each proves itself by its signatures. So any copy that survives
a disaster will do, whoever kept it, and two copies merge into the further of each.
"""

import contextlib
from typing import Annotated

import msgspec
from msgspec.structs import astuple

from blindpair.base.codec import Count, Decoder, Message
from blindpair.base.errors import BlindpairError
from blindpair.protocol.amendments import Chain, open_chain
from blindpair.protocol.config import FIRST_ON_SEATS, Config
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import Publication, Roster, SignedRoster


class Proofs(Message):
    """What is stored and sent."""

    chain: Chain | None = None
    rosters: Annotated[tuple[SignedRoster, ...], msgspec.Meta(max_length=2)] = ()


class Extent(Message):
    """What they prove, in numbers that only rise."""

    signed: Count = 1  # a version of the configuration
    in_force: Count = 1
    next_key: Count = 0
    floor: Count = 0

    def adds_to(self, other: "Extent") -> bool:
        pairs = zip(astuple(self), astuple(other), strict=True)
        return any(ours > theirs for ours, theirs in pairs)


decode_proofs: Decoder[Proofs] = Decoder(Proofs)


class Progress:
    def __init__(self, known: Config) -> None:
        self.latest = known
        self.newest: Roster | None = None
        self._keyed: Roster | None = None  # the one whose token keys have come furthest
        self._chain: Chain | None = None
        self._chain_version = 1

    @property
    def keys(self) -> Publication:
        return self._keyed.listing.publication if self._keyed else Publication()

    @property
    def extent(self) -> Extent:
        in_force = self.newest.config.version if self.newest else 1
        return Extent(self._chain_version, in_force, *_numbers(self.keys))

    @property
    def proofs(self) -> Proofs:
        rosters = dict.fromkeys(filter(None, (self.newest, self._keyed)))
        return Proofs(self._chain, tuple(each.signed for each in rosters))

    @property
    def configs(self) -> list[Config]:
        """The one in force, if we know it, and any later one that waits."""
        return list(dict.fromkeys([*([self.newest.config] if self.newest else []), self.latest]))

    def add(self, proofs: Proofs) -> None:
        """Whatever is unsound, of another federation, or of 0.6.0 or earlier, is passed over."""
        if proofs.chain:
            self._add_chain(proofs.chain)
        for signed in (each for each in proofs.rosters if each.chain):
            with contextlib.suppress(BlindpairError):
                self._add_roster(Roster(self.latest, signed, FIRST_ON_SEATS))

    def follow(self, directory: Directory) -> None:
        if directory.chain and directory.latest.version > self._chain_version:
            self._add_chain(directory.chain)
        if directory.rosters and directory.newest is not self.newest:
            self._add_roster(directory.newest)

    def _add_chain(self, chain: Chain) -> None:
        with contextlib.suppress(BlindpairError):
            config = open_chain(self.latest, chain, FIRST_ON_SEATS)
            if config.version > self._chain_version:
                self._chain, self._chain_version = chain, config.version
                self.latest = max(self.latest, config, key=lambda each: each.version)

    def _add_roster(self, roster: Roster) -> None:
        """Former registries can sign whatever they like under a former configuration. So token
        keys count only on the word of the registries that are in force."""
        if roster.signed.chain:
            self._add_chain(roster.signed.chain)
        rosters = [each for each in (roster, self.newest, self._keyed) if each]
        self.newest = newest = max(rosters, key=lambda each: each.epoch)
        trusted = (each for each in rosters if _registries(each) == _registries(newest))
        self._keyed = max(trusted, key=lambda it: (_numbers(it.listing.publication), it.epoch))


def _numbers(keys: Publication) -> tuple[int, int]:
    return keys.token_key_floor + len(keys.token_keys), keys.token_key_floor


def _registries(roster: Roster) -> set[bytes]:
    return {each.key for each in roster.config.registries}
