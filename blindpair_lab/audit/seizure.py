"""Taking copies of what a node holds: its memory, its disk and its metrics."""

import asyncio
import contextlib
import itertools
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

import blindpair
from blindpair.base.errors import BlindpairError
from blindpair.client import settings as client_settings
from blindpair.client.mirror import follow
from blindpair.client.poller import Poller
from blindpair.client.wallet import Wallet
from blindpair.issuer.members import new_code
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol.config import decode_config
from blindpair_lab.audit.exhibits import Copy, Place
from blindpair_lab.audit.memory import written_pages
from blindpair_lab.local.network import Network, Node
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.scrape import metrics_page

_LOOK_EVERY_S = 0.25
_MIDSTREAM_S = 1.0


class Seizures:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._folder = network.layout.evidence / "copies"
        self._folder.mkdir(parents=True)
        self._numbers = itertools.count()
        self.copies: list[Copy] = []

    async def take_controls(self) -> None:
        """Before anyone asks. Whatever is found here is a common phrase, and no leak."""
        await self._call_as_a_stranger()
        package = Path(blindpair.__file__).parent
        # Not the lab's own source, which has the sentences that workloads are made of.
        sources = package.rglob("*.py")
        programs = (path.read_bytes() for path in sources)
        await self._keep((), Place.DISK, programs)
        await self._keep(
            (), Place.MEMORY, written_pages(self._network.fork_server, inherited_too=True)
        )
        for node in {node.role: node for node in self._network.nodes}.values():
            await self._seize(node, holders=())

    async def seize(self, node: Node) -> None:
        """It runs on meanwhile."""
        await self._seize(node, (node.name,))

    async def seize_all(self) -> None:
        """This ends the network, so that the evidence holds still."""
        nodes = self._network.nodes
        await asyncio.gather(*map(self.seize_dying, nodes))
        await asyncio.gather(*(node.power_off() for node in nodes))

    async def seize_in_midstream(self) -> None:
        """Once a question is under way, since memory that is freed may be reused or given back."""
        while not self._hosts():  # noqa: ASYNC110 (it is told by a file)
            await asyncio.sleep(_LOOK_EVERY_S)
        await asyncio.sleep(_MIDSTREAM_S)
        for node in dict.fromkeys([*self._hosts(), *self._network.nodes]):
            await self._keep((node.name,), Place.MEMORY, _memory(node))

    async def seize_dying(self, node: Node) -> None:
        """It stays frozen, so that to all others it has died already."""
        await self._keep((node.name,), Place.METRICS, await _metrics(node))
        node.freeze()
        await self._copy(node, (node.name,))

    async def _call_as_a_stranger(self) -> None:
        """A draw that is refused and a poll that idles put HTTP's own words on the wires."""
        settings = client_settings.load(self._network.layout.client_file)
        config = decode_config(read_file(settings.config))
        async with Caller() as caller, follow(config, caller) as mirror:
            with contextlib.suppress(BlindpairError):
                await Wallet(new_code(), caller).top_up(mirror.roster)
            poller = Poller(mirror, caller)
            await asyncio.sleep(config.rules.poll_period_s)
            poller.task.cancel()
            await asyncio.wait([poller.task])

    async def _seize(self, node: Node, holders: tuple[str, ...]) -> None:
        await self._keep(holders, Place.METRICS, await _metrics(node))
        await self._copy(node, holders)

    async def _copy(self, node: Node, holders: tuple[str, ...]) -> None:
        log = self._network.layout.log(node.name)
        await self._keep(holders, Place.MEMORY, _memory(node))
        await self._keep(holders, Place.DISK, _files(node, but=log))
        await self._keep(holders, Place.LOG, [log.read_bytes()])

    async def _keep(self, holders: tuple[str, ...], place: Place, parts: Iterable[bytes]) -> None:
        path = self._folder / str(next(self._numbers))
        await asyncio.to_thread(_write, path, parts)
        self.copies.append(Copy(holders, place, path))

    def _hosts(self) -> list[Node]:
        volunteers = self._network.of_role("volunteer")
        return [node for node in volunteers if Notes(self._network.layout, node.name).hosting]


def _write(path: Path, parts: Iterable[bytes]) -> None:
    with path.open("wb") as file:
        file.writelines(parts)


def _memory(node: Node) -> Iterator[bytes]:
    for process in (node.process, *node.process.descendants()):
        yield from written_pages(process)


def _files(node: Node, but: Path) -> Iterator[bytes]:
    """With their names, and with those that it has deleted but keeps open."""
    for path in (*node.site.folder.rglob("*"), *_nameless_files(node)):
        with contextlib.suppress(OSError):
            yield os.fsencode(path.name)
            if path != but and path.is_file():
                yield path.read_bytes()


def _nameless_files(node: Node) -> Iterator[Path]:
    for descriptor in Path(f"/proc/{node.process.pid}/fd").glob("*") if node.alive else ():
        with contextlib.suppress(OSError):
            if descriptor.stat().st_nlink == 0:
                yield descriptor


async def _metrics(node: Node) -> list[bytes]:
    if node.process.state != "running":
        return []
    return [await metrics_page(node.site.options["metrics_listen"], node.namespace) or b""]
