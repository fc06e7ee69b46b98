"""Searching the evidence, in helper processes."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from blindpair_lab.audit.exhibits import Place, Source
from blindpair_lab.audit.search import Index
from blindpair_lab.local import helper
from blindpair_lab.local.helper import Helper
from blindpair_lab.local.plan import cores

_SEARCHERS_MAX = 8


@dataclass
class Finds:
    """Windows, by the holders and the place of the exhibits that had them."""

    windows: dict[tuple[tuple[str, ...], Place], set[int]] = field(
        default_factory=lambda: defaultdict(set)
    )
    searched_bytes: Counter[Place] = field(default_factory=Counter)

    def add(self, other: "Finds") -> None:
        self.searched_bytes += other.searched_bytes
        for name, windows in other.windows.items():
            self.windows[name] |= windows


async def search(needles: list[bytes], sources: Sequence[Source]) -> Finds:
    finds, waiting = Finds(), iter(sources)
    count = min(cores(), _SEARCHERS_MAX)
    await asyncio.gather(*(_employ(needles, waiting, finds) for _ in range(count)))
    return finds


async def _employ(needles: list[bytes], waiting: Iterator[Source], finds: Finds) -> None:
    async with contextlib.AsyncExitStack() as stack:
        searcher = await Helper.start(__name__)
        stack.push_async_callback(searcher.stop)
        await searcher.call(needles)
        for source in waiting:
            finds.add(await searcher.call(source))


def _search(index: Index, source: Source) -> Finds:
    finds = Finds()
    for holders, place, data in source:
        finds.windows[holders, place] |= index.search(data)
        finds.searched_bytes[place] += len(data) if holders else 0
    return finds


def main() -> None:
    index = Index(helper.receive())
    helper.reply(None)
    while (source := helper.receive()) is not None:
        helper.reply(_search(index, source))
