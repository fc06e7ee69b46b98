"""A group's own folder, on its own machine: its keys, and a subfolder for each role that it runs.

Every private key in it was made here, except the token keys, which issuers share among themselves.
"""

import asyncio
import contextlib
import shlex
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.cover.phrases import PHRASES_FILE, read_phrases
from blindpair.issuer.members import code_hash
from blindpair.ledger.calls import Seats
from blindpair.ledger.credentials import Credentials, consent
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd import exports, replica
from blindpair.ledger.seat.founding import seat_key
from blindpair.ledger.succession import Succession
from blindpair.net import sealing_keys
from blindpair.net.folder import Folder, read_file, write_atomically, write_if_room
from blindpair.net.keeper import Keeper
from blindpair.net.lasting import SavedNotices
from blindpair.net.links import Links
from blindpair.ops import (
    amendments,
    certificates,
    founding,
    handouts,
    lenders,
    mending,
    new_ledger,
    old_launchers,
    review,
    sites,
)
from blindpair.ops.founding import BUNDLE_FILE, ROLES, Application, Bundle, Enclosure
from blindpair.ops.ledger_change import LedgerChange, export_file
from blindpair.ops.office import Anchored
from blindpair.ops.roles import is_running
from blindpair.ops.rules import chosen_rules
from blindpair.ops.sign_in import CARD_FILE
from blindpair.ops.sites import CONFIG_FILE, SETTINGS_FILE, Port, Site
from blindpair.ops.volunteering import InvitationFile
from blindpair.protocol import affairs, heartbeat, rotation
from blindpair.protocol.amendments import Chain, lineage, open_chain
from blindpair.protocol.assignment import JUDGES_TO_LEND
from blindpair.protocol.config import FIRST_ON_SEATS, LISTED_ROLES, Config, Registry, Role
from blindpair.protocol.drawing import warranted
from blindpair.protocol.enrolment import invite
from blindpair.protocol.notices import Revocation, revoke
from blindpair.protocol.roster import Publication, Roster, decode_publication
from blindpair.registry.seat import LOST_EPOCH_FILE

RECORD_FILE = "group.json"
WITHDRAWN_FOLDER = "withdrawn"
INVITATIONS_FOLDER = "invitations"
_PASS_FILE = "credit-pass"
_ACCEPTED_FILE = "accepted-bundle"
_OF_ANOTHER = "that bundle is from another federation than this group joined"
_METERED = ("supervisor", *ROLES[1:], "ledger")
METRICS_PORTS = {role: 7420 + at for at, role in enumerate(_METERED)}
_REPORT_TIMEOUT_S = 10.0
_ENROLLING = {role.value for role in LISTED_ROLES}


class Record(msgspec.Struct):
    application: Application
    listen: str
    tls: str
    helpline: str = ""
    is_later: bool = False  # the federation was founded before this folder's application
    has_moved: bool = False  # the roles' settings still have an earlier host, `listen` or `tls`


