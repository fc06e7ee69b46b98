"""Every gateway is killed five times, each in mid-answer. All nodes are real processes."""

import asyncio
import contextlib
import signal
from collections import Counter
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

import pytest

from blindpair.base.errors import Unavailable
from blindpair.client import settings as client_settings
from blindpair.client.attempt import Attempt
from blindpair.client.client import Client
from blindpair.client.events import Attempting, Event, Paused
from blindpair.client.mirror import follow
from blindpair.client.wallet import Wallet
from blindpair.ledger.audit import Audit, take_audit
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, read_file
from blindpair.ops.office import Office
from blindpair.protocol import ohttp
from blindpair.protocol.config import decode_config
from blindpair_lab.local import disks
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import Plan
from tests.support.waiting import PATIENCE_S, eventually

PROMPT, TOKENS = "May my landlord change the locks?", 300
DISKS = (disks.wipe, disks.rewind, None, disks.wipe, disks.rewind)


class PoorLine(Caller):
    """It loses the reply to one poll in five, and to all while it `is_down`."""

    is_down = False
    dice = Random(1)

    async def post(self, url: str, *rest: Any, **named: Any) -> bytes:
        response = await super().post(url, *rest, **named)
        if ohttp.RELAY_PREFIX in url and (self.is_down or self.dice.random() < 0.2):
            raise Unavailable("the reply was lost")
        return response


class Asker:
    def __init__(self, client: Client, seed: int) -> None:
        self._client, self.seed, self.text, self.events = client, seed, "", list[Event]()

    @property
    def attempts(self) -> list[Attempting]:
        return list({it.manifest: it for it in self.events if isinstance(it, Attempting)}.values())

    def has_output_from(self, ticket: int) -> bool:
        """Or from a later one."""
        return any(it.ticket >= ticket and len(self.text) > it.start for it in self.attempts)

    async def hear_more(self) -> None:
        had = len(self.text)
        await eventually(lambda: len(self.text) > had, 2 * PATIENCE_S)

    async def persist(self) -> None:
        """After a pause it asks the same again, and is given the answer from its start."""
        while True:
            text = ""
            try:
                async for piece in self._client.ask(
                    PROMPT, seed=self.seed, max_tokens=TOKENS, on_progress=self.events.append
                ):
                    text += piece.text
                    assert text.startswith(self.text) or self.text.startswith(text)
                    self.text = max(self.text, text, key=len)
                return
            except Paused as pause:
                await asyncio.sleep(pause.retry_after_s)


async def kill_all_gateways(network: Network, on_disk: disks.Change | None) -> None:
    gateways = network.of_role("gateway")
    await asyncio.gather(*(node.power_off() for node in gateways))
    for node in gateways:
        if on_disk:
            on_disk(network.layout, node.name)
        await network.start(node)


def _paid(audit: Audit) -> Counter[tuple[int, tuple[bytes, ...], int]]:
    entries = (each for record in audit.tokens.values() for each in record.entries)
    return Counter((it.ticket.number, tuple(it.ticket.members), it.paid) for it in entries)


async def _pay_as_computed(network: Network, attempts: list[Attempting]) -> Audit:
    """Stops the volunteers, so that they hand in their counts now, and waits for the ledger to
    pay each of these attempts just what the second slowest of its living members had computed."""
    volunteers = [it for it in network.of_role("volunteer") if it.alive]
    for node in volunteers:
        node.process.send_to_group(signal.SIGTERM)
    await eventually(lambda: not any(each.alive for each in volunteers))
    notes = [Notes(network.layout, node.name) for node in volunteers]
    saved = {manifest for each in notes for _, manifest in each.receipts()}
    due = Counter[tuple[int, tuple[bytes, ...], int]]()
    for each in attempts:
        name, members = each.manifest.hex(), tuple(each.committee.members)
        living = (it for it in notes if it.known_keys() & {key.hex() for key in members})
        works = sorted(it.computed().get(name, -1) for it in living)
        if name in saved and works[0] >= 0:  # One that never began may not even know of it.
            due[each.ticket, members, works[1]] += 1
    assert due
    async with Office(network.layout.office).store() as store, asyncio.timeout(PATIENCE_S):
        while due - _paid(audit := await take_audit(store)):  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    return audit


