"""What a group checks before it accepts a genesis or signs an amendment.

The office and the proposer may run changed code, so nothing counts because their command would
have refused it. Each check here reads the very configuration that the group would vouch for.
"""

import hashlib
import time
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from urllib.parse import urlsplit

from msgspec.structs import replace

from blindpair.base.errors import BadInput, ModelFault
from blindpair.ledger.credentials import Holder, holder_in
from blindpair.model import catalogue
from blindpair.model.model import parse
from blindpair.ops import founding
from blindpair.ops.rules import OF_THE_MODEL, check_rules, choose_model
from blindpair.protocol.config import (
    HOW_TO_UPGRADE,
    PROTOCOLS,
    Config,
    Group,
    Replica,
    Role,
    is_url,
)
from blindpair.protocol.enrolment import is_loopback, may_serve_at
from blindpair.protocol.heartbeat import MAX_FILE_BYTES
from blindpair.protocol.launching import PAGE_MAX_BYTES, check_template

LIFETIME_S = 2 * 365 * 24 * 3600  # Any amendment, even an empty one, starts this afresh.
_CLOCK_SLACK_S = 7 * 24 * 3600


def check_genesis(genesis: Config, files: Sequence[bytes]) -> None:
    # A launcher of 0.5.0 trusts the first root that a configuration names, and all that follows.
    if genesis.previous or genesis.former_groups or genesis.pardons or genesis.retires_launchers:
        raise BadInput("the bundle's first configuration claims a past")
    check_rules(genesis.rules, None)
    _check_floor(genesis.rules.token_key_floor, 0)
    _check_structure(genesis)
    _check_model(genesis, files)


def check_amendment(present: Config, config: Config) -> None:
    if config.former_groups != former_groups(present, config.groups):
        raise BadInput("the amendment misstates which groups have left or changed")
    if not present.is_on_etcd:  # Its seats found a ledger, and copy from nobody.
        check_seats(_seats(present), _seats(config))
    _check_floor(config.rules.token_key_floor, present.rules.token_key_floor)
    _check_protocol(present, config)
    new, old = config.rules, present.rules
    renews = (
        new.token_key_after_s > old.token_key_after_s or new.token_key_floor > old.token_key_floor
    )
    if replaces_every_issuer(present, config) and not renews:
        raise BadInput("no issuer would have the token key, unless token_key_after_s is raised")
    check_rules(new, old)
    _check_structure(config)


def check_seats(before: Sequence[object], after: Sequence[object]) -> None:
    """A newcomer copies the ledger from the others, and a quorum must hold it meanwhile."""
    newcomers = sum(old != new for old, new in zip_longest(before, after))
    if len(after) < len(before) or newcomers > 1:
        raise BadInput(
            "an amendment may add or replace one of the ledger's replicas, and no more. A group "
            "that takes new keys replaces its replica"
        )


def _seats(config: Config) -> list[tuple[Replica, Holder]]:
    """As the ledger tells them apart."""
    return [(each, holder_in(config, "ledger", each.operator)) for each in config.replicas]


def _check_floor(floor: int, present: int) -> None:
    """A floor never falls, and only a higher one can void a stolen key. Keys that were made after
    a restore by release 0.4.0 are numbered from its Unix time."""
    if floor > max(present, time.time()) + _CLOCK_SLACK_S:
        raise BadInput("token_key_floor is far too high; use the status's `next token key`")


def check_own_entries(ours: founding.Application, present: Config, config: Config) -> None:
    """Only we know our own keys. With its own in their place, a proposer would be two groups."""
    before, after = (_keyed(founding.entries_in(each, ours.name)) for each in (present, config))
    is_member = any(group.key == ours.key for group in present.groups)
    is_leaving = not (any(after) or any(group.key == ours.key for group in config.groups))
    if after != _keyed(founding.entries_of(ours)) and not (
        is_member and (after == before or is_leaving)
    ):
        raise BadInput(
            "that amendment does not hold this group with the keys, roles and addresses that it "
            "applied with in this folder. Do not sign it, and tell the other groups"
        )


def replaces_every_issuer(present: Config, config: Config) -> bool:
    """Then nobody hands the token key on, so the new ones must elect another."""
    before, after = (
        {group.key for group in each.groups if Role.ISSUER in group.roles}
        for each in (present, config)
    )
    return bool(before) and not before & after


def changed_groups(present: Config, config: Config) -> list[str]:
    """Those that an amendment adds or changes. Nobody else can tell that their keys are theirs."""
    names = (group.name for group in config.groups)
    return [n for n in names if founding.entries_in(present, n) != founding.entries_in(config, n)]


