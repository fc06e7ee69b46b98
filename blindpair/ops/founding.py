"""The two files that found a federation. Neither holds a secret, so they may travel by any means.

Each group sends the office an `Application`, with its public keys. The office answers with one
`Bundle`, the same for everybody. A group that joins later makes the same exchange.
"""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger.credentials import Admission
from blindpair.net.folder import read_file
from blindpair.ops import sites
from blindpair.protocol.amendments import Chain
from blindpair.protocol.assignment import FEWEST_JUDGES, JUDGES_TO_LEND, MEMBERS, may_lend
from blindpair.protocol.config import (
    FEWEST_SEATS,
    IDENTITY_SIDE,
    Address,
    Config,
    Group,
    Registry,
    Replica,
    Role,
    Rules,
    store,
)
from blindpair.protocol.enrolment import is_confidential
from blindpair.protocol.progress import Proofs

FEWEST_LENDERS = 10
"""Unless the federation is a pilot. Among four groups, any two read 78% of the questions."""

BUNDLE_FILE = "federation.bundle"
ROLES = ("ledger", "registry", "gateway", "judge", "issuer", "relay", "cover", "mirror")
_IDENTITY_SIDE = {role.value for role in IDENTITY_SIDE}
# Each role has the same ports in every group, so that one firewall rule serves them all.
# Ports 7401 to 7403 were etcd's.
_LATER_PORTS = ((role, port) for role in ROLES[1:] for port in sites.PORTS[role])
PORT_NUMBERS = {("ledger", "client"): 7400} | {it: 7404 + at for at, it in enumerate(_LATER_PORTS)}
_FEWEST = {
    "registry": 4,
    "judge": FEWEST_JUDGES,
    "gateway": 1,
    "issuer": 1,
    "relay": 1,
    "mirror": 1,
}
_FINGERPRINT_DIGITS = 32

PlainName = Annotated[str, msgspec.Meta(pattern=r"\A[a-z0-9][a-z0-9-]{0,29}\Z")]
Entries = tuple[Group | None, tuple[Registry, ...], tuple[Replica, ...]]


