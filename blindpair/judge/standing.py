"""Which charges a judge will hear. All of this is decided before any secret arrives."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.model.tokenizer import MOST_PROMPT_BYTES
from blindpair.mpc.job import check_job
from blindpair.protocol.assignment import check_committee, panel
from blindpair.protocol.config import Role
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.evidence import Canary, Charge, Referral, check_consent
from blindpair.protocol.roster import Machine, Roster


@dataclass(frozen=True, repr=False)
class Case:
    charge: Charge
    roster: Roster
    bringer: bytes

    @property
    def panel(self) -> list[bytes]:
        return panel(self.roster, self.charge.manifest.terms.committee, self.charge.view)


def admit(opening: Charge | Referral, roster: Roster, bringer: bytes, judge: bytes) -> Case:
    """`roster` is that of the manifest's epoch. Raises `PeerFault`."""
    charge = opening.charge if isinstance(opening, Referral) else opening
    _check_manifest(charge.manifest, roster)
    judges = panel(roster, charge.manifest.terms.committee, charge.view)
    bringers = judges if isinstance(opening, Referral) else charge.accusers()
    may_hear = bringer in bringers and judge in judges and judge != bringer
    if not may_hear:
        raise PeerFault("the manifest does not let this machine bring this charge here")
    charge.check()
    return Case(charge, roster, bringer)


def admit_canary(canary: Canary, roster: Roster, bringer: Machine, judge: bytes) -> None:
    _check_manifest(canary.manifest, roster)
    if bringer.role is not Role.GATEWAY or judge not in canary.manifest.terms.committee.judges:
        raise PeerFault("the manifest does not let this machine bring this canary here")
    check_consent(canary.manifest, canary.consent)


def _check_manifest(manifest: Manifest, roster: Roster) -> None:
    terms = manifest.terms
    check_job(terms.job, MOST_PROMPT_BYTES)  # and by its model's own limit, once that is found
    check_committee(roster, terms.committee)


class Heard:
    """Who has had a hearing on which attempt. A replay is dear, so no false charge gets two."""

    def __init__(self) -> None:
        self._epochs: dict[tuple[bytes, bytes], int] = {}  # by manifest and bringer

    @contextlib.contextmanager
    def hearing(self, case: Case, oldest_epoch: int, is_upheld: bool = False) -> Iterator[None]:
        """No case is heard without its epoch's roster, so older hearings can be forgotten."""
        if case.roster.epoch < oldest_epoch:
            raise Unavailable("the request is too old to judge")
        self._epochs = {name: at for name, at in self._epochs.items() if at >= oldest_epoch}
        if (name := (case.charge.manifest.id(), case.bringer)) in self._epochs and not is_upheld:
            raise PeerFault("this charge has been heard")
        self._epochs[name] = case.roster.epoch
        try:
            yield
        except Unavailable:  # It broke off before any ruling, so it may be held again.
            self._epochs.pop(name, None)
            raise
