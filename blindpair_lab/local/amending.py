"""Amends a local network. Its office holds every group's key, so it can sign for all of them."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.client import agent_socket
from blindpair.client.line import Line
from blindpair.client.messages import Ready
from blindpair.net.folder import write_atomically
from blindpair.net.member import read_config, read_status
from blindpair.ops import amendments
from blindpair.ops.amendments import Amendment
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.amendments import Chain, open_to_amend, sign
from blindpair.protocol.config import Config
from blindpair.registry.node import PREPARATION_S
from blindpair_lab.local import disks
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.office import group_signer

Edit = Callable[[Config], Config]

_LOOK_EVERY_S = 0.1
_MARGIN_S = 60.0
_AGENT_S = 30.0  # twice the longest that a client goes without a roster
_STRAGGLERS_S = 10.0


async def amend(layout: Layout, changes: Sequence[str]) -> Config:
    """Returns once the amendment is in force."""
    if not _running(layout, "registry"):
        raise Unavailable("no registry is running")
    amendment = signed(layout, changes)
    for change in (each for each in changes if each.startswith("model=")):
        await asyncio.to_thread(disks.keep_model, layout, change.removeprefix("model="))
        for node in layout.census().nodes:
            disks.install_models(layout, node.name)
    config = publish(layout, amendment)
    await until_in_force(layout, config)
    await _until_the_agent_knows(layout, config)
    return config


async def _until_the_agent_knows(layout: Layout, config: Config) -> None:
    """It hears of rosters by its own clock, so the next `ask` could still get the old model."""
    with contextlib.suppress(TimeoutError, BlindpairError):
        async with asyncio.timeout(_AGENT_S):
            while ready := await asyncio.to_thread(_look_in, layout.wallet):
                if ready.rules == config.rules:
                    return
                await asyncio.sleep(_LOOK_EVERY_S)


def _look_in(home: Path) -> Ready | None:
    """What the agent of the wallet in `home` says to a caller, if one is running."""
    if not (dialled := agent_socket._dial(home)):
        return None
    with Line(dialled, agent_socket.PATIENCE_S) as line:
        return agent_socket._greet(line)


def signed(layout: Layout, changes: Sequence[str], edit: Edit = lambda config: config) -> Amendment:
    """`edit` changes groups and machines, which have no applications here."""
    known, chain, registry = latest(layout)
    amendment = amendments.propose(known, chain, changes, registry)
    config = edit(amendment.config)
    signatures: dict[str, str] = {}
    for name in {group.name for group in (*known.groups, *config.groups)}:
        signatures |= sign(group_signer(layout.office, name), config)
    return replace(amendment, config=config, signatures=signatures)


def publish(layout: Layout, amendment: Amendment) -> Config:
    known, _, registry = latest(layout)
    config = amendments.publish([amendment], known, registry)
    write_atomically(layout.office / CONFIG_FILE, encode(config))  # for machines that join later
    return config


async def until_in_force(layout: Layout, config: Config) -> None:
    """At every running node, unless one is cut off and so cannot hear of it."""

    async def until(enough: Callable[[list[bool]], bool]) -> None:
        while True:
            words = filter(None, map(read_status, _running(layout)))
            if enough([word.config_version >= config.version for word in words]):
                return
            await asyncio.sleep(_LOOK_EVERY_S)

    try:
        async with asyncio.timeout(PREPARATION_S + _MARGIN_S):
            await until(any)
    except TimeoutError:
        raise Unavailable(f"the amendment did not take effect: see {layout.nodes}") from None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_STRAGGLERS_S):
            await until(all)


def _running(layout: Layout, role: str = "") -> list[Path]:
    nodes = (node for node in layout.census().nodes if role in ("", node.role))
    return [layout.nodes / node.name for node in nodes if node.process.state == "running"]


def latest(layout: Layout) -> tuple[Config, Chain, Path]:
    """With the folder of a registry that has it. That is a running one, unless all are stopped."""
    every = [layout.nodes / node.name for node in layout.census().nodes if node.role == "registry"]
    held = []
    for folder in _running(layout, "registry") or every:
        if chain := amendments.stored_chain(folder):
            held.append((open_to_amend(read_config(folder / CONFIG_FILE), chain), chain, folder))
    if not held:
        raise Unavailable("no registry has the chain of amendments")
    return max(held, key=lambda each: each[0].version)
