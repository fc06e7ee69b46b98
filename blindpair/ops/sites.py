"""A machine as its founder describes it, and the file of settings that follows from that."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

from blindpair.base.errors import BadInput
from blindpair.ledger.replica.settings import Addresses
from blindpair.ledger.store import StoreSettings
from blindpair.net.folder import write_atomically
from blindpair.ops.roles import module_of

SETTINGS_FILE = "settings.toml"
CONFIG_FILE = "config"
CREDENTIAL_FILE = "credential"
PUBLICATION_FILE = "publication"
GROUP_MACHINE_LIMIT = 16

PORTS: Mapping[str, tuple[str, ...]] = {
    "ledger": ("client", "supervisor", "peer", "spare-peer"),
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
PAGE_HOLDERS = frozenset({"mirror", "registry"})  # one serves it, and the other compares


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


def replica_settings(site: Site, replicas: Sequence[Addresses]) -> Any:
    ours = replica_addresses({name: port.address for name, port in site.ports.items()})
    return module_of("ledger").Settings(
        folder=".",
        index=replicas.index(ours),
        listen=replica_addresses({name: port.listen for name, port in site.ports.items()}),
        replicas=tuple(replicas),
        **site.options,
    )


def replica_addresses(ports: Mapping[str, str]) -> Addresses:
    return Addresses(ports["client"], ports["supervisor"], (ports["peer"], ports["spare-peer"]))


def cover_settings(site: Site, mirrors: Sequence[str], code: str, nodes: int = 1) -> Any:
    fields = {"config": CONFIG_FILE, "dir": ".", "code": code, "nodes": nodes, **site.options}
    return module_of("cover").Settings(mirrors=list(mirrors), **fields)


def node_settings(site: Site, ledger: Sequence[str]) -> Any:
    """For any role but cover and the ledger, whose client addresses are `ledger`."""
    fields: dict[str, Any] = {"dir": ".", "config": CONFIG_FILE, **_port_fields(site)}
    if site.role in LEDGER_CLIENTS:
        fields["store"] = StoreSettings(tuple(ledger), ".")
    if site.role == "registry":
        fields["publication"] = PUBLICATION_FILE
        del fields["address"]  # It is in the configuration.
    else:
        fields["credential"] = CREDENTIAL_FILE
    return module_of(site.role).Settings(**fields | dict(site.options))


def _port_fields(site: Site) -> dict[str, str]:
    fields: dict[str, str] = {}
    if links := site.ports.get("links"):
        fields |= {"listen": links.listen, "address": links.address}
    if http := site.ports.get("http"):
        fields |= {"http_listen" if links else "listen": http.listen, "url": url_of(site)}
    return fields


def url_of(site: Site) -> str:
    scheme = "https" if site.options.get("tls") else "http"
    return f"{scheme}://{site.ports['http'].address}"


def write_settings(path: Path, settings: msgspec.Struct) -> None:
    write_atomically(path, msgspec.toml.encode(settings))
