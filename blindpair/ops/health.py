"""How a federation is doing, from its roster and its ledger. Either may be unreachable."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from blindpair.base.errors import Unavailable
from blindpair.base.signing import Signer
from blindpair.ledger.audit import COMMITTEE_SIZE
from blindpair.ledger.replica.settings import REPLICA_COUNT
from blindpair.ledger.reports import HourlyReport, read_reports
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.links import Links
from blindpair.net.metrics import STEP
from blindpair.ops.books import Books
from blindpair.ops.office import Office
from blindpair.ops.renewal import fetch_roster
from blindpair.protocol.assignment import judges_needed
from blindpair.protocol.config import Registry, Role
from blindpair.protocol.roster import Removal, Roster

UNKNOWN, TOO_FEW = "unknown", "too few"
_TOLERABLE_REFUSALS = 0.01
_TOLERABLE_FAILURES = 0.001
_LARGE_LEDGER_BYTES = 10**9  # about three million tokens. At 4 GiB it would refuse every write
_SERVICES = (Role.GATEWAY, Role.ISSUER, Role.RELAY, Role.JUDGE, Role.MIRROR)


@dataclass(frozen=True)
class Section:
    title: str
    figures: dict[str, str]
    note: str = ""


@dataclass
class Health:
    name: str
    at_s: float
    replicas_up: int
    registries_up: dict[str, bool]  # by group
    roster: Roster | None = None
    reports: list[HourlyReport] = field(default_factory=list)
    evictions: int | None = None
    ledger_bytes: int = 0

    def troubles(self) -> Iterator[str]:
        if self.replicas_up < REPLICA_COUNT - 1:
            yield "The ledger is down, so new questions are refused."
        elif self.replicas_up < REPLICA_COUNT:
            yield "A ledger replica is missing. One more restart would stop the ledger."
        if self.ledger_bytes >= _LARGE_LEDGER_BYTES:
            yield (
                f"The ledger holds {self.ledger_bytes / 1e9:.1f} GB, and stops at 4. "
                "Run `office rotate`, which lets it forget the tokens of older keys."
            )
        if silent := [group for group, is_up in self.registries_up.items() if not is_up]:
            yield f"No registry answers at: {', '.join(silent)}."
        if self.roster:
            yield from _shortages(self.roster)
        else:
            yield "No issuer has a current roster, so nobody can ask."
        asked = sum(map(self._total, ("answered", "refused", "failed")))
        if self._total("refused") > _TOLERABLE_REFUSALS * asked:
            yield "More than 1 question in 100 was refused in the last hour."
        if self._total("failed") > _TOLERABLE_FAILURES * asked:
            yield "More than 1 question in 1,000 failed in the last hour."

    def sections(self) -> list[Section]:
        counts = {name: self._count(name) for name in ("answered", "refused", "failed")}
        times = {"half within": self._within(0.5), "99 in 100 within": self._within(0.99)}
        evicted = UNKNOWN if self.evictions is None else str(self.evictions)
        suspended = (
            str([*self.roster.removals.values()].count(Removal.SUSPENDED)) if self.roster else ""
        )
        services = {
            "ledger replicas": f"{self.replicas_up} of {REPLICA_COUNT}",
            "registries": f"{sum(self.registries_up.values())} of {len(self.registries_up)}",
            **(_services(self.roster) if self.roster else {}),
        }
        frailty = _frailty(self.roster) if self.roster else ""
        return [
            Section("The last hour", counts | times, "With cover questions, and counted in tens."),
            Section("Capacity", _capacity(self.roster) if self.roster else {"volunteers": UNKNOWN}),
            Section("Services", services, f"One that stops may take a minute to show.{frailty}"),
            Section("Conduct", {"evicted, ever": evicted, "suspended now": suspended or UNKNOWN}),
        ]

    def _total(self, name: str) -> int:
        return sum(getattr(report, name) for report in self.reports)

    def _count(self, name: str) -> str:
        if not self.reports:
            return UNKNOWN
        return f"{total:,}" if (total := self._total(name)) else f"under {STEP * len(self.reports)}"

    def _within(self, share: float) -> str:
        """Only if the answers that are slower still are enough to outweigh the rounding."""
        counts = sum((Counter(each.answered_within_s) for each in self.reports), Counter[int]())
        answered = self._total("answered")
        if (1 - share) * answered < STEP * len(self.reports):
            return TOO_FEW
        enough = (limit_s for limit_s in sorted(counts) if counts[limit_s] >= share * answered)
        return next((f"{limit_s} s" for limit_s in enough), UNKNOWN)


async def examine(office: Office) -> Health:
    answers = await asyncio.gather(*(_size_bytes(office, each) for each in office.replicas))
    sizes = [size for size in answers if size is not None]
    registries = await asyncio.gather(*map(_answers, office.config.registries))
    health = Health(office.config.name, time.time(), len(sizes), dict(registries))
    health.ledger_bytes = max(sizes, default=0)
    with contextlib.suppress(Unavailable):
        health.roster = await fetch_roster(office)
    with contextlib.suppress(Unavailable):
        async with office.store() as store:
            health.reports = await read_reports(store, health.at_s)
            health.evictions = len(await Books(office, store).verdicts())
    return health


async def _size_bytes(office: Office, replica: str) -> int | None:
    """A replica that runs but is cut off from the others is no use, and does not count."""
    async with Store(StoreSettings((replica,), str(office.path))) as store:
        with contextlib.suppress(Unavailable):
            await store.revision()
            return await store.size_bytes()
    return None


async def _answers(registry: Registry) -> tuple[str, bool]:
    with contextlib.suppress(Unavailable):
        (await Links(Signer.generate()).dial(registry.address, registry.key)).close()
        return registry.operator, True
    return registry.operator, False


def _shortages(roster: Roster) -> Iterator[str]:
    operators = {machine.operator for machine in roster.serving(Role.VOLUNTEER)}
    if len(operators) < COMMITTEE_SIZE or not roster.working_pairs():
        yield "Too few volunteers: a question needs four people's machines, two of them reachable."
    elif roster.is_thin:
        floor = roster.config.rules.min_operators
        yield f"Too few volunteers: nobody may ask until {floor} people take part."
    for role in _SERVICES:
        if missing := _owed(roster, role) - {each.operator for each in roster.serving(role)}:
            yield f"No {role.value} is running at: {', '.join(sorted(missing))}."
            if role is Role.MIRROR:
                yield "It may have been removed for changing the page. Do not give out its address."


def _frailty(roster: Roster) -> str:
    groups, needed = {judge.group for judge in roster.serving(Role.JUDGE)}, judges_needed(roster)
    if len(groups) >= needed:
        return ""
    return (
        f" Too few groups run a judge ({len(groups)} of the {needed} needed): if one more is lost, "
        "a cheater may not be evicted within 30 s."
    )


def _owed(roster: Roster, role: Role) -> set[str]:
    return {group.name for group in roster.config.groups if role in group.roles}


def _capacity(roster: Roster) -> dict[str, str]:
    volunteers, pairs = roster.serving(Role.VOLUNTEER), roster.working_pairs()
    return {
        "volunteer machines": f"{len(volunteers):,}",
        "their operators": f"{len({machine.operator for machine in volunteers}):,}",
        "pairs of hosts": f"{len(pairs):,}",
        "seats at those pairs": f"{roster.seats_at(pairs):,}",
        "pairs in reserve": f"{len(roster.reserve_pairs()):,}",
    }


def _services(roster: Roster) -> dict[str, str]:
    return {
        f"{role.value}s": f"{len(roster.serving(role))} of {len(_owed(roster, role))}"
        for role in _SERVICES
    }
