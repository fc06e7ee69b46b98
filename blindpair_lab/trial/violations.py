"""The ways in which a promise can be broken."""

import enum
from collections.abc import Iterator
from dataclasses import dataclass


class Kind(enum.Enum):
    WRONG_TOKEN = "wrong token"
    GAP = "gap"
    DUPLICATE = "duplicate"
    SILENT_DROP = "silent drop"
    LATE_END = "late end"
    BAD_REFUSAL = "bad refusal"
    MISJUDGED_INPUT = "misjudged input"
    TOO_MANY_COMMITTEES = "too many committees"
    PASSED_THE_MACS = "passed the MACs"
    NEEDLESS_PARTS = "needless parts"
    LONG_WAIT = "long wait"
    OVERSPEND = "overspend"
    EARLY_TICKET = "early ticket"
    DOUBLE_CHARGE = "double charge"
    LOST_CHARGE = "lost charge"
    UNFAIR_CHARGE = "unfair charge"
    WRONG_PAYOUT = "wrong payout"
    CREDIT_NOT_CONSERVED = "credit not conserved"
    LATE_EXCLUSION = "late exclusion"
    HONEST_EVICTED = "honest machine evicted"
    HONEST_SUSPENDED = "honest machine suspended"
    CRASH = "crash"
    LEAK = "leak"
    BLIND_AUDIT = "blind audit"
    NEEDLESS_FAILURE = "needless failure"
    NEEDLESS_RESTART = "needless restart"
    STOLEN_ATTEMPT = "stolen attempt"
    # Broken just as one of docs/KNOWN-ISSUES.md breaks it. The detail ends with that bug's name.
    KNOWN_BUG = "known bug"


@dataclass(frozen=True)
class Violation:
    kind: Kind
    subject: str
    detail: str

    def __str__(self) -> str:
        return f"{self.kind.value}: {self.subject} {self.detail}"


Findings = Iterator[tuple[Kind, str]]


def worded(violations: list[Violation], *, are_known: bool) -> list[str]:
    """Known bugs are listed apart, so that they hide no new one."""
    return [str(each) for each in violations if (each.kind is Kind.KNOWN_BUG) == are_known]
