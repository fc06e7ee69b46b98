"""The office: a folder with the token keys and the ledger's authority. No node reads it.

`found` makes a whole federation in one place, as the local network needs, and then the office has
the groups' keys too. `welcomes.py` founds one from groups that keep their own.
"""

import hashlib
import shutil
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.client import settings as client
from blindpair.issuer import folder as issuer_folder
from blindpair.issuer.members import new_code
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.credentials import Authority
from blindpair.ledger.founding import found_ledger
from blindpair.ledger.replica.settings import REPLICA_COUNT
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.folder import Folder, add_page, read_file, write_atomically
from blindpair.ops import page, sites
from blindpair.ops.sites import (
    CONFIG_FILE,
    SETTINGS_FILE,
    Site,
    write_settings,
)
from blindpair.protocol.config import Config, Group, Registry, Role, Rules, decode_config
from blindpair.protocol.enrolment import Credential, invite
from blindpair.protocol.privacy_pass import IssuerKey, keyring
from blindpair.protocol.roster import Publication

COVER_ACCOUNT = "federation/cover"  # no group's name has a slash
_RECORD_FILE = "office.json"

_decode_publication: Decoder[Publication] = Decoder(Publication, BadInput)


class _Record(msgspec.Struct):
    ledger: list[str]
    mirrors: list[str]
    page_mirrors: list[str]
    code_by_group: dict[str, str]
    cover_code: str


class Office:
    def __init__(self, folder: Path) -> None:
        if not (folder / _RECORD_FILE).exists():
            raise BadInput(f"{folder} is not an office; `blindpair office found` makes one")
        self._record = msgspec.json.decode(read_file(folder / _RECORD_FILE), type=_Record)
        self._folder = self.path = folder
        self.config = decode_config(read_file(folder / CONFIG_FILE))
        self.replicas = self._record.ledger
        self.mirrors, self.cover_code = self._record.mirrors, self._record.cover_code
        self.page_mirrors = self._record.page_mirrors

    @property
    def publication(self) -> Publication:
        """What the office proposes. It counts once a majority of registries have it too."""
        return _decode_publication(read_file(self._folder / sites.PUBLICATION_FILE))

    def propose(self, publication: Publication) -> None:
        write_atomically(self._folder / sites.PUBLICATION_FILE, encode(publication))

    def propose_page(self) -> None:
        """The one in this release of Blindpair."""
        html = page.render(self.config, self.mirrors)
        write_atomically(self._folder / page.PAGE_FILE, html)
        page_hash = hashlib.sha256(html).digest()
        self.propose(msgspec.structs.replace(self.publication, page_hash=page_hash))

    def token_keys(self) -> list[IssuerKey]:
        held = issuer_folder.IssuerFolder(self._folder)
        return [held.key(public) for public in keyring(self.publication).keys]

    def new_token_key(self) -> bytes:
        """Returns its public half."""
        key = IssuerKey.generate()
        issuer_folder.add_key(self._folder, key)
        return key.public.encoded

    @property
    def code_by_group(self) -> dict[str, str]:
        """One member's code for each group, to begin with."""
        return self._record.code_by_group

    def store(self) -> Store:
        return Store(StoreSettings(tuple(self._record.ledger), str(self._folder)))

    async def grant_opening_credit(self, tokens_per_group: int) -> None:
        """Once the ledger is up. Repeating it changes nothing."""
        async with self.store() as store:
            for group in (*self.code_by_group, COVER_ACCOUNT):
                await Accounts(store).grant(group, tokens_per_group, b"opening credit")

    def invite(self, operator: str, machine_limit: int) -> Credential:
        group = operator.partition("/")[0]
        if group not in self.code_by_group:
            raise BadInput(f"{group} is not a group of this federation")
        credential = invite(_group_signer(self._folder, group), operator, machine_limit)
        write_atomically(self._credential_file(operator), encode(credential))
        return credential

    def equip(self, site: Site) -> None:
        """Fill the folder of any machine but a ledger replica. Its operator must be invited."""
        folder = Folder(site.folder).path
        shutil.copy(self._folder / CONFIG_FILE, folder)
        if site.role == "cover":
            settings = sites.cover_settings(site, self.mirrors, self.cover_code)
            write_settings(folder / SETTINGS_FILE, settings)
            return
        if site.role == "registry":
            shutil.copy(self._folder / sites.PUBLICATION_FILE, folder)
        else:
            shutil.copy(self._credential_file(site.operator), folder / sites.CREDENTIAL_FILE)
        if site.role in sites.LEDGER_CLIENTS:
            Authority(self._folder).admit_client(folder, site.role)
        if site.role in sites.PAGE_HOLDERS:
            add_page(folder, read_file(self._folder / page.PAGE_FILE))
        if site.role == "issuer":
            self._equip_issuer(folder)
        write_settings(folder / SETTINGS_FILE, sites.node_settings(site, self._record.ledger))

    def equip_client(self, path: Path, group: str, wallet: Path) -> None:
        settings = client.Settings(
            config=str(shutil.copy(self._folder / CONFIG_FILE, Folder(wallet).path)),
            mirrors=self._record.mirrors,
            code=self.code_by_group[group],
            dir=str(wallet),
        )
        write_settings(path, settings)

    def _equip_issuer(self, folder: Path) -> None:
        for key in self.token_keys():
            issuer_folder.add_key(folder, key)
        group_by_code = {code: group for group, code in self.code_by_group.items()}
        issuer_folder.add_members(folder, group_by_code | {self._record.cover_code: COVER_ACCOUNT})

    def _credential_file(self, operator: str) -> Path:
        return Folder(self._folder / "operators").path / operator.replace("/", "@")


