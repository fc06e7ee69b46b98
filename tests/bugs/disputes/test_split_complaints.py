"""Each registry charges the first accuser that it hears, and colluders choose who that is."""

import time
from pathlib import Path
from typing import cast

from blindpair.ledger.store import Store
from blindpair.net.folder import Folder
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Accusation, Complaint, attest
from blindpair.protocol.roster import Machine
from blindpair.registry.archive import Archive
from blindpair.registry.suspension import Suspensions
from tests.registry.test_archive import Ledger
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


@known_bug("N-disputes-7", "an honest dealer is out, and neither accuser")
async def test_two_hosts_that_tell_different_registries_pay_for_the_dealer_that_they_put_out(
    tmp_path: Path,
) -> None:
    federation = Federation([""] * 4).populate(8)
    roster, majority = federation.roster(), federation.config.majority
    liars = [roster[key] for key in roster.pairs[0]]
    dealers = (roster[key] for key in roster.dealers)
    victim = next(each for each in dealers if each.group not in {liar.group for liar in liars})

    def complaint(by: Machine) -> Complaint:
        accusation = Accusation(roster.epoch, int(time.time()), by.key, victim.key, False, True)
        signer, enrolment = federation.signers[by.key], federation.enrolment(by)
        return Complaint(accusation, attest(signer, enrolment, accusation))

    registries = []
    for number, order in enumerate([liars, liars, liars[::-1], liars[::-1]]):
        suspensions = Suspensions(Directory(federation.config))
        folder = Folder(tmp_path / str(number))
        archive = Archive(folder, cast(Store, Ledger()), suspensions, lambda: None)
        suspensions.directory.add_roster(roster.signed)
        for liar in order:  # The second comes through the ledger.
            await archive.take(complaint(liar), liar.key)
            suspensions.tick(0, [victim, *liars])
        assert len(suspensions.directory.complaints) == len(liars)
        registries.append(suspensions)
    out = {m for m in (victim, *liars) if sum(each.holds(m) for each in registries) >= majority}
    assert out != {victim}, "an honest dealer is out, and neither accuser"
