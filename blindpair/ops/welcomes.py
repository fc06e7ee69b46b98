"""The office's side of founding: applications in, and a welcome out for each group."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput
from blindpair.ledger.credentials import Admission, Authority
from blindpair.ledger.replica.settings import REPLICA_COUNT, Addresses
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.net.links import split_address
from blindpair.ops import papers, sites
from blindpair.ops.office import Office, open_office, require_unfounded
from blindpair.ops.papers import Application, Post, Welcome
from blindpair.protocol.assignment import FEWEST_JUDGES
from blindpair.protocol.config import Config, Group, Registry, Role, Rules
from blindpair.protocol.enrolment import may_serve_at

_RECORD_FILE = "welcomes.json"
_FEWEST = {
    "registry": 4,
    "gateway": 1,
    "judge": FEWEST_JUDGES,
    "issuer": 1,
    "relay": 1,
    "mirror": 1,
}


class _Record(msgspec.Struct):
    applications: list[Application]
    serial: int = 0
    ledger_number: int = 0
    is_ledger_closed: bool = False


class Welcomes:
    def __init__(self, office: Office) -> None:
        if not (office.path / _RECORD_FILE).exists():
            raise BadInput("a local network has no groups to write to; found a real federation")
        self._record = msgspec.json.decode(read_file(office.path / _RECORD_FILE), type=_Record)
        self._office, self._authority = office, Authority(office.path)
        self._signer = Folder(office.path).signer()
        self.folder = Folder(office.path / "welcomes").path

    @property
    def is_ledger_closed(self) -> bool:
        return self._record.is_ledger_closed

    def fingerprint(self) -> str:
        office, key = self._office, self._signer.public
        return papers.fingerprint(office.config, key, office.mirrors, office.page_mirrors)

    def running(self, *roles: str) -> list[str]:
        return [each.name for each in self._record.applications if any(map(each.post, roles))]

    def close_ledger(self) -> None:
        """Begin a new, empty ledger, to which only the office has a certificate."""
        self._authority.renew()
        self._authority.admit_client(self._office.path, "office")
        self._record.ledger_number += 1
        self._record.is_ledger_closed = True
        self.write()

    def open_ledger(self) -> None:
        self._record.is_ledger_closed = False
        self.write()

    def write(self) -> None:
        """One file for each group, as things now stand."""
        self._record.serial += 1
        write_atomically(self._office.path / _RECORD_FILE, msgspec.json.encode(self._record))
        for group in self._record.applications:
            sealed = papers.seal_welcome(self._welcome(group), self._signer, group.sealing_key)
            write_atomically(self.folder / f"{group.name}.welcome", sealed)

    def _welcome(self, group: Application) -> Welcome:
        office, record = self._office, self._record
        first, second, third = _replicas(record.applications)
        admissions = {post.role: each for post in group.posts if (each := self._admit(post))}
        return Welcome(
            record.serial,
            office.config,
            tuple(office.mirrors),
            tuple(office.page_mirrors),
            (first, second, third),
            office.publication,
            record.ledger_number,
            admissions,
            tuple(key.pem() for key in office.token_keys()) if group.post("issuer") else (),
            office.cover_code if group.post("issuer") or group.post("cover") else "",
            len(self.running("cover")),
        )

    def _admit(self, post: Post) -> Admission | None:
        if post.role == "ledger":
            return self._authority.certify_replica(post.ledger_key, _hosts([post]))
        if post.role in sites.LEDGER_CLIENTS and not self.is_ledger_closed:
            return self._authority.certify_client(post.ledger_key, post.role)
        return None


def found_apart(folder: Path, name: str, groups: Sequence[Application], rules: Rules) -> Welcomes:
    require_unfounded(folder)
    _check_posts(groups)
    _check_hosts(groups)
    _check_encryption(groups, rules)
    mirrors, page_mirrors = _urls(groups, "relay"), _urls(groups, "mirror")
    ledger = [replica.client for replica in _replicas(groups)]
    office = open_office(folder, _config(name, groups, rules), ledger, mirrors, page_mirrors, {})
    write_atomically(folder / _RECORD_FILE, msgspec.json.encode(_Record(list(groups))))
    welcomes = Welcomes(office)
    welcomes.write()
    return welcomes


def _urls(groups: Sequence[Application], role: str) -> list[str]:
    return [
        f"{'https' if group.uses_tls else 'http'}://{post.addresses['http']}"
        for group in groups
        if (post := group.post(role))
    ]


def _config(name: str, groups: Sequence[Application], rules: Rules) -> Config:
    registries = tuple(
        Registry(post.registry_key, post.addresses["links"], group.name)
        for group in groups
        if (post := group.post("registry")) and post.registry_key
    )
    members = tuple(
        Group(group.name, group.key, tuple(role for role in Role if group.post(role.value)))
        for group in groups
    )
    return Config(name, registries, members, rules)


def _replicas(groups: Sequence[Application]) -> list[Addresses]:
    posts = (group.post("ledger") for group in groups)
    return [sites.replica_addresses(post.addresses) for post in posts if post]


def _check_posts(groups: Sequence[Application]) -> None:
    if (count := len(_replicas(groups))) != REPLICA_COUNT:
        raise BadInput(f"exactly {REPLICA_COUNT} groups must run a ledger, and {count} do")
    if sum(bool(group.post("registry")) for group in groups) % 2:
        raise BadInput("with an odd number of registries, one of them could fork the roster")
    for role, fewest in _FEWEST.items():
        if (count := sum(bool(group.post(role)) for group in groups)) < fewest:
            raise BadInput(f"at least {fewest} must run the role {role}, and {count} do")


def _check_hosts(groups: Sequence[Application]) -> None:
    """Whoever controls a machine is in effect every group that runs on it."""
    owners: dict[str, str] = {}
    for group in groups:
        for host in _hosts(group.posts):
            if (owner := owners.setdefault(host, group.name)) != group.name:
                raise BadInput(f"{owner} and {group.name} share the machine {host}")


def _check_encryption(groups: Sequence[Application], rules: Rules) -> None:
    for group in (group for group in groups if not group.uses_tls):
        addresses = (post.addresses["http"] for post in group.posts if "http" in post.addresses)
        if not all(may_serve_at(rules, f"http://{address}") for address in addresses):
            raise BadInput(f"{group.name} would serve plain HTTP; it must apply with --tls")


def _hosts(posts: Sequence[Post]) -> set[str]:
    return {split_address(each)[0].lower() for post in posts for each in post.addresses.values()}
