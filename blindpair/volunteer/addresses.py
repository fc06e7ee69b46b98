"""The other volunteers' addresses, which the roster only has veiled (`protocol/veils.py`).

We ask for all of them as each roster comes. To ask for one as we dial would tell the registries who
deals for whom, and would stop all work while they are down.
"""

import asyncio
import contextlib

from blindpair.base.errors import Unavailable
from blindpair.net.follower import NEWS_TIMEOUT_S, REFUSED_RETRY_S, TURN_S, Follower, Session
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.veils import veil_in

_TURN_S_EACH = 0.001  # more for each address, or all four registries would send the first thousands


class AddressBook:
    def __init__(self, follower: Follower) -> None:
        self._follower, self._directory = follower, follower.directory
        self._by_veil: dict[str, str] = {}
        self._grown = asyncio.Event()

    async def look_up(self, listed: str) -> str:
        """It waits briefly, since a roster comes just before its addresses. Or `Unavailable`."""
        if not (veil := veil_in(listed)):
            return listed
        try:
            async with asyncio.timeout(NEWS_TIMEOUT_S):
                while veil not in self._by_veil:
                    await self._grown.wait()
        except TimeoutError:
            raise Unavailable("no registry has told us the peer's address") from None
        return self._by_veil[veil]

    async def keep_asking(self, session: Session) -> None:
        """Each registry in its turn. One may lie, or not have found a machine where most did."""
        directory = self._directory
        await self._follower.until(lambda: directory.rosters)
        while True:
            epoch = directory.newest.epoch
            self._forget()
            rank = self._follower.rank(session)
            await asyncio.sleep(rank * (TURN_S + len(self._missing()) * _TURN_S_EACH))
            await self._ask_until_next(session, epoch)

    async def _ask_until_next(self, session: Session, epoch: int) -> None:
        def has_ended() -> bool:
            return self._directory.newest.epoch != epoch

        pause_s = TURN_S
        while not has_ended() and await self._ask(session):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(pause_s):
                    await self._follower.until(has_ended)
            pause_s = min(2 * pause_s, REFUSED_RETRY_S)
        await self._follower.until(has_ended)

    async def _ask(self, session: Session) -> bool:
        """Whether any is still missing."""
        newest = self._directory.newest
        if not newest.machine(self._follower.enrolment.machine.key):
            return False
        missing = self._missing()
        positions, wanted = tuple(missing), set(missing.values())
        for start in range(0, len(positions), heartbeat.MAX_LOCATED):
            request = heartbeat.Locate(newest.epoch, positions[start:][: heartbeat.MAX_LOCATED])
            if isinstance(reply := await session.ask(request), heartbeat.Located):
                told = {each.veil: each.address for each in reply.places}
                self._by_veil |= {veil: told[veil] for veil in wanted & told.keys()}
                self._grown.set()
                self._grown = asyncio.Event()
        return not wanted <= self._by_veil.keys()

    def _missing(self) -> dict[int, str]:
        """The veils, by position in the newest listing."""
        newest = self._directory.newest
        places = (
            (at, veil_in(newest.topology.place(each.key)))
            for at, each in enumerate(newest.listing.machines)
            if each.role is Role.VOLUNTEER and newest.is_serving(each.key)
        )
        return {at: veil for at, veil in places if veil and veil not in self._by_veil}

    def _forget(self) -> None:
        """Once it has doubled, since that goes through every roster that we keep."""
        rosters = self._directory.rosters.values()
        if len(self._by_veil) > 2 * len(self._directory.newest.listing.machines):
            kept = {veil_in(it.topology.place(key)) for it in rosters for key in it.seated}
            self._by_veil = {veil: at for veil, at in self._by_veil.items() if veil in kept}