@contextlib.asynccontextmanager
async def federation(folder: Path) -> AsyncIterator[tuple[Network, PoorLine, Client]]:
    async with launch(folder, Plan(volunteers=8, round_trip_ms=30)) as network:
        for node in network.of_role("gateway"):
            disks.keep_old_copy(network.layout, node.name)
        settings = client_settings.load(network.layout.client_file)
        async with (
            PoorLine() as line,
            follow(decode_config(read_file(settings.config)), line) as mirror,
            Client(mirror, Wallet(settings.code, line, batch=1), line) as client,
        ):
            yield network, line, client


async def test_one_answer_takes_six_tickets_of_its_token_if_no_gateway_may_adopt_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its claims name no real gateway. The last two tickets open 16 and 32 s after the charge."""
    claim = Attempt.claim
    monkeypatch.setattr(Attempt, "claim", lambda attempt, _: claim(attempt, bytes(32)))
    async with federation(tmp_path) as (network, line, client):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task((asker := Asker(client, 1)).persist())
            for ticket, on_disk in enumerate(DISKS):
                await eventually(partial(asker.has_output_from, ticket), 2 * PATIENCE_S)
                line.is_down = True
                await kill_all_gateways(network, on_disk)
                line.is_down = False
                assert len(asker.text) < TOKENS
        client.hang_up()
        audit = await _pay_as_computed(network, asker.attempts)

    assert asker.text == reference.answer(catalogue.load("tiny"), PROMPT, 1, TOKENS)
    assert (audit.charged, audit.violations()) == (1, [])
    (record,) = audit.tokens.values()
    assert len(DISKS) < len(record.entries) <= len(asker.attempts)


async def test_answers_are_exact_on_one_charge_each_though_all_gateways_die_five_times(
    tmp_path: Path,
) -> None:
    async with federation(tmp_path) as (network, line, client):
        async with asyncio.TaskGroup() as tasks:
            askers, askings = list[Asker](), list[asyncio.Task[None]]()
            for on_disk in DISKS:
                if not askers or len(askers[-1].text) > TOKENS / 2:
                    await asyncio.gather(*askings)
                    askers.append(Asker(client, len(askers) + 1))
                    askings.append(tasks.create_task(askers[-1].persist()))
                    await askers[-1].hear_more()
                line.is_down = True
                await asyncio.sleep(3)
                await kill_all_gateways(network, on_disk)
                line.is_down = False
                assert len(askers[-1].text) < TOKENS
                await askers[-1].hear_more()
            # One attempt stops short, so that its members hand in their counts.
            await asyncio.gather(*askings)
            askers.append(last := Asker(client, len(askers) + 1))
            asking = tasks.create_task(last.persist())
            await last.hear_more()
            *_, attempt = (each for each in last.events if isinstance(each, Attempting))
            for node in network.of_role("volunteer"):
                if Folder(node.site.folder).signer().public == attempt.committee.hosts[0]:
                    await node.power_off()
            await asking
            client.hang_up()
        audit = await _pay_as_computed(network, [it for each in askers for it in each.attempts])

    assert any(it.paid < it.ticket.length for each in audit.tokens.values() for it in each.entries)
    for asker in askers:
        assert asker.text == reference.answer(catalogue.load("tiny"), PROMPT, asker.seed, TOKENS)
    assert (audit.charged, audit.violations()) == (len(askers), [])
    for record in audit.tokens.values():
        left = [*(each.ticket.length for each in record.entries), 0]
        assert all(it.paid >= left[at] - left[at + 1] for at, it in enumerate(record.entries))
    attempts = sum(isinstance(event, Attempting) for each in askers for event in each.events)
    # A wiped gateway may come back too late to adopt anything, but not all five can.
    assert len(askers) < audit.writes <= min(attempts, len(askers) + len(DISKS))