def check_files(present: Config, config: Config, files: Sequence[bytes]) -> None:
    """An amendment cannot be taken back, and without its files it could never take effect."""
    if config.page != present.page:
        most_bytes = PAGE_MAX_BYTES // 2  # with room for `config`
        check_template(_enclosed(files, config.page, "page", most_bytes))
    # An earlier release said less of the model, so an upgrade must describe it afresh.
    described = ("protocol_version", *OF_THE_MODEL)
    if any(getattr(config.rules, name) != getattr(present.rules, name) for name in described):
        _check_model(config, files)


def former_groups(present: Config, groups: Sequence[Group]) -> tuple[Group, ...]:
    """Those of the configuration that follows `present`, and has `groups`."""
    replaced = (group for group in present.groups if group not in groups)
    return tuple(dict.fromkeys((*present.former_groups, *replaced)))


def _keyed(entries: founding.Entries) -> founding.Entries:
    """Less the URLs, which an amendment may set by themselves, and which a person can read."""
    group, registries, replicas = entries
    return group and replace(group, relay_url="", mirror_url=""), registries, replicas


def _check_protocol(present: Config, config: Config) -> None:
    if config.rules.protocol_version not in PROTOCOLS:
        raise BadInput(HOW_TO_UPGRADE)
    if config.rules.protocol_version == present.rules.protocol_version:
        return
    if config.page == present.page:
        raise BadInput("the present page cannot speak the new protocol, so it must change too")


def _check_structure(config: Config) -> None:
    if config.expires_at_s > time.time() + LIFETIME_S + _CLOCK_SLACK_S:
        raise BadInput("the configuration would last for over two years")
    founding.check_roles_filled(config)
    replicas = [replica.operator for replica in config.replicas]
    if len(set(replicas)) < len(replicas):
        raise BadInput("one group would run two of the ledger's replicas")
    # No group would look at an entry under a name that is nobody's.
    for name in (*replicas, *(registry.operator for registry in config.registries)):
        if not config.group(name):
            raise BadInput(f"{name} would run a registry or a replica, and is not a group")
    _check_hosts(config)
    for group in config.groups:
        for role, url in ((Role.RELAY, group.relay_url), (Role.MIRROR, group.mirror_url)):
            if role in group.roles and not (url and may_serve_at(config, url)):
                raise BadInput(f"the {role.value} of {group.name} needs an https URL, off loopback")


def _check_hosts(config: Config) -> None:
    """Whoever controls a machine is in effect every group that runs on it. Saved launchers go on
    calling former mirrors, so those machines stay on their side too. A network on one machine,
    which protects nobody, has all its groups on loopback."""
    owners: dict[str, str] = {}
    for name, host in (*_content_hosts(config), *_identity_hosts(config.groups)):
        if (owner := owners.setdefault(host, name)) != name and not is_loopback(host):
            raise BadInput(f"{owner} and {name} share the machine {host}")
    former = {host for _, host in _identity_hosts(config.former_groups)}
    for name, host in _content_hosts(config):
        if host in former and not is_loopback(host):
            raise BadInput(f"{name} would handle questions on {host}, which has seen who asks")


def _content_hosts(config: Config) -> Iterator[tuple[str, str]]:
    for registry in config.registries:
        yield registry.operator, _host_of(f"https://{registry.address}")
    for replica in config.replicas:
        for address in (replica.client, *filter(None, (replica.supervisor, *replica.peers))):
            yield replica.operator, _host_of(f"https://{address}")


def _identity_hosts(groups: Sequence[Group]) -> Iterator[tuple[str, str]]:
    for group in groups:
        for url in filter(None, (group.relay_url, group.mirror_url)):
            yield group.name, _host_of(url)


def _host_of(url: str) -> str:
    if not is_url(url):
        raise BadInput("the address of a registry or a replica is malformed")
    return urlsplit(url).hostname or ""


def _check_model(config: Config, files: Sequence[bytes]) -> None:
    rules = config.rules
    if rules.imported:  # Each machine that installs it checks the rules, and declines if it must.
        return
    shipped = {digest: name for name, digest in catalogue.SHIPPED.items()}
    try:
        if name := shipped.get(rules.model_digest.hex()):
            model = catalogue.load(name)
        else:
            model = parse(_enclosed(files, rules.model_digest, "model", MAX_FILE_BYTES))
    except ModelFault as fault:
        raise BadInput(f"the model cannot be used: {fault}") from None
    if choose_model(rules, model) != rules:
        raise BadInput("the rules misdescribe the model")


def _enclosed(files: Sequence[bytes], digest: bytes, what: str, max_bytes: int) -> bytes:
    content = next((each for each in files if hashlib.sha256(each).digest() == digest), None)
    if content is None:
        raise BadInput(f"the configuration lacks the file of its {what}")
    if len(content) > max_bytes:
        raise BadInput(f"machines could not fetch a {what} of over {max_bytes // 2**20} MiB")
    return content
