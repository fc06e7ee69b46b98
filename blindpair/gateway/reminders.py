"""Saved tickets that gave no output, for members whose links break.

A ticket pays in full unless its members count less, and a member counts only what it has heard of.
A `Run` or a `Forgone` may be lost with its link, so the next link gets a `Forgone`. A member that
has heard of the attempt takes no notice.
"""

from collections import deque
from collections.abc import Iterable

from blindpair.protocol.dispatch import NONCE_LIFE_S, Forgone

_KEPT_S = 3 * NONCE_LIFE_S  # By then no member knows the manifest's nonce.


class Reminders:
    def __init__(self) -> None:
        self._by_member: dict[bytes, deque[Forgone]] = {}  # oldest first
        self._added = deque[tuple[float, bytes]]()

    def add(self, members: Iterable[bytes], forgone: Forgone, now_s: float) -> None:
        for member in members:
            self._by_member.setdefault(member, deque()).append(forgone)
            self._added.append((now_s, member))

    def of(self, member: bytes) -> Iterable[Forgone]:
        return self._by_member.get(member, ())

    def forget(self, now_s: float) -> None:
        while self._added and now_s - self._added[0][0] > _KEPT_S:
            _, member = self._added.popleft()
            self._by_member[member].popleft()
            if not self._by_member[member]:
                del self._by_member[member]
