"""Every gateway is killed five times, each in mid-answer. All nodes are real processes."""

import asyncio
import signal
from pathlib import Path
from random import Random
from typing import Any

from blindpair.base.errors import Unavailable
from blindpair.client import settings as client_settings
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
from blindpair.protocol.tickets import Entry
from blindpair_lab.local import disks
from blindpair_lab.local.network import Network, launch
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


def _counted(audit: Audit) -> list[Entry]:
    """The attempts that are paid for less than they were asked for."""
    entries = (each for record in audit.tokens.values() for each in record.entries)
    return [each for each in entries if each.paid < each.ticket.length]


async def test_answers_are_exact_on_one_charge_each_though_all_gateways_die_five_times(
    tmp_path: Path,
) -> None:
    async with launch(tmp_path, Plan(volunteers=8, round_trip_ms=30)) as network:
        for node in network.of_role("gateway"):
            disks.keep_old_copy(network.layout, node.name)
        settings = client_settings.load(network.layout.client_file)
        async with (
            PoorLine() as line,
            follow(decode_config(read_file(settings.config)), line) as mirror,
            Client(mirror, Wallet(settings.code, line, batch=1), line) as client,
            asyncio.TaskGroup() as tasks,
        ):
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
        for node in (volunteers := [it for it in network.of_role("volunteer") if it.alive]):
            node.process.send_to_group(signal.SIGTERM)  # so that they hand their counts in now
        await eventually(lambda: not any(each.alive for each in volunteers))
        async with Office(network.layout.office).store() as store, asyncio.timeout(PATIENCE_S):
            while not _counted(audit := await take_audit(store)):  # noqa: ASYNC110
                await asyncio.sleep(0.5)

    for asker in askers:
        assert asker.text == reference.answer(catalogue.load("tiny"), PROMPT, asker.seed, TOKENS)
    assert (audit.charged, audit.violations()) == (len(askers), [])
    for record in audit.tokens.values():
        left = [*(each.ticket.length for each in record.entries), 0]
        assert all(it.paid >= left[at] - left[at + 1] for at, it in enumerate(record.entries))
    attempts = sum(isinstance(event, Attempting) for each in askers for event in each.events)
    # A wiped gateway may come back too late to adopt anything, but not all five can.
    assert len(askers) < audit.writes <= min(attempts, len(askers) + len(DISKS))
