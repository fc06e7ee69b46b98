"""Makes up workloads that look like the federation's: a few large groups, and sudden bursts."""

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass

from blindpair.base.errors import BadInput
from blindpair.model.tokenizer import CONTEXT_TOKENS
from blindpair_lab.workloads.scenarios import faults_of
from blindpair_lab.workloads.workload import GROUPS, LONGEST_S, Ask, Event, Fault, Workload

ASKS_MAX = 2_000_000
CHURN_MAX = 1000
BURST_SHARE = 0.2
BURST_EVERY_S = 20.0
BURST_S = 2.0
CHEATS_ONE_IN = 40
SHORTEST_TOKENS, LONGEST_TOKENS = 8, 1000

_GROUP_WEIGHTS = [1 / rank for rank in range(1, GROUPS + 1)]
_SENTENCES = (
    "My landlord changed the locks while I was at work.",
    "There has been no heating in the flat since November.",
    "I was given ten days to leave, and nothing in writing.",
    "The rent went up by a third after I reported the mould.",
    "My deposit was kept for damage that was there when I came.",
    "Someone let themselves in while the children were asleep.",
    "My partner holds my passport and reads my messages.",
    "Both our names are on the lease, and I am afraid to stay.",
    "I am two months behind, and a court letter came today.",
    "Mi casero cortó el agua y no sé a quién acudir.",
    "I have photographs, and a neighbour saw it happen.",
    "Nobody in my family knows that I am asking.",
    "What should I do first?",
    "Can they do that?",
    "Who will be told if I report it?",
)


@dataclass(frozen=True)
class Traffic:
    rate: float
    seconds: float
    churn_per_hour: float = 0.0  # The share of volunteers who vanish, each replaced by a new one.
    cheaters: float = 0.0  # The share of volunteers who cheat, each replaced when evicted.
    volunteers: int = 100  # How many machines those shares are of.
    scenarios: tuple[str, ...] = ()
    burst_share: float = BURST_SHARE  # Bursts reach 1 + 9 x this of the rate, or more if two meet.
    lengths: tuple[int, int] | None = None  # Every prompt's bytes and answer's tokens, if fixed.
    any_lengths: bool = False  # Whether each is anything from a few tokens to the whole context.

    def __post_init__(self) -> None:
        if not (self.rate > 0 and 0 < self.seconds <= LONGEST_S):
            raise BadInput("the rate must be positive, and the length from a moment to a week")
        if not self.rate * self.seconds <= ASKS_MAX:
            raise BadInput(f"a workload holds at most {ASKS_MAX:,} asks")
        if not (0 <= self.cheaters <= 1 and 0 <= self.churn_per_hour <= CHURN_MAX):
            raise BadInput(f"cheaters are a share from 0 to 1, and churn from 0 to {CHURN_MAX}")
        if not 0 <= self.burst_share <= 1:
            raise BadInput("the share of asks that come in bursts is from 0 to 1")
        if self.lengths and (min(self.lengths) < 1 or sum(self.lengths) > CONTEXT_TOKENS):
            raise BadInput(f"lengths are positive, and together at most {CONTEXT_TOKENS}")


def generate(traffic: Traffic, seed: int) -> Workload:
    """The same seed gives the same asks, whatever faults are added to them."""
    asks = _asks(traffic, random.Random(f"asks {seed}"))
    faults = _faults(traffic, random.Random(f"faults {seed}"))
    return Workload(sorted([*faults, *asks], key=lambda event: event.at))


def _asks(traffic: Traffic, rng: random.Random) -> Iterator[Event]:
    """Exactly rate x seconds of them. A burst is one group's meeting letting out."""
    bursts = [
        (rng.uniform(0, max(0, traffic.seconds - BURST_S)), _group(rng))
        for _ in range(math.ceil(traffic.seconds / BURST_EVERY_S))
    ]
    for _ in range(round(traffic.rate * traffic.seconds)):
        if rng.random() < traffic.burst_share:
            start, group = rng.choice(bursts)
            at = start + rng.uniform(0, min(BURST_S, traffic.seconds))
        else:
            at, group = rng.uniform(0, traffic.seconds), _group(rng)
        lengths = _any_lengths(rng) if traffic.any_lengths else traffic.lengths
        yield Event(round(at, 3), ask=_ask(rng, group, lengths))


def _any_lengths(rng: random.Random) -> tuple[int, int]:
    max_tokens = rng.randint(SHORTEST_TOKENS, LONGEST_TOKENS)
    return rng.randint(SHORTEST_TOKENS, CONTEXT_TOKENS - max_tokens), max_tokens


def _group(rng: random.Random) -> int:
    return rng.choices(range(GROUPS), _GROUP_WEIGHTS)[0]


def _ask(rng: random.Random, group: int, lengths: tuple[int, int] | None) -> Ask:
    if lengths:
        prompt = make_prompt(rng, lengths[0])
        whole = prompt + "." * (lengths[0] - len(prompt.encode()))  # if a letter was cut in two
        return Ask(whole, lengths[1], rng.getrandbits(32), group)
    max_tokens = round(rng.triangular(220, 380))
    prompt_bytes = min(CONTEXT_TOKENS - max_tokens, round(rng.triangular(450, 750)))
    return Ask(make_prompt(rng, prompt_bytes), max_tokens, rng.getrandbits(32), group)


def make_prompt(rng: random.Random, size_bytes: int) -> str:
    text = b""
    while len(text) < size_bytes:
        text += rng.choice(_SENTENCES).encode() + b" "
    return text[:size_bytes].decode(errors="ignore")


def _faults(traffic: Traffic, rng: random.Random) -> Iterator[Event]:
    for scenario in traffic.scenarios:
        yield from faults_of(scenario, traffic.seconds)
    if traffic.cheaters:
        cheat = Fault(
            "cheat", "volunteer", fraction=traffic.cheaters, one_in=CHEATS_ONE_IN, replaced=True
        )
        yield Event(0.0, fault=cheat)
    losses_per_s = traffic.churn_per_hour * traffic.volunteers / 3600
    at = 0.0
    while losses_per_s and (at := at + rng.expovariate(losses_per_s)) < traffic.seconds:
        yield Event(round(at, 3), fault=Fault("kill", "volunteer", count=1))
        yield Event(round(at, 3), fault=Fault("join", "volunteer", count=1))
