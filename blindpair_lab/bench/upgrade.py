"""Changes everything about a running federation, while people ask it questions.

It changes the model, the page and a rule, gains a group with a gateway, replaces a registry, and
restarts every node in turn. Every answer is compared with the reference of the model it began with.
"""

import asyncio
import contextlib
import itertools
import random
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import settings as client_settings
from blindpair.client.client import Client
from blindpair.client.events import Attempting, Event
from blindpair.client.mirror import Mirror, follow
from blindpair.client.wallet import Wallet
from blindpair.ledger.survey import serves, survey
from blindpair.model import catalogue, reference
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder
from blindpair.net.member import STATUS_FILE, State, background, read_status
from blindpair.ops import page
from blindpair.protocol.config import Config, Group, Registry, Role
from blindpair.protocol.privacy_pass import BATCH_MAX
from blindpair_lab.local import amending
from blindpair_lab.local.network import Network, Node
from blindpair_lab.local.office import group_signer, seat_of
from blindpair_lab.local.overdue import due_within

NEWCOMER = "newcomer"
PAGE_MARK = "<!-- amended -->"
_PATIENCE_S = 180.0
_OVERDUE_S = 1800.0  # On a starved machine, a run has taken 610 s.
_LOOK_EVERY_S = 0.1


@dataclass(frozen=True)
class Load:
    rate: float  # asks a second, open loop
    prompt_tokens: int = 600
    max_tokens: int = 300


@dataclass(repr=False)
class _Ask:
    prompt: str
    seed: int
    config: Config  # in force, as far as its client knew, when it began
    outcome: str = "unfinished"
    text: str = ""
    took_s: float = 0.0
    gateways: list[bytes] = field(default_factory=list)  # of each attempt


