"""What every machine on the roster does, whatever its role: enrol, follow, and say how it is."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping
from enum import Enum
from pathlib import Path
from typing import Any

import msgspec
from nacl.bindings import crypto_scalarmult_base

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, ModelFault, PeerFault
from blindpair.base.signing import Signer
from blindpair.model.catalogue import NotInstalled
from blindpair.net import sealing_keys
from blindpair.net.files import Files
from blindpair.net.folder import Folder, read_file, write_atomically, write_if_room
from blindpair.net.follower import Follower
from blindpair.net.keeper import Keeper
from blindpair.net.lasting import SavedNotices
from blindpair.net.links import Links
from blindpair.net.logs import Event, log
from blindpair.net.metrics import serve_metrics
from blindpair.net.sealing_keys import SealingKeys
from blindpair.protocol import notices, ohttp
from blindpair.protocol.config import Config, Role, decode_config
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import (
    Credential,
    Enrolment,
    check_enrolment,
    decode_credential,
    enrol,
)
from blindpair.protocol.evidence import Charge, decode_judgement
from blindpair.protocol.roster import Machine, Removal

STATUS_FILE = "status.json"
INSTALLED_LOOK_S = 1.0  # for a model that the owner has yet to install
_SAVE_AGAIN_S = 1.0
_TEND_KEYS_EVERY_S = 1.0

Prepare = Callable[[Config], Awaitable[object]]


class MemberSettings(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """Base of the settings of every role on the roster."""

    dir: str  # the node's folder
    config: str  # a file, which the node replaces after each amendment
    credential: str  # a file: the operator's invitation and key
    # With these two, a volunteer can host as well as deal; the gain was not measured. They are off
    # because others must be able to reach the machine. Set them if they can. No journal entry
    # treats it; see docs/guides/volunteering.md.
    listen: str = ""  # host:port to bind for links
    address: str = ""  # host:port that others dial to reach `listen`
    region: str = "main"
    # It gives Prometheus this node's metrics; there is no gain to measure. It is off because it
    # needs a port. A group's setup turns it on for its roles. Set it by hand to watch a volunteer.
    # No journal entry treats it; see deploy/README.md.
    metrics_listen: str = ""


class Declined(Event):
    """This machine cannot work under that version of the configuration."""

    version: int
    reason: str


class State(Enum):
    """Besides `WAITING` and `SERVING`, these are the roster's removals."""

    WAITING = "waiting"
    SERVING = "serving"
    GONE = "gone"
    DRAINING = "draining"
    SUSPENDED = "suspended"
    EVICTED = "evicted"


class Status(msgspec.Struct, frozen=True):
    """In the node's folder, as JSON, for whoever runs it. It is stale once the node has died."""

    key: str  # hexadecimal
    state: State
    epoch: int = 0
    version: int = 0
    serving: int = 0  # machines in that roster
    config_version: int = 0  # in force in that roster