class Application(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It travels as JSON, so that anyone can see that it holds no secret."""

    name: PlainName
    key: Bytes32
    roles: tuple[str, ...]
    host: Address
    uses_tls: bool
    registry_key: Bytes32 | None
    ledger_keys: dict[str, bytes]  # by role, for the office to certify
    ledger_consents: dict[str, Bytes64]  # the signature of `key` on each of those
    cover_code_hash: str  # of the code with which the group's cover node draws tokens
    seat_key: Bytes32 | None = None  # for the ledger's votes. Releases up to 0.6.0 had none.

    def __post_init__(self) -> None:
        check_roles(self.name, self.roles, self.host)
        keyed = set(self.roles) & sites.LEDGER_USERS
        is_keyed = set(self.ledger_keys) == set(self.ledger_consents) == keyed
        is_keyed &= "ledger" in self.roles or not self.seat_key
        if not is_keyed or bool(self.registry_key) != ("registry" in self.roles):
            raise BadInput(f"the keys of {self.name} do not match its roles")

    def addresses(self, role: str) -> dict[str, str]:
        return addresses_at(self.host, role)

    def url(self, role: str) -> str:
        return f"{'https' if self.uses_tls else 'http'}://{self.addresses(role)['http']}"

    def http_roles(self) -> list[str]:
        return [role for role in self.roles if "http" in sites.PORTS[role]]

    def fingerprint(self) -> str:
        return _spoken(digest("application", encode(self)))


class Bundle(Message):
    """The office writes a later one only to admit a group, or for a restore or the upgrade."""

    office_key: Bytes32
    serial: Count
    genesis: Config  # A group checks each later configuration for itself, by the chain.
    files: tuple[bytes, ...]  # the genesis's model, unless the release ships it
    applications: tuple[Application, ...]
    certificates: dict[str, Admission]  # for the ledger, by "group/role"
    ledger_number: Count = 0  # how often the ledger has been started afresh
    is_ledger_closed: bool = False  # The last is given up, and no backup has been restored yet.
    token_key_floor: Count = 0  # A restored ledger honours no key numbered below it.
    lost_epoch: Count = 0  # The ledger before it may have seen any epoch up to this one.
    ledger_seats: bytes = b""  # the office's file of that name: see `ledger/succession.py`
    ledger_chain: Chain | None = None  # of the ledger's first configuration, unless the genesis

    def fingerprint(self) -> str:
        """Groups that read out the same one have accepted the same federation, whether they
        founded it or joined later. No later bundle can change what it covers."""
        return _spoken(digest("federation", self.office_key, self.genesis.stored))

    def signed_by(self, office: Signer, enclosure: "Enclosure | None" = None) -> bytes:
        signed = self.in_use(), office.sign("bundle", store(self.in_use()))
        return encode((*signed, enclosure) if enclosure else signed)

    def in_use(self) -> tuple[object, ...]:
        """Its fields, less those that earlier releases lack, while they are not needed."""
        later = (self.ledger_chain, self.ledger_seats, self.lost_epoch)
        unused = next((at for at, each in enumerate(later) if each), len(later))
        return msgspec.structs.astuple(self)[: -unused or None]


class Enclosure(Message):
    """From a restore on, it brings a group that came back from an old copy up to date.

    It proves itself, so the office does not sign it, and is not trusted with it.
    """

    proofs: Proofs = Proofs()
    files: tuple[bytes, ...] = ()  # that those amendments name


class _BundleFile(Message):
    bundle: Bundle
    signature: Bytes64
    enclosure: Enclosure = Enclosure()


_decode_bundle: Decoder[_BundleFile] = Decoder(_BundleFile, BadInput)


def read_application(path: Path) -> Application:
    try:
        return msgspec.json.decode(read_file(path), type=Application)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"{path} is not an application: {error}") from None


def read_bundle(path: Path) -> Bundle:
    """It is signed by the key that it names. The caller must still recognise that key."""
    return read_with_enclosure(path)[0]


def read_with_enclosure(path: Path) -> tuple[Bundle, Enclosure]:
    file = sites.read_message(path, _decode_bundle, "a federation's bundle")
    if not is_signed(file.bundle.office_key, file.signature, "bundle", store(file.bundle.in_use())):
        raise BadInput(f"{path} is not properly signed")
    return file.bundle, file.enclosure


def addresses_at(host: str, role: str) -> dict[str, str]:
    return {port: sites.with_port(host, PORT_NUMBERS[role, port]) for port in sites.PORTS[role]}


def running(applications: Sequence[Application], role: str) -> list[Application]:
    return [each for each in applications if role in each.roles]


def urls_of(applications: Sequence[Application], role: str) -> list[str]:
    return [each.url(role) for each in running(applications, role)]


def entries_of(application: Application) -> tuple[Group, tuple[Registry, ...], tuple[Replica, ...]]:
    """What one group adds to a configuration: itself, and any registry or replica."""
    name, key = application.name, application.registry_key
    roles = tuple(role for role in Role if role.value in application.roles)
    registries = (Registry(key, application.addresses("registry")["links"], name),) if key else ()
    seat = Replica(name, application.addresses("ledger")["client"], key=application.seat_key or b"")
    replicas = (seat,) if "ledger" in application.roles else ()
    relay_url = application.url("relay") if Role.RELAY in roles else ""
    mirror_url = application.url("mirror") if Role.MIRROR in roles else ""
    return Group(name, application.key, roles, relay_url, mirror_url), registries, replicas


def entries_in(config: Config, name: str) -> Entries:
    """All that stands under one group's name, to compare with `entries_of` its application."""
    registries = tuple(each for each in config.registries if each.operator == name)
    replicas = tuple(each for each in config.replicas if each.operator == name)
    return config.group(name), registries, replicas


def config_of(name: str, applications: Sequence[Application], rules: Rules) -> Config:
    groups, registries, replicas = zip(*map(entries_of, applications), strict=True)
    return Config(name, sum(registries, ()), groups, rules, sum(replicas, ()))


def check_name(name: str) -> str:
    try:
        return str(msgspec.convert(name, PlainName))
    except msgspec.ValidationError:
        raise BadInput("a name is up to 30 small letters, digits and hyphens") from None


def check_roles(name: str, roles: Sequence[str], host: str) -> None:
    if not set(roles) <= set(ROLES):
        raise BadInput(f"a role is one of: {', '.join(ROLES)}")
    if (who := set(roles) & _IDENTITY_SIDE) and (what := set(roles) - _IDENTITY_SIDE):
        raise BadInput(
            f"{name} would be on both sides: its {min(who)} is on the side that sees who asks, "
            f"and its {min(what)} on the side that handles questions. Give one to another group"
        )
    if not sites.check_host(host) and any(sites.PORTS[role] for role in roles):
        raise BadInput("say with --host at what name or address others can reach this machine")


def check_machines(applications: Sequence[Application], rules: Rules) -> None:
    owners: dict[str, str] = {}
    for group in (each for each in applications if each.host):
        # Whoever controls a machine is in effect every group that runs on it.
        if (owner := owners.setdefault(group.host.lower(), group.name)) != group.name:
            raise BadInput(f"{owner} and {group.name} share the machine {group.host}")
    for group in applications:
        if not all(is_confidential(rules, group.url(role)) for role in group.http_roles()):
            raise BadInput(f"{group.name} would serve plain HTTP; it must apply with --tls")


def check_seats_filled(config: Config) -> None:
    """A pilot needs as many, since its accounts are as real."""
    if (count := len(config.replicas)) < FEWEST_SEATS:
        raise BadInput(
            f"at least {FEWEST_SEATS} groups must run a ledger, so that any two may fail or lie, "
            f"and {count} do"
        )
    for seat in config.replicas:
        if len(seat.key) != 32:
            raise BadInput(
                f"the seat of {seat.operator} has no key: that group must apply again, with this "
                "release"
            )
    if len({seat.key for seat in config.replicas}) < count:
        raise BadInput("two of the ledger's seats would share a key")


def check_roles_filled(config: Config) -> None:
    check_seats_filled(config)
    counts = Counter(role.value for group in config.groups for role in group.roles)
    counts["registry"] = len(config.registries)
    if counts["registry"] % 2:
        raise BadInput("with an odd number of registries, one of them could fork the roster")
    for role, fewest in _FEWEST.items():
        if counts[role] < fewest:
            raise BadInput(f"at least {fewest} must run the role {role}, and {counts[role]} do")
    _check_lenders(config)


def usual_min_groups(config: Config) -> int:
    """Half of the groups that may lend, so that the others may be away."""
    return max(MEMBERS if config.rules.is_pilot else FEWEST_LENDERS, len(lenders(config)) // 2)


def _check_lenders(config: Config) -> None:
    """A group may be listed and lend nothing. So the floor is put on `min_groups`, to which every
    client holds every roster."""
    rules, count = config.rules, len(lenders(config))
    as_pilot = (
        "With fewer, two groups could read most questions. A pilot may have fewer, and tells every "
        "asker that it is not private: found it with --pilot, or amend it with is_pilot=1"
    )
    if count < rules.min_groups:
        is_below_floor = not rules.is_pilot and count < FEWEST_LENDERS
        raise BadInput(
            f"at least {rules.min_groups} groups must be able to invite volunteers, and {count} "
            f"are. A group that sees who asks cannot, nor one with a judge unless {JUDGES_TO_LEND} "
            f"run one. {as_pilot if is_below_floor else 'The rule min_groups sets that number'}"
        )
    if not rules.is_pilot and rules.min_groups < FEWEST_LENDERS:
        raise BadInput(f"the rule min_groups must be {FEWEST_LENDERS} or more. {as_pilot}")


def cover_nodes(config: Config) -> int:
    """They share the cover among them, so whoever could raise this number could thin it."""
    return sum(Role.COVER in group.roles for group in config.groups)


def lenders(config: Config) -> list[str]:
    """The groups whose volunteers would be given seats."""
    judges = {group.name for group in config.groups if Role.JUDGE in group.roles}
    others = (group.name for group in config.groups if not group.is_on_identity_side)
    return [name for name in others if may_lend(name, judges)]


def _spoken(hashed: bytes) -> str:
    return hashed[: _FINGERPRINT_DIGITS // 2].hex(" ", 2)
