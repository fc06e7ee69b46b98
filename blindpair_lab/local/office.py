"""Founds a whole federation in one place, as a local network or a fleet needs.

This office holds every group's key, the first token key and the members' codes. A real one never
does: see `blindpair.ops.office`.
"""

import functools
import shutil
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.base.signing import Signer
from blindpair.client import settings as client
from blindpair.issuer import folder as issuer_folder
from blindpair.issuer.members import new_code
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.credentials import Authority, holder_in
from blindpair.ledger.founding import found_seats
from blindpair.ledger.seat.founding import seat_key
from blindpair.ledger.succession import SEATS_FILE
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.ops import amendments, page, sites
from blindpair.ops.office import Office, open_office
from blindpair.ops.sites import (
    CONFIG_FILE,
    SETTINGS_FILE,
    Site,
    write_settings,
)
from blindpair.protocol.config import FEWEST_SEATS, Config, Group, Registry, Replica, Role, Rules
from blindpair.protocol.enrolment import Credential, invite
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Publication

_SECRETS_FILE = "secrets.json"


class _Secrets(msgspec.Struct):
    code_by_group: dict[str, str]
    cover_code: str
    token_key: bytes


class LocalOffice(Office):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        secrets = msgspec.json.decode(read_file(path / _SECRETS_FILE), type=_Secrets)
        self.code_by_group = secrets.code_by_group  # one member's code for each
        self.cover_code, self._token_key = secrets.cover_code, secrets.token_key

    @functools.cached_property
    def token_key(self) -> IssuerKey:
        return IssuerKey(self._token_key)

    async def grant_opening_credit(self, tokens_per_group: int) -> None:
        """Once the ledger is up. Repeating it changes nothing."""
        async with self.store() as store:
            for group in (*self.code_by_group, COVER_ACCOUNT):
                await Accounts(store).grant(group, tokens_per_group, b"opening credit")

    def invite(self, operator: str, machine_limit: int) -> Credential:
        group = operator.partition("/")[0]
        if group not in self.code_by_group:
            raise BadInput(f"{group} is not a group of this federation")
        credential = invite(group_signer(self.path, group), operator, machine_limit)
        write_atomically(self._credential_file(operator), encode(credential))
        return credential

    def equip(self, site: Site) -> None:
        """Fill the folder of any machine but a ledger replica. Its operator must be invited."""
        folder = Folder(site.folder).path
        shutil.copy(self.path / CONFIG_FILE, folder)
        if site.role == "cover":
            settings = sites.cover_settings(site, self.cover_code)
            write_settings(folder / SETTINGS_FILE, settings)
            return
        if site.role == "registry":
            shutil.copy(self.path / sites.PUBLICATION_FILE, folder)
        else:
            shutil.copy(self._credential_file(site.operator), folder / sites.CREDENTIAL_FILE)
        if site.role in sites.LEDGER_CLIENTS:
            place = Folder(folder).signer().public if site.role == "registry" else b""
            holder = holder_in(self.config, site.role, site.operator, place)
            Authority(self.path).admit_client(
                folder, holder, group_signer(self.path, site.operator)
            )
            shutil.copy(self.path / SEATS_FILE, folder)
        if site.role == "registry":
            amendments.equip(folder)
        if site.role == "issuer":
            self._equip_issuer(folder)
        write_settings(folder / SETTINGS_FILE, sites.node_settings(site))

    def equip_client(self, path: Path, group: str, wallet: Path) -> None:
        settings = client.Settings(
            config=str(shutil.copy(self.path / CONFIG_FILE, Folder(wallet).path)),
            code=self.code_by_group[group],
            dir=str(wallet),
            is_local=True,
        )
        write_settings(path, settings)

    def _equip_issuer(self, folder: Path) -> None:
        issuer_folder.add_key(folder, self.token_key)
        group_by_code = {code: group for group, code in self.code_by_group.items()}
        issuer_folder.add_members(folder, group_by_code | {self.cover_code: COVER_ACCOUNT})

    def _credential_file(self, operator: str) -> Path:
        return Folder(self.path / "operators").path / operator.replace("/", "@")


def found(
    folder: Path, name: str, groups: Sequence[str], machines: Sequence[Site], rules: Rules
) -> LocalOffice:
    """Make every key, the configuration, and each machine's folder. Nothing needs to be running."""
    replicas = [site for site in machines if site.role == "ledger"]
    if len(replicas) < FEWEST_SEATS:
        raise BadInput(f"a federation needs at least {FEWEST_SEATS} ledger replicas")
    config = open_office(folder, _config(Folder(folder).path, name, groups, machines, rules)).config
    key = IssuerKey.generate()
    secrets = _Secrets({group: new_code() for group in groups}, new_code(), key.pem())
    publication = Publication((key.public.encoded,), token_key_since_s=int(time.time()))
    write_atomically(folder / _SECRETS_FILE, msgspec.json.encode(secrets))
    write_atomically(folder / sites.PUBLICATION_FILE, encode(publication))
    write_atomically(folder / page.LAUNCHER_FILE, page.render_launcher(config, config.mirrors))
    office = LocalOffice(folder)
    # Or an `office grant` would find no short code, and have the group pay for signed draws alone.
    issuer_folder.add_members(folder, {code: group for group, code in office.code_by_group.items()})
    _found_ledger(folder, config, replicas)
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
    members = tuple(_group(name, group_signer(folder, name).public, machines) for name in groups)
    replicas = tuple(seat_of(site) for site in machines if site.role == "ledger")
    return Config(name, registries, members, rules, replicas)


def seat_of(site: Site) -> Replica:
    return Replica(site.operator, site.ports["client"].address, key=seat_key(site.folder))


def _group(name: str, key: bytes, machines: Sequence[Site]) -> Group:
    ours = [site for site in machines if site.operator == name]
    roles = tuple(role for role in Role if any(site.role == role.value for site in ours))
    urls = {site.role: sites.url_of(site) for site in ours if "http" in site.ports}
    return Group(name, key, roles, urls.get("relay", ""), urls.get("mirror", ""))


def group_signer(folder: Path, group: str) -> Signer:
    return Signer(Folder(folder / "groups").secret(group))


def _found_ledger(folder: Path, config: Config, replicas: Sequence[Site]) -> None:
    for site in replicas:
        write_settings(site.folder / SETTINGS_FILE, sites.node_settings(site))
    groups = {site.operator: group_signer(folder, site.operator) for site in replicas}
    found_seats(folder, [site.folder for site in replicas], config, groups)


def _admit(office: LocalOffice, machines: Sequence[Site]) -> None:
    for operator, count in Counter(site.operator for site in machines).items():
        is_group = operator in office.code_by_group
        office.invite(operator, max(count, sites.GROUP_MACHINE_LIMIT) if is_group else count)
    for site in machines:
        office.equip(site)
