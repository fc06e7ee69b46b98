"""Each registry follows the others, much as a gateway does.

So a notice that reaches one reaches all, whatever the ledger does, and a registry that was wiped,
rewound or cut off gets back the log and the earlier rosters in the same way. All of it is checked.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.net.follower import SERVICE_RETRY_S, Session
from blindpair.net.keeper import Keeper
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Registry
from blindpair.protocol.directory import MAX_EPOCHS, Directory
from blindpair.protocol.notices import Lasting
from blindpair.registry.news import News

# After this we vote with what we have, or broken links between registries would stop the rosters.
PATIENCE_S = 30.0
_DIALLING_S = 3.0
_AGAIN_S = 0.5


class Peers:
    def __init__(
        self,
        links: Links,
        directory: Directory,
        news: News,
        adopt: Callable[[Lasting], Awaitable[None]],
        note_roster: Callable[[], None],
        keeper: Keeper,
    ) -> None:
        self._links, self._directory, self._news = links, directory, news
        self._adopt, self._note_roster, self._keeper = adopt, note_roster, keeper
        self._whole = {links.signer.public}  # the registries whose whole log we have had

    async def run(self) -> None:
        """Follows those in force, and those that an amendment is about to bring in."""
        directory, following = self._directory, dict[Registry, asyncio.Task[None]]()
        async with asyncio.TaskGroup() as tasks:
            while True:
                every = (*directory.config.registries, *directory.latest.registries)
                others = [each for each in every if each.key != self._links.signer.public]
                for registry in (each for each in others if each not in following):
                    following[registry] = tasks.create_task(self._follow(registry))
                for registry in [each for each in following if each not in others]:
                    following.pop(registry).cancel()
                await self._news.changed.wait()

    async def catch_up(self) -> None:
        """Our disk may be old or empty. Returns once a majority, with us, have told their logs."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while not self._has_heard_majority():
                    await self._news.changed.wait()

    def _has_heard_majority(self) -> bool:
        config = self._directory.config
        return sum(each.key in self._whole for each in config.registries) >= config.majority

    async def _follow(self, registry: Registry) -> None:
        while True:
            with contextlib.suppress(BlindpairError):
                await self._converse(registry)
            await asyncio.sleep(SERVICE_RETRY_S)

    async def _converse(self, registry: Registry) -> None:
        with await self._links.dial(registry.address, registry.key, _DIALLING_S) as link:
            link.post(encode(heartbeat.Follow()))
            session, offered = Session(link), set[int]()
            await session.run(
                self._listen(session, offered),
                self._fetch_earlier(session, offered),
                self._keeper.keep_offering(self._links, registry),
            )

    async def _listen(self, session: Session, offered: set[int]) -> None:
        directory, peer = self._directory, session.link.peer
        while update := await session.next_update():
            for notice in update.notices:
                # Around an amendment, an honest registry may know of other groups than we do.
                with contextlib.suppress(PeerFault):
                    if isinstance(notice, Lasting):
                        await self._adopt(notice)
            before = directory.log.changes, len(self._whole)
            session.read_log(directory, update)
            if update.is_log_whole:
                self._whole.add(peer)
            if before != (directory.log.changes, len(self._whole)):
                self._news.announce()
            offered |= {certificate.version.epoch for certificate in update.certificates}
            offered -= set(sorted(offered)[:-MAX_EPOCHS])

    async def _fetch_earlier(self, session: Session, offered: set[int]) -> None:
        """A dispute may need any roster that is still kept, and the ledger has only the newest."""
        directory = self._directory
        while True:
            await asyncio.sleep(_AGAIN_S)
            session.link.post(encode(heartbeat.Heartbeat(draining=False)))
            newest = directory.newest.epoch if self._news.gives_rosters and directory.rosters else 0
            for epoch in sorted((each for each in offered if each < newest), reverse=True):
                offered.discard(epoch)
                if epoch not in directory.rosters:
                    self._take(epoch, await session.ask(heartbeat.Fetch(epoch)))

    def _take(self, epoch: int, reply: heartbeat.Reply) -> None:
        signed = reply.roster if isinstance(reply, heartbeat.Fetched) else None
        if signed and signed.certificate.version.epoch == epoch:
            self._directory.add_roster(signed)
            self._directory.forget(time.time())  # A liar may have sent one whose time is over.
            self._note_roster()
            self._news.announce()
