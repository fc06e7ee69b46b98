"""The office's folder. The office keeps the accounts, and is the ledger's certificate authority.

It holds no token key and no key of any group, and no node reads its folder.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.client.mirror import Mirror
from blindpair.ledger.credentials import Authority
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.ops import amendments, founding
from blindpair.ops.founding import BUNDLE_FILE, Application, Bundle
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.config import Config, Rules, decode_config
from blindpair.protocol.roster import Publication, Roster

RECORD_FILE = "office.json"


class Record(msgspec.Struct):
    replicas: list[str]  # the ledger's addresses for clients
    mirrors: list[str]  # the relays' URLs, which serve the roster
    page_mirrors: list[str]
    is_ledger_closed: bool = False  # to all but the office, until a backup has been restored


class Office:
    def __init__(self, path: Path) -> None:
        if not (path / RECORD_FILE).exists():
            raise BadInput(f"{path} is not an office; `blindpair office found` makes one")
        self.path, self.config = path, decode_config(read_file(path / CONFIG_FILE))
        self.record = msgspec.json.decode(read_file(path / RECORD_FILE), type=Record)

    def store(self) -> Store:
        return Store(StoreSettings(tuple(self.record.replicas), str(self.path)))

    async def roster(self) -> Roster:
        async with Caller() as caller:
            return await Mirror(self.config, self.record.mirrors, caller).refresh()

    def applications(self) -> tuple[Application, ...]:
        """A network on one machine was founded without any."""
        return self.bundle().applications if (self.path / BUNDLE_FILE).exists() else ()

    def bundle(self) -> Bundle:
        return founding.read_bundle(self.path / BUNDLE_FILE)

    def admit(self, application: Application) -> None:
        """Certify a later group, or a group's new roles. Only an amendment lets it run them."""
        before = self.bundle()
        by_name = {each.name: each for each in (*before.applications, application)}
        founding.check_machines(applications := tuple(by_name.values()), self.config.rules)
        kept = before.certificates.items()
        others = {name: each for name, each in kept if name.partition("/")[0] != application.name}
        self.issue(replace(before, applications=applications, certificates=others))

    def close_ledger(self) -> None:
        """Begin a new ledger. While it is empty it would take any spent token as new, so none but
        the office gets a certificate to use it."""
        before, authority = self.bundle(), Authority(self.path)
        authority.renew()
        authority.admit_client(self.path, "office")
        self.record.is_ledger_closed = True
        self.issue(replace(before, certificates={}, ledger_number=before.ledger_number + 1))

    def open_ledger(self, token_key_floor: int) -> None:
        self.record.is_ledger_closed = False
        self.publish(token_key_floor=token_key_floor)

    def publish(self, **changes: object) -> None:
        """A change to the publication counts once most registries' groups have accepted it."""
        before = self.bundle()
        self.issue(replace(before, publication=replace(before.publication, **changes)))

    def issue(self, draft: Bundle) -> None:
        """Write the next bundle. A certificate is kept, since a new one restarts its role."""
        authority, certificates = Authority(self.path), {}
        for group in draft.applications:
            for role, key in group.ledger_keys.items():
                name = f"{group.name}/{role}"
                if role == "ledger":
                    certificates[name] = authority.certify_replica(key, [group.host])
                elif not self.record.is_ledger_closed:
                    certificates[name] = authority.certify_client(key, role)
        bundle = replace(
            draft, serial=draft.serial + 1, certificates=certificates | draft.certificates
        )
        write_atomically(self.path / BUNDLE_FILE, bundle.signed_by(Folder(self.path).signer()))
        write_atomically(self.path / RECORD_FILE, msgspec.json.encode(self.record))


def open_office(path: Path, config: Config, record: Record) -> Office:
    if (path / RECORD_FILE).exists():
        raise BadInput(f"a federation was already founded in {path}")
    write_atomically(Folder(path).path / CONFIG_FILE, encode(config))
    Authority(path).admit_client(path, "office")
    write_atomically(path / RECORD_FILE, msgspec.json.encode(record))
    return Office(path)


def found(path: Path, name: str, applications: Sequence[Application], rules: Rules) -> Office:
    founding.check_enough(applications)
    founding.check_machines(applications, rules)
    record = Record(
        [replica.client for replica in founding.replicas_of(applications)],
        founding.urls_of(applications, "relay"),
        founding.urls_of(applications, "mirror"),
    )
    office = open_office(
        path, amendments.genesis(founding.config_of(name, applications, rules)), record
    )
    key = Folder(path).signer().public
    office.issue(Bundle(key, 0, office.config, tuple(applications), Publication(), {}))
    return office
