"""The changes to etcd's members by which a replica joins: as a learner, and then as a voter.

Our old self keeps its vote while we copy, so a join that dies then has changed nothing. One that
dies between the last two steps leaves etcd a voter short, until we are back. A reply needs a
majority of the seats even so (`witness.py`).
"""

from collections.abc import Sequence
from typing import Any

from aetcd import rpc

from blindpair.ledger.connection import Replica, call_once
from blindpair.ledger.replica.recovery import Reports, Step
from blindpair.ledger.replica.settings import Addresses

_NO_SEAT = -1


class Seating:
    """Every call goes to the `sponsor`, which has just committed."""

    def __init__(self, sponsor: Replica, seats: Sequence[Addresses], me: int) -> None:
        self._cluster, self._seats, self._me = sponsor.cluster, seats, me

    async def voters(self) -> set[int]:
        return {each.ID for each in await self._members() if not each.isLearner}

    async def is_our_turn(self, reports: Reports) -> bool:
        """etcd allows one learner. We take the place of one whose join has died."""
        joining = {seat for seat, each in reports.items() if each.started is Step.JOIN}
        learners = {self._seat_of(each) for each in await self._members() if each.isLearner}
        return learners.isdisjoint(joining - {self._me})

    async def add_learner(self, reports: Reports, last_port: int) -> tuple[int, int, list[str]]:
        """Returns its id, which of our addresses it has, and every member's address."""
        ours = self._seats[self._me].peer_urls()
        for member in await self._members():
            report = reports.get(seat := self._seat_of(member))
            if not member.isLearner:
                last_port = ours.index(member.peerURLs[0]) if seat == self._me else last_port
            elif seat == self._me or not report or report.started is not Step.JOIN:
                await self._remove(member)
        request = rpc.MemberAddRequest(peerURLs=[ours[1 - last_port]], isLearner=True)
        added = await call_once(self._cluster.MemberAdd, request)
        return added.member.ID, 1 - last_port, [each.peerURLs[0] for each in added.members]

    async def take_seat(self, learner: int) -> None:
        """From our old self, or from one whom an amendment has replaced. It may be repeated."""
        voters = [each for each in await self._members() if not each.isLearner]
        if learner in (each.ID for each in voters):
            return
        former = [each for each in voters if self._seat_of(each) == self._me]
        if not former and len(voters) >= len(self._seats):
            former = [each for each in voters if self._seat_of(each) == _NO_SEAT]
        if former:
            await self._remove(former[0])
        await self._promote(learner)

    async def _promote(self, learner: int) -> None:
        await call_once(self._cluster.MemberPromote, rpc.MemberPromoteRequest(ID=learner))

    async def _members(self) -> Sequence[Any]:
        return list((await call_once(self._cluster.MemberList, rpc.MemberListRequest())).members)

    async def _remove(self, member: Any) -> None:
        await call_once(self._cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member.ID))

    def _seat_of(self, member: Any) -> int:
        places = enumerate(self._seats)
        return next((at for at, each in places if member.peerURLs[0] in each.peer_urls()), _NO_SEAT)
