"""The curious dealer, judge and mirror, who have no ledger certificate but do have a place on the
roster.

Each notes when it hears any name of a request, whatever the message and whoever sent it. So a
later change that tells one of them more shows up here without anybody having thought of it.
Each also uses its key to call machines that it has no business with, and listens.
"""

import asyncio
import contextlib
import random
import re
from collections.abc import Iterator
from typing import NamedTuple

from blindpair.base.errors import BlindpairError
from blindpair.net.follower import Follower
from blindpair.net.links import Link
from blindpair.protocol.config import Role
from blindpair.protocol.dispatch import Run, decode_from_gateway
from blindpair.protocol.roster import Machine
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.core import Volunteer
from blindpair_lab import clock
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.saved import saved_addresses
from blindpair_lab.local.taps import after

_HEARD, _KNOCKS = "heard", "knocks"
_NAME = re.compile(rb"(?=\xc4\x20(.{32}))", re.DOTALL)  # any string of 32 bytes, in MessagePack
_HEAD_BYTES = 1 << 16  # what is longer than this is preprocessing
_KNOCK_EVERY_S = 3.0

# A volunteer's call to a gateway or to another volunteer would replace the link that it works on.
_STRANGERS = {
    "volunteer": (Role.JUDGE,),
    "judge": (Role.GATEWAY, Role.VOLUNTEER, Role.JUDGE),
    "mirror": (Role.GATEWAY, Role.VOLUNTEER, Role.JUDGE),
}
ROLES = tuple(_STRANGERS)


class Mention(NamedTuple):
    at_s: float  # Unix time
    name: bytes  # of a request, if it is a manifest's identifier or a holder key


def read_mentions(notes: Notes) -> Iterator[Mention]:
    for at, *names in map(str.split, notes.lines(_HEARD)):
        yield from (Mention(float(at), bytes.fromhex(name)) for name in names)


def read_knocks(notes: Notes) -> list[str]:
    """The role of each machine that completed a handshake with this one."""
    return notes.lines(_KNOCKS)


async def look_on(layout: Layout, notes: Notes, role: str) -> None:
    """In the node's own process. Start it before the node."""
    followers: asyncio.Queue[Follower] = asyncio.Queue()
    after(Follower, "__init__", lambda follower, *_: followers.put_nowait(follower))
    if role == "volunteer":
        _listen_as_dealer(notes)
    else:
        after(Link, "receive", lambda *call: _note_names(notes, call[-1]))
    follower = await followers.get()
    while True:
        await asyncio.sleep(_KNOCK_EVERY_S)
        with contextlib.suppress(BlindpairError):
            await _knock(layout, notes, follower, _STRANGERS[role])


def _listen_as_dealer(notes: Notes) -> None:
    """It leaves out what it learns as a host, which `hosts.py` has."""
    dealt: set[bytes] = set()

    def received(_: Volunteer, channel: Channel, data: bytes, __: None) -> None:
        run = decode_from_gateway(data) if channel.peer is Peer.GATEWAY else None
        if isinstance(run, Run) and not run.part.seat.is_host:
            dealt.add(run.part.manifest.id())
            _note_names(notes, data)
        elif channel.peer in (Peer.GATEWAY, Peer.FED_HOST) and dealt & _names_in(data):
            _note_names(notes, data)

    after(Volunteer, "receive", received)


async def _knock(layout: Layout, notes: Notes, follower: Follower, roles: tuple[Role, ...]) -> None:
    machines = [each for role in roles for each in follower.roster.serving(role) if each.address]
    if not machines:
        return
    machine = random.choice(machines)
    with await follower._links.dial(_address_of(layout, machine), machine.key) as link:
        notes.append(_KNOCKS, machine.role.value)
        while True:
            _note_names(notes, await link.receive(_KNOCK_EVERY_S))


def _address_of(layout: Layout, machine: Machine) -> str:
    """The roster veils a volunteer's, but any other volunteer could tell us."""
    for node in layout.census().nodes if machine.role is Role.VOLUNTEER else ():
        if machine.key.hex() in Notes(layout, node.name).known_keys():
            return saved_addresses(layout, node).get("links", "")
    return machine.address


def _note_names(notes: Notes, frame: bytes) -> None:
    if names := _names_in(frame):
        notes.append(_HEARD, " ".join([str(clock.unix_s()), *map(bytes.hex, names)]))


def _names_in(frame: bytes) -> set[bytes]:
    return set(_NAME.findall(frame[:_HEAD_BYTES]))
