"""All that a seed decides beforehand: the federation's shape, who asks what, and what breaks."""

import enum
from dataclasses import dataclass
from random import Random

from blindpair.protocol.routes import Reach
from blindpair_lab.cheating.orders import ENGINE_TRICKS, Trick
from blindpair_lab.cheating.swindler import Swindle
from blindpair_lab.workloads.workload import Ask

REAL_ENGINE_ONE_IN = 3
USUAL_TOKENS = 300  # at most, and these always have time to finish
_MARATHON_SHARE = 0.08  # answers that take about as long as the deadline allows, or come in parts
_COLLUSION_SHARE = 0.15


class Harm(enum.Enum):
    KILL = "kill"
    RESTART = "restart"
    POWER_CUT = "power cut"  # a restart that closes no connection
    WIPE = "wipe"
    PAUSE = "pause"
    CUT = "cut"
    SLOW = "slow"
    LEAVE = "leave"
    NO_MAJORITY = "no majority"
    LOST_REPLIES = "lost replies"
    REPLAY = "replay"
    MEDDLE = "meddle"
    SWINDLE = "swindle"
    ABORT = "abort"
    FRAME = "frame"
    CHEAT = "cheat"
    COLLUDE = "collude"


@dataclass(frozen=True)
class ScheduledFault:
    """`role` "committee" is a volunteer that has work at that moment. `others` narrows a cut."""

    at_s: float
    harm: Harm
    role: str
    for_s: float
    others: str = ""
    delay_s: float = 0.0
    trick: Trick | None = None
    swindle: Swindle | None = None  # otherwise every kind

    def __str__(self) -> str:
        details = (
            self.others and f"from {self.others}",
            self.delay_s and f"by {self.delay_s} s",
            self.trick and self.trick.value,
            f"({self.for_s:.1f} s)",
        )
        return " ".join([self.harm.value, *(str(detail) for detail in details if detail)])


@dataclass(frozen=True)
class Schedule:
    seed: int
    is_engine_real: bool
    tokens_per_exchange: int  # of the sketch
    volunteers: int
    seats: int
    registries: int
    epoch_s: float
    delay_s: float  # one way
    asks: list[tuple[float, Ask]]
    faults: list[ScheduledFault]
    hidden: tuple[Reach, ...] = ()  # the classes of the first volunteers. The rest are open.
    has_deserters: bool = False  # members that may spoil an adoption


_OUTAGES = (Harm.RESTART, Harm.POWER_CUT, Harm.PAUSE, Harm.CUT, Harm.CUT, Harm.SLOW)
_HARMS: dict[str, tuple[Harm, ...]] = {
    "committee": (*_OUTAGES, Harm.KILL, Harm.WIPE, Harm.LEAVE),
    "gateway": (*_OUTAGES, Harm.KILL, Harm.MEDDLE, Harm.SWINDLE, Harm.ABORT),
    "relay": (*_OUTAGES, Harm.KILL, Harm.MEDDLE, Harm.REPLAY, Harm.REPLAY),
    "ledger": (Harm.NO_MAJORITY, Harm.LOST_REPLIES),
    "registry": (*_OUTAGES, Harm.KILL),
    "issuer": _OUTAGES,
    "client": (Harm.CUT, Harm.SLOW, Harm.FRAME),
    "judge": _OUTAGES,
}
_WEIGHTS = (6, 6, 2, 3, 1, 0.5, 1.5, 0.5)
_CUT_FROM = {
    "committee": ("", "volunteer", "gateway", "registry"),
    "gateway": ("", "ledger", "relay", "volunteer", "registry"),
    "relay": ("", "gateway", "client"),
}


def draw_schedule(seed: int) -> Schedule:
    random = Random(f"schedule {seed}")
    is_real = seed % REAL_ENGINE_ONE_IN == 0
    is_overloaded = not is_real and random.random() < 0.2
    stride = random.choice((2, 4, 16))
    lengths = (10, 16) if is_real else (1, random.choice((16 * stride, 16 * stride, USUAL_TOKENS)))
    if not is_real and not is_overloaded and random.random() < _MARATHON_SHARE:
        stride, lengths = 2, (USUAL_TOKENS + 1, random.choice((500, 1000)))
    count = random.randint(8, 14) if is_overloaded else random.randint(1, 2 if is_real else 4)
    schedule = Schedule(
        seed=seed,
        is_engine_real=is_real,
        tokens_per_exchange=stride,
        volunteers=random.choice((6, 8)),
        seats=1 if is_overloaded else random.choice((2, 4)),
        registries=random.choice((1, 1, 3)),
        epoch_s=random.choice((15.0, 300.0, 300.0)),
        delay_s=random.choice((0.01, 0.03, 0.06) if is_real else (0.001, 0.005, 0.01)),
        asks=sorted(((random.uniform(0, 5), _ask(random, lengths)) for _ in range(count)), key=_at),
        faults=_faults(random, is_real),
    )
    if lengths[0] > USUAL_TOKENS:  # They are admitted only once another's pace has been measured.
        schedule.asks.append((5.0, _ask(random, (1, 100))))
    return schedule


def _at(timed: tuple[float, Ask]) -> float:
    return timed[0]


def _ask(random: Random, lengths: tuple[int, int]) -> Ask:
    tokens, replays = random.randint(*lengths), random.random() < 0.15
    return Ask(
        prompt=f"question {random.getrandbits(32)}",
        max_tokens=tokens,
        seed=random.getrandbits(32),
        group=0,
        hang_up_after=random.randint(1, tokens) if random.random() < 0.12 else None,
        asks_again=True,
        replay=replays,
        replay_early=replays and random.random() < 0.5,
    )


def _faults(random: Random, is_real: bool) -> list[ScheduledFault]:
    """Most come while the first attempts run, and the rest during the recovery from those."""
    count = random.choice((0, 1, 1, 2, 2, 3, 4, 6))
    faults = [_fault(random, random.uniform(0, 8 + 4 * number)) for number in range(count)]
    for _ in range(random.choice((0, 1, 1, 2)) if is_real else 0):
        trick: Trick = random.choice([each for each in ENGINE_TRICKS if each is not Trick.WITHHELD])
        is_withheld = trick is Trick.UNOPENED and count % 2  # They are two forms of one trick.
        trick = Trick.WITHHELD if is_withheld else trick
        faults.append(ScheduledFault(0, Harm.CHEAT, "committee", 0, trick=trick))
    if random.random() < _COLLUSION_SHARE:
        faults += [ScheduledFault(0, Harm.COLLUDE, "committee", 0)] * random.choice((1, 2, 3, 8))
    return sorted(faults, key=lambda fault: fault.at_s)


def _fault(random: Random, at_s: float) -> ScheduledFault:
    [role] = random.choices(list(_HARMS), _WEIGHTS)
    harm = random.choice(_HARMS[role])
    [longest_s] = random.choices((2, 8, 25, 100), (5, 8, 3, 0.5))
    others = random.choice(_CUT_FROM.get(role, ("",))) if harm is Harm.CUT else ""
    delay_s = random.choice((0.1, 0.4, 1.2)) if harm is Harm.SLOW else 0.0
    return ScheduledFault(
        at_s, harm, role, random.uniform(longest_s / 4, longest_s), others, delay_s
    )
