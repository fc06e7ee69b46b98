"""What a group can do with its own keys, beside its honest nodes: record.py attack NAME ...

Each takes the founded folder and a folder to work in, and goes on for --seconds. It notes what it
tried, and outside_check.py judges what came of that.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Coroutine, Iterator
from pathlib import Path
from random import Random
from typing import Any
from unittest import mock

import msgspec
import typer
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.client.wallet import Wallet
from blindpair.ledger import layout, records
from blindpair.ledger.calls import Batch, Part, Refusal
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.dated import dated
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.store import ABSENT, Entry, Store, StoreSettings
from blindpair.mpc import seeds
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.ops.office import Office
from blindpair.protocol import standing
from blindpair.protocol.config import Role
from blindpair.protocol.enrolment import invite
from blindpair.protocol.notices import Accusation, Ground, complain
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import decode_record
from blindpair.registry.pages import Pages
from blindpair.volunteer import node as volunteer
from blindpair_lab.cheating.colluders import _shifted_masks
from tools.fault_schedule import INVITERS
from tools.notes import note

_GATEWAY, _ISSUER, _REGISTRY = "gorse/gateway", "dunes/issuer", "hazel/registry"
_MADE_UP_NAMES = {INVITERS[0]: 20, "dunes": 6}  # a group that lends, and one that runs a relay
_WRITE_ID = bytes(8)  # what every stored value begins with
_NOT_TEXT = "<not text>"
_LEAKED_GROUP = "cedar"

app = typer.Typer(help=__doc__)


def _run_for(seconds: float, attack: Coroutine[Any, Any, None]) -> None:
    async def run() -> None:
        async with asyncio.timeout(seconds):
            await attack

    with contextlib.suppress(TimeoutError):
        asyncio.run(run())


@app.command()
def bad_writes(founded: Path, _scratch: Path, seconds: float = 60.0) -> None:
    """A gateway, an issuer and a registry each send what would end a reader, or undo a write."""

    async def attack() -> None:
        async with Office(founded / "office").store() as store:
            while True:
                with contextlib.suppress(Unavailable):
                    tokens, groups = [
                        await store.list(it) for it in (records.TOKENS, records.GROUPS)
                    ]
                    floor = await store.get(records.FLOOR)
                    for node, tried, part in (
                        *_poisons(Credentials(founded / _REGISTRY).name()),
                        *_undoings(tokens, groups, floor),
                    ):
                        outcome = await _send(founded, node, part)
                        note("attack", name="bad-writes", tried=f"{tried}: {outcome}")
                await asyncio.sleep(3)

    _run_for(seconds, attack())


def _poisons(registry: str) -> Iterator[tuple[str, str, Any]]:
    yield _REGISTRY, "an unknown field", ["listing", b"/", b"0", 0, 1, 0, False, 99]
    for node, prefix in (
        (_GATEWAY, records.BATCHES),
        (_GATEWAY, layout.REPORTS),
        (_ISSUER, "token-keys/"),
        (_REGISTRY, layout.NOTICES),
    ):
        yield node, "a key that is not text", _write(prefix + _NOT_TEXT, None, b"")
    name = os.urandom(32).hex()
    for node, key in (
        (_GATEWAY, f"{records.TOKENS}0/{name}"),
        (_ISSUER, f"{records.DRAWS}0/{name}"),
        (_ISSUER, f"{records.GROUPS}nobody"),
        (_REGISTRY, f"{layout.NOTICES}{registry}/0"),
        (_REGISTRY, f"{layout.UPHELD}{registry}/0"),
        (_REGISTRY, f"{layout.ORDER}{_REGISTRY.partition('/')[0]}:0"),
    ):
        yield node, f"junk in {key.removesuffix(name)}", _write(key, None, b"junk")


def _undoings(
    tokens: dict[str, Entry], groups: dict[str, Entry], floor: Entry | None
) -> Iterator[tuple[str, str, Any]]:
    for key, entry in Random().sample(list(tokens.items()), min(3, len(tokens))):
        old = decode_record(entry.value)
        last = old.entries[-1]
        unsigned = replace(last, ticket=replace(last.ticket, number=last.ticket.number + 1))
        diverted = replace(last, ticket=replace(last.ticket, members=last.ticket.members[::-1]))
        for tried, value in (
            ("a charge deleted", None),
            ("a charge spoilt", b"junk"),
            ("a charge emptied", encode(replace(old, entries=()))),
            ("a charge backdated", encode(replace(old, charged_at_s=0))),
            ("a ticket altered", encode(replace(old, entries=(*old.entries[:-1], diverted)))),
            ("a ticket made up", encode(replace(old, entries=(*old.entries, unsigned)))),
        ):
            # Without the floor, the books would refuse it for its shape, and never read the record.
            part = _write(key, entry, value)
            _compare(part, records.FLOOR, floor)
            yield _GATEWAY, tried, part
    for key, entry in groups.items():
        yield _ISSUER, "a grant taken back", _write(key, entry, encode(records.Group()))


def _compare(part: Part, key: str, before: Entry | None) -> None:
    """As an honest writer would."""
    part.versions[key] = before.version if before else ABSENT
    if before:
        part.values[key] = before.stored


def _write(key: str, before: Entry | None, value: bytes | None) -> Part:
    part = Part(writes={key: value if value is None else _WRITE_ID + value})
    _compare(part, key, before)
    return part


async def _send(founded: Path, node: str, part: Any) -> str:
    """The books may answer a write that they have disarmed. Their readings show which they took."""
    request = encode(Batch([part]) if isinstance(part, Part) else part)
    raw: Any = msgspec.Raw(request.replace(_NOT_TEXT.encode(), b"\xfe" * len(_NOT_TEXT)))
    line, outcome = Quorum(founded / node), "unanswered"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(5):
            reply, _ = await line._order(raw)
        outcome = reply.reason.name if isinstance(reply, Refusal) else "answered"
    await line.close()
    return outcome


@app.command()
def complaints(founded: Path, _scratch: Path, seconds: float = 60.0) -> None:
    """A registry makes up complaints against every volunteer, by machines that have no seat.

    It writes them among the ledger's notices, and gives them places in the log's order.
    """
    group, slots = _REGISTRY.split("/")[0], iter(reversed(range(layout.ORDER_SLOTS)))

    def entry(roster: Roster, victim: bytes) -> standing.Entry:
        signer = Signer.generate()
        notice = complain(signer, Accusation(roster.epoch, signer.public, victim, Ground.BREACH))
        operators = (f"{group}/{signer.public.hex()[:8]}", roster[victim].operator)
        return standing.Entry(notice, operators, roster.listing.expires_at_s + 3600)

    async def write(store: Store, entries: list[standing.Entry]) -> None:
        await Pages(store, layout.NOTICES, is_kept=bool).add([encode(it.notice) for it in entries])
        for start in range(0, len(entries), layout.ORDER_NAMES):
            names = b"".join(each.name for each in entries[start : start + layout.ORDER_NAMES])
            key = f"{layout.ORDER}{group}:{next(slots, 0)}"
            await store.compare_and_set(key, ABSENT, dated(time.time(), names))

    async def attack() -> None:
        while True:
            with contextlib.suppress(Unavailable):
                roster = await Office(founded / "office").roster()
                entries = [entry(roster, it.key) for it in 3 * roster.listed(Role.VOLUNTEER)]
                async with Store(StoreSettings(str(founded / _REGISTRY))) as store:
                    await write(store, entries)
                for _ in entries:
                    note("attack", name="complaints", tried="a complaint: taken")
            await asyncio.sleep(20)

    _run_for(seconds, attack())


@app.command()
def made_up_names(founded: Path, scratch: Path, seconds: float = 60.0) -> None:
    """Two groups invite dealers of their own. Any two of them together alter an answer."""
    mock.patch.object(seeds, "input_masks", _shifted_masks).start()
    mock.patch("blindpair.net.member.check_enrolment").start()  # That is for the registries to do.

    def made_up(group: str, number: int) -> volunteer.Node:
        folder = Folder(scratch / f"{group}-{number}").path
        credential = invite(Folder(founded / group).signer(), f"{group}/made-up-{number}", 1)
        (folder / "config").write_bytes((founded / group / "config").read_bytes())
        (folder / "credential").write_bytes(encode(credential))
        settings = volunteer.Settings(
            dir=str(folder), config=f"{folder}/config", credential=f"{folder}/credential", seats=8
        )
        return volunteer.Node(settings)

    async def deal(node: volunteer.Node) -> None:
        key = node.member.signer.public.hex()
        note("falsehood", role="dealer", machine=key, told="a made-up name")
        running, told = asyncio.create_task(node.run()), set()
        while not running.done():
            for manifest, request in list(node._switchboard.core._requests.items()):
                members = [each.hex() for each in request.manifest.terms.committee.members]
                if manifest not in told and key in members[2:]:  # As a host it is honest.
                    told.add(manifest)
                    note("stall", machine=key, manifest=manifest.hex(), committee=members)
            await asyncio.sleep(0.02)
        note("attack", name="made-up-names", tried=f"a dealer ended: {running.exception()!r}")

    async def attack() -> None:
        counts = _MADE_UP_NAMES.items()
        nodes = [made_up(group, number) for group, count in counts for number in range(count)]
        note("attack", name="made-up-names", tried=f"{len(nodes)} dealers")
        await asyncio.gather(*map(deal, nodes))

    _run_for(seconds, attack())


@app.command()
def leaked_code(founded: Path, _scratch: Path, seconds: float = 60.0) -> None:
    """Somebody draws tokens without a pause, and the office revokes their code half-way."""

    def office(*arguments: object) -> str:
        command = [
            sys.executable,
            "-m",
            "blindpair",
            "office",
            *arguments,
            "--dir",
            founded / "office",
        ]
        return subprocess.check_output(list(map(str, command)), text=True).strip()

    async def draw(code: str) -> None:
        async with Caller() as caller:
            while True:
                try:
                    roster = await Office(founded / "office").roster()
                    await Wallet(code, caller, batch=1).take(roster)
                    note("attack", name="leaked-code", tried="a draw: sold")
                except BlindpairError as error:
                    note("attack", name="leaked-code", tried=f"a draw: {type(error).__name__}")
                await asyncio.sleep(0.5)

    async def revoke(code: str) -> None:
        await asyncio.sleep(seconds / 2)
        await asyncio.to_thread(office, "revoke", code)
        note("revoked", group=_LEAKED_GROUP)

    async def attack(code: str) -> None:
        await asyncio.gather(draw(code), revoke(code))

    office("grant", _LEAKED_GROUP, 10_000, "--reference", "a")
    _run_for(seconds, attack(office("codes", _LEAKED_GROUP)))
