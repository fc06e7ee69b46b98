"""What the folder of a stopped local network says of its size and its nodes."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from blindpair.model import catalogue
from blindpair.net.member import read_config
from blindpair.ops.sites import (
    CONFIG_FILE,
    PORTS,
    SETTINGS_FILE,
    Site,
    module_of,
    read_settings,
    write_settings,
)
from blindpair_lab.local import amending
from blindpair_lab.local.layout import Layout, NodeEntry
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.ports import LOOPBACK


def saved_plan(layout: Layout) -> Plan:
    census, rules = layout.census(), read_config(layout.office / CONFIG_FILE).rules
    folders = {node.role: layout.nodes / node.name for node in census.nodes}
    shipped = {digest: name for name, digest in catalogue.SHIPPED.items()}
    fetched = folders["registry"] / catalogue.FILES / rules.model_digest.hex()
    return Plan(
        volunteers=sum(node.role == "volunteer" for node in census.nodes),
        round_trip_ms=census.round_trip_ms,
        uplink_mbit_s=census.uplink_mbit_s,
        loss=census.loss,
        behind_nat=census.behind_nat,
        seats=_settings("volunteer", folders["volunteer"]).seats,
        workers=_settings("gateway", folders["gateway"]).workers,
        model=shipped.get(rules.model_digest.hex(), str(fetched)),
        cover_floor=rules.cover_floor,
    )


def saved_addresses(layout: Layout, node: NodeEntry) -> dict[str, str]:
    """Where others dial it, by the port's name. Signed configurations and rosters hold these."""
    folder = layout.nodes / node.name
    if node.role == "ledger":
        seats = amending.latest(layout)[0].replicas  # An upgrade may have yet to give it one.
        seat = next((each for each in seats if each.operator == node.operator), None)
        return {"client": seat.client} if seat else {}
    settings = _settings(node.role, folder)
    if node.role == "volunteer" and not settings.address.startswith(LOOPBACK):
        return {}  # It lived in a home, which is made anew.
    if node.role == "registry":
        registries = read_config(folder / CONFIG_FILE).registries
        return {
            "links": next(each.address for each in registries if each.operator == node.operator)
        }
    return {
        name: settings.address if name == "links" else settings.url.removeprefix("http://")
        for name in PORTS[node.role]
    }


def edit_settings(site: Site, **changes: object) -> None:
    write_settings(
        site.folder / SETTINGS_FILE, replace(_settings(site.role, site.folder), **changes)
    )


def _settings(role: str, folder: Path) -> Any:
    return read_settings(folder / SETTINGS_FILE, module_of(role).Settings)
