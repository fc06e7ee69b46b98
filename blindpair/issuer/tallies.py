"""How much each code has drawn at this issuer in this month, for its cap and for its group's view.

It stays out of the ledger, whose seats would otherwise learn which member draws when. Nor do
issuers share it, so that none can use up a code's cap at the others: each sells only its own part.
journal/decisions/a-groups-own-codes.md has the designs that were turned down.
"""

import asyncio
import contextlib
import time
from pathlib import Path

import msgspec

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.issuer.members import shown_hash
from blindpair.issuer.saving import is_saved
from blindpair.protocol.affairs import DRAWS_STEP, period_s
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.drawing import letters_of
from blindpair.protocol.roster import Roster

_MARK_BYTES = 8


class Tally(msgspec.Struct):
    """Of one group, by the hashes of its codes. It keeps no time but the month."""

    month: str = ""
    drawn: dict[str, int] = {}
    told: dict[str, int] = {}  # as `drawn` stood at the end of some period
    # A repeat of one of these is no new draw. If a draw could displace one, that would date it.
    marks: set[bytes] = set()

    def drawn_by(self, shown: str) -> int:
        return self.drawn.get(shown_hash(shown), 0)

    def has(self, shown: str, draw_id: bytes) -> bool:
        return _mark(shown, draw_id) in self.marks

    def add(self, shown: str, draw_id: bytes, count: int) -> None:
        if not self.has(shown, draw_id):
            self.drawn[shown_hash(shown)] = self.drawn_by(shown) + count
            self.marks.add(_mark(shown, draw_id))

    def view(self) -> dict[str, int]:
        return {code: n - n % DRAWS_STEP for code, n in self.told.items() if n >= DRAWS_STEP}

    def end_period(self) -> None:
        """A change in the view thus stands for many draws, even in a group that seldom has one."""
        if sum(self.drawn.values()) - sum(self.told.values()) >= DRAWS_STEP:
            self.told = dict(self.drawn)


def _mark(shown: str, draw_id: bytes) -> bytes:
    """What is shown of a code is on no disk, so ours cannot match it to the ledger's draws."""
    return digest("counted draw", letters_of(shown).encode(errors="replace"), draw_id)[:_MARK_BYTES]


_decode_tally: Decoder[Tally] = Decoder(Tally)


class Tallies:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._held: dict[str, Tally] = {}
        self._periods: dict[str, float] = {}
        self._unsaved: set[str] = set()
        self._saving = asyncio.Lock()
        self.is_failing = False  # The last save did, so a restart would forget what we sell.

    def of(self, group: str, rules: Rules, now_s: float) -> Tally:
        tally = self._held.get(group) or self._read(group)
        if tally.month < (month := time.strftime("%Y-%m", time.gmtime(now_s))):
            tally = Tally(month)
        if self._periods.setdefault(group, period := now_s // period_s(rules)) != period:
            tally.end_period()
        self._held[group], self._periods[group] = tally, period
        self._unsaved.add(group)
        return tally

    async def save(self) -> None:
        """Each group once, however busy. One that fails is tried again at the next call."""
        async with self._saving:
            failed = set[str]()
            for group in sorted(self._unsaved):
                self._unsaved.discard(group)
                content = encode(self._held[group])
                if not await asyncio.to_thread(is_saved, self._file(group), content):
                    failed.add(group)
            self._unsaved |= failed
            self.is_failing = bool(failed)

    def _file(self, group: str) -> Path:
        return self._folder / group.encode().hex()

    def _read(self, group: str) -> Tally:
        with contextlib.suppress(OSError, PeerFault):
            return _decode_tally(self._file(group).read_bytes())
        return Tally()


def part_of_cap(cap: int, roster: Roster, issuer: bytes) -> int:
    """The parts add up to the cap. They go by the configuration, so that an issuer that drops off
    the roster does not hand the others a part that it has already sold."""
    if not (ours := roster.machine(issuer)):
        return 0
    groups = [group.name for group in roster.config.groups if Role.ISSUER in group.roles]
    peers = sorted(it.key for it in roster.listed(Role.ISSUER) if it.operator == ours.operator)
    if ours.operator not in groups or issuer not in peers:
        return 0
    of_group = (cap + groups.index(ours.operator)) // len(groups)
    return (of_group + peers.index(issuer)) // len(peers)
