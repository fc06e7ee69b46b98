"""A volunteer's one command: from an invitation to a running node that says how it is doing."""

import asyncio
import contextlib
import socket
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec
from rich.console import Console
from rich.live import Live
from rich.text import Text

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.net.folder import Folder, read_file, write_atomically, write_if_room
from blindpair.net.links import split_address
from blindpair.net.member import background
from blindpair.ops import addresses, papers, roles
from blindpair.ops.outlook import Outlook, Tally, headline, introduce, work
from blindpair.ops.sites import CONFIG_FILE, CREDENTIAL_FILE, SETTINGS_FILE, write_settings
from blindpair.protocol.config import Config, decode_config, model_to_run
from blindpair.volunteer.node import Node, Settings

_USUAL_PORT = 7440
_TALLY_FILE = "tally.json"
_LOG_FILE = "node.log"
_LOOK_EVERY_S = 0.5


def set_up(
    folder: Path, invitation: Path | None, address: str, port: int, limits: Mapping[str, float]
) -> None:
    """What is not given stays as it was the last time."""
    if invitation:
        _take(folder, papers.read_invitation(read_file(invitation)))
    if not (folder / CREDENTIAL_FILE).exists():
        raise BadInput("the first time, name the invitation that your group gave you")
    saved = folder / SETTINGS_FILE
    is_new = not saved.exists()
    settings = _blank() if is_new else roles.read_settings(saved, Settings)
    changes: dict[str, object] = dict(limits)
    if is_new or address or port:
        changes |= _place(decode_config(read_file(folder / CONFIG_FILE)), address, port)
    settings = msgspec.structs.replace(settings, **changes)
    settings.capacity()
    write_settings(saved, settings)


def volunteer(folder: Path) -> None:
    """Until Ctrl-C. The node's log goes to its folder, to leave the screen for people."""
    settings = roles.enter_settings(folder / SETTINGS_FILE, Settings)
    with Path(_LOG_FILE).open("w", buffering=1) as log, contextlib.redirect_stderr(log):
        roles.run_until_signalled("volunteer", _watch(settings))


def _take(folder: Path, invitation: papers.VolunteerInvitation) -> None:
    model_to_run(invitation.config.rules, folder)
    write_atomically(Folder(folder).path / CONFIG_FILE, encode(invitation.config))
    write_atomically(folder / CREDENTIAL_FILE, encode(invitation.credential))


def _blank() -> Settings:
    return Settings(dir=".", config=CONFIG_FILE, credential=CREDENTIAL_FILE)


def _place(config: Config, address: str, port: int) -> dict[str, str]:
    host, port = address or _own_address(config), port or _USUAL_PORT
    return {
        "listen": addresses.with_port(addresses.loopback_or(host, addresses.EVERYWHERE), port),
        "address": addresses.with_port(addresses.check_host(host), port),
    }


def _own_address(config: Config) -> str:
    """The one from which we would call a registry. Behind NAT it is private, and probes fail."""
    for registry in config.registries:
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.connect(split_address(registry.address))  # which sends nothing
            return str(probe.getsockname()[0])
    raise Unavailable("there is no route to the federation; is this machine online?")


async def _watch(settings: Settings) -> None:
    node, console = Node(settings), Console(highlight=False, markup=False, soft_wrap=True)
    console.print(introduce(node.member.config, node.member.enrolment.machine, settings))
    with Live(console=console, auto_refresh=False, transient=True, redirect_stderr=False) as live:
        view = _View(node, live)
        try:
            async with background(view.keep_fresh()):
                await node.run()
        finally:
            view.refresh()
            console.print(f"Stopped. {work(view.tally)}")


class _View:
    def __init__(self, node: Node, live: Live) -> None:
        self._node, self._live, self._started_at_s = node, live, time.monotonic()
        self._earlier = self.tally = _read_tally()
        self._said = ""

    async def keep_fresh(self) -> None:
        while True:
            self.refresh()
            await asyncio.sleep(_LOOK_EVERY_S)

    def refresh(self) -> None:
        if (said := headline(self._outlook())) != self._said:
            self._live.console.print(said)
            self._said = said
        if (tally := self._earlier.plus(self._node.core.finished)) != self.tally:
            write_if_room(Path(_TALLY_FILE), msgspec.json.encode(tally), durable=False)
            self.tally = tally
        busy = f"Working on {self._node.core.open_requests} now. {work(tally)}"
        self._live.update(Text(busy), refresh=True)

    def _outlook(self) -> Outlook:
        member = self._node.member
        return Outlook(
            state=member.state,
            running_s=time.monotonic() - self._started_at_s,
            is_linked=member.follower.registries_linked >= member.config.majority,
            objection=member.follower.objection,
            was_reached=self._node.was_reached,
            is_draining=member.follower.draining,
            address=member.enrolment.machine.address,
            epoch_s=member.config.rules.epoch_s,
        )


def _read_tally() -> Tally:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(Path(_TALLY_FILE).read_bytes(), type=Tally)
    return Tally()
