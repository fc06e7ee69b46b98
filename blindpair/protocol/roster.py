"""The roster: every machine and every key, as a majority of registries signed them.

An epoch's `Listing` is large and never changes. Its `RosterVersion`s are small, and only grow.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, chain, combinations
from statistics import median_low
from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.amendments import Chain, open_chain
from blindpair.protocol.changes import Changes
from blindpair.protocol.changes import Removal as Removal
from blindpair.protocol.config import (
    CONTENT_SIDE,
    IDENTITY_SIDE,
    PROTOCOLS,
    Address,
    Config,
    Name,
    Role,
    Rules,
    group_of,
    require_protocol,
)
from blindpair.protocol.routes import CLOSED
from blindpair.protocol.topology import Topology

MAX_ROSTER_BYTES = 4 * 2**20
UNLIMITED = 2**32 - 1
_MOST_MEDIANS = 4
_READY_PAIRS = 125  # or a quarter of all, if that is less
MIRROR_PATH = "/roster"  # on every relay
MODEL_PREFIX = "/model/"  # likewise; the SHA-256 of a replayed model follows, in hex
CERTIFICATE_PATH = "/certificate"  # of the same roster, without its listing


class Machine(Message, gc=False):  # or every collection would walk thousands of them
    key: Bytes32  # Ed25519: its name, on links and under signatures
    sealing_key: Bytes32  # X25519
    operator: Name
    role: Role
    address: Address = ""  # where it accepts links, if it does. A listed volunteer's is veiled.
    region: Name = "main"
    capacity: Count = 0  # requests at once, by its own word
    url: Address = ""  # where it serves HTTP
    ohttp_config: Annotated[bytes, msgspec.Meta(max_length=256)] = b""  # a gateway's

    @property
    def group(self) -> str:
        """Machines count as strangers only if their groups differ."""
        return group_of(self.operator)


class Publication(Message):
    """The keys that belong to the whole federation, and to no one machine."""

    token_keys: tuple[bytes, ...] = ()  # those that may be spent; the last is the one to draw
    page_hash: bytes = b""  # SHA-256 of the web page that the registries endorse
    token_key_floor: Count = 0  # the key epoch of the first of `token_keys`; earlier ones expired
    token_key_since_s: Count = 0  # Unix time at which the last of `token_keys` was elected
    # With their key epochs. A token of theirs is charged no more, but keeps its later tickets.
    retired_keys: tuple[tuple[Count, bytes], ...] = ()


class Listing(Message):
    """One epoch. `pairs` (host A, host B) and `dealers` are positions in `machines`."""

    epoch: Count
    starts_at_s: Count  # Unix time
    expires_at_s: Count
    randomness: Bytes32
    publication: Publication
    machines: tuple[Machine, ...]
    pairs: tuple[tuple[Count, Count], ...]
    dealers: tuple[Count, ...]
    group_cap: Count = UNLIMITED  # the seats that any one group could have, if nobody rested
    outside: tuple[tuple[Count, Address], ...] = ()  # each punchable volunteer's, veiled
    forwarders: tuple[tuple[Count, tuple[Count, ...]], ...] = ()  # a host's, and then its spares
    load: Count = UNLIMITED  # in seats, for gateways to open by; if unstated, all that there are
    lent_gb: Count = UNLIMITED  # a month, by the median seated volunteer. Cover keeps within it.


class RosterVersion(Message):
    """One version of an epoch's roster, with all its changes so far. Numbers rise, and may skip.

    Its fields never change, since an older release must decode it to learn that it is outdated.
    """

    epoch: Count
    number: Count
    listing_digest: Bytes32
    removals: tuple[tuple[Count, Removal], ...] = ()
    separated: tuple[tuple[Count, Count], ...] = ()

    @property
    def changes(self) -> Changes:
        return Changes(dict(self.removals), set(self.separated))

    @property
    def place(self) -> tuple[int, int]:
        return self.epoch, self.number


class Certificate(Message):
    """A version, with signatures by each registry's position in the configuration."""

    version: RosterVersion
    signatures: tuple[tuple[Count, Bytes64], ...]


