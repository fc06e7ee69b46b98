"""A local network from the outside: starting it in the background, its status, and stopping it."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.client import settings as client_settings
from blindpair.client.agent_socket import stop_in
from blindpair.ledger.audit import COMMITTEE_SIZE
from blindpair.ledger.backup import Tally, tally
from blindpair.ledger.seat import status as seat_status
from blindpair.net.member import State, read_status
from blindpair.ops.office import Office
from blindpair.ops.page import LAUNCHER_FILE, render_bookmark
from blindpair.protocol.receipts import quorum
from blindpair_lab.internet.conditions import Router
from blindpair_lab.local.layout import Layout, NodeEntry
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.office import LocalOffice
from blindpair_lab.local.processes import Process

_LOOK_EVERY_S = 0.05
_STOP_WITHIN_S = 10.0
_LEDGER_WITHIN_S = 10.0
_EXIT_BAD_INPUT = 2


class NodeStatus(msgspec.Struct, omit_defaults=True):
    name: str
    role: str
    operator: str
    pid: int
    dir: str
    state: str  # "stopped", "paused", or else its place on the roster
    hosting: int | None = None
    router: Router | None = None  # of a volunteer that lives in a home


class NetworkStatus(msgspec.Struct):
    launcher: str | None  # a file to open in a browser; None until the federation is founded
    page_url: str | None  # for launchers, not for people; None while no mirror is serving
    member_code: str | None  # to enter there
    nodes: list[NodeStatus]
    config_version: int = 0  # the latest in force at any registry
    accounts: Tally | None = None  # summed over all groups; None while the ledger does not answer
    problems: dict[str, str] = {}  # by the node or the check that failed
    bookmark: str | None = None  # a `data:` URL, for the address bar, in place of the launcher


def network_of(folder: Path) -> tuple[Layout, str]:
    """With the node's name, if the folder is one node's."""
    above = Layout(folder.parent.parent)
    is_node = folder.parent == above.nodes and above.census_file.exists()
    return (above, folder.name) if is_node else (Layout(folder), "")


def problems(found: NetworkStatus, *, is_whole: bool) -> dict[str, str]:
    """Volunteers may come and go, as in a real federation, while a committee is left."""
    down = [node for node in found.nodes if node.state != State.SERVING.value]
    needed = (node for node in down if node.role != "volunteer" or not is_whole)
    listed = {node.name: f"{node.name} is {node.state}." for node in needed}
    if not found.nodes:
        listed["nodes"] = "There is no such node yet."
    if is_whole and found.accounts is None:
        listed["ledger"] = "The ledger is down, so new questions are refused."
    lending = sum(node.role == "volunteer" and node not in down for node in found.nodes)
    if is_whole and lending < COMMITTEE_SIZE:
        listed["volunteers"] = "Too few volunteers are serving."
    return listed


def status(layout: Layout) -> NetworkStatus:
    nodes = [_node_status(layout, node) for node in layout.census().nodes]
    if not nodes:
        return NetworkStatus(None, None, None, nodes)
    mirrors = [node for node in nodes if node.role == "mirror"]
    config = LocalOffice(layout.office).config
    pairs = zip(config.mirrors, mirrors, strict=False)
    pages = (url + "/" for url, mirror in pairs if mirror.state == State.SERVING.value)
    words = (read_status(Path(node.dir)) for node in nodes if node.role == "registry")
    version = max((word.config_version for word in words if word), default=0)
    code = client_settings.load(layout.client_file).code
    launcher, bookmark = str(layout.office / LAUNCHER_FILE), render_bookmark(config, config.mirrors)
    return NetworkStatus(launcher, next(pages, None), code, nodes, version, bookmark=bookmark)


async def accounts(layout: Layout) -> Tally | None:
    """None at once if too few replicas run, since scripts ask for the status during faults."""
    replicas = [node.process.state for node in layout.census().nodes if node.role == "ledger"]
    if replicas.count("running") < quorum(len(replicas)):
        return None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LEDGER_WITHIN_S), Office(layout.office).store() as store:
            while True:
                with contextlib.suppress(Unavailable):  # as while seats catch up
                    return await tally(store)
                await asyncio.sleep(_LOOK_EVERY_S)
    return None


def seat_serves(folder: Path) -> bool:
    return bool((found := seat_status.read_status(folder)) and found.state == "serving")


def _node_status(layout: Layout, node: NodeEntry) -> NodeStatus:
    folder, state = layout.nodes / node.name, node.process.state
    if state == "running":
        own_word = read_status(folder)
        is_serving = node.role == "cover" or (node.role == "ledger" and seat_serves(folder))
        usual = State.SERVING if is_serving else State.WAITING
        state = (own_word.state if own_word else usual).value
    entry = NodeStatus(node.name, node.role, node.operator, node.process.pid, str(folder), state)
    if node.role == "volunteer":
        entry.hosting = Notes(layout, node.name).hosting if node.process.alive else 0
        entry.router = Notes(layout, node.name).router
    return entry


def detach(layout: Layout, arguments: Sequence[str]) -> None:
    """Run `blindpair ARGUMENTS` in the background, and return once its network is ready."""
    launcher = subprocess.Popen(
        [sys.executable, "-P", "-m", "blindpair", *arguments],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    process = Process.of(launcher.pid)
    try:
        while launcher.poll() is None:
            if _is_ready(layout, process):
                return
            time.sleep(_LOOK_EVERY_S)
    except KeyboardInterrupt:
        _stop([process], signal.SIGTERM)
        raise
    complaint = launcher.communicate()[1].decode().strip().rpartition("blindpair: ")[2]
    complaint = complaint or "the network was stopped before it was ready"
    raise (BadInput if launcher.returncode == _EXIT_BAD_INPUT else BlindpairError)(complaint)


def _is_ready(layout: Layout, launcher: Process) -> bool:
    with contextlib.suppress(BadInput):
        census = layout.census()
        return census.launcher == launcher and census.is_ready
    return False


def down(layout: Layout) -> None:
    """The launcher stops the rest. If it cannot, they are stopped here."""
    _stop([layout.census().launcher], signal.SIGTERM)
    census = layout.census()
    ours = [census.launcher, *census.helpers, *(node.process for node in census.nodes)]
    everyone = [member for process in ours for member in (process, *process.descendants())]
    stop_in(layout.wallet)
    if not _stop(everyone, signal.SIGKILL):
        raise BlindpairError("some of the network's processes would not stop")


def _stop(processes: Sequence[Process], number: signal.Signals) -> bool:
    for process in processes:
        process.send(number)
    deadline_s = time.monotonic() + _STOP_WITHIN_S
    while any(process.alive for process in processes):
        if time.monotonic() > deadline_s:
            return False
        time.sleep(_LOOK_EVERY_S)
    return True
