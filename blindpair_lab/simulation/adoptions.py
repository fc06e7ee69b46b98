"""What adoption promises, which is checked in every schedule, and schedules that try it harder."""

import dataclasses
from collections.abc import Iterator
from itertools import pairwise
from random import Random
from typing import Any

from msgspec.structs import replace

from blindpair.client.request import Request
from blindpair.volunteer.channels import Channel
from blindpair.volunteer.custody import Custody
from blindpair_lab.cheating.kidnappers import Kidnappers, desert
from blindpair_lab.local.taps import after
from blindpair_lab.simulation.chances import Played
from blindpair_lab.simulation.schedule import USUAL_TOKENS, Harm, Schedule, ScheduledFault
from blindpair_lab.trial.history import History, Record
from blindpair_lab.trial.violations import Kind, Violation
from blindpair_lab.workloads.workload import Ask

_OUTAGES = (Harm.KILL, Harm.RESTART, Harm.POWER_CUT, Harm.PAUSE, Harm.CUT)
_CUT_FROM = ("", "relay", "relay", "volunteer", "ledger")


class Handovers:
    """It watches clients and members from inside."""

    def __init__(self) -> None:
        self._visits: dict[bytes, list[bytes]] = {}  # by holder: the gateways that it has polled
        self._reached: dict[tuple[Custody, bytes], int] = {}  # by member and manifest: among those
        self._stolen: list[bytes] = []
        self.adopted: set[bytes] = set()
        after(Request, "_move_to", self._moved)
        after(Custody, "_move", self._handed_over)

    def violations(
        self, schedule: Schedule, history: History, played: list[Played]
    ) -> Iterator[Violation]:
        for manifest in self._stolen:
            subject = f"attempt {manifest.hex()[:8]}"
            yield Violation(Kind.STOLEN_ATTEMPT, subject, "went to a gateway without its asker")
        are_outages = all(it.role == "gateway" and it.harm in _OUTAGES for _, it, _ in played)
        if played and are_outages and not schedule.has_deserters:
            for record, ask in zip(history.records, history.asks, strict=True):
                if ask.max_tokens <= USUAL_TOKENS and not ask.replay_early:
                    yield from _restarts(record, {it.manifest for it in history.counts[record.ask]})

    def _moved(self, request: Request, gateway: bytes, _: None) -> None:
        self._visits.setdefault(request.book.holder.public, []).append(gateway)

    def _handed_over(self, member: Custody, ward: Any, gateway: Channel, *_: object) -> None:
        """Only to a gateway that the asker has come to, and no earlier than to the last."""
        name, visits = (member, ward.request.id), self._visits[ward.request.manifest.holder]
        self.adopted.add(ward.request.id)
        if gateway.key in visits[(reached := self._reached.get(name, 0)) :]:
            self._reached[name] = visits.index(gateway.key, reached)
        else:
            self._stolen.append(ward.request.id)


def _restarts(record: Record, saved: set[str]) -> Iterator[Violation]:
    """Once an attempt has given output, its members have the receipt, and need no gateway."""
    for lost, retry in pairwise(it for it in record.attempts if it.manifest in saved):
        if retry.start > lost.start:
            said = f"took ticket {retry.number} at {retry.at:.1f} s, though only gateways failed"
            yield Violation(Kind.NEEDLESS_RESTART, f"ask {record.ask}", said)


def with_lost_gateways(schedule: Schedule) -> Schedule:
    """Gateways fail while answers run. Every other seed keeps its own faults too."""
    random = Random(f"adoptions {schedule.seed}")
    asks, faults = schedule.asks, schedule.faults * (schedule.seed % 2)
    if not schedule.is_engine_real:
        asks = [(at_s, _longer(ask, random)) for at_s, ask in asks]
    at_s = random.uniform(2, 9)
    for _ in range(random.randint(1, 4)):
        harm, for_s = random.choice(_OUTAGES), random.uniform(0.2, random.choice((3, 12, 40)))
        others = random.choice(_CUT_FROM) if harm is Harm.CUT else ""
        faults.append(ScheduledFault(at_s, harm, "gateway", for_s, others))
        at_s += random.uniform(0, random.choice((3, 12)))
    if random.random() < 0.5:
        Kidnappers().corrupt()
    if has_deserters := random.random() < 0.25:
        desert(random)
    faults.sort(key=lambda fault: fault.at_s)
    return dataclasses.replace(
        schedule, asks=asks, faults=faults, tokens_per_exchange=4, has_deserters=has_deserters
    )


def _longer(ask: Ask, random: Random) -> Ask:
    tokens = random.randint(100, USUAL_TOKENS)
    return replace(ask, max_tokens=tokens, hang_up_after=None)
