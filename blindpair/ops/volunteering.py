"""A volunteer's folder: from an invitation and its owner's limits to files. `shifts.py` runs it."""

import contextlib
import ipaddress
import socket
import time
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import msgspec

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.mpc.job import ENGINE_VERSION
from blindpair.net.folder import Folder, decode_text, read_file, write_atomically
from blindpair.net.links import split_address
from blindpair.net.member import read_config
from blindpair.ops import sites
from blindpair.ops.hours import Hours, check_typed
from blindpair.ops.quota import QUOTA_FILE as QUOTA_FILE
from blindpair.ops.quota import USAGE_FILE, Quota, is_usage_lost
from blindpair.ops.sites import CONFIG_FILE, CREDENTIAL_FILE, SETTINGS_FILE
from blindpair.protocol.amendments import lineage
from blindpair.protocol.config import Config, require_engine, require_followable
from blindpair.protocol.enrolment import Credential, decode_credential
from blindpair.volunteer.node import Settings

T = TypeVar("T", bound=msgspec.Struct)

SAVE_EVERY_S = 5.0  # at least, which shows `status` that it runs
_USUAL_PORT = 7440
_LIMITS = {
    SETTINGS_FILE: ("cores", "memory_mb", "download_mbit_s", "upload_mbit_s"),
    QUOTA_FILE: ("monthly_gb", "hours"),
}


class InvitationFile(Message):
    config: Config
    credential: Credential


_decode_invitation: Decoder[InvitationFile] = Decoder(InvitationFile, BadInput)


def read_invitation(path: Path) -> InvitationFile:
    return sites.read_message(path, _decode_invitation, "an invitation")


