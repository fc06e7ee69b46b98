"""The office's folder. The office keeps the accounts, and is the ledger's certificate authority.

It holds no token key and no key of any group, and no node reads its folder.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Sequence
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.client.mirror import Mirror
from blindpair.ledger.books import Terms
from blindpair.ledger.credentials import OFFICE, Authority, Holder, holders
from blindpair.ledger.etcd.exports import Export
from blindpair.ledger.founding import empty_ledger
from blindpair.ledger.seat.founding import succession_from
from blindpair.ledger.store import Store, StoreSettings
from blindpair.ledger.succession import SEATS_FILE
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.net.keeper import Keeper
from blindpair.net.links import Links
from blindpair.net.member import read_config
from blindpair.net.newest import newest_at
from blindpair.ops import amendments, daily_backups, founding, new_ledger
from blindpair.ops.amendments import Amendment
from blindpair.ops.founding import BUNDLE_FILE, Application, Bundle, Enclosure
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.amendments import Chain, open_chain
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.progress import Proofs
from blindpair.protocol.roster import Roster, decode_signed_roster

AUTHORITY_FILE = "ledger-client-authority.pem"  # which only an office has
_UNFINISHED_FILE = "founding"
_QUICKEST_EPOCH_S, _SPARE_EPOCHS = 5, 1000  # As a rule an epoch takes minutes.


class Anchored:
    """An office's or a group's folder. It keeps the latest configuration that it verified."""

    path: Path

    @property
    def config(self) -> Config:
        if not (self.path / CONFIG_FILE).exists():
            raise BadInput("this group has not yet accepted its federation's bundle")
        return read_config(self.path / CONFIG_FILE)

    def applications(self) -> tuple[Application, ...]:
        """A network on one machine was founded without any."""
        return self.bundle().applications if self.bundle_file.exists() else ()

    @property
    def bundle_file(self) -> Path:
        return self.path / BUNDLE_FILE

    def bundle(self) -> Bundle:
        return founding.read_bundle(self.bundle_file)

    def mirror(self, caller: Caller) -> Mirror:
        # The bundle knows of relays that joined after our configuration was made.
        relays = founding.urls_of(self.applications(), "relay")
        return Mirror(self.config, caller, str(self.path / CONFIG_FILE), relays)

    def keeper(self) -> Keeper:
        return Keeper(self.path, self.config)

    def take(self, proofs: Iterable[Proofs], files: Iterable[bytes] = ()) -> None:
        """Keeps what a backup or a bundle proves, and brings `config` up to it."""
        (keeper := self.keeper()).take(proofs, files)
        if (newest := keeper.progress.newest) and newest.config.version > self.config.version:
            write_atomically(self.path / CONFIG_FILE, encode(newest.config))

    async def roster(self) -> Roster:
        """Fetching it also brings `config` up to date."""
        roster = await self._fetch_roster()
        with contextlib.suppress(OSError):  # `status` may run with the folder read-only.
            self.take([Proofs(rosters=(roster.signed,))])
        return roster

    async def _fetch_roster(self) -> Roster:
        async with Caller() as caller:
            try:
                return await self.mirror(caller).refresh()
            except Unavailable:
                if not await self.ask_registries():
                    raise
            return await self.mirror(caller).refresh()

    async def ask_registries(self) -> bool:
        """Whether they have a later configuration, which may have replaced every relay that we
        know of. None need be trusted, since a roster proves its amendments. It does so even once it
        has expired, and while the ledger is down there is no other."""
        known, proofs = self.config, []
        asked = map(newest_at, _registries(self.keeper()) | dict.fromkeys(known.registries))
        for reply in await asyncio.gather(*asked, return_exceptions=True):
            with contextlib.suppress(PeerFault):
                if isinstance(reply, bytes):
                    proofs.append(Proofs(rosters=(decode_signed_roster(reply),)))
        with contextlib.suppress(OSError):
            self.take(proofs)
        return self.config != known

    async def catch_up(self) -> None:
        """With the amendments, if a relay can be reached."""
        with contextlib.suppress(Unavailable):
            await self.roster()


class Office(Anchored):
    def __init__(self, path: Path) -> None:
        if not (path / AUTHORITY_FILE).exists():
            raise BadInput(f"{path} is not an office; `blindpair office found` makes one")
        self.path = path

    @property
    def is_ledger_closed(self) -> bool:
        """From `close_ledger` until a backup has been restored."""
        return (self.path / BUNDLE_FILE).exists() and self.bundle().is_ledger_closed

    def store(self) -> Store:
        return Store(StoreSettings(str(self.path)))

    async def gather(self) -> None:
        """Before a backup or a restore: each registry's last roster, though it may have expired,
        and the files that the amendments name."""
        await self.ask_registries()
        keeper = self.keeper()

        async def download(digest: bytes, registry: Registry) -> None:
            with await Links(Signer.generate()).dial(registry.address, registry.key) as link:
                await keeper.download(link, digest)

        for digest, registry in product(keeper.needed_files(), _registries(keeper)):
            with contextlib.suppress(BlindpairError):
                if keeper.files.get(digest) is None:
                    await download(digest, registry)

    def admit(self, application: Application) -> None:
        """Certify a later group, or a group's new roles. The ledger honours no certificate until an
        amendment has given the group that role."""
        before = self.bundle()
        by_name = {each.name: each for each in (*before.applications, application)}
        founding.check_machines(applications := tuple(by_name.values()), self.config.rules)
        kept = before.certificates.items()
        others = {name: each for name, each in kept if name.partition("/")[0] != application.name}
        self.issue(replace(before, applications=applications, certificates=others), application)

    def uncertifiable(self, config: Config) -> list[str]:
        """Groups with a role in the ledger, for which we lack the application that was signed."""
        applied = {_holder(each, role) for each in self.applications() for role in each.ledger_keys}
        return sorted({holder.group for holder in holders(config) - applied})

    def departed(self) -> set[str]:
        """The groups that an amendment has removed, and that none brings back."""
        names = {group.name for config in self._configs() for group in config.groups}
        return {group.name for group in self.config.former_groups} - names

    def close_ledger(self) -> None:
        """Give the ledger up. No certificate is good for the next one until it has been restored,
        and a group that has left gets none again. A repeat voids no bundle that was sent."""
        before, authority, gone = self.bundle(), Authority(self.path), self.departed()
        number = before.ledger_number + (not before.is_ledger_closed)
        if not before.is_ledger_closed:
            new_ledger.keep_start(self.path, before.ledger_number)
            authority.renew()
            authority.admit_client(self.path, OFFICE)
        members = tuple(each for each in before.applications if each.name not in gone)
        draft = replace(before, applications=members, certificates={}, is_ledger_closed=True)
        self.issue(replace(draft, ledger_number=number))

    def open_ledger(self, token_key_floor: int) -> None:
        """From the rows that have been restored into its folder `new_ledger.FOLDER`."""
        before, newest = self.bundle(), self.keeper().progress.newest
        chain = self._chain_to_start_from()
        config = open_chain(before.genesis, chain) if chain else before.genesis
        rows = self.path / new_ledger.FOLDER / new_ledger.RESTORED_FILE
        with new_ledger.restored(rows, self.path, config, self._terms()) as first:
            succession_from(first).save(self.path)
        lost = lost_epoch(newest, before.lost_epoch, time.time()) if newest else before.lost_epoch
        draft = replace(before, token_key_floor=token_key_floor, lost_epoch=lost)
        self.issue(replace(draft, is_ledger_closed=False, ledger_chain=chain))

    def upgrade(self, copies: Sequence[Amendment], exports: Sequence[Path]) -> bool:
        """Take in the signed upgrade. One from etcd gets a ledger, made from the `exports`.

        If the ledger has been given up, a restore makes the next one. False, and nothing changes,
        if it has been done already.
        """
        before, proposed = self.bundle(), copies[0]
        earlier = new_ledger.earlier_config(proposed, self.config)
        if before.ledger_chain if earlier.is_on_etcd else self.config.version > earlier.version:
            return False
        config, chain = amendments.ratify(copies, earlier)
        if lacking := self.uncertifiable(config):
            raise BadInput(f"name the applications that it holds for: {', '.join(lacking)}")
        if not earlier.is_on_etcd:
            self.take([Proofs(chain)], proposed.files)
            self.issue(before)
            write_atomically(self.path / CONFIG_FILE, encode(config))
            return True
        if not before.is_ledger_closed:
            for file in exports:
                Export(file, earlier)  # Here, so that an error names the file as it was given.
            folder = new_ledger.gather_upgrade(self.path, proposed, exports)
            with new_ledger.upgraded(folder, self.path, config, self._terms()) as first:
                succession_from(first).save(self.path)
        self.take([Proofs(chain)], proposed.files)
        write_atomically(self.path / CONFIG_FILE, encode(config))
        daily_backups.note_upgrade(self.path)
        self.issue(replace(before, ledger_chain=chain))
        return True

    def _terms(self) -> Terms:
        return Terms(Authority(self.path).pem)

    def _chain_to_start_from(self) -> Chain | None:
        """That of the configuration in force, or None for the genesis. But without a ledger no
        amendment takes effect, so signed ones that replace lost seats count already."""
        progress = self.keeper().progress
        config = (
            self.config if progress.latest.replicas == self.config.replicas else progress.latest
        )
        if config.awaits_upgrade:
            raise BadInput("first give the signed upgrade to `office upgrade`")
        in_force = progress.newest and progress.newest.signed.chain
        held = (in_force, self.bundle().ledger_chain, progress.proofs.chain)
        chain = next((each for each in held if each and each.config == config.stored), None)
        if config.previous and not chain:
            raise BadInput("the office lacks the amendments: name a later backup, or a salvage")
        return chain if config.previous else None

    def issue(self, draft: Bundle, applicant: Application | None = None) -> None:
        """Write the next bundle. It certifies the roles that the configuration gives, and those of
        the `applicant`. A certificate is kept, since a new one restarts its role."""
        authority, certificates = Authority(self.path), {}
        given = {holder for config in self._configs() for holder in holders(config)}
        for group in draft.applications:
            for role, key in group.ledger_keys.items():
                name, holder = f"{group.name}/{role}", _holder(group, role)
                if holder not in given and group != applicant:
                    continue
                signed = key, holder, group.ledger_consents[role]
                if role == "ledger":
                    certificates[name] = authority.certify_replica(*signed)
                elif not draft.is_ledger_closed:
                    certificates[name] = authority.certify_client(*signed)
        certificates |= draft.certificates
        is_open = (file := self.path / SEATS_FILE).exists() and not draft.is_ledger_closed
        seats = read_file(file) if is_open else b""
        draft = replace(draft, certificates=certificates, ledger_seats=seats)
        bundle = replace(draft, serial=draft.serial + 1)
        has_past = bundle.ledger_number or self.keeper().progress.latest.previous
        enclosure = self.enclosure() if has_past else None
        content = bundle.signed_by(Folder(self.path).signer(), enclosure)
        write_atomically(self.path / BUNDLE_FILE, content)

    def enclosure(self) -> Enclosure:
        keeper = self.keeper()
        return Enclosure(keeper.progress.proofs, tuple(keeper.held_files().values()))

    def _configs(self) -> tuple[Config, Config]:
        """A registry that an amendment brings in needs the ledger to put that one in force."""
        return self.config, self.keeper().progress.latest


def lost_epoch(newest: Roster, last_time: int, now_s: float) -> int:
    """One that the lost ledger cannot have passed, though all record of its last epochs be gone.

    The registries go on from there, so that they never sign a second roster under one number.
    """
    since = int(max(0, now_s - newest.listing.starts_at_s) / _QUICKEST_EPOCH_S)
    known = max(newest.epoch, last_time)
    return known + max(0, min(since + _SPARE_EPOCHS, (newest.config.epochs.stop - known) // 2))


def _holder(group: Application, role: str) -> Holder:
    """As the configuration would name it, once it held this application."""
    address = group.addresses("ledger")["client"]
    places = {"ledger": address.encode(), "registry": group.registry_key or b""}
    return Holder(role, group.name, group.key, places.get(role, b""))


def _registries(keeper: Keeper) -> dict[Registry, None]:
    return dict.fromkeys(it for each in keeper.progress.configs for it in each.registries)


def open_office(path: Path, config: Config) -> Office:
    if _is_founded(path):
        raise BadInput(f"a federation was already founded in {path}")
    write_atomically(Folder(path).path / CONFIG_FILE, encode(amendments.genesis(config)))
    Authority(path).admit_client(path, OFFICE)
    return Office(path)


def found(
    path: Path, config: Config, groups: Sequence[Application], files: Sequence[bytes]
) -> Office:
    founding.check_roles_filled(config)
    founding.check_machines(groups, config.rules)
    # Every other folder of ours has one of these, and must keep its own.
    is_taken = (path / CONFIG_FILE).exists() or (path / "signing.key").exists()
    if not _is_founded(path):
        if is_taken and not (path / _UNFINISHED_FILE).exists():
            raise BadInput(f"{path} is in use; give the office a folder of its own")
        write_atomically(Folder(path).path / _UNFINISHED_FILE, b"")
    office = open_office(path, config)
    with empty_ledger(path, office.config, Terms(Authority(path).pem)) as first:
        succession_from(first).save(path)
    key = Folder(path).signer().public
    office.issue(Bundle(key, 0, office.config, tuple(files), tuple(groups), {}))
    (path / _UNFINISHED_FILE).unlink()
    return office


def _is_founded(path: Path) -> bool:
    """Until its bundle is written, nobody else can have anything of it."""
    is_unfinished = (path / _UNFINISHED_FILE).exists() and not (path / BUNDLE_FILE).exists()
    return (path / AUTHORITY_FILE).exists() and not is_unfinished