class SignedRoster(Message):
    """What travels. The listing stays encoded, so a reader hashes exactly what was signed."""

    listing: bytes
    certificate: Certificate
    chain: Chain | None = None  # of the configuration for this epoch, unless the reader's own


_decode_listing: Decoder[Listing] = Decoder(Listing)
decode_publication: Decoder[Publication] = Decoder(Publication, BadInput)  # a registry's own file
decode_signed_roster: Decoder[SignedRoster] = Decoder(SignedRoster)
decode_certificate: Decoder[Certificate] = Decoder(Certificate)


class Lottery:
    """Pairs, or single dealers, each with a weight: the smallest capacity that it advertises.

    No weight is above the median. Capacity is a machine's own word, so any room above that would
    go to colluders, and their chance of reading a question grows with the square of their weight.
    """

    def __init__(self, entries: Sequence[tuple[bytes, ...]], claims: Sequence[int]) -> None:
        self._entries, median = entries, max(1, median_low(claims or [1]))
        self._bounds = list(accumulate(median if it > median else it or 1 for it in claims))

    def winners(self, lots: Sequence[int]) -> Iterator[tuple[bytes, ...]]:
        """The entry that each lot picks, and then all in turn, in case none of those will do.

        None comes twice. A search for three seats that must fail would take the cube of the lots.
        """
        if not self._entries:
            return
        seen, at = set(), 0
        for lot in lots:
            at = bisect_right(self._bounds, lot % self._bounds[-1])
            if at not in seen:
                seen.add(at)
                yield self._entries[at]
        in_turn = chain(range(at, len(self._entries)), range(at))
        yield from (self._entries[each] for each in in_turn if each not in seen)


