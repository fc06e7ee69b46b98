"""A group's own folder, on its own machine: its keys, and a subfolder for each role that it runs.

Every private key in it was made here, but for an issuer's token keys, which all issuers share.
"""

import hashlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
from nacl.bindings import crypto_scalarmult_base

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.issuer import folder as issuer_folder
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.founding import start_afresh
from blindpair.net.folder import Folder, add_page, read_file, write_atomically
from blindpair.net.http import server_tls
from blindpair.ops import addresses, page, papers, sites
from blindpair.ops.office import COVER_ACCOUNT
from blindpair.ops.papers import Application, Card, Post, VolunteerInvitation, Welcome
from blindpair.ops.sites import CONFIG_FILE, SETTINGS_FILE, Port, Site, write_settings
from blindpair.protocol.config import Config, Role, Rules, decode_config
from blindpair.protocol.enrolment import invite
from blindpair.protocol.privacy_pass import IssuerKey

ROLES = ("ledger", "registry", "gateway", "judge", "issuer", "relay", "cover", "mirror")
# Each role has the same ports in every group, so that one firewall rule serves them all.
PORT_NUMBERS = {
    place: 7400 + at
    for at, place in enumerate((role, port) for role in ROLES for port in sites.PORTS[role])
}
METRICS_PORTS = {role: 7420 + at for at, role in enumerate(ROLES) if role != "ledger"}
CARD_FILE = "federation.card"
_RECORD_FILE = "group.json"


class _Record(msgspec.Struct):
    application: Application
    listen: str
    tls: str
    helpline: str = ""
    # From the welcomes accepted so far.
    office_key: bytes = b""
    config_digest: bytes = b""
    serial: int = 0
    ledger_number: int = -1


class GroupFolder:
    def __init__(self, path: Path) -> None:
        if not (path / _RECORD_FILE).exists():
            raise BadInput(f"{path} is not a group's folder; `blindpair group apply` makes one")
        self._record = msgspec.json.decode(read_file(path / _RECORD_FILE), type=_Record)
        self._folder = Folder(path)
        self.path, self.application = path, self._record.application

    def accept(self, data: bytes, helpline: str | None = None) -> tuple[Welcome, str]:
        """Equip each role from a welcome. Also returns the federation's fingerprint."""
        office_key, welcome = papers.open_welcome(data, self._folder.secret("sealing"))
        self._check_sender(office_key, welcome)
        self._check_terms(welcome)
        if helpline is not None:
            self._record.helpline = helpline
        # It is made here, because a launcher from the office could run any page.
        launcher = page.render_launcher(welcome.config, welcome.page_mirrors, self._record.helpline)
        if self.application.post("ledger") and welcome.ledger_number > self._record.ledger_number:
            start_afresh(self.path / "ledger")
        self._remember(office_key, welcome)
        write_atomically(self.path / CONFIG_FILE, encode(welcome.config))
        write_atomically(self.path / CARD_FILE, encode(Card(welcome.config, welcome.mirrors)))
        write_atomically(self.path / page.LAUNCHER_FILE, launcher)
        for post in self.application.posts:
            self._equip(self._site(post), welcome)
        return welcome, papers.fingerprint(
            welcome.config, office_key, welcome.mirrors, welcome.page_mirrors
        )

    def config(self) -> Config:
        if not self._record.office_key:
            raise BadInput("this group has not yet accepted its welcome")
        return decode_config(read_file(self.path / CONFIG_FILE))

    def invite(self, person: str, machine_limit: int) -> bytes:
        """One name for one person: two names could be drawn as both hosts of a question."""
        if any(post.role in papers.IDENTITY_SIDE for post in self.application.posts):
            raise BadInput(
                "this group sees who asks, so it may not choose who works on questions: "
                "that would put it on both sides. Ask another group to invite them"
            )
        operator = f"{self.application.name}/{papers.check_name(person)}"
        credential = invite(self._folder.signer(), operator, machine_limit)
        return encode(VolunteerInvitation(self.config(), credential))

    def _check_sender(self, office_key: bytes, welcome: Welcome) -> None:
        record = self._record
        known = (record.office_key, record.config_digest)
        if record.office_key and known != (office_key, welcome.config.digest()):
            raise BadInput("that welcome is from another federation than this group joined")
        if welcome.serial < record.serial:
            raise BadInput("this group has already accepted a later welcome")

    def _check_terms(self, welcome: Welcome) -> None:
        """The office is not trusted with the page, which could send a question anywhere."""
        ours = welcome.config.group(self.application.name)
        if not ours or ours.key != self.application.key:
            raise BadInput("the configuration does not hold this group's key")
        html = page.render(welcome.config, welcome.mirrors)
        if hashlib.sha256(html).digest() != welcome.publication.page_hash:
            raise BadInput(
                "the office's web page is not the one in this release of Blindpair; "
                "the office and every group must install the same release"
            )

    def _remember(self, office_key: bytes, welcome: Welcome) -> None:
        record = self._record
        record.office_key, record.config_digest = office_key, welcome.config.digest()
        record.serial, record.ledger_number = welcome.serial, welcome.ledger_number
        write_atomically(self.path / _RECORD_FILE, msgspec.json.encode(record))

    def _site(self, post: Post) -> Site:
        listen, options = self._record.listen, {}
        ports = {
            name: Port(addresses.with_port(listen, PORT_NUMBERS[post.role, name]), address)
            for name, address in post.addresses.items()
        }
        if "http" in ports and self._record.tls:
            options["tls"] = self._record.tls
        if number := METRICS_PORTS.get(post.role):
            options["metrics_listen"] = addresses.with_port(
                addresses.loopback_or(listen, addresses.LOOPBACK), number
            )
        return Site(post.role, self.application.name, self.path / post.role, ports, options)

    def _equip(self, site: Site, welcome: Welcome) -> None:
        folder = Folder(site.folder).path
        write_atomically(folder / CONFIG_FILE, encode(welcome.config))
        if admission := welcome.admissions.get(site.role):
            Credentials(folder).install(admission)
        if site.role in sites.PAGE_HOLDERS:
            add_page(folder, page.render(welcome.config, welcome.mirrors))
        if site.role == "registry":
            write_atomically(folder / sites.PUBLICATION_FILE, encode(welcome.publication))
        if site.role == "issuer":
            _equip_issuer(folder, welcome)
        if not (folder / SETTINGS_FILE).exists():  # Its owner may have edited it.
            self._set_up(site, welcome)

    def _set_up(self, site: Site, welcome: Welcome) -> None:
        if site.role not in ("ledger", "registry", "cover"):
            credential = invite(self._folder.signer(), site.operator, sites.GROUP_MACHINE_LIMIT)
            write_atomically(site.folder / sites.CREDENTIAL_FILE, encode(credential))
        write_settings(site.folder / SETTINGS_FILE, _settings(site, welcome))