@dataclasses.dataclass(frozen=True, repr=False)
class Member:
    config_file: Path
    folder: Folder
    signer: Signer
    credential: Credential
    enrolment: Enrolment  # as it started. The follower has the one with its newest sealing key.
    links: Links
    follower: Follower
    keys: SealingKeys | None = None  # in the roles that askers seal to
    declined: dict[int, str] = dataclasses.field(default_factory=dict)  # why, by version

    @property
    def config(self) -> Config:
        """The one in force. An amendment may replace it at any time."""
        return self.follower.directory.config

    @property
    def sealing_secrets(self) -> Mapping[bytes, bytes]:
        """By public key. It changes in place."""
        return self.keys.secrets if self.keys else {}

    @property
    def files(self) -> Files:
        return Files(self.folder.path)

    @property
    def state(self) -> State:
        """Later listings simply leave out a machine that rests."""
        state = _state(directory := self.follower.directory, self.enrolment.machine)
        has_lost_key = self.keys and directory.lists_lost_key(self.signer.public, self.keys.secrets)
        if state is State.SERVING and has_lost_key:
            return State.WAITING
        is_resting = state is State.WAITING and self.follower.removal is Removal.SUSPENDED
        return State.SUSPENDED if is_resting else state

    def attest(self, claim: notices.Conviction) -> notices.Attestation:
        return notices.attest(self.signer, self.enrolment, claim)

    async def publish(self, verdict: notices.Verdict, charge: Charge | None = None) -> None:
        """It is kept on disk too, if there is room, with the charge for our group to inspect."""
        name = verdict.conviction.key.hex()
        write_if_room(self.folder.path / "verdicts" / name, encode((verdict, charge)))
        await self.follower.insist(verdict)

    def publish_again(self) -> None:
        """Those on disk. A file that is damaged or unreadable must not hide the others."""
        with contextlib.suppress(OSError):
            for path in sorted((self.folder.path / "verdicts").glob("[0-9a-f]*")):
                with contextlib.suppress(PeerFault, OSError):
                    self.follower.keep_reporting(decode_judgement(path.read_bytes())[0])


def read_config(path: str | Path) -> Config:
    return decode_config(read_file(path), str(Path(path).absolute()))


def make_member(settings: MemberSettings, role: Role, **entry: Any) -> Member:
    """Load or make the keys. `entry` holds further fields of the `Machine`, such as `url`."""
    config, folder = read_config(settings.config), Folder(settings.dir)
    credential = decode_credential(read_file(settings.credential))
    signer, keys = folder.signer(), SealingKeys(folder) if role in sealing_keys.ROLES else None
    if keys:
        keys.tend(config.rules, None)
    sealing_key = keys.newest if keys else crypto_scalarmult_base(folder.secret("sealing"))
    operator = credential.invitation.terms.operator
    machine = Machine(
        signer.public, sealing_key, operator, role, settings.address, settings.region, **entry
    )
    enrolment = enrol(credential, signer, _with_key(machine, sealing_key))
    try:
        check_enrolment(config, enrolment)
    except PeerFault as fault:
        raise BadInput(str(fault)) from None
    links = Links(signer)
    keeper = None if role is Role.VOLUNTEER else Keeper(folder.path, config)
    follower = Follower(config, links, enrolment, keeper)
    return Member(
        Path(settings.config), folder, signer, credential, enrolment, links, follower, keys
    )


def _with_key(machine: Machine, public: bytes) -> Machine:
    """Polls are all that is sealed to a gateway."""
    config = ohttp.KeyConfig(public).encode() if machine.role is Role.GATEWAY else b""
    return msgspec.structs.replace(machine, sealing_key=public, ohttp_config=config)


@contextlib.asynccontextmanager
async def belong(
    member: Member, metrics_listen: str = "", prepare: Prepare | None = None
) -> AsyncIterator[None]:
    """Stay enrolled for as long as the block runs, even while it drains after being cancelled.

    Start listening first: the registries probe the address as soon as they hear of it.
    `prepare` loads what the role needs under a configuration. The registries wait for that.
    """
    directory, keeping = member.follower.directory, [_keep_saved(member)]
    if member.keys:
        keeping.append(_keep_keys(member, member.keys))
    if keeper := member.follower.keeper:
        (saved := SavedNotices(member.folder.path / "notices")).load_into(directory)
        keeping += keeper.follow(directory), saved.follow(directory)
    async with (
        serve_metrics(metrics_listen),
        background(member.follower.run(), _keep_status(member), _keep_prepared(member, prepare)),
        background(*keeping),
    ):
        yield


@contextlib.asynccontextmanager
async def background(*jobs: Coroutine[Any, Any, None]) -> AsyncIterator[None]:
    """Run `jobs` beside the block. If one fails, so does the block; errors come out ungrouped."""
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(job) for job in jobs]
            yield
            for task in tasks:
                task.cancel()
    except ExceptionGroup as errors:
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


