"""Who may hold what. This shares no logic with the nodes, and does no I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from blindpair_lab.audit.exhibits import Place
from blindpair_lab.audit.facts import CONTENT, IDENTITY, MASKED, NAMES, SEEDS, Fact, Secret
from blindpair_lab.trial.violations import Kind, Violation

IDENTITY_SIDE = frozenset({"issuer", "relay", "mirror"})

Holdings = Mapping[Fact, set[Place]]
Entrusted = Mapping[bytes, frozenset[str]]  # the committee and judges of each attempt
_Offence = tuple[str, list[Fact]]


@dataclass(frozen=True)
class Machine:
    name: str
    role: str
    operator: str
    holdings: Holdings


def check(machines: Sequence[Machine], entrusted: Entrusted) -> list[Violation]:
    """An operator is named only for what none of its machines does alone."""
    violations: list[Violation] = []
    by_operator: dict[str, list[Machine]] = defaultdict(list)
    for machine in machines:
        by_operator[machine.operator].append(machine)
    for operator, owned in by_operator.items():
        alone: list[_Offence] = []
        for machine in owned:
            alone += (offences := list(_offences([machine], entrusted)))
            violations += _worded(machine.name, [machine], offences)
        known = {(charge, facts[0].whose) for charge, facts in alone}
        joint = (o for o in _offences(owned, entrusted) if (o[0], o[1][0].whose) not in known)
        violations += _worded(f"operator {operator}", owned, joint)
    return violations


def _offences(party: Sequence[Machine], entrusted: Entrusted) -> Iterator[_Offence]:
    facts = list(dict.fromkeys(fact for machine in party for fact in machine.holdings))
    by_attempt: dict[bytes, list[Fact]] = defaultdict(list)
    for fact in facts:
        if charge := _forbidden(fact, party, entrusted):
            yield charge, [fact]
        if fact.secret in SEEDS | MASKED:
            by_attempt[fact.attempt].append(fact)
    for held in by_attempt.values():
        if _can_unmask({fact.secret for fact in held}):
            yield "holds both the masks and masked values", held


def _forbidden(fact: Fact, party: Sequence[Machine], entrusted: Entrusted) -> str | None:
    names, roles = {each.name for each in party}, {each.role for each in party}
    if fact.secret in CONTENT:
        return f"holds part of the {fact.secret.value}"
    if fact.secret in IDENTITY and roles - IDENTITY_SIDE:
        return f"is on the content side, and holds the {fact.secret.value}"
    if fact.secret in NAMES and roles & IDENTITY_SIDE:
        return f"is on the identity side, and holds the {fact.secret.value}"
    if fact.secret in SEEDS | MASKED and not names & entrusted[fact.attempt]:
        return f"is not in the committee, and holds the {fact.secret.value}"
    if fact.secret is Secret.PRIVATE_KEY and fact.whose not in names:
        return "holds a private key"
    return None


def _can_unmask(held: set[Secret]) -> bool:
    has_masks = Secret.MASTER in held or {Secret.SEED_A, Secret.SEED_B} <= held
    return has_masks and bool(held & MASKED)


def _worded(
    subject: str, party: Sequence[Machine], offences: Iterable[_Offence]
) -> Iterator[Violation]:
    by_charge: dict[str, list[Fact]] = defaultdict(list)
    for charge, facts in offences:
        by_charge[charge] += facts
    for charge, facts in by_charge.items():
        first, *others = dict.fromkeys(fact.whose for fact in facts)
        whose = f"{first} and {len(others)} more" if others else first
        places = {p.value for m in party for fact in facts for p in m.holdings.get(fact, ())}
        yield Violation(Kind.LEAK, subject, f"{charge} of {whose} ({', '.join(sorted(places))})")