def is_frozen(folder: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return time.time() - (folder / USAGE_FILE).stat().st_mtime > 4 * SAVE_EVERY_S
    return False


def set_up(
    folder: Path, invitation: Path | None, address: str, port: int, limits: Mapping[str, object]
) -> None:
    """`limits` are fields of `Settings` and `Quota`. What is not given stays as it was."""
    given = read_invitation(invitation) if invitation else None
    _require_invited(folder, given)
    saved = _saved(folder, limits)
    quota = changed_quota(folder, limits)
    if quota.monthly_gb and is_usage_lost(folder) and "monthly_gb" not in limits:
        raise BadInput(
            f"{folder / USAGE_FILE} is damaged, so nothing says how much data was used this month. "
            "Give --monthly-gb again, and the count starts from 0"
        )
    changes = {"dir": ".", "config": CONFIG_FILE, "credential": CREDENTIAL_FILE, **limits}
    if address or port or not saved.get("address"):
        earlier = str(saved.get("address", ""))
        saved_host, saved_port = split_address(earlier) if earlier else ("", _USUAL_PORT)
        host = sites.check_host(address) or saved_host or _own_address(config_of(folder, given))
        bound = sites.loopback_or(host, sites.EVERYWHERE)
        changes["listen"] = sites.with_port(bound, port or saved_port)
        changes["address"] = sites.with_port(host, port or saved_port)
    settings = _checked(Settings, _read(folder / SETTINGS_FILE), changes)
    settings.capacity()
    if given:
        _take_invitation(folder, given)
    sites.write_settings(folder / SETTINGS_FILE, settings)
    sites.write_settings(folder / QUOTA_FILE, quota)


def changed_quota(folder: Path, limits: Mapping[str, object]) -> Quota:
    check_typed(str(limits.get("hours", "")))
    chosen = {"tells_cap": True, "is_default_cap": False}
    changes = {**limits, **chosen} if "monthly_gb" in limits else limits
    return _checked(Quota, _read(folder / QUOTA_FILE), changes)


def read_limits(folder: Path) -> tuple[Settings, Quota]:
    _saved(folder, {})
    settings = sites.read_settings(folder / SETTINGS_FILE, Settings)
    settings.capacity()
    return settings, sites.read_settings(folder / QUOTA_FILE, Quota)


def give_way(folder: Path) -> None:
    """To another of its owner's machines, which has enrolled the same private address.

    One of them has moved since, or they are in two homes. Registries find a machine wherever it is,
    so any entry that differs will do: our present address, or else the next port.
    """
    with contextlib.suppress(BadInput, Unavailable, OSError, ValueError):
        host, port = split_address(read_limits(folder)[0].address)
        own = _own_address(config_of(folder, None))
        if (address := ipaddress.ip_address(host)).is_private and not address.is_loopback:
            set_up(folder, None, own, port + (own == host), {})


def describe(settings: Settings, quota: Quota) -> str:
    cores = settings.usable_cores
    cap = f"{quota.monthly_gb:,g} GB a month" if quota.monthly_gb else "no cap on data"
    return (
        f"Limits: {cores:g} core{'s' * (cores > 1)}, {settings.memory_mb} MB of memory, "
        f"{settings.download_mbit_s:g} Mbit/s down and {settings.upload_mbit_s:g} up, {cap}.\n"
        f"It works {Hours.parse(quota.hours).words}."
    )


def _saved(folder: Path, given: Mapping[str, object]) -> dict[str, object]:
    """Both files' fields. A limit that was lost is never taken to be its default."""
    saved: dict[str, object] = {}
    has_run = (folder / USAGE_FILE).exists()
    for name, limits in _LIMITS.items():
        saved |= _read(file := folder / name)
        lost = [f"--{it.replace('_', '-')}" for it in limits if it not in {*saved, *given}]
        if lost and (has_run or file.exists()):
            raise BadInput(f"{file} has lost your limits. Give them again: {', '.join(lost)}")
    return saved


def _read(file: Path) -> dict[str, object]:
    """Nothing, if it is missing or garbled."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, BadInput):
        return msgspec.toml.decode(decode_text(file.read_bytes(), file), type=dict[str, object])
    return {}


def _checked(kind: type[T], saved: Mapping[str, object], changes: Mapping[str, object]) -> T:
    ours = {name: value for name, value in changes.items() if name in kind.__struct_fields__}
    try:
        return msgspec.convert({**saved, **ours}, kind)
    except msgspec.ValidationError as error:
        why, _, field = str(error).partition(" - at `$.")
        option = f"--{field.rstrip('`').replace('_', '-')}" if field else "a limit"
        raise BadInput(f"{option} is out of range: {why.lower()}") from None


def _take_invitation(folder: Path, given: InvitationFile) -> None:
    _require_same_name(folder, given.credential)
    if given.config.rules.engine_version > ENGINE_VERSION:  # an earlier may be amended by now
        require_engine(given.config.rules)
    require_followable(given.config.rules.protocol_version, given.config.release)
    if not _has_followed(Folder(folder).path, given.config):
        write_atomically(folder / CONFIG_FILE, encode(given.config))
    write_atomically(folder / CREDENTIAL_FILE, encode(given.credential))


def _require_invited(folder: Path, given: InvitationFile | None) -> None:
    if not (given or (folder / CREDENTIAL_FILE).exists()):
        raise BadInput("the first time, name the invitation that your group gave you")


def _require_same_name(folder: Path, credential: Credential) -> None:
    """A new name may follow the theft of this folder, whose keys the thief then has."""
    former = credential
    with contextlib.suppress(BadInput):
        former = decode_credential(read_file(folder / CREDENTIAL_FILE))
    if (name := former.invitation.terms.operator) != credential.invitation.terms.operator:
        raise BadInput(f"this folder has the keys of {name}: give another name a new --dir")


def _has_followed(folder: Path, config: Config) -> bool:
    """Whether it has an amendment of that configuration, whose registries may all have left."""
    with contextlib.suppress(BadInput):
        return lineage(config)[-1] in read_config(folder / CONFIG_FILE).previous
    return False


def config_of(folder: Path, given: InvitationFile | None) -> Config:
    """The latest that we know of."""
    _require_invited(folder, given)
    if given and not _has_followed(folder, given.config):
        return given.config
    return read_config(folder / CONFIG_FILE)


def _own_address(config: Config) -> str:
    """The one from which we would call a registry. Behind NAT, registries find the public one."""
    for registry in config.registries:
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.connect(split_address(registry.address))  # which sends nothing
            return str(probe.getsockname()[0])
    raise Unavailable("there is no route to the federation; is this machine online?")