def apply(
    path: Path, name: str, roles: Sequence[str], host: str, listen: str = "", tls: str = ""
) -> Application:
    """Make the group's keys, and those of its roles. Others will reach the machine at `host`."""
    if (path / _RECORD_FILE).exists():
        raise BadInput(f"{path} already belongs to a group")
    _check_wishes(name, roles, host)
    server_tls(tls)
    folder = Folder(path)
    posts = tuple(_post(path / role, host) for role in ROLES if role in roles)
    sealing_key = crypto_scalarmult_base(folder.secret("sealing"))
    application = Application(name, folder.signer().public, sealing_key, bool(tls), posts)
    record = _Record(application, listen or addresses.loopback_or(host, addresses.EVERYWHERE), tls)
    write_atomically(path / _RECORD_FILE, msgspec.json.encode(record))
    return application


def describe(welcome: Welcome) -> Iterator[str]:
    """What the office chose, for a person to check: it could have made groups up."""
    config, publication = welcome.config, welcome.publication
    yield f"The federation {config.name!r} has {len(config.groups)} founding groups."
    yield f"  registry: {', '.join(registry.operator for registry in config.registries)}"
    for role in Role:
        if names := [group.name for group in config.groups if role in group.roles]:
            yield f"  {role.value}: {', '.join(names)}"
    yield f"  nobody may ask until {config.rules.min_operators} people lend their machines"
    usual = Rules(
        config.rules.model_name, config.rules.model_digest, alphabet=config.rules.alphabet
    )
    for name, value in msgspec.structs.asdict(config.rules).items():
        if value != getattr(usual, name) and name != "min_operators":
            yield f"  the rule {name} is {value}, in place of {getattr(usual, name)}"
    for key in publication.pardons:
        yield f"  the operator of the evicted machine {key.hex()[:8]} is reinstated"


def _check_wishes(name: str, roles: Sequence[str], host: str) -> None:
    papers.check_one_side(papers.check_name(name), roles)
    if not set(roles) <= set(ROLES):
        raise BadInput(f"a role is one of: {', '.join(ROLES)}")
    if not host and any(sites.PORTS[role] for role in roles):
        raise BadInput("say with --host at what name or address others can reach this machine")
    addresses.check_host(host)


def _post(folder: Path, host: str) -> Post:
    role = Folder(folder).path.name
    places = {
        port: addresses.with_port(host, PORT_NUMBERS[role, port]) for port in sites.PORTS[role]
    }
    registry_key = Folder(folder).signer().public if role == "registry" else None
    needs_ledger = role == "ledger" or role in sites.LEDGER_CLIENTS
    return Post(
        role, places, registry_key, Credentials(folder).public_key() if needs_ledger else b""
    )


def _settings(site: Site, welcome: Welcome) -> Any:
    if site.role == "cover":
        return sites.cover_settings(site, welcome.mirrors, welcome.cover_code, welcome.cover_nodes)
    if site.role == "ledger":
        return sites.replica_settings(site, welcome.replicas)
    return sites.node_settings(site, [replica.client for replica in welcome.replicas])


def _equip_issuer(folder: Path, welcome: Welcome) -> None:
    issuer_folder.add_members(folder, {welcome.cover_code: COVER_ACCOUNT})
    for pem in welcome.token_keys:
        issuer_folder.add_key(folder, IssuerKey(pem))
