"""A gateway's whole part in a dispute: it passes on proof that others signed.

Members and judges check the proof for themselves, so a gateway cannot have a view opened.
"""

from dataclasses import dataclass

from blindpair.base.errors import ClientFault
from blindpair.gateway.attempt import Attempt
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import BadTag, Dispute, TagMismatch, TokenConflict
from blindpair.protocol.evidence import Canary, Deposition, Expose, check_consent


@dataclass(frozen=True, repr=False)
class Prosecute:
    """Take a canary that was answered wrongly to each of its judges."""

    canaries: dict[bytes, Canary]
    depositions: tuple[Deposition, Deposition]


def of_conflict(attempt: Attempt, index: int) -> Dispute | None:
    a, b = (attempt.output.message_with(side, index) for side in Side)
    if a is None or b is None:
        return None
    return Dispute(attempt.manifest, TokenConflict((a.as_proof(), b.as_proof())))


def of_mismatch(attempt: Attempt, mismatch: TagMismatch) -> Dispute | None:
    tokens = attempt.output.message_with(mismatch.side, mismatch.index)
    return Dispute(attempt.manifest, BadTag(mismatch, tokens.as_proof())) if tokens else None


def of_canary(attempt: Attempt, expose: Expose) -> Prosecute | None:
    manifest, sealed_input = attempt.question.manifest, attempt.question.sealed_input
    a, b = map(attempt.output.messages, Side)
    try:
        check_consent(manifest, expose.consent)
    except ClientFault:
        return None
    canaries = {
        judge: Canary(manifest, expose.consent, envelope, sealed_input)
        for judge, envelope in zip(attempt.committee.judges, expose.envelopes, strict=False)
    }
    return Prosecute(canaries, (a, b)) if a and b else None
