"""Starts a stopped local network again, with its keys and accounts.

One of an earlier release is first taken through docs/guides/upgrading.md: while all is stopped, the
upgrade is signed. Before 0.7.0, seven seats are then founded from what the old replicas agree on.
Each step is chosen from what the folder holds, so a start that is interrupted can be repeated.
"""

import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.client import settings as client_settings
from blindpair.ledger.books import Terms
from blindpair.ledger.credentials import Authority, holder_in
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd.exports import SUFFIX, Export, export, vouched
from blindpair.ledger.founding import equip_seat, found_next, ledger_in
from blindpair.ledger.seat.founding import succession_from
from blindpair.ledger.succession import SEATS_FILE
from blindpair.model import catalogue
from blindpair.net.folder import read_file, write_atomically
from blindpair.net.member import State, read_config, read_status
from blindpair.ops import new_ledger, old_launchers, page, sites
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.config import FEWEST_SEATS, PROTOCOLS, Config
from blindpair.protocol.enrolment import decode_credential
from blindpair.protocol.veils import veil
from blindpair_lab.local import amending
from blindpair_lab.local.network import Network, Node, empty_network
from blindpair_lab.local.office import group_signer, seat_of
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.turns import turn_to_start

_UPGRADE = f"protocol_version={max(PROTOCOLS)}"
_STRAGGLERS_S = 20.0  # for a volunteer that may be suspended, and so never be listed


@contextlib.asynccontextmanager
async def relaunch(folder: Path, plan: Plan) -> AsyncIterator[Network]:
    """As `launch`, for a folder that `is_founded`. `plan` follows from `saved_plan`."""
    async with empty_network(folder, plan) as network:
        await network.recall()
        await _upgrade(network)
        _equip_client(network)
        async with turn_to_start():
            for node in network.nodes:
                await network.start(node)
            await _until_served(network)
        network.declare_ready()
        yield network


async def _upgrade(network: Network) -> None:
    layout = network.layout
    config, _, _ = amending.latest(layout)
    if config.is_on_etcd:
        config = await _sign_upgrade(network, config)
    elif config.awaits_upgrade:
        model = layout.notes / catalogue.FILES / config.rules.model_digest.hex()
        changes = [_UPGRADE, *[f"model={model}"] * bool(config.rules.imported)]
        config = amending.publish(layout, amending.signed(layout, changes))
    if not (layout.office / SEATS_FILE).exists():
        _found_seats(network, config)
    # As `group accept` does in each group's folder. Volunteers hear of it by themselves.
    servers = (node.site.folder for node in network.nodes if node.role != "volunteer")
    for folder in (layout.office, *servers):
        if read_config(folder / CONFIG_FILE).awaits_upgrade:
            write_atomically(folder / CONFIG_FILE, encode(config))
    launcher = page.render_launcher(config, config.mirrors)
    write_atomically(layout.office / page.LAUNCHER_FILE, launcher)


async def _sign_upgrade(network: Network, earlier: Config) -> Config:
    """The further seats go to groups that so far have only a registry."""
    layout, taken = network.layout, {node.site.operator for node in network.of_role("ledger")}
    groups = [each.operator for each in earlier.registries if each.operator not in taken]
    for group in groups[: max(0, FEWEST_SEATS - len(taken))]:
        await network.place("ledger", group)
    network.write_census()
    replicas = {node.site.operator: node.site for node in network.of_role("ledger")}
    files = []
    for group in (each.operator for each in earlier.replicas):
        folder, signer = replicas[group].folder, group_signer(layout.office, group)
        with contextlib.suppress(Damaged):  # The others may do.
            export(folder, file := folder / f"{group}{SUFFIX}", earlier, group, signer)
            files.append(file)
    vouched([Export(file, earlier) for file in files], len(earlier.replicas))

    def edit(config: Config) -> Config:
        seats = tuple(map(seat_of, replicas.values()))
        return _with_renewed_keys(network, replace(config, replicas=seats))

    amendment = amending.signed(layout, [_UPGRADE], edit)
    new_ledger.gather_upgrade(layout.office, amendment, files)
    for file in files:
        file.unlink()
    return amending.publish(layout, amendment)


def _found_seats(network: Network, config: Config) -> None:
    """The office's own list of the seats comes last, and marks this step as done."""
    office = network.layout.office
    authority, seats = Authority(office), {each.operator: each for each in config.replicas}
    with new_ledger.upgraded(
        office / new_ledger.FOLDER, office, config, Terms(authority.pem)
    ) as it:
        succession = succession_from(it)
        for site in (node.site for node in network.nodes):
            if site.role in sites.LEDGER_CLIENTS:
                succession.save(site.folder)
            elif site.role == "ledger" and ledger_in(site.folder) != succession.ledger:
                signer = group_signer(office, site.operator)
                equip_seat(authority, site.folder, seats[site.operator], config, signer)
                sites.write_settings(site.folder / sites.SETTINGS_FILE, sites.node_settings(site))
                found_next(site.folder, it)
    succession.save(office)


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