def status_of(directory: Directory, key: bytes, state: State) -> Status:
    if not directory.rosters:
        return Status(key.hex(), State.WAITING)
    roster = directory.newest
    serving = len(roster.listing.machines) - len(roster.removals)
    return Status(key.hex(), state, roster.epoch, roster.version, serving, roster.config.version)


def write_status(folder: Folder, status: Status) -> None:
    write_if_room(folder.path / STATUS_FILE, msgspec.json.encode(status), durable=False)


def read_status(folder: Path) -> Status | None:
    try:
        return msgspec.json.decode((folder / STATUS_FILE).read_bytes(), type=Status)
    except (OSError, msgspec.DecodeError):
        return None


async def _keep_status(member: Member) -> None:
    directory, machine = member.follower.directory, member.enrolment.machine
    while True:
        write_status(member.folder, status_of(directory, machine.key, member.state))
        await member.follower.changed()


async def _keep_keys(member: Member, keys: SealingKeys) -> None:
    """In short steps, since the loop's timers stand still while the machine sleeps."""
    follower, directory = member.follower, member.follower.directory
    try:
        while True:
            keys.tend(directory.config.rules, directory.newest if directory.rosters else None)
            if (machine := follower.enrolment.machine).sealing_key != keys.newest:
                machine = _with_key(machine, keys.newest)
                follower.enrolment = enrol(member.credential, member.signer, machine)
            follower.sealing_keys = tuple(sorted(keys.secrets))
            await asyncio.sleep(_TEND_KEYS_EVERY_S)
    finally:
        # Out of service, it needs a new listing anyway. It may never run again to erase them.
        is_out = directory.rosters and not directory.newest.is_serving(member.signer.public)
        if is_out or follower.draining:
            keys.erase_file()


async def _keep_prepared(member: Member, prepare: Prepare | None) -> None:
    """For the latest configuration, and for earlier ones whose questions may still be under way.

    Each is prepared for by itself, so one whose files cannot be had holds up no other.
    """
    follower, directory = member.follower, member.follower.directory
    follower.ready_version = 0
    begun: dict[Config, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            known = (directory.latest, *(each.config for each in directory.rosters.values()))
            wanted = [each for each in known if not each.awaits_upgrade]
            for config in (each for each in wanted if each not in begun):
                begun[config] = tasks.create_task(_prepare_for(member, config, prepare))
            for config in [each for each in begun if each not in wanted and not begun[each].done()]:
                begun.pop(config).cancel()
            await follower.changed()


async def _prepare_for(member: Member, config: Config, prepare: Prepare | None) -> None:
    """If it cannot be used, we get no work under it, and go on following: another may mend it."""
    while prepare:
        try:
            await prepare(config)
            break
        except (BadInput, ModelFault) as fault:
            if member.declined.get(config.version) != str(fault):
                member.declined[config.version] = str(fault)
                log(Declined(config.version, str(fault)))
            if not isinstance(fault, NotInstalled):
                return
        await asyncio.sleep(INSTALLED_LOOK_S)
    member.declined.pop(config.version, None)
    member.follower.ready_version = max(member.follower.ready_version, config.version)


async def _keep_saved(member: Member) -> None:
    directory, saved = member.follower.directory, read_config(member.config_file)
    while True:
        if directory.latest.version > saved.version:
            try:
                latest = directory.latest
                await asyncio.to_thread(write_atomically, member.config_file, encode(latest))
                saved = latest
            except OSError:  # or after a restart we would believe former registries
                await asyncio.sleep(_SAVE_AGAIN_S)
        else:
            await member.follower.changed()


def _state(directory: Directory, machine: Machine) -> State:
    if directory.verdict_on(machine):
        return State.EVICTED
    if not directory.rosters or not directory.newest.machine(machine.key):
        return State.WAITING
    removal = directory.newest.removals.get(machine.key)
    return State(removal.value) if removal else State.SERVING