class Upgrade:
    """`model` is the path of the new model's file, or a shipped model's name."""

    def __init__(self, network: Network, model: str, load: Load, epoch_s: float) -> None:
        self._network, self._model, self._load, self._epoch_s = network, model, load, epoch_s
        self._asks: list[_Ask] = []
        self._steps_s: dict[str, float] = {}

    async def run(self, within_s: float = _OVERDUE_S) -> dict[str, object]:
        async with due_within(within_s), self._asking():
            await self._until(lambda: any(ask.outcome == "finished" for ask in self._asks))
            for step in (self.change_model_page_and_rule, self.gain_group, self.replace_registry):
                started_s = time.monotonic()
                await step()
                self._steps_s[step.__name__] = round(time.monotonic() - started_s, 1)
            started_s = time.monotonic()
            await self.restart_every_node()
            self._steps_s["restart_every_node"] = round(time.monotonic() - started_s, 1)
        return await asyncio.to_thread(self._report)

    async def change_model_page_and_rule(self) -> None:
        template = self._network.layout.root / "template.html"
        template.write_text(page.template(page.PAGE_FILE) + PAGE_MARK)
        changes = [f"model={self._model}", f"page={template}", f"epoch_s={self._epoch_s}"]
        await amending.amend(self._network.layout, changes)

    async def gain_group(self) -> None:
        """Its gateway comes first in line, or on a quiet day nobody would use it."""
        network = self._network
        group = Group(NEWCOMER, group_signer(network.office.path, NEWCOMER).public, (Role.GATEWAY,))
        network.office.code_by_group[NEWCOMER] = ""
        network.office.invite(NEWCOMER, 1)
        del network.office.code_by_group[NEWCOMER]
        await self._amend(lambda config: replace(config, groups=(group, *config.groups)))
        await self._start(await network.add("gateway", NEWCOMER))

    async def replace_registry(self) -> None:
        network = self._network
        old, new = network.of_role("registry")[-1], await network.add("registry", NEWCOMER)
        key = Folder(new.site.folder).signer().public
        entry = Registry(key, new.site.ports["links"].address, NEWCOMER)
        await self._amend(
            lambda config: replace(config, registries=(*config.registries[:-1], entry)), new
        )
        await self._until(lambda: not old.alive)
        network.nodes.remove(old)

    async def restart_every_node(self) -> None:
        """The federation's machines go one at a time. Meanwhile volunteers go a sixth at a time,
        since each first finishes the answers that it has in hand."""

        async def in_turn(nodes: list[Node]) -> None:
            for node in nodes:
                node.process.send(signal.SIGTERM)
                await self._until(lambda: not node.alive)  # noqa: B023 (it is awaited at once)
                await self._start(node)

        volunteers = self._network.of_role("volunteer")
        others = [node for node in self._network.nodes if node not in volunteers]
        at_once = max(1, len(volunteers) // 6)
        lines = [others, *(volunteers[first::at_once] for first in range(at_once))]
        await asyncio.gather(*map(in_turn, lines))

    async def _amend(self, edit: amending.Edit, newcomer: Node | None = None) -> None:
        layout = self._network.layout
        config = amending.publish(layout, amending.signed(layout, [], edit))
        if newcomer:
            self._network.office.equip(newcomer.site)  # again, with the amended configuration
            await self._start(newcomer)
        await amending.until_in_force(layout, config)

    async def _start(self, node: Node) -> None:
        """Returns once it serves."""
        (node.site.folder / STATUS_FILE).unlink(missing_ok=True)
        await self._network.start(node)
        if node.role == "ledger":
            seat = [((entry := seat_of(node.site)).client, entry.key)]
            async with asyncio.timeout(_PATIENCE_S):
                while not serves(*await survey(node.site.folder, seat)):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)
            return
        if node.role != "cover":
            await self._until(lambda: _is_serving(node))

    @contextlib.asynccontextmanager
    async def _asking(self) -> AsyncIterator[None]:
        settings = client_settings.load(self._network.layout.client_file)
        async with (
            Caller() as caller,
            follow(self._network.office.config, caller) as mirror,
            asyncio.TaskGroup() as asks,
        ):
            wallet, chance = Wallet(settings.code, caller, batch=BATCH_MAX), random.Random(1)

            async def arrive() -> None:
                for seed in itertools.count():
                    prompt = "".join(chance.choices("abcdefgh ", k=self._load.prompt_tokens))
                    asks.create_task(self._ask(mirror, wallet, caller, prompt, seed))
                    await asyncio.sleep(chance.expovariate(self._load.rate))

            async with background(arrive()):
                yield

    async def _ask(
        self, mirror: Mirror, wallet: Wallet, caller: Caller, prompt: str, seed: int
    ) -> None:
        self._asks.append(ask := _Ask(prompt, seed, mirror.config))

        def note(event: Event) -> None:
            if isinstance(event, Attempting):
                ask.gateways.append(event.gateway)

        started_s = time.monotonic()
        async with Client(mirror, wallet, caller) as client:
            try:
                length = self._load.max_tokens
                async for piece in client.ask(
                    prompt, seed=seed, max_tokens=length, on_progress=note
                ):
                    ask.text += piece.text
                ask.outcome, ask.took_s = "finished", time.monotonic() - started_s
            except Refused:
                ask.outcome = "refused"
            except BlindpairError as error:
                ask.outcome = f"failed: {error}"
            client.hang_up()

    def _report(self) -> dict[str, object]:
        models = [catalogue.load(name) for name in (self._network.plan.model, self._model)]
        by_digest = {model.digest: model for model in models}
        finished = [ask for ask in self._asks if ask.outcome == "finished"]
        wrong = 0
        for ask in finished:
            model = by_digest[ask.config.rules.model_digest]
            wrong += ask.text != reference.answer(
                model, ask.prompt, ask.seed, self._load.max_tokens
            )
        times_s = sorted(ask.took_s for ask in finished)
        newcomer = Folder(self._network.of_role("gateway")[-1].site.folder).signer().public
        return {
            "outcomes": Counter(ask.outcome for ask in self._asks),
            "wrong": wrong,
            "finished_by_config_version": Counter(str(ask.config.version) for ask in finished),
            "finished_at_new_gateway": sum(ask.gateways[-1] == newcomer for ask in finished),
            "finished_after_a_retry": sum(len(ask.gateways) > 1 for ask in finished),
            "finish_p50_s": round(times_s[len(times_s) // 2], 1),
            "finish_p99_s": round(times_s[len(times_s) * 99 // 100], 1),
            "nodes_restarted": len(self._network.nodes),
            "steps_s": self._steps_s,
        }

    async def _until(self, holds: Callable[[], object]) -> None:
        async with asyncio.timeout(_PATIENCE_S):
            while not holds():  # noqa: ASYNC110 (it watches other processes)
                await asyncio.sleep(_LOOK_EVERY_S)


def _is_serving(node: Node) -> bool:
    status = read_status(node.site.folder)
    return status is not None and status.state is State.SERVING
