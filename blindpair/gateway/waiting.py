"""Retries that found no room, and the memory that newcomers must leave them.

Anyone with a token may ask as a retry, and we cannot tell if its last attempt ran elsewhere. So a
token is waited for only at three committees at a time, and only so long in all.
"""

from collections import OrderedDict
from collections.abc import Sequence

from blindpair.gateway.health import Volunteer
from blindpair.protocol.assignment import MAX_COMMITTEES, MEMBERS
from blindpair.protocol.needs import Need

MAX_HOLDERS = 100_000  # whose waiting is remembered
IN_ALL_S = 180.0
_SILENT_S = 8.0  # With every other poll, a question takes six to go round its committees.


class Waiting:
    def __init__(self) -> None:
        self._asked_at_s: dict[bytes, dict[Volunteer, float]] = {}  # by holder
        self._waited_s = OrderedDict[bytes, float]()

    def note(
        self, holder: bytes, members: Sequence[Volunteer], needs: Sequence[Need], now_s: float
    ) -> None:
        """There are no `needs` if a member could never run the job."""
        asked_at_s = self._asked_at_s.get(holder, {}) | dict.fromkeys(members, now_s)
        has_time = self._waited_s.get(holder, 0.0) < IN_ALL_S
        if needs and has_time and len(asked_at_s) <= MAX_COMMITTEES * MEMBERS:
            self._asked_at_s[holder] = asked_at_s
            for member, need in zip(members, needs, strict=True):
                member.awaited[holder] = need

    def end(self, holder: bytes) -> None:
        for member in self._asked_at_s.pop(holder, ()):
            del member.awaited[holder]

    def tick(self, now_s: float, batch_s: float) -> None:
        for holder, asked_at_s in list(self._asked_at_s.items()):
            self._waited_s[holder] = self._waited_s.pop(holder, 0.0) + batch_s
            for member in [it for it, at_s in asked_at_s.items() if now_s - at_s >= _SILENT_S]:
                del asked_at_s[member], member.awaited[holder]
            if not asked_at_s:
                self.end(holder)
        while len(self._waited_s) > MAX_HOLDERS:
            self._waited_s.popitem(last=False)
