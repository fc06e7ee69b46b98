"""Attempts that began elsewhere, or before we restarted, and whose askers have come to us.

An asker's *claim* proves nothing: any holder of a token can make one up. So until both hosts have
shown the ledger's receipt for it, it holds no seat and nobody is blamed for it. Nothing here goes
to the ledger.

A member that also watched clients' links could tell, by the time of a claim, whose poll had brought
it. So claims are *held*, and leave in crowds, on batch boundaries.
"""

import math
from collections import OrderedDict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from random import Random

from blindpair.gateway.attempt import Attempt, Claimed
from blindpair.gateway.messages import Delivery
from blindpair.protocol.dispatch import Adopt, Adopted, Ended

MOST_OPEN = 20_000
MOST_HOLDERS = 100_000  # whose claims are remembered
CLAIMS_PER_TOKEN = 8  # while they are
REMEMBERED_S = 120.0
# A host that lives answers at once, and soon says so if another member has died. So this is only
# for links that are still coming up, and for liars.
_BATCHES_WAITED = 3
# Between two crowds. Those whose polls went unanswered come late, and would have little company.
_BATCHES_APART = 2


@dataclass(repr=False)
class Adoption:
    attempt: Claimed
    adopt: Adopt
    asked: list[bytes] = field(default_factory=list)
    batches_left: int = _BATCHES_WAITED
    is_held: bool = True

    def is_answered_by(self, member: bytes, report: Adopted | Delivery | Ended) -> bool:
        """What a member says before its answer was meant for whoever had the attempt before."""
        if member not in self.asked:
            return False
        is_awaited = self.attempt.awaits(self.attempt.seats[member])
        if isinstance(report, Adopted):
            return is_awaited and report.name == self.adopt.name
        return not is_awaited


@dataclass(repr=False)
class _Past:
    since_s: float
    claims: int = 0
    failed: tuple[bytes, int] | None = None  # a manifest and a turn
    offers_from_s: float = 0.0


class Adoptions:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._open: dict[bytes, Adoption] = {}  # by holder
        self._by_manifest: dict[bytes, Adoption] = {}
        self._past = OrderedDict[bytes, _Past]()  # by holder, oldest first
        self._gathering_since_s = math.inf  # when the first of those that are held came
        self._batches_since_crowd = _BATCHES_APART

    def __len__(self) -> int:
        return len(self._open)

    def of_holder(self, holder: bytes) -> Adoption | None:
        return self._open.get(holder)

    def of_manifest(self, manifest: bytes) -> Adoption | None:
        return self._by_manifest.get(manifest)

    def may_open(self, holder: bytes, manifest: bytes, turn: int) -> bool:
        past = self._past.get(holder) or _Past(0.0)
        is_new = past.failed != (manifest, turn) and past.claims < CLAIMS_PER_TOKEN
        return is_new and holder not in self._open and len(self._open) < MOST_OPEN

    def open(self, attempt: Claimed, signature: bytes, now_s: float) -> None:
        name = self._random.getrandbits(32)  # A count would show members who had come first.
        adopt = Adopt(attempt.manifest, attempt.holder, attempt.turn, signature, name)
        self._open[attempt.holder] = self._by_manifest[attempt.manifest] = Adoption(attempt, adopt)
        self._gathering_since_s = min(self._gathering_since_s, now_s)
        self._past.setdefault(attempt.holder, _Past(now_s)).claims += 1

    def holds_up(self, holder: bytes, now_s: float) -> bool:
        """Whether that holder's retry must wait, since it may prove needless."""
        past = self._past.get(holder)
        return holder in self._open or bool(past and now_s < past.offers_from_s)

    def close(self, attempt: Attempt) -> None:
        del self._open[attempt.holder], self._by_manifest[attempt.manifest]

    def fail(self, attempt: Attempt, offers_from_s: float) -> None:
        self.close(attempt)
        if past := self._past.get(attempt.holder):
            past.failed, past.offers_from_s = (attempt.manifest, attempt.turn), offers_from_s

    def release(self, all_polled_since_s: float) -> None:
        """On every boundary. Those that are held leave once every client has polled since the
        first of them came. So one death's askers are not parted by when in the second they poll."""
        self._batches_since_crowd += 1
        is_due = self._batches_since_crowd >= _BATCHES_APART
        if is_due and self._gathering_since_s <= all_polled_since_s:
            self._gathering_since_s, self._batches_since_crowd = math.inf, 0
            for each in self._open.values():
                each.is_held = False

    def overdue(self, now_s: float, *, is_deaf: bool) -> list[Adoption]:
        """On every boundary. While we hear nobody, no retry could start either."""
        while self._past and (
            len(self._past) > MOST_HOLDERS
            or next(iter(self._past.values())).since_s < now_s - REMEMBERED_S
        ):
            self._past.popitem(last=False)
        for each in self._open.values():
            is_paused = is_deaf or each.is_held
            each.batches_left = _BATCHES_WAITED if is_paused else each.batches_left - 1
        waiting = self._open.values()
        return [it for it in waiting if it.batches_left < 0 or now_s > it.attempt.deadline_s]

    def asks(self, linked: Container[bytes]) -> Iterator[tuple[bytes, Adopt]]:
        """On every boundary. Each member is asked once, as soon as it is linked."""
        for each in self._open.values():
            for key in () if each.is_held else each.attempt.seats:
                if key in linked and key not in each.asked:
                    each.asked.append(key)
                    yield key, each.adopt