class Roster:
    """A verified roster. Making one raises `PeerFault` unless it is signed and well formed.

    Its `config` is in force for its epoch: an amendment takes effect with a roster, and only so.
    """

    def __init__(self, known: Config, signed: SignedRoster, oldest: int = min(PROTOCOLS)) -> None:
        self.config = config = open_chain(known, signed.chain, oldest) if signed.chain else known
        require_protocol(config.rules.protocol_version, config.release, oldest)
        check_certificate(config, signed.certificate)
        self.listing = _decode_listing(signed.listing)
        check_listing(config, self.listing)
        self.epoch = self.listing.epoch
        if self.epoch not in config.epochs:
            raise PeerFault("the roster's epoch belongs to another configuration")
        self._listing_digest = listing_digest(signed.listing)
        self._by_key = {machine.key: machine for machine in self.listing.machines}
        machines, keys = self.listing.machines, list(self._by_key)
        self._by_role = {role: tuple([it for it in machines if it.role is role]) for role in Role}
        self.pairs = tuple((keys[a], keys[b]) for a, b in self.listing.pairs)
        self.dealers = tuple(keys[position] for position in self.listing.dealers)
        self._partners = dict(self.pairs) | {b: a for a, b in self.pairs}
        self.seated, self.drawn = {*self._partners, *self.dealers}, {*self.pairs, *self.dealers}
        self.topology = Topology(self)
        # A closed host does not count as one, since it has a seat only beside an open one.
        hosts = (self[key] for key in self._partners if self.topology.spot(key) != CLOSED)
        self.is_thin = is_thin(config.rules, hosts, map(self._by_key.__getitem__, self.seated))
        claims = [machine.capacity for machine in machines]
        of_pairs = [min(claims[a], claims[b]) for a, b in self.listing.pairs]
        of_dealers = [claims[position] for position in self.listing.dealers]
        self.pair_lottery = Lottery(self.pairs, of_pairs)
        self.dealer_lottery = Lottery(list(zip(self.dealers)), of_dealers)
        self._kinds = self.topology.by_kind(self.dealers)
        self.seats = self.seats_for(self.listing.load)
        self.judges_by_group = {judge.group: judge for judge in self.listed(Role.JUDGE)}
        self.changes = Changes({}, set())
        self._steps: tuple[tuple[int, Changes], ...] = ()  # what each version that we saw added
        self.group_cap = self.listing.group_cap
        self._adopt(signed)

    @property
    def version(self) -> int:
        return self.signed.certificate.version.number

    def amend(self, certificate: Certificate) -> None:
        """Move to a later version of this epoch. An earlier one changes nothing."""
        if certificate.version.number > self.version:
            check_certificate(self.config, certificate)
            self._adopt(SignedRoster(self.signed.listing, certificate, self.signed.chain))

    def changes_since(self, version: int) -> Changes:
        """All that a holder of that version lacks. It is more, if we never saw that version."""
        since = Changes({}, set())
        for number, step in self._steps:
            if number > version:
                since.removals.update(step.removals)
                since.separated.update(step.separated)
        return since

    def machine(self, key: bytes) -> Machine | None:
        """The machine with this key, removed or not."""
        return self._by_key.get(key)

    def __getitem__(self, key: bytes) -> Machine:
        return self._by_key[key]

    def listed(self, role: Role) -> tuple[Machine, ...]:
        """Fixed for the epoch: it includes those removed."""
        return self._by_role[role]

    def serving(self, role: Role) -> list[Machine]:
        return [machine for machine in self._by_role[role] if machine.key not in self.removals]

    def is_serving(self, key: bytes) -> bool:
        return key in self._by_key and key not in self.removals

    def is_seated(self, key: bytes) -> bool:
        """Whether the draw made it a host or a dealer, removed or not."""
        return key in self.seated

    def allows(self, members: Sequence[bytes]) -> bool:
        """Whether all of them are in service, and no two of them have been separated."""
        couples = map(frozenset, combinations(members, 2))
        return all(map(self.is_serving, members)) and self.separated.isdisjoint(couples)

    def partner(self, key: bytes) -> bytes | None:
        return self._partners.get(key)

    def working_pairs(self) -> list[tuple[bytes, bytes]]:
        return self._whole_pairs[: self.config.rules.max_pairs]

    def reserve_pairs(self) -> list[tuple[bytes, bytes]]:
        """Those beyond `max_pairs`, which replace broken ones. No removal makes a new pair."""
        return self._whole_pairs[self.config.rules.max_pairs :]

    def seats_for(self, load: int) -> int:
        """Those by which gateways open, with some for a sudden crowd however low the load is."""
        working = self.pairs[: self.config.rules.max_pairs]
        if load == UNLIMITED:
            return self.seats_at(working)
        return max(load, self.seats_at(working[: min(len(working) // 4, _READY_PAIRS)]))

    def seats_at(self, pairs: Iterable[tuple[bytes, bytes]]) -> int:
        """Seats are a pair's own word, and one boastful pair must not count for many."""
        claims = [min(self[a].capacity, self[b].capacity) for a, b in pairs]
        most = _MOST_MEDIANS * median_low(claims or [0])
        return sum(min(seats, most) for seats in claims)

    def check_fresh(self, now_s: float) -> None:
        if now_s >= min(self.listing.expires_at_s, self.config.expires_at_s):
            raise Unavailable("the roster has expired; check this machine's clock")

    def _adopt(self, signed: SignedRoster) -> None:
        version, machines = signed.certificate.version, self.listing.machines
        if (version.epoch, version.listing_digest) != (self.epoch, self._listing_digest):
            raise PeerFault("the signatures are for another listing")
        changes = version.changes
        if max(chain(changes.removals, *changes.separated), default=-1) >= len(machines):
            raise PeerFault("the roster removes a machine that it does not list")
        if not changes.includes(self.changes):
            raise PeerFault("a later version may only remove machines")
        self._steps += ((version.number, changes.beyond(self.changes)),)
        self.signed, self.changes = signed, changes
        self.removals = {machines[at].key: removal for at, removal in changes.removals.items()}
        self.separated = {frozenset(machines[at].key for at in two) for two in changes.separated}
        self._leave_out_the_removed()

    def _leave_out_the_removed(self) -> None:
        """Every machine and client does this for each version, so it looks closely only at few."""
        out, hit = self.removals, set(chain(self.removals, *self.separated))
        self._whole_pairs = [it for it in self.pairs if hit.isdisjoint(it) or self.allows(it)]
        self.dealers_by_kind = [[key for key in kind if key not in out] for kind in self._kinds]


def open_roster(config: Config, data: bytes, now_s: float) -> Roster:
    """What a client does with a download, which is `encode(roster.signed)`."""
    roster = Roster(config, decode_signed_roster(data))
    if roster.config.version < config.version:
        raise Unavailable("the roster is from before an amendment that we know of")
    roster.check_fresh(now_s)
    return roster


def listing_digest(encoded_listing: bytes) -> bytes:
    return digest("listing", encoded_listing)


def sign_version(config: Config, signer: Signer, version: RosterVersion) -> bytes:
    return signer.sign("roster", config.digest(), encode(version))


def is_version_signed(
    config: Config, registry: int, signature: bytes, version: RosterVersion
) -> bool:
    return registry < len(config.registries) and is_signed(
        config.registries[registry].key, signature, "roster", config.digest(), encode(version)
    )


def check_certificate(config: Config, certificate: Certificate) -> None:
    # As a map, so that a registry counts once and is verified once.
    signed = sum(
        is_version_signed(config, registry, signature, certificate.version)
        for registry, signature in dict(certificate.signatures).items()
    )
    if signed < config.majority:
        raise PeerFault("the roster lacks the signatures of a majority of registries")


def check_listing(config: Config, listing: Listing) -> None:
    machines = listing.machines
    hosts = [position for pair in listing.pairs for position in pair]
    if len({machine.key for machine in machines}) != len(machines):
        raise PeerFault("the roster lists a key twice")
    _check_sides(config, machines)
    _check_volunteers(machines, hosts)
    _check_volunteers(machines, list(listing.dealers))
    if any(machines[a].group == machines[b].group for a, b in listing.pairs):
        raise PeerFault("the roster pairs two machines of one group")
    _check_volunteers(machines, [position for position, _ in listing.outside])
    _check_volunteers(machines, [host for host, _ in listing.forwarders])
    _check_volunteers(machines, list({at for _, its in listing.forwarders for at in its}))


def is_thin(rules: Rules, hosts: Iterable[Machine], workers: Iterable[Machine]) -> bool:
    """Whoever can keep honest machines from the registries would be left with its friends."""
    working, hosting = ({each.operator for each in its} for its in (workers, hosts))
    if len(working) < rules.min_operators or len(_groups(working)) < rules.min_groups:
        return True
    return len(_groups(hosting)) < rules.min_host_groups


def _groups(operators: set[str]) -> set[str]:
    return set(map(group_of, operators))


def _check_sides(config: Config, machines: Sequence[Machine]) -> None:
    """The configuration counts too: a group keeps its side while its server is off the roster."""
    sides = tuple(IDENTITY_SIDE), tuple(CONTENT_SIDE)  # A role is slow to hash.
    identity, content = (_groups({m.operator for m in machines if m.role in it}) for it in sides)
    if (config.identity_side() | identity) & (config.content_side() | content):
        raise PeerFault("the roster puts one group on both sides")


def _check_volunteers(machines: tuple[Machine, ...], positions: list[int]) -> None:
    if len(set(positions)) != len(positions):
        raise PeerFault("the roster gives a machine two places")
    count, volunteer = len(machines), Role.VOLUNTEER
    if any(at >= count or machines[at].role is not volunteer for at in positions):
        raise PeerFault("the roster gives work to what is not a volunteer")
