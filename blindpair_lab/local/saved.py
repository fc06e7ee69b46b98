"""What the folder of a stopped local network says of its size and its nodes."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from blindpair.model import catalogue
from blindpair.net.member import read_config
from blindpair.ops.sites import (
    CONFIG_FILE,
    PORTS,
    SETTINGS_FILE,
    Port,
    Site,
    module_of,
    read_settings,
)
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.plan import Plan


def saved_plan(layout: Layout) -> Plan:
    census, rules = layout.census(), read_config(layout.office / CONFIG_FILE).rules
    folders = {node.role: layout.nodes / node.name for node in census.nodes}
    shipped = {digest: name for name, digest in catalogue.SHIPPED.items()}
    fetched = folders["registry"] / catalogue.FILES / rules.model_digest.hex()
    return Plan(
        volunteers=sum(node.role == "volunteer" for node in census.nodes),
        round_trip_ms=census.round_trip_ms,
        seats=_settings("volunteer", folders["volunteer"]).seats,
        workers=_settings("gateway", folders["gateway"]).workers,
        model=shipped.get(rules.model_digest.hex(), str(fetched)),
        cover_floor=rules.cover_floor,
    )


def saved_site(role: str, operator: str, folder: Path) -> Site:
    """The reverse of `sites.place_of`."""
    settings = _settings(role, folder)
    if role == "ledger":
        listen, public = (
            (each.client, each.supervisor, *each.peers)
            for each in (settings.listen, settings.advertised)
        )
        return Site(
            role, operator, folder, dict(zip(PORTS[role], map(Port, listen, public), strict=True))
        )
    ports = {}
    if role == "registry":
        registries = read_config(folder / CONFIG_FILE).registries
        address = next(each.address for each in registries if each.operator == operator)
        ports["links"] = Port(settings.listen, address)
    elif "links" in PORTS[role]:
        ports["links"] = Port(settings.listen, settings.address)
    if "http" in PORTS[role]:
        listen = settings.http_listen if ports else settings.listen
        ports["http"] = Port(listen, settings.url.removeprefix("http://"))
    options = {"metrics_listen": settings.metrics_listen} if settings.metrics_listen else {}
    return Site(role, operator, folder, ports, options)


def addresses_of(site: Site) -> Iterator[str]:
    for port in site.ports.values():
        yield from (port.address, port.listen)
    if metrics := site.options.get("metrics_listen"):
        yield metrics


def _settings(role: str, folder: Path) -> Any:
    return read_settings(folder / SETTINGS_FILE, module_of(role).Settings)