def open_office(
    folder: Path,
    config: Config,
    ledger: list[str],
    mirrors: list[str],
    page_mirrors: list[str],
    code_by_group: dict[str, str],
) -> Office:
    """Make the token key and the page, which every roster will vouch for, and the launcher."""
    write_atomically(Folder(folder).path / CONFIG_FILE, encode(config))
    write_atomically(folder / page.LAUNCHER_FILE, page.render_launcher(config, page_mirrors))
    Authority(folder).admit_client(folder, "office")
    record = _Record(ledger, mirrors, page_mirrors, code_by_group, cover_code=new_code())
    write_atomically(folder / _RECORD_FILE, msgspec.json.encode(record))
    office = Office(folder)
    office.propose(Publication((office.new_token_key(),)))
    office.propose_page()
    return office


def require_unfounded(folder: Path) -> None:
    if (folder / _RECORD_FILE).exists():
        raise BadInput(f"a federation was already founded in {folder}")


def found(
    folder: Path, name: str, groups: Sequence[str], machines: Sequence[Site], rules: Rules
) -> Office:
    """Make every key, the configuration, and each machine's folder. Nothing needs to be running."""
    require_unfounded(folder)
    replicas = [site for site in machines if site.role == "ledger"]
    if len(replicas) != REPLICA_COUNT:
        raise BadInput(f"a federation needs {REPLICA_COUNT} ledger replicas")
    office = open_office(
        Folder(folder).path,
        _config(folder, name, groups, machines, rules),
        ledger=[site.ports["client"].address for site in replicas],
        mirrors=[sites.url_of(site) for site in machines if site.role == "relay"],
        page_mirrors=[sites.url_of(site) for site in machines if site.role == "mirror"],
        code_by_group={group: new_code() for group in groups},
    )
    _found_ledger(folder, replicas)
    _admit(office, [site for site in machines if site.role != "ledger"])
    return office


def _config(
    folder: Path, name: str, groups: Sequence[str], machines: Sequence[Site], rules: Rules
) -> Config:
    registries = tuple(
        Registry(Folder(site.folder).signer().public, site.ports["links"].address, site.operator)
        for site in machines
        if site.role == "registry"
    )
    members = tuple(
        Group(group, _group_signer(folder, group).public, _roles_of(group, machines))
        for group in groups
    )
    return Config(name, registries, members, rules)


def _roles_of(group: str, machines: Sequence[Site]) -> tuple[Role, ...]:
    running = {site.role for site in machines if site.operator == group}
    return tuple(role for role in Role if role.value in running)


def _group_signer(folder: Path, group: str) -> Signer:
    return Signer(Folder(folder / "groups").secret(group))


def _found_ledger(folder: Path, replicas: Sequence[Site]) -> None:
    here = []
    advertised = [
        sites.replica_addresses({name: port.address for name, port in site.ports.items()})
        for site in replicas
    ]
    for site in replicas:
        settings = sites.replica_settings(site, advertised)
        write_settings(Folder(site.folder).path / SETTINGS_FILE, settings)
        here.append(msgspec.structs.replace(settings, folder=str(site.folder)))
    found_ledger(folder, here)


def _admit(office: Office, machines: Sequence[Site]) -> None:
    for operator, count in Counter(site.operator for site in machines).items():
        is_group = operator in office.code_by_group
        office.invite(operator, max(count, sites.GROUP_MACHINE_LIMIT) if is_group else count)
    for site in machines:
        office.equip(site)
