"""Sets a group's roles up for the ledger that a bundle names, be it new, restored or upgraded.

The office may run changed code. So the seats must be those of a configuration that the groups have
signed, and a seat founds only a ledger whose first checkpoint it has made itself. Every step may be
repeated after a kill, since the bundle counts as accepted only afterwards.
"""

import contextlib
import shutil
from dataclasses import dataclass
from pathlib import Path

from blindpair.base.errors import BadInput, PeerFault
from blindpair.issuer.folder import forget_good_codes
from blindpair.ledger import founding
from blindpair.ledger.books import Terms, hash_of
from blindpair.ledger.calls import Seats
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.etcd import exports, replica
from blindpair.ledger.founding import ledger_in
from blindpair.ledger.succession import Succession, keys_of
from blindpair.net.folder import Folder, scratch_folder
from blindpair.ops import new_ledger
from blindpair.ops.founding import Application, Bundle
from blindpair.protocol.amendments import open_chain
from blindpair.protocol.config import FIRST_ON_SEATS, Config

_OTHER_LEDGER = (
    "the ledger in that bundle is not the one that the federation's seats would start with. "
    "Do not use it, and tell the other groups"
)
_NOT_GIVEN_UP = (
    "that bundle names another ledger, though the office has not given up the present one. "
    "Nothing was changed. Tell the office, which must begin again with `office new-ledger`"
)


def export_file(group: Path, name: str) -> Path:
    return group / f"{name}{exports.SUFFIX}"


@dataclass(frozen=True)
class LedgerChange:
    group: Path  # its folder
    ours: Application
    known: Config  # the latest that the group has checked
    bundle: Bundle
    earlier: Bundle | None
    sent: Path  # the folder that comes with the bundle of a restore, or of the upgrade
    is_founder: bool  # of the federation

    def carry_out(self) -> None:
        bundle, earlier, seat = self.bundle, self.earlier, self.group / "ledger"
        start = self._start() if bundle.ledger_seats else None
        if earlier and earlier.ledger_seats and not (start or bundle.is_ledger_closed):
            raise BadInput("that bundle names no ledger: the office used an old folder")
        has_other = "ledger" in self.ours.roles and not (
            start and ledger_in(seat) == start[0].ledger
        )
        if earlier and has_other and self._is_new_ledger(earlier):
            if bundle.ledger_number == earlier.ledger_number and not self._has_new_authority():
                raise BadInput(_NOT_GIVEN_UP)
            if not earlier.is_ledger_closed:
                founding.supersede_former_ledgers(seat, earlier.ledger_number)
            founding.give_up_ledger(seat)
        if start:
            self._join(*start)
        if self._follows_a_loss() and not bundle.is_ledger_closed:
            forget_good_codes(self.group / "issuer", bundle.office_key)

    def _follows_a_loss(self) -> bool:
        earlier = self.earlier
        return earlier is not None and (earlier.is_ledger_closed or self._is_new_ledger(earlier))

    def _is_new_ledger(self, earlier: Bundle) -> bool:
        """An old office's folder may misnumber it, but each has its own authority and name."""
        bundle = self.bundle
        if bundle.ledger_number > earlier.ledger_number:
            return True
        if bundle.is_ledger_closed:
            return self._has_new_authority()
        return bool(earlier.ledger_seats) and _seats(earlier).ledger != _seats(bundle).ledger

    def _has_new_authority(self) -> bool:
        ours = Credentials(self.group / "ledger").trusted_replicas
        theirs = self.bundle.certificates.get(f"{self.ours.name}/ledger")
        return bool(theirs and ours.exists() and theirs.trusted_replicas != ours.read_bytes())

    def _start(self) -> tuple[Succession, Config]:
        """The ledger's seats, and the configuration that it began under."""
        succession, chain = _seats(self.bundle), self.bundle.ledger_chain
        try:
            first = open_chain(self.known, chain, FIRST_ON_SEATS) if chain else self.bundle.genesis
        except PeerFault:
            raise BadInput(_OTHER_LEDGER) from None
        # Seats that have left must not come back with a restore. One may be on its way out.
        missing = {each.key for each in self.known.replicas} - {*succession.keys}
        is_stale = (
            self._follows_a_loss() and self.known.version > first.version and len(missing) > 1
        )
        if is_stale or succession.first.head.seats != Seats.of(first):
            raise BadInput(_OTHER_LEDGER)
        return succession, first

    def _join(self, succession: Succession, first: Config) -> None:
        """Only a founder's seat starts with the books. Any other copies them from the rest."""
        seat = self.group / "ledger"
        shutil.rmtree(self.group / founding.SCRATCH, ignore_errors=True)  # of a run that was killed
        if "ledger" in self.ours.roles and ledger_in(seat) != succession.ledger:
            is_seated = self.ours.seat_key in keys_of(succession.first.head.seats)
            if is_seated and (making := self._first_checkpoint(first)):
                with making as file:
                    if hash_of(file) != succession.ledger:
                        raise BadInput(_OTHER_LEDGER)
                    founding.found_next(seat, file)
            founding.retire_replica(seat)
        for role in self.ours.ledger_keys:
            founding.follow(Folder(self.group / role).path, succession)

    def _first_checkpoint(self, first: Config) -> contextlib.AbstractContextManager[Path] | None:
        """None unless our seat founds this ledger. It takes the office's word for the accounts
        only once its operator has accepted that the last ledger is given up."""
        bundle, earlier, sent = self.bundle, self.earlier, self.sent
        admission = bundle.certificates.get(f"{self.ours.name}/ledger")
        terms = Terms(admission.trusted_callers if admission else b"")
        is_given_up = earlier is not None and earlier.is_ledger_closed
        if earlier and not is_given_up and (earlier.ledger_seats or self._is_new_ledger(earlier)):
            return None
        if not earlier and bundle.ledger_number:
            return None
        if not earlier and not bundle.ledger_chain:  # With a chain, it joins by the upgrade.
            return founding.empty_ledger(self.group, first, terms) if self.is_founder else None
        if not sent.is_dir():
            raise BadInput(f"a seat also needs the office's folder {sent.name}: save it as {sent}")
        if is_given_up:
            return new_ledger.restored(sent / new_ledger.RESTORED_FILE, self.group, first, terms)
        # The office might have kept the exports of an upgrade that was called off.
        if self._last_confirmed() > _seats(bundle).first.head.revision:
            raise BadInput(
                "the ledger in that bundle lacks writes that this group's replica had confirmed. "
                f"Do not use it, and tell the other groups. {exports.ADVICE}"
            )
        return new_ledger.upgraded(sent, self.group, first, terms)

    def _last_confirmed(self) -> int:
        """By the old replica. Its export may be stale, or sent away, and its disk damaged since."""
        own = export_file(self.group, self.ours.name)
        with scratch_folder(self.group / founding.SCRATCH) as scratch:
            on_disk = replica.committed_in(self.group / "ledger", scratch / "writes")
        return max(on_disk, exports.committed_in(own) if own.exists() else 0)


def _seats(bundle: Bundle) -> Succession:
    return Succession.decode(bundle.ledger_seats, "the bundle's list of seats")
