"""What a registry tells volunteers of each other: addresses, and summonses. There is no I/O."""

import math
from collections.abc import Iterable
from typing import cast

from msgspec import Raw

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from blindpair.protocol.veils import Unveiled, unveiled
from blindpair.registry.attendance import Attendance

MAX_SUMMONERS = 16
_BETWEEN_SUMMONSES_S = 2.0


class Locator:
    """Every volunteer asks for every address. A veil stands for one, so each is worked out once."""

    def __init__(self, attendance: Attendance) -> None:
        self._attendance = attendance
        self._known: dict[int, dict[int, Raw]] = {}  # by epoch and position: an encoded `Unveiled`

    def reply(self, asker: bytes, request: heartbeat.Locate) -> bytes:
        """An encoded `Located`. It is empty, except for a volunteer that the same roster lists."""
        directory = self._attendance.directory
        roster = directory.rosters.get(request.epoch)
        listed = roster.machine(asker) if roster else None
        if not (roster and listed and listed.role is Role.VOLUNTEER) or directory.is_evicted(asker):
            return encode(heartbeat.Located(()))
        if roster.epoch not in self._known:
            self._known = {at: it for at, it in self._known.items() if at in directory.rosters}
        known = self._known.setdefault(roster.epoch, {})
        for at in set(request.positions).difference(known):
            for place in locate(self._attendance, roster, [at]).places:
                known[at] = Raw(encode(place))
        places = tuple(known[at] for at in request.positions if at in known)
        return encode(heartbeat.Located(cast(tuple[Unveiled, ...], places)))


def locate(attendance: Attendance, roster: Roster, positions: Iterable[int]) -> heartbeat.Located:
    """Only the addresses that the roster has veiled."""
    machines = roster.listing.machines
    keys = (machines[at].key for at in positions if at < len(machines))
    return heartbeat.Located(
        tuple(
            unveiled(presence.enrolment.invitation, address)
            for key in keys
            if (presence := attendance.presences.get(key))
            and (address := presence.address_for(roster.topology.place(key)))
        )
    )


def note_summons(attendance: Attendance, host: bytes, dealer: bytes) -> bool:
    """Whether that dealer, whom we hear, is to be told now. `Unavailable` if it is not to count.

    A gateway can have every host summon one dealer. It must not be blamed for too many.
    """
    rosters, now_s = attendance.directory.rosters.values(), attendance.clock_s
    if not any(roster.partner(host) and dealer in roster.dealers for roster in rosters):
        raise Unavailable("no recent roster gives the two those seats")
    presence, since_s = attendance.presences[dealer], now_s - heartbeat.SUMMONS_S
    recent = {key: at_s for key, at_s in presence.summoned_at_s.items() if at_s > since_s}
    if host not in recent and len(recent) >= MAX_SUMMONERS:
        raise Unavailable("that dealer has as many summonses as it can answer")
    if is_due := now_s - recent.get(host, -math.inf) > _BETWEEN_SUMMONSES_S:
        presence.summoned_at_s = recent | {host: now_s}
    return is_due
