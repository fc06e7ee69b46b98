"""A volunteer's part in being found: it punches when asked to, and opens its router if it may.

The registries decide what comes of that (`registry/probing.py`), so no one peer sets our class.
"""

import asyncio
import contextlib
import ipaddress
import time
from collections import Counter

from blindpair.base.errors import BlindpairError
from blindpair.base.hashing import digest
from blindpair.net.holes import Hole
from blindpair.net.links import HANDSHAKE_TIMEOUT_S, Link, split_address
from blindpair.net.member import Member
from blindpair.protocol import heartbeat
from blindpair.protocol.log import witnesses
from blindpair.protocol.routes import Reach
from blindpair.volunteer.addresses import AddressBook
from blindpair.volunteer.port_mapping import PortMapper, is_behind_router

_ANCHOR_EVERY_S = 2 * heartbeat.KEEPALIVE_S
_BETWEEN_PUNCHES_S = 0.5  # or a registry could keep us shaking hands
# Our router may pass the registries' probes and yet fail with peers. Only partners count, since
# nobody chooses them, whereas a gateway could have us wait for any number of dealers.
PARTNERS_TO_GIVE_UP = 3
_GIVEN_UP_S = 3600.0
_BETWEEN_DOUBTS_S = 30.0


class Whereabouts:
    def __init__(self, member: Member, listen: str, *, open_router: bool) -> None:
        self._member, self.addresses = member, AddressBook(member.follower)
        member.follower.errands.append(self.addresses.keep_asking)
        self.own_port = own_port = split_address(listen)[1] if listen else 0
        self._mapper = (
            PortMapper(own_port, self._ask_for_probes) if listen and open_router else None
        )
        self.holes: dict[int, Hole] = {}  # none, unless a registry has failed to dial us
        self._found: dict[bytes, Reach] = {}  # by registry
        self._kept_out: set[bytes] = set()  # the registries that say a router keeps them out
        self._asked: asyncio.Queue[tuple[Link, int]] = asyncio.Queue()
        self._punching: set[tuple[bytes, int]] = set()  # which bounds that queue
        self._anchors: dict[int, Link] = {}  # by hole
        self._anchors_lost: Counter[bytes] = Counter()  # by registry
        self._unmet: set[bytes] = set()  # partners, since the last punch that worked
        self._given_up_until_s = self._trusted_until_s = 0.0
        self._has_router = False  # by any registry's word
        # Its owner may have had the router pass the enrolled port on, without telling us more.
        enrolled = member.enrolment.machine.address
        port = split_address(enrolled)[1] if listen and enrolled else own_port
        self._listening = member.follower.listening = heartbeat.Listening(port)

    @property
    def reach(self) -> Reach | None:
        """The best that a majority of registries have found, once so many have tried."""
        config, ranks = self._member.config, list(Reach)
        found = [self._found[each.key] for each in config.registries if each.key in self._found]
        found.sort(key=ranks.index)
        return found[config.majority - 1] if len(found) >= config.majority else None

    def hear(self, session: Link, prompt: heartbeat.CallFrom | heartbeat.Found) -> None:
        if isinstance(prompt, heartbeat.Found):
            self._found[session.peer] = prompt.reach
            self._consider_mapping(session, prompt)
        elif (session.peer, prompt.hole) not in self._punching and not self._has_given_up():
            self._punching.add((session.peer, prompt.hole))
            self._asked.put_nowait((session, prompt.hole))

    def note_punch(self, peer: bytes, *, has_worked: bool) -> None:
        """Once we give up, the registries' probes fail, and they list us as closed."""
        roster, key = self._member.follower.directory.newest, self._member.signer.public
        if has_worked:
            self._unmet.clear()
        elif roster.partner(key) == peer and all(map(roster.is_serving, (key, peer))):
            self._unmet.add(peer)
        if len(self._unmet) >= PARTNERS_TO_GIVE_UP:
            self._unmet.clear()
            self._given_up_until_s = time.monotonic() + _GIVEN_UP_S
            self._ask_for_probes(self._listening.port)

    def doubt_router(self) -> None:
        """A fellow member's link has not come. A router forgets a port without a word, and the
        links that are open stay up. So we ask it again, and the registries see what came of it."""
        now_s = time.monotonic()
        if self._has_router and self.reach is Reach.OPEN and now_s >= self._trusted_until_s:
            self._trusted_until_s = now_s + _BETWEEN_DOUBTS_S
            if not (self._mapper and self._mapper.renew()):  # which asks for them once it is done
                self._ask_for_probes(self._listening.port)

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                if self._mapper:
                    tasks.create_task(self._mapper.run())
                while True:
                    tasks.create_task(self._answer(*await self._asked.get()))
        finally:
            while self.holes:
                self.holes.popitem()[1].close()

    def _consider_mapping(self, session: Link, found: heartbeat.Found) -> None:
        """No one registry's word makes us search the network around us, or open its router."""
        own, _ = session.near_end
        self._kept_out.discard(session.peer)
        if not is_behind_router(own, found.host):
            return
        self._has_router = True
        if self._mapper and found.reach is not Reach.OPEN:
            self._kept_out.add(session.peer)
            if len(self._kept_out) >= witnesses(self._member.config):
                self._mapper.want(own)

    def _has_given_up(self) -> bool:
        return time.monotonic() < self._given_up_until_s

    def _ask_for_probes(self, port: int) -> None:
        self._listening = heartbeat.Listening(port, self._listening.changes + 1)
        self._member.follower.listening = self._listening

    async def _answer(self, session: Link, hole: int) -> None:
        with contextlib.ExitStack() as stack:
            link = None
            with contextlib.suppress(BlindpairError, OSError):
                link = stack.enter_context(await self._punch(session, hole))
            await asyncio.sleep(_BETWEEN_PUNCHES_S)
            self._punching.remove((session.peer, hole))
            if link:
                await self._anchor(link, hole)

    async def _punch(self, session: Link, number: int) -> Link:
        """The registry names only a port, so it can aim us at nobody but itself."""
        if number not in self.holes:
            own, _ = session.near_end  # a laptop's may change, so a hole is on all of them
            self.holes[number] = Hole(own if ipaddress.ip_address(own).is_loopback else "")
        links, hole = self._member.links, self.holes[number]
        with await links.call_over(hole.dial(session.far_end), session.peer) as call:
            at = await call.call(heartbeat.Punch(), heartbeat.decode_punch_at, HANDSHAKE_TIMEOUT_S)
            return await links.meet(hole.meet((session.far_end[0], at.port)), session.peer)

    async def _anchor(self, link: Link, hole: int) -> None:
        """A router forgets a port that no connection uses. So one registry's link is kept."""
        if held := self._anchors.get(hole):
            if self._rank(held.peer) < self._rank(link.peer):
                return
            held.close()
        self._anchors[hole] = link
        with contextlib.suppress(BlindpairError):
            while True:
                link.post(b"")
                await link.receive(heartbeat.LINK_SILENCE_S, max_bytes=0)
                await asyncio.sleep(_ANCHOR_EVERY_S)
        if self._anchors.get(hole) is link:  # Our router may have given that port up.
            del self._anchors[hole]
            self._anchors_lost[link.peer] += 1
            self._ask_for_probes(self._listening.port)

    def _rank(self, registry: bytes) -> tuple[int, bytes]:
        """Each machine has an order of its own, which spreads the anchors evenly."""
        return self._anchors_lost[registry], digest("anchor", self._member.signer.public, registry)