class GroupFolder(Anchored):
    def __init__(self, path: Path) -> None:
        if not (path / RECORD_FILE).exists():
            raise BadInput(f"{path} is not a group's folder; `blindpair group apply` makes one")
        try:
            self.record = msgspec.json.decode(read_file(path / RECORD_FILE), type=Record)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise BadInput(f"{path / RECORD_FILE} is damaged; put back a copy of it") from None
        self.path, self.application = path, self.record.application

    def renew_registry(self) -> Application:
        """Give the stopped registry a new key, for the upgrade. Returns the new application."""
        folder = self.path / "registry"
        if "registry" not in self.application.roles:
            raise BadInput("this group runs no registry")
        chain = amendments.stored_chain(folder)
        if not (self.config.is_on_etcd and chain and old_launchers.may_exist(chain)):
            raise BadInput("a new key is only for upgrading what 0.5.0 or earlier founded")
        if is_running(folder):
            raise BadInput("stop this group's `blindpair run` first")
        key = old_launchers.renew_key(folder, self.config)
        return self._apply_again(registry_key=key)

    def apply_for_seat(self) -> Application:
        """A replica of an earlier release had no key to vote with."""
        if "ledger" not in self.application.roles or not self.config.is_on_etcd:
            raise BadInput("only a group with a replica of 0.6.0 or earlier has one to export")
        replica.require_stopped(self.path / "ledger")  # Its service could not read the application.
        return self._apply_again(seat_key=seat_key(self.path / "ledger"))

    def export(self) -> Path:
        name, signer = self.application.name, Folder(self.path).signer()
        file = export_file(self.path, name)
        try:
            exports.export(self.path / "ledger", file, self.config, name, signer)
        except Damaged as error:
            file.unlink(missing_ok=True)
            raise BadInput(
                f"this replica cannot be exported: {error}. Send only the application, since the "
                "other replicas' exports may do"
            ) from None
        return file

    def _apply_again(self, **changes: bytes) -> Application:
        self.application = msgspec.structs.replace(self.application, **changes)
        self.record.application = self.application
        write_atomically(self.path / RECORD_FILE, msgspec.json.encode(self.record))
        return self.application

    def duties(self) -> list[str]:
        """The roles that the group applied for, and that the configuration gives it."""
        ours, config = self.application, self.config
        if not (group := config.group(ours.name)) or group.key != ours.key:
            return []
        given = {role.value for role in group.roles}
        if any(registry.key == ours.registry_key for registry in config.registries):
            given.add("registry")
        seat = ours.addresses("ledger")["client"], ours.seat_key or b""
        if seat in Seats.of(config).members:
            given.add("ledger")
        return [role for role in ours.roles if role in given]

    def is_as_applied(self) -> bool:
        """Whether the configuration holds this group's key, and gives it every role it wants."""
        group = self.config.group(self.application.name)
        has_key = group is not None and group.key == self.application.key
        return has_key and self.duties() == list(self.application.roles)

    def metrics_listen(self, role: str) -> str:
        host = sites.loopback_or(self.record.listen, sites.LOOPBACK)
        return sites.with_port(host, METRICS_PORTS[role])

    def accept(self, file: Path, helpline: str | None = None) -> Bundle:
        """Set up each role from the office's bundle, or bring it up to date."""
        bundle, enclosure = founding.read_with_enclosure(file)
        earlier = self.bundle() if self.bundle_file.exists() else None
        self._check(bundle, earlier)
        known = self.config if earlier else bundle.genesis
        if not (self.path / "cover" / SETTINGS_FILE).exists():  # A restore must not wait for them.
            self.require_phrases(known)
        if helpline is not None:
            self.record.helpline = helpline
        for_members = self._handouts(known)
        sent, is_founder = file.parent / new_ledger.FOLDER, self._is_founder(bundle.genesis)
        change = LedgerChange(self.path, self.application, known, bundle, earlier, sent, is_founder)
        change.carry_out()
        if bundle.ledger_seats and _is_of_etcd(settings := self.path / "ledger" / SETTINGS_FILE):
            sites.write_settings(settings, self._settings("ledger", known))
        if not earlier:
            write_atomically(self.path / CONFIG_FILE, encode(bundle.genesis))
        write_atomically(self.path / _ACCEPTED_FILE, read_file(file))
        for path, content in for_members.items():
            write_atomically(path, content)
        self._take_amendments(bundle, enclosure)  # before the certificates, which restart roles
        for role in self.application.roles:
            self._equip(role, bundle)
            if self.record.has_moved:
                self._move(role)
        self.record.has_moved = False
        write_atomically(self.path / _PASS_FILE, self._new_credit_pass())
        write_atomically(self.path / RECORD_FILE, msgspec.json.encode(self.record))
        # Also for a role that no amendment has given yet: the supervisor may lack the group's key.
        for role in self.application.roles:
            self.prepare(role)
        self._warrant_cover()
        return bundle

    @property
    def bundle_file(self) -> Path:
        """The last that was accepted. It has a name of its own, since people save the next one
        here too, which must not be compared with itself. Earlier releases used the office's."""
        own, former = self.path / _ACCEPTED_FILE, self.path / BUNDLE_FILE
        has_accepted = former.exists() and (self.path / CARD_FILE).exists()
        return former if has_accepted and not own.exists() else own

    def mend(self) -> None:
        if self.bundle_file.exists():
            mending.mend_config(self.path, self.bundle().genesis)

    def migrate(self) -> None:
        if (file := self.bundle_file).name != _ACCEPTED_FILE:
            write_if_room(self.path / _ACCEPTED_FILE, read_file(file))

    async def roster(self) -> Roster:
        roster = await super().roster()
        self.renew_handouts()
        lenders.note_machines(self.path, self.application.name, roster)
        return roster

    def credit_pass(self) -> bytes:
        """`accept` leaves one for the supervisor, which may be denied the group's key."""
        path = self.path / _PASS_FILE
        return read_file(path) if path.exists() else self._new_credit_pass()

    def _new_credit_pass(self) -> bytes:
        return affairs.credit_pass(self.application.name, Folder(self.path).signer())

    def invited(self) -> dict[str, bool]:
        """Each person, and whether they were withdrawn."""
        notices = SavedNotices(self.path / WITHDRAWN_FOLDER).read()
        gone = {it.operator.partition("/")[2] for it in notices if isinstance(it, Revocation)}
        files = (self.path / INVITATIONS_FOLDER).glob("*.invitation")
        return {person: person in gone for person in {*(file.stem for file in files), *gone}}

    def renew_handouts(self) -> None:
        """Have what members are given name the relays and mirrors of the latest amendment."""
        for path, content in self._handouts(self.config).items():
            with contextlib.suppress(OSError):
                if path.read_bytes() == content:
                    continue
            write_if_room(path, content)

    def prepare(self, role: str) -> None:
        """Before a role starts. One that is running follows amendments by itself."""
        folder, config = self.path / role, self.config
        mending.hand_config(folder, config)
        with contextlib.suppress(BadInput):  # The role will say which file is damaged.
            Succession.mend(folder, self.bundle().ledger_seats)
        if not (folder / SETTINGS_FILE).exists():  # Its owner may have edited it.
            sites.write_settings(folder / SETTINGS_FILE, self._settings(role, config))

    async def chain(self) -> Chain | None:
        """That of the latest configuration. A roster is fetched only if no copy is stored."""
        # A registry that has been given up no longer follows the amendments.
        if "registry" in self.duties() and (
            stored := amendments.stored_chain(self.path / "registry")
        ):
            return stored
        if not self.config.awaits_upgrade:
            return (await self.roster()).signed.chain
        raise BadInput(
            "a group whose registry has kept its key must propose the upgrade. If every registry "
            "has renewed its key, one group must put back the copy of its folder"
        )

    def publish(self, copies: Sequence[amendments.Amendment]) -> Config:
        """A registry that the amendment brings in starts at once: the others may need its vote."""
        known = self.config
        if amendments.is_upgrade(known, copies[0]):
            raise BadInput("give an upgrade to the office, for `blindpair office upgrade`")
        registries = (*known.registries, *copies[0].config.registries)
        if not any(each.key == self.application.registry_key for each in registries):
            raise BadInput("only a group that runs a registry can publish an amendment")
        config = amendments.publish(copies, known, self.path / "registry")
        if "registry" not in self.duties():
            write_atomically(self.path / CONFIG_FILE, encode(config))
        return config

    def follow_cover(self) -> None:
        """Cover nodes divide the floor among them, so each must know when another has left."""
        if "cover" in self.duties() and (path := self.path / "cover" / SETTINGS_FILE).exists():
            saved = sites.read_settings(path, sites.module_of("cover").Settings)
            if saved.nodes != (nodes := founding.cover_nodes(self.config)):
                sites.write_settings(path, msgspec.structs.replace(saved, nodes=nodes))

    def _warrant_cover(self) -> None:
        """Releases up to 0.6.0 gave the node a code that cannot sign its draws."""
        path = self.path / "cover" / SETTINGS_FILE
        with contextlib.suppress(BadInput):  # There is no such role, or it will say what is wrong.
            saved = sites.read_settings(path, sites.module_of("cover").Settings)
            if saved.code == _cover_code(self.path):
                code = self._warranted_code()
                sites.write_settings(path, msgspec.structs.replace(saved, code=code))

    def _warranted_code(self) -> str:
        return warranted(_cover_code(self.path), Folder(self.path).signer())

    def set_phrases(self, file: Path) -> int:
        """Give the cover node the group's own questions, and say how many. They go no further."""
        if "cover" not in self.application.roles:
            raise BadInput("only a group that runs cover may know its questions")
        questions, folder = read_phrases(file), Folder(self.path / "cover").path
        write_atomically(folder / PHRASES_FILE, "".join(f"{each}\n" for each in questions).encode())
        if (path := folder / SETTINGS_FILE).exists():
            # Nothing else is added, since before an upgrade the earlier release may yet read it.
            saved = sites.read_settings(path, dict)
            write_atomically(path, msgspec.toml.encode(saved | {"texts": PHRASES_FILE}))
        return len(questions)

    def require_phrases(self, config: Config) -> None:
        """Only a pilot's cover may use the built-in phrases, which colluders can look up."""
        if "cover" not in self.application.roles or config.rules.is_pilot:
            return
        path = self.path / "cover" / SETTINGS_FILE
        is_set_up = path.exists()
        if not (sites.read_settings(path, dict).get("texts") if is_set_up else self._phrases()):
            raise BadInput(
                "this group's cover has no questions of its own. Write some, as the founding guide "
                f"says, and run `blindpair group phrases FILE --dir {self.path}`"
            )

    def _phrases(self) -> str:
        """The cover node's setting `texts`."""
        return PHRASES_FILE if (self.path / "cover" / PHRASES_FILE).exists() else ""

    async def invite(self, person: str, machine_limit: int) -> bytes:
        """These refusals only save a volunteer's time. Registries and clients enforce the rules."""
        name = self.application.name
        if name not in founding.lenders(self.config):  # An amendment may have changed that.
            await self.catch_up()
        if name in self.config.identity_side():
            raise BadInput(
                "this group sees who asks, so it may not choose who works on questions: "
                "that would put it on both sides. Ask another group to invite them"
            )
        if not self.config.group(name):
            raise BadInput("this group can invite once an amendment has made it a member")
        if name not in founding.lenders(self.config):
            raise BadInput(
                f"this group runs a judge and fewer than {JUDGES_TO_LEND} do, so its volunteers "
                "would be given no work. Ask a group without a judge to invite them"
            )
        if self._revocation(person) in SavedNotices(self.path / WITHDRAWN_FOLDER).read():
            raise BadInput(f"{person} was withdrawn for good; invite them under another name")
        credential = invite(Folder(self.path).signer(), self._operator(person), machine_limit)
        return encode(InvitationFile(self.config, credential))

    async def withdraw(self, person: str) -> None:
        """A majority keeps the machines off the roster, and the rest hear through the ledger."""
        report = heartbeat.Report(revocation := self._revocation(person))
        await self.catch_up()
        config = self.config
        taken = await asyncio.gather(*(_deliver(report, each) for each in config.registries))
        if sum(taken) < config.majority:
            raise Unavailable("too few registries took the withdrawal; try again")
        await SavedNotices(self.path / WITHDRAWN_FOLDER).save(revocation)

    def _revocation(self, person: str) -> Revocation:
        return revoke(Folder(self.path).signer(), self._operator(person))

    def _operator(self, person: str) -> str:
        return f"{self.application.name}/{founding.check_name(person)}"

    def _handouts(self, config: Config) -> dict[Path, bytes]:
        made = handouts.make(config, self.application.name, self.record.helpline)
        return {self.path / name: content for name, content in made.items()}

    def _take_amendments(self, bundle: Bundle, enclosure: Enclosure) -> None:
        if bundle.ledger_chain:
            self._take_first_config(bundle.ledger_chain, enclosure)
        self._take_enclosure(enclosure)
        if self.config.awaits_upgrade and enclosure.proofs.chain:
            self._take_first_config(enclosure.proofs.chain, enclosure)
        self.renew_handouts()

    def _take_first_config(self, chain: Chain, enclosure: Enclosure) -> None:
        """If it is the upgrade, or gives us a seat in a new ledger. It takes effect only once the
        ledger runs, so no roster could tell us of it."""
        known, config = self.config, open_chain(self.config, chain, FIRST_ON_SEATS)
        seats = {each.key for each in config.replicas} - {each.key for each in known.replicas}
        is_needed = known.awaits_upgrade or self.application.seat_key in seats
        if config.version <= known.version or not is_needed:
            return
        if "registry" in self.application.roles:
            amendments.hand_to(self.path / "registry", chain, enclosure.files)
        write_atomically(self.path / CONFIG_FILE, encode(config))

    def _is_founder(self, genesis: Config) -> bool:
        ours = self.application
        is_as_applied = founding.entries_in(genesis, ours.name) == founding.entries_of(ours)
        return is_as_applied and not self.record.is_later

    def _check(self, bundle: Bundle, earlier: Bundle | None) -> None:
        if earlier and (earlier.office_key, earlier.genesis) != (bundle.office_key, bundle.genesis):
            raise BadInput(_OF_ANOTHER)
        if earlier and lineage(self.config)[0] != lineage(bundle.genesis)[0]:
            raise BadInput(_OF_ANOTHER)  # It was saved over the copy that an earlier release kept.
        if earlier and bundle.serial < earlier.serial:
            raise BadInput("this group has already accepted a later bundle")
        if earlier and bundle.ledger_number < earlier.ledger_number:
            raise BadInput("that bundle is for an earlier ledger: the office used an old folder")
        if self.application not in bundle.applications:
            raise BadInput(
                "that bundle does not hold this group's application as it stands. "
                + self._how_to_apply(bundle)
            )
        # A later group has the founders' word for the genesis, by its fingerprint.
        if not earlier and not self.record.is_later:
            self._check_founding(bundle)

    def _how_to_apply(self, bundle: Bundle) -> str:
        """The keys of a role that was taken after this folder was copied have to be made anew."""
        ours, admit = self.application, "have the office run `office admit`, and accept its bundle"
        held = next((each for each in bundle.applications if each.key == ours.key), None)
        if not held:
            return f"Send the application again, {admit}"
        words = ["--dir", str(self.path), "--run", ",".join(held.roles), "--host", held.host]
        words += ["--tls", self.record.tls or "FILE"] * held.uses_tls
        return (
            f"If this folder is an old copy, run `blindpair group apply {ours.name} --later "
            f"{shlex.join(words)}`, once you have checked those roles and that host. Either way, "
            f"{admit}. A registry's new key also takes an amendment"
        )

    def _check_founding(self, bundle: Bundle) -> None:
        """Only we know our own keys and addresses. Once every founder has checked its entries and
        read out the same fingerprint, the office has chosen none of them."""
        if not bundle.genesis.group(self.application.name):
            raise BadInput(
                "the federation in that bundle was founded without this group. If this group was "
                "to be a founder, do not use it, and tell the other groups. If it joins one that "
                "is already running, apply again with --later"
            )
        if not self._is_founder(bundle.genesis):
            raise BadInput(
                "the federation in that bundle has other keys, roles or addresses under this "
                "group's name than it applied with. Do not use it, and tell the other groups"
            )
        # The office is not trusted with the page, which could send a question anywhere. Any later
        # page comes by an amendment, which the office cannot sign.
        if amendments.genesis(bundle.genesis).page != bundle.genesis.page:
            raise BadInput(
                "the office's web page is not the one in this release of Blindpair; "
                "the office and every group must install the same release"
            )
        review.check_genesis(bundle.genesis, bundle.files)

    def _take_enclosure(self, enclosure: Enclosure) -> None:
        self.take([enclosure.proofs])
        if "registry" in self.application.roles:
            keeper = Keeper(Folder(self.path / "registry").path, self.config)
            keeper.take([enclosure.proofs], enclosure.files)

    def _equip(self, role: str, bundle: Bundle) -> None:
        folder = Folder(self.path / role).path
        if role == "registry" and bundle.lost_epoch:
            write_atomically(folder / LOST_EPOCH_FILE, encode(bundle.lost_epoch))
        if admission := bundle.certificates.get(f"{self.application.name}/{role}"):
            Credentials(folder).install(admission)
        if role == "registry":
            amendments.equip(folder, *bundle.files)
            # The registry keeps the present token keys in this file. A restore sets a floor.
            path, floor = folder / sites.PUBLICATION_FILE, bundle.token_key_floor
            keys = Publication()
            with contextlib.suppress(BadInput):
                keys = decode_publication(read_file(path))
            write_atomically(path, encode(rotation.merged(keys, floor=floor)))
        if role in _ENROLLING and not (folder / sites.CREDENTIAL_FILE).exists():
            signer, name = Folder(self.path).signer(), self.application.name
            credential = invite(signer, name, sites.GROUP_MACHINE_LIMIT)
            write_atomically(folder / sites.CREDENTIAL_FILE, encode(credential))
            # Now, so that a copy of the folder has them. A role that came back from that copy with
            # new keys could not be used until the next epoch.
            Folder(folder).signer()
            if Role(role) not in sealing_keys.ROLES:
                Folder(folder).secret("sealing")

    def _move(self, role: str) -> None:
        """Have its settings say where it now is. Whatever else their owner has edited stays."""
        if (path := self.path / role / SETTINGS_FILE).exists():
            saved = sites.read_settings(path, sites.module_of(role).Settings)
            place = sites.place_of(self._site(role))
            sites.write_settings(path, msgspec.structs.replace(saved, **place))

    def _site(self, role: str) -> Site:
        listen, dialled = (
            founding.addresses_at(self.record.listen, role),
            self.application.addresses(role),
        )
        ports = {name: Port(listen[name], dialled[name]) for name in listen}
        options = {"metrics_listen": self.metrics_listen(role)} if role in METRICS_PORTS else {}
        if "http" in ports:
            options["tls"] = self.record.tls
        return Site(role, self.application.name, self.path / role, ports, options)

    def _settings(self, role: str, config: Config) -> Any:
        site = self._site(role)
        if role == "cover":
            nodes = max(1, founding.cover_nodes(config))
            settings = sites.cover_settings(site, self._warranted_code(), nodes)
            return msgspec.structs.replace(settings, texts=self._phrases())
        return sites.node_settings(site)


