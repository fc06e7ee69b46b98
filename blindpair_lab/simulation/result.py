"""What one schedule came to."""

import msgspec

from blindpair_lab.trial.violations import Kind


class Result(msgspec.Struct, frozen=True):
    seed: int
    violations: list[str]
    tally: dict[str, int] = {}
    fingerprint: int = 0  # of every message's sender, receiver and time
    timeline: list[str] = []
    known_bugs: list[str] = []  # further violations, which docs/KNOWN-ISSUES.md explains

    def has(self, kind: Kind) -> bool:
        return any(violation.startswith(kind.value) for violation in self.violations)
