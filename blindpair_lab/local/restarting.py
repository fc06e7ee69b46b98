"""Starts a stopped local network again, with its keys and accounts.

One of an earlier release is first taken through docs/guides/upgrading.md: the upgrade is signed
and published while all is stopped, and the ledger then grows by one seat for each amendment.
Each step is chosen from what the folder holds, so a start that is interrupted can be repeated.
"""

import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.client import settings as client_settings
from blindpair.ledger.credentials import Authority, holder_in
from blindpair.ledger.founding import equip_replica
from blindpair.ledger.replica.settings import FULL_SEATS
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.folder import Folder, read_file, write_atomically
from blindpair.net.member import State, read_config, read_status
from blindpair.ops import old_launchers, page, sites
from blindpair.ops.sites import CONFIG_FILE, SETTINGS_FILE
from blindpair.protocol.config import PROTOCOLS, Config, Replica
from blindpair.protocol.enrolment import decode_credential
from blindpair.protocol.veils import veil
from blindpair_lab.local import amending
from blindpair_lab.local.network import Network, Node, empty_network
from blindpair_lab.local.office import group_signer
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.saved import edit_settings
from blindpair_lab.local.turns import turn_to_start

_STRAGGLERS_S = 20.0  # for a volunteer that may be suspended, and so never be listed


@contextlib.asynccontextmanager
async def relaunch(folder: Path, plan: Plan) -> AsyncIterator[Network]:
    """As `launch`, for a folder that `is_founded`. `plan` follows from `saved_plan`."""
    async with empty_network(folder, plan) as network:
        await network.recall()
        config = _upgrade(network)
        newcomers = await _place_seats(network, config)
        _equip_client(network)
        async with turn_to_start():
            for node in network.nodes:
                if node not in newcomers:
                    await network.start(node)
            await _until_served(network)
        for node in newcomers:
            await _add_seat(network, node)
        if newcomers:
            await _until_served(network)
        network.declare_ready()
        yield network


def _upgrade(network: Network) -> Config:
    """Returns the latest configuration, which is then of this release's protocol."""
    layout = network.layout
    config, _, _ = amending.latest(layout)
    if config.awaits_upgrade:
        changes = [f"protocol_version={max(PROTOCOLS)}"]
        amendment = amending.signed(layout, changes, partial(_with_renewed_keys, network))
        config = amending.publish(layout, amendment)
    # As `amendment publish` does in each group's folder. Volunteers hear of it by themselves.
    servers = (node.site.folder for node in network.nodes if node.role != "volunteer")
    for folder in (layout.office, *servers):
        if read_config(folder / CONFIG_FILE).awaits_upgrade:
            write_atomically(folder / CONFIG_FILE, encode(config))
    launcher = page.render_launcher(config, config.mirrors)
    write_atomically(layout.office / page.LAUNCHER_FILE, launcher)
    return config


def _with_renewed_keys(network: Network, config: Config) -> Config:
    """As `group renew-registry`, `office admit` and `group accept` do, for all but the first."""
    if not config.retires_launchers:
        return config
    office, (kept, *others) = network.layout.office, config.registries
    folders = {node.site.operator: node.site.folder for node in network.of_role("registry")}
    renewed = []
    for registry in others:
        key = old_launchers.renew_key(folder := folders[registry.operator], config)
        holder = holder_in(config, "registry", registry.operator, key)
        Authority(office).admit_client(folder, holder, group_signer(office, registry.operator))
        renewed.append(replace(registry, key=key))
    return replace(config, registries=(kept, *renewed))


async def _place_seats(network: Network, config: Config) -> list[Node]:
    """The replicas that have no seat yet. Each is of a group that so far has only a registry.

    Everyone is told of them now. In a real federation, each group's service does that later, and
    restarts the ledger's clients in turn.
    """
    taken = {node.site.operator for node in network.of_role("ledger")}
    groups = [each.operator for each in config.registries if each.operator not in taken]
    for group in groups[: max(0, FULL_SEATS - len(taken))]:
        await network.place("ledger", group)
    replicas = network.of_role("ledger")
    seats = list(map(_seat_of, replicas))
    newcomers = [node for node in replicas if _seat_of(node) not in config.replicas]
    for node in newcomers:
        settings = sites.replica_settings(node.site, seats[: replicas.index(node) + 1])
        sites.write_settings(Folder(node.site.folder).path / SETTINGS_FILE, settings)
        write_atomically(node.site.folder / CONFIG_FILE, encode(config))
    network.write_census()
    for node in network.nodes:
        if node.role in sites.LEDGER_CLIENTS:
            edit_settings(node.site, store=StoreSettings(tuple(each.client for each in seats), "."))
    return newcomers


async def _add_seat(network: Network, node: Node) -> None:
    layout, site = network.layout, node.site
    amendment = amending.signed(
        layout, [], lambda config: replace(config, replicas=(*config.replicas, _seat_of(node)))
    )
    config = amendment.config
    settings = replace(sites.replica_settings(site, config.replicas), folder=str(site.folder))
    group = {site.operator: group_signer(layout.office, site.operator)}
    equip_replica(Authority(layout.office), settings, config, group)
    await amending.until_in_force(layout, amending.publish(layout, amendment))
    for seated in network.of_role("ledger")[: len(config.replicas)]:
        edit_settings(seated.site, **sites.seat_in(config.replicas, _seat_of(seated).client))
    await network.start(node)

    async def commits() -> bool:
        with contextlib.suppress(Unavailable):
            async with Store(StoreSettings((_seat_of(node).client,), str(layout.office))) as own:
                await own.revision()
                return True
        return False

    await network.until(commits)


async def _until_served(network: Network) -> None:
    """By every volunteer that is not known to be out, or after a while by those that are listed."""
    due_s = time.monotonic() + _STRAGGLERS_S

    async def is_served() -> bool:
        volunteers = {node: read_status(node.site.folder) for node in network.of_role("volunteer")}
        states = {node: each.state if each else State.WAITING for node, each in volunteers.items()}
        serving = [node for node, state in states.items() if state is State.SERVING]
        are_all_in = set(states.values()) <= {State.SERVING, State.SUSPENDED, State.EVICTED}
        is_due = are_all_in or time.monotonic() > due_s
        return is_due and await network.is_served_by(serving) and await _has_new_ports(network)

    await network.until(is_served)


async def _has_new_ports(network: Network) -> bool:
    """The registries come back with the last roster, which may name a port that a node has lost."""
    ours = {"", *(each for node in network.nodes for each in _as_listed(node))}
    with contextlib.suppress(Unavailable):
        roster = await network.office.roster()
        serving = (each for each in roster.listing.machines if roster.is_serving(each.key))
        return all({each.address, each.url.removeprefix("http://")} <= ours for each in serving)
    return False


def _as_listed(node: Node) -> list[str]:
    """Its addresses. A roster veils a volunteer's."""
    addresses = [port.address for port in node.site.ports.values()]
    if node.role != "volunteer":
        return addresses
    invitation = decode_credential(read_file(node.site.folder / sites.CREDENTIAL_FILE)).invitation
    return [veil(invitation, each) for each in addresses]


def _equip_client(network: Network) -> None:
    """Its wallet and its configuration stay as they are. The folder may have been moved."""
    file, wallet = network.layout.client_file, network.layout.wallet
    paths = {"config": str(wallet / CONFIG_FILE), "dir": str(wallet)}
    sites.write_settings(file, replace(client_settings.load(file), is_local=True, **paths))


def _seat_of(node: Node) -> Replica:
    addresses = {name: port.address for name, port in node.site.ports.items()}
    return sites.replica_at(node.site.operator, addresses)