def apply(
    path: Path,
    name: str,
    roles: Sequence[str],
    host: str,
    listen: str = "",
    tls: str = "",
    is_later: bool = False,
) -> Application:
    """Make the keys of the group and of its roles. Applying again, with other roles, keeps them."""
    founding.check_roles(founding.check_name(name), roles, host)
    if tls:
        certificates.check_file(tls, host, time.time())
    earlier = GroupFolder(path).record if (path / RECORD_FILE).exists() else None
    if earlier and earlier.application.name != name:
        raise BadInput(f"{path} already belongs to the group {earlier.application.name}")
    signer = Folder(path).signer()
    users = (role for role in roles if role in sites.LEDGER_USERS)
    keys = {role: Credentials(Folder(path / role).path).public_key() for role in users}
    application = Application(
        name,
        signer.public,
        tuple(role for role in ROLES if role in roles),
        host,
        bool(tls),
        Folder(path / "registry").signer().public if "registry" in roles else None,
        keys,
        {role: consent(signer, role, key) for role, key in keys.items()},
        code_hash(_cover_code(path)) if "cover" in roles else "",
        seat_key(path / "ledger") if "ledger" in roles else None,
    )
    listen = listen or sites.loopback_or(host, sites.EVERYWHERE)
    record = Record(application, listen, tls, is_later=is_later)
    if earlier:
        is_elsewhere = (host, listen, tls) != (
            earlier.application.host,
            earlier.listen,
            earlier.tls,
        )
        record.helpline, record.has_moved = earlier.helpline, earlier.has_moved or is_elsewhere
    write_atomically(path / RECORD_FILE, msgspec.json.encode(record))
    return application


