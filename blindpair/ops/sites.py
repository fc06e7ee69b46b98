"""A machine as its founder describes it, and the file of settings that follows from that."""

import importlib
import ipaddress
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar

import msgspec

from blindpair.base.codec import Decoder
from blindpair.base.errors import BadInput
from blindpair.ledger.store import StoreSettings
from blindpair.net.folder import decode_text, read_file, write_atomically

T = TypeVar("T")

EVERYWHERE = "0.0.0.0"
LOOPBACK = "127.0.0.1"
SETTINGS_FILE = "settings.toml"
CONFIG_FILE = "config"
CREDENTIAL_FILE = "credential"
PUBLICATION_FILE = "publication"
GROUP_MACHINE_LIMIT = 16

PORTS: Mapping[str, tuple[str, ...]] = {
    "ledger": ("client",),
    "registry": ("links",),
    "issuer": ("http",),
    "relay": ("http",),
    "gateway": ("links", "http"),
    "judge": ("links",),
    "volunteer": ("links",),
    "cover": (),
    "mirror": ("http",),
}
LEDGER_CLIENTS = frozenset({"registry", "issuer", "gateway"})
LEDGER_USERS = LEDGER_CLIENTS | {"ledger"}  # each has a key that the office certifies


@dataclass(frozen=True)
class Port:
    """Both are "host:port"."""

    listen: str
    address: str  # as others dial it


@dataclass(frozen=True)
class Site:
    """Founding fills `folder`, which names no path outside itself and may be moved anywhere."""

    role: str
    operator: str  # "group", or "group/name" for a volunteer
    folder: Path
    ports: Mapping[str, Port]
    options: Mapping[str, Any] = field(default_factory=dict)  # further fields of its settings

    def __post_init__(self) -> None:
        if self.role not in PORTS:
            raise BadInput(f"a role is one of: {', '.join(PORTS)}")
        is_behind_nat = self.role == "volunteer" and not self.ports
        if set(self.ports) != set(PORTS[self.role]) and not is_behind_nat:
            raise BadInput(f"a {self.role} needs these ports: {', '.join(PORTS[self.role])}")


def module_of(role: str) -> ModuleType:
    """Each has a `Settings` struct and an `async def run(settings)`."""
    return importlib.import_module(f"blindpair.{'ledger.seat' if role == 'ledger' else role}.node")


def cover_settings(site: Site, code: str, nodes: int = 1) -> Any:
    fields = {"config": CONFIG_FILE, "dir": ".", "code": code, "nodes": nodes, **site.options}
    return module_of("cover").Settings(**fields)


def node_settings(site: Site) -> Any:
    """For any role but cover."""
    if site.role == "ledger":
        return module_of("ledger").Settings(dir=".", **place_of(site))
    fields: dict[str, Any] = {"dir": ".", "config": CONFIG_FILE}
    if site.role in LEDGER_CLIENTS:
        fields["store"] = StoreSettings(".")
    if site.role == "registry":
        fields["publication"] = PUBLICATION_FILE
    else:
        fields["credential"] = CREDENTIAL_FILE
    return module_of(site.role).Settings(**fields | place_of(site))


def place_of(site: Site) -> dict[str, Any]:
    """The fields of its settings that say where it is, and its options."""
    fields: dict[str, Any] = {}
    if seat := site.ports.get("client"):  # whose address is in the configuration
        fields["listen"] = seat.listen
    if links := site.ports.get("links"):
        fields["listen"] = links.listen
        if site.role != "registry":  # whose address is in the configuration
            fields["address"] = links.address
    if http := site.ports.get("http"):
        fields |= {"http_listen" if links else "listen": http.listen, "url": url_of(site)}
    return fields | dict(site.options)


def url_of(site: Site) -> str:
    scheme = "https" if site.options.get("tls") else "http"
    return f"{scheme}://{site.ports['http'].address}"


def write_settings(path: Path, settings: msgspec.Struct) -> None:
    write_atomically(path, msgspec.toml.encode(settings))


def read_settings(path: Path, kind: type) -> Any:
    try:
        return msgspec.toml.decode(decode_text(read_file(path), path), type=kind)
    except msgspec.DecodeError as error:
        raise BadInput(f"{path}: {error}") from None


def read_message(path: Path, decode: Decoder[T], what: str) -> T:
    """For a file that a person brought from another machine."""
    data = read_file(path)
    try:
        return decode(data)
    except BadInput:
        raise BadInput(f"{path} is not {what}, or another release of Blindpair made it") from None


def check_host(host: str) -> str:
    if "/" in host or host.count(":") == 1 or not host.isascii():
        raise BadInput("a host is a name or an address, without a port or https://")
    return host


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def loopback_or(host: str, otherwise: str) -> str:
    """Groups that rehearse on one machine each have a loopback address, and bind only that."""
    try:
        return host if ipaddress.ip_address(host).is_loopback else otherwise
    except ValueError:
        return otherwise
