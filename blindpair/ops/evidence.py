"""The evidence behind an eviction, in words, for the group whose judge kept it."""

import contextlib
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from msgspec import Raw

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.protocol.config import Config
from blindpair.protocol.evidence import DealerCharge, charge_digest, decode_charge, decode_judgement
from blindpair.protocol.notices import Verdict, check_past_verdict


def describe_evidence(config: Config, judge_folder: Path) -> Iterator[str]:
    for path in sorted((judge_folder / "verdicts").glob("[0-9a-f]*")):
        try:
            verdict, charge = decode_judgement(path.read_bytes())
            if bytes(charge) == encode(None):  # a canary's, whose case is described below
                continue
            _check(config, verdict, charge)
        except PeerFault as fault:
            raise BadInput(f"the evidence in {path} does not hold: {fault}") from None
        yield _describe(verdict, charge, _day(path))
    for path in sorted((judge_folder / "canaries").glob("[0-9a-f]*")):
        yield (
            f"Machine {path.name[:8]}, on {_day(path)}\n"
            "  With another member, it signed a wrong answer to one of the federation's own\n"
            f"  questions. The case is kept in {path}, and was not checked again just now."
        )


def judges_of(verdict: Verdict) -> list[str]:
    """The first is the one that keeps the evidence."""
    return [judge.enrolment.machine.operator for judge in verdict.judges]


def _day(path: Path) -> str:
    return f"{datetime.fromtimestamp(path.stat().st_mtime, UTC):%Y-%m-%d}"


def _check(config: Config, verdict: Verdict, charge: Raw) -> None:
    check_past_verdict(config, verdict)
    if charge_digest(charge) != verdict.conviction.evidence_digest:
        raise PeerFault("the verdict is about other evidence")


def _describe(verdict: Verdict, charge: Raw, day: str) -> str:
    conviction = verdict.conviction
    deed, checked = "It signed wrong work, under an earlier release.", "both judges' signatures"
    with contextlib.suppress(PeerFault):  # The judges signed these bytes, so they are not damaged.
        (read := decode_charge(bytes(charge))).check()
        checked = "the machine's signature, and both judges'"
        deed = (
            "As a host, it signed work that does not follow from what it had been sent."
            if not isinstance(read, DealerCharge)
            else "As a dealer, it signed preprocessing that does not follow from its seed."
        )
    return (
        f"Machine {conviction.key.hex()[:8]} of {conviction.operator}, on {day}\n"
        f"  {deed}\n"
        f"  The judges of {' and '.join(judges_of(verdict))} each replayed it and found the same.\n"
        f"  Checked just now: {checked}.\n"
        "  The replay cannot be repeated, because a judge does not keep what it saw."
    )