def describe(bundle: Bundle) -> Iterator[str]:
    """What the office chose, for a person to check: it could have made groups up."""
    config = bundle.genesis
    yield f"The federation {config.name!r} was founded by {len(config.groups)} groups."
    yield f"  groups: {', '.join(group.name for group in config.groups)}"
    yield f"  ledger: {', '.join(replica.operator for replica in config.replicas)}"
    yield f"  registry: {', '.join(registry.operator for registry in config.registries)}"
    for role in Role:
        if names := [group.name for group in config.groups if role in group.roles]:
            yield f"  {role.value}: {', '.join(names)}"
    rules = config.rules
    yield f"  volunteers may come from: {', '.join(founding.lenders(config))}"
    yield f"  nobody may ask until {rules.min_operators} people of {rules.min_groups} groups lend"
    if rules.is_pilot:
        yield "  it is a PILOT: two groups may read most questions, and askers are told so"
    yield f"  the model is {rules.model_name!r}, whose SHA-256 is {rules.model_digest.hex()}"
    if rules.imported:
        yield (
            "  it is imported: askers, volunteers, judges and cover must install its file; "
            f"volunteers and judges need over {rules.imported.memory_mb} MB; the page cannot ask it"
        )
    for name, value, usual in chosen_rules(rules):
        if name not in ("min_operators", "min_groups", "is_pilot"):
            yield f"  the rule {name} is {value}, in place of {usual}"
    if floor := bundle.token_key_floor:
        yield f"  the ledger was restored, and honours no token key numbered below {floor}"


def _is_of_etcd(settings: Path) -> bool:
    with contextlib.suppress(BadInput):  # The role itself will say what is wrong.
        return "replicas" in sites.read_settings(settings, dict)
    return False


def _cover_code(path: Path) -> str:
    return Folder(path / "cover").secret("code").hex()


async def _deliver(report: heartbeat.Report, registry: Registry) -> bool:
    with contextlib.suppress(BlindpairError):
        with await Links(Signer.generate()).dial(registry.address, registry.key) as link:
            reply = await link.call(report, heartbeat.decode_reply, _REPORT_TIMEOUT_S)
        return reply == heartbeat.Ruling()
    return False
