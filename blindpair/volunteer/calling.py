"""Makes a channel's link, by whichever route the roster gives its two ends (`protocol/routes.py`).

Whatever the route, a link between a dealer and its host is under the slot scheduler at both ends,
from its first packet on.
"""

import socket
from collections.abc import Awaitable

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.net.links import HANDSHAKE_TIMEOUT_S, Link, split_address
from blindpair.net.member import Member
from blindpair.net.slots import SlotScheduler
from blindpair.protocol.committee_messages import Hello
from blindpair.protocol.roster import Roster
from blindpair.protocol.routes import Route, hole_address
from blindpair.volunteer.channels import PARTNERS, Channel, Peer
from blindpair.volunteer.forwarding import call_through
from blindpair.volunteer.whereabouts import Whereabouts

# TCP retransmits about 7 s and 14 s into a cut. Giving up between the two would only lose the work
# that goes on meanwhile, with no chance to learn that the cut has healed.
_GATEWAY_CUT_OFF_S = 15.0
_CALLERS = (Peer.HOST_A, Peer.DEALER)  # who dial us, if they can
_MET = b"met:"  # before a `Hello` that no listener may take for a call


def channel_of(hello: Hello, key: bytes) -> Channel:
    if hello.is_calling_back:
        return Channel(Peer.HOST_B if hello.is_partner else Peer.FED_HOST, key)
    return Channel(Peer.HOST_A if hello.is_partner else Peer.DEALER, key)


def holes_for(channel: Channel, own_key: bytes) -> tuple[int, int]:
    """Ours and the peer's. Each of two machines' four channels has its own two."""
    if channel.peer in PARTNERS:
        hole = int((own_key < channel.key) == (channel.peer is Peer.HOST_A))
        return hole, hole
    return (0, 1) if channel.peer is Peer.FED_HOST else (1, 0)


class Caller:
    def __init__(self, member: Member, whereabouts: Whereabouts, slots: SlotScheduler) -> None:
        self._member, self._key = member, member.signer.public
        self._whereabouts, self._slots = whereabouts, slots
        self._look_up = whereabouts.addresses.look_up

    def must_dial(self, channel: Channel) -> bool:
        """Otherwise we wait to be dialled."""
        if self._member.follower.is_replaced:  # or each copy would take the other's links
            return False
        return channel.peer is Peer.GATEWAY or bool(channel.via or self._roster_to_dial(channel))

    async def dial(self, channel: Channel) -> Link:
        """Raises `BlindpairError`."""
        links, identify = self._member.links, self._member.follower.identify
        if channel.peer is Peer.GATEWAY:
            link = await links.dial((await identify(channel.key)).address, channel.key)
            link.break_if_unacknowledged(_GATEWAY_CUT_OFF_S)
            return link
        beyond = channel.key if channel.via else None
        hello = Hello(channel.peer in PARTNERS, channel.peer in _CALLERS, beyond)
        if channel.via:
            address = await self._look_up((await identify(channel.via)).address)
            calling = call_through(links, address, channel.via, hello, self._slots)
            return await self._meet(calling, channel.key, hello)
        if not (roster := self._roster_to_dial(channel)):
            raise Unavailable("no recent roster has us dial the peer")
        address = await self._look_up(roster.topology.place(channel.key))
        if roster[channel.key].address:
            link = await links.dial(address, channel.key, slots=self._slots_for(hello))
            return await _greet(link, hello)
        return await self._punch(channel, address, hello)

    async def _punch(self, channel: Channel, outside: str, hello: Hello) -> Link:
        ours, theirs = holes_for(channel, self._key)
        if not (hole := self._whereabouts.holes.get(ours)):
            raise Unavailable("the roster lists the holes that we had before a restart")
        meeting = hole.meet(split_address(hole_address(outside, theirs)), self._slots_for(hello))
        try:
            link = await self._meet(meeting, channel.key, hello)
        except Unavailable:
            self._whereabouts.note_punch(channel.key, has_worked=False)
            raise
        self._whereabouts.note_punch(channel.key, has_worked=True)
        return link

    async def _meet(self, connecting: Awaitable[socket.socket], key: bytes, hello: Hello) -> Link:
        """Both ends have dialled. TLS's client says for which channel, and the other checks it.

        The keys alone do not tell: two machines may deal for each other. Whoever carries both links
        could then join host to host, and each would accuse the other of dealing nonsense.
        """
        link = await self._member.links.meet(connecting, key, self._slots_for(hello))
        theirs = Hello(hello.is_partner, not hello.is_calling_back, hello.beyond and self._key)
        expected = _MET + encode(theirs)
        try:
            if self._key < key:
                link.post(_MET + encode(hello))
            elif await link.receive(HANDSHAKE_TIMEOUT_S, len(expected)) != expected:
                raise Unavailable("the peer takes this link for another")
        except BaseException:
            link.close()
            raise
        return link

    def _slots_for(self, hello: Hello) -> SlotScheduler | None:
        return None if hello.is_partner else self._slots

    def _roster_to_dial(self, channel: Channel) -> Roster | None:
        """None if the peer dials."""
        is_called = channel.peer in _CALLERS
        ends = (channel.key, self._key) if is_called else (self._key, channel.key)
        route, roster = self._member.follower.directory.direct_route(*ends)
        return None if route is (Route.DIAL if is_called else Route.DIAL_BACK) else roster


async def _greet(link: Link, hello: Hello) -> Link:
    """A host that calls its dealer back waits for an empty frame, which says that the dealer wants
    the link too. Otherwise it would wait for a dealer without an envelope as for a slow one."""
    try:
        link.post(encode(hello))
        if hello.is_calling_back:
            await link.receive(HANDSHAKE_TIMEOUT_S, max_bytes=0)
    except BaseException:
        link.close()
        raise
    return link
