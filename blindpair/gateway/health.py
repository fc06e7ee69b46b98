"""Whether a committee can take an attempt: its members' heartbeats, seats and circuit breakers.

All this is one gateway's opinion. It only makes a client step down its own list of committees, and
has no part in suspending anyone.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Protocol

from msgspec.structs import replace

from blindpair.mpc.job import Job
from blindpair.mpc.sizes import Size
from blindpair.protocol.assignment import Committee
from blindpair.protocol.dispatch import (
    ADVERTISE_EVERY_S,
    MAX_MEANS,
    NONCE_LIFE_S,
    AdvertisedCapacity,
)
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.needs import Means, Need, first_need, memory_kb
from blindpair.protocol.roster import Roster

_SILENT_AFTER_S = 3 * ADVERTISE_EVERY_S
_CUT_OFF_AFTER_S = 6 * ADVERTISE_EVERY_S  # by then the roster has removed one that nobody hears
_OVERDUE_AFTER_S = 1.5 * ADVERTISE_EVERY_S
_NEEDS_KEPT = 8
_PROMPT_TOKENS = 120  # Any start is allowed the work of so many output tokens.
_CONTEXT_PER_PROMPT = 8  # Or less, for an imported model's short context and dear tokens.
_LEAST_COMMITTEES = 0.6  # So it takes 12% of the volunteers to drive our clients away.
_SHEDDING_S, _SHEDDING_EVERY_S = 8, 12

# A circuit opens at so many points in a row, and for twice as long at each further failure.
_POINTS_TO_OPEN = 3
_FIRST_OPEN_S = 10.0
_LONGEST_OPEN_S = 300.0
_ONE_CAUSE_S = 5.0  # failures that come closer together count once

QUIT = 1
"""Points for giving work up."""
STALL = _POINTS_TO_OPEN
"""Points for silence, which may be nothing worse than a busy machine."""
BREACH = 6 * _POINTS_TO_OPEN
"""Points for a failed check or a broken message: enough for the longest time."""


class Due(Protocol):
    deadline_s: float

    @property
    def tokens_left(self) -> int: ...


@dataclass(eq=False, slots=True)
class Volunteer:
    """A volunteer on one link. When that drops, we hear no more of the work that came by it."""

    heartbeat: AdvertisedCapacity
    heard_at_s: float
    earlier_nonce: bytes = b""  # a volunteer honours its last two
    renewed_at_s: float = -math.inf
    lapse_s: tuple[float, float] = (-math.inf, -math.inf)  # the ends of its last long silence
    said_full: bool = False  # since its last heartbeat
    means: tuple[Means, ...] = ()
    # By its present means. One admission asks for the same few needs a dozen times.
    reckoned: dict[tuple[bytes, Job, bool], Need | None] = field(default_factory=dict)
    # What our attempts need that have a seat here, each under a name of its own.
    hosting: dict[bytes, Need] = field(default_factory=dict)
    dealing: dict[bytes, Need] = field(default_factory=dict)
    due: dict[bytes, Due] = field(default_factory=dict)  # the attempts among `hosting`
    # Retries that found no room here, by holder.
    awaited: dict[bytes, Need] = field(default_factory=dict)
    # The hosts that it forwards to, each with the name of its seat. A stream ends with that seat.
    streams: list[tuple["Volunteer", bytes]] = field(default_factory=list)

    def can_forward(self, further: int) -> bool:
        self.streams = [(host, name) for host, name in self.streams if name in host.hosting]
        most = self.heartbeat.forwarding
        # A committee whose hosts share it would otherwise never fit a forwarder of one stream.
        return most is None or not self.streams or len(set(self.streams)) + further <= most

    def seated(self, seat: Seat) -> dict[bytes, Need]:
        return self.hosting if seat.is_host else self.dealing

    def need(self, model: bytes, job: Job, seat: Seat) -> Need | None:
        """`None` if it could never run that job. One that names no means claims no limit."""
        if not self.means:
            return Need(job.answer_length)
        if (name := (model, job, seat.is_host)) not in self.reckoned:
            if len(self.reckoned) == _NEEDS_KEPT:
                del self.reckoned[next(iter(self.reckoned))]
            of_model = (each for each in self.means if each.model == model)
            self.reckoned[name] = first_need(of_model, job, is_host=seat.is_host)
        return self.reckoned[name]

    def has_memory(self, *further: Need) -> bool:
        needs = (*further, *self.hosting.values(), *self.dealing.values())
        return memory_kb(needs) <= self.heartbeat.memory_kb

    def has_memory_to_spare(self, newcomer: Need) -> bool:
        """There are spare seats for retries, but one long job can need all the memory."""
        return self.has_memory(newcomer, *self.awaited.values())

    def line_s(self, further: Need) -> float:
        """Until its line has carried all of its jobs, however it is shared among them."""
        needs = (further, *self.hosting.values(), *self.dealing.values())
        up_s, down_s = self.heartbeat.owed_s
        return max(
            up_s + sum(it.upload_s for it in needs), down_s + sum(it.download_s for it in needs)
        )

    def has_room(self, seat: Seat) -> bool:
        if not seat.is_host:
            return len(self.dealing) < self.heartbeat.dealing
        most_tokens = self.heartbeat.tokens
        tokens = sum(each.length for each in self.hosting.values())
        has_tokens = most_tokens is None or tokens < most_tokens
        return has_tokens and len(self.hosting) < self.heartbeat.hosting

    def has_spare_room(self, seat: Seat) -> bool:
        if seat.is_host:
            return len(self.hosting) < self.heartbeat.hosting + self.heartbeat.spare[0]
        return len(self.dealing) < self.heartbeat.dealing + self.heartbeat.spare[1]

    def token_s(self, hosted: float) -> float:
        """What it promises for a token, while it hosts so many of our attempts."""
        fixed_us, each_us = self.heartbeat.token_us
        return (fixed_us + hosted * each_us) / 1e6

    def prompt_s(self, hosted: int) -> float:
        """Likewise for a prompt, which takes few round trips but much computing."""
        context = self.means[0].sizes[-1].positions if self.means else math.inf
        return (
            min(_PROMPT_TOKENS, context / _CONTEXT_PER_PROMPT)
            * hosted
            * self.heartbeat.token_us[1]
            / 1e6
        )

    def takes_work(self, now_s: float) -> bool:
        is_heard = now_s - self.heard_at_s < _SILENT_AFTER_S
        return is_heard and not (self.heartbeat.is_leaving or self.said_full)

    def fell_silent(self, at_s: float, within_s: float) -> bool:
        """Whether its advert was overdue at that past moment, and had not been for longer."""
        since_s, until_s = self.lapse_s if self.heard_at_s > at_s else (self.heard_at_s, math.inf)
        return at_s < until_s and 0 <= at_s - since_s - _OVERDUE_AFTER_S < within_s

    def honours(self, nonce: bytes) -> bool:
        return nonce in (self.heartbeat.nonce, self.earlier_nonce)


def take_seats(members: Sequence[Volunteer], name: bytes, job: Job, model: bytes | None) -> None:
    """With no `model`, it is the one in force."""
    for member, seat in zip(members, Seat, strict=True):
        if model:
            need = member.need(model, job, seat)
        else:
            need = first_need(member.means, job, is_host=seat.is_host)
        member.seated(seat)[name] = need or Need(job.answer_length)


def prompt_s(members: Sequence[Volunteer]) -> float:
    return max(host.prompt_s(len(host.hosting) + 1) for host in members[:2])


Hosts = tuple[bytes, bytes]
Pair = tuple[Volunteer, Volunteer]
# A circuit is of one, two or all members; or of one's declines in an epoch, or of its doubts.
_Name = frozenset[bytes] | tuple[bytes, int | str]
_DOUBTS = "doubts"


@dataclass(slots=True)
class _Circuit:
    points: int
    failed_at_s: float

    def is_open(self, now_s: float) -> bool:
        doublings = self.points // _POINTS_TO_OPEN - 1
        return doublings >= 0 and now_s - self.failed_at_s < _FIRST_OPEN_S * 2**doublings


class Health:
    def __init__(self) -> None:
        self.volunteers: dict[bytes, Volunteer] = {}
        self.last_heard_at_s = -math.inf  # from any of them
        self._circuits: dict[_Name, _Circuit] = {}
        self._heard_at_s: dict[bytes, float] = {}  # of late, whether its link is still up or not

    def hear(self, key: bytes, heartbeat: AdvertisedCapacity, now_s: float) -> None:
        if not (volunteer := self.volunteers.get(key)):
            volunteer = self.volunteers[key] = Volunteer(heartbeat, now_s)
        if heartbeat.means is not None:
            volunteer.means = tuple(replace(it, sizes=_shared(it.sizes)) for it in heartbeat.means)
            volunteer.reckoned.clear()
        if heartbeat.nonce != volunteer.heartbeat.nonce:
            # An attempt carries the nonce that was current when its client polled. A member who
            # changed it often could read that moment off, more finely than a batch.
            if now_s < volunteer.renewed_at_s + NONCE_LIFE_S / 2:
                return
            volunteer.earlier_nonce = volunteer.heartbeat.nonce
            volunteer.renewed_at_s = now_s
        if now_s - volunteer.heard_at_s > _OVERDUE_AFTER_S:
            volunteer.lapse_s = volunteer.heard_at_s, now_s
        volunteer.heartbeat = heartbeat
        volunteer.heard_at_s = self._heard_at_s[key] = self.last_heard_at_s = now_s
        volunteer.said_full = False

    def members(self, committee: Committee, now_s: float, epoch: int) -> list[Volunteer] | None:
        """By `Seat`, if all four take work. Whether they have room is another matter."""
        known = map(self.volunteers.get, committee.members)
        members = [each for each in known if each and each.takes_work(now_s)]
        circuits = map(self._circuits.get, _circuit_names(committee, epoch))
        if len(members) < len(Seat) or any(each and each.is_open(now_s) for each in circuits):
            return None
        return members

    def note_failure(self, suspects: Sequence[bytes], points: int, now_s: float) -> None:
        """Several suspects lose only their work together, so one cannot shut the other out."""
        self._add_points(frozenset(suspects), points, now_s)

    def note_decline(self, member: bytes, epoch: int, now_s: float) -> None:
        """It would decline the next too. But it may lack only that epoch's roster or model."""
        self._add_points((member, epoch), _POINTS_TO_OPEN, now_s)

    def note_doubt(self, member: bytes, now_s: float) -> None:
        """It gave work up for a reason that a client can bring about, as with an unsound envelope.

        So the rest never doubles, and what led to one is forgotten once that is over.
        """
        name = (member, _DOUBTS)
        if (circuit := self._circuits.get(name)) and circuit.points >= _POINTS_TO_OPEN:
            if circuit.is_open(now_s):
                return
            del self._circuits[name]
        self._add_points(name, QUIT, now_s)

    def _add_points(self, name: _Name, points: int, now_s: float) -> None:
        circuit = self._circuits.setdefault(name, _Circuit(points, now_s))
        if circuit.points >= _POINTS_TO_OPEN:
            points = max(points, _POINTS_TO_OPEN)
        is_another_cause = now_s - circuit.failed_at_s >= _ONE_CAUSE_S
        total = circuit.points + points if is_another_cause else max(circuit.points, points)
        if total != circuit.points or is_another_cause:
            circuit.points = min(total, BREACH)
            circuit.failed_at_s = now_s

    def note_success(self, committee: Committee, epoch: int, now_s: float) -> None:
        """An open circuit stays open, or a cheater could clear its name with one good answer."""
        for name in _circuit_names(committee, epoch):
            if name in self._circuits and not self._circuits[name].is_open(now_s):
                del self._circuits[name]

    def forget(self, now_s: float) -> None:
        circuits = self._circuits.items()
        oldest_s = now_s - _LONGEST_OPEN_S
        self._circuits = {name: each for name, each in circuits if each.failed_at_s > oldest_s}
        heard = self._heard_at_s.items()
        self._heard_at_s = {key: at_s for key, at_s in heard if now_s - at_s < _CUT_OFF_AFTER_S}

    def is_cut_off(self, now_s: float) -> bool:
        return now_s - self.last_heard_at_s >= _CUT_OFF_AFTER_S

    def is_partly_cut_off(self, roster: Roster) -> bool:
        """Whether many of the committees that clients draw have a member whom we do not hear."""
        pairs, heard = roster.working_pairs(), self._heard_at_s.keys()
        dealers = set(filter(roster.is_serving, roster.dealers))
        if not (pairs and dealers) or len(dealers.union(*pairs) - heard) < 2:
            return False  # A question's next committee avoids the members of its last.
        of_pairs = sum(heard >= set(pair) for pair in pairs) / len(pairs)
        return of_pairs * (len(heard & dealers) / len(dealers)) ** 2 < _LEAST_COMMITTEES

    def pairs(self, listed: Iterable[Hosts]) -> list[Pair]:
        """Those of the listed pairs whose hosts are both linked to us."""
        known = self.volunteers
        return [(known[a], known[b]) for a, b in listed if a in known and b in known]


@lru_cache(maxsize=2 * MAX_MEANS)
def _shared(sizes: tuple[Size, ...]) -> tuple[Size, ...]:
    """Thousands of volunteers send the same few tables."""
    return sizes


def is_time_to_shed(unix_s: int) -> bool:
    """A gateway that is partly cut off says that it cannot serve, long enough for clients to move.

    In between it can be moved to, since it may be the best that is left. All keep the same times,
    or clients would go back and forth between two such gateways.
    """
    return unix_s % _SHEDDING_EVERY_S < _SHEDDING_S


def count_heard(pairs: Iterable[Pair], now_s: float) -> int:
    """A link that is cut, and not closed, takes half a minute to drop."""
    return sum(now_s - min(a.heard_at_s, b.heard_at_s) < _CUT_OFF_AFTER_S for a, b in pairs)


def _circuit_names(committee: Committee, epoch: int) -> list[_Name]:
    return [
        frozenset(committee.members),
        *map(frozenset, committee.couples),
        *(frozenset([key]) for key in committee.members),
        *((key, epoch) for key in committee.members),
        *((key, _DOUBTS) for key in committee.members),
    ]
