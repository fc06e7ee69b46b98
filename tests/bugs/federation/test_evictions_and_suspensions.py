"""Who is kept out, and who is let back in. On paper, with the real directory."""

import time

import pytest
from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.notices import Accusation, Complaint, Verdict, attest, convict
from blindpair.registry.stalls import stallers
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation


def test_one_volunteer_cannot_suspend_a_dealer_by_changing_its_key() -> None:
    """It takes hosts of six groups. Each complaint here has standing when it is made."""
    federation = Federation().populate(41)
    victim, directory, start_s = (
        federation.machines[-2],
        Directory(federation.config),
        int(time.time()),
    )
    for epoch in range(1, 8):
        now_s = start_s + 300 * epoch
        host = federation.add(Role.VOLUNTEER, "lender5/mallory", address="x:1")
        listing = replace(federation.listing(epoch), starts_at_s=now_s)
        directory.add_roster(federation.sign(listing))
        assert directory.newest.partner(host.key)
        assert victim.key in directory.newest.dealers
        accusation = Accusation(epoch, now_s, host.key, victim.key, False, False)
        signed = attest(federation.signers[host.key], federation.enrolment(host), accusation)
        directory.add_notice(Complaint(accusation, signed), now_s)
        directory.forget(now_s + 200)
        federation.machines.remove(host)
    is_suspended = victim.key in stallers(directory, lambda _: True)
    assert not is_suspended


@pytest.mark.parametrize("change", ["gives up its judge", "changes its key", "leaves"])
def test_an_eviction_outlasts_a_change_in_a_judges_group(change: str) -> None:
    """Only the last is documented. Nobody is pardoned, and `amendment sign` shows no such
    effect.
    """
    federation = Federation().populate(8)
    config, cheater = federation.config, federation.machines[-1]
    directory = Directory(config)
    directory.add_roster((roster := federation.roster()).signed)
    conviction = convict(roster, cheater.key, bytes(32))
    first, second = (
        attest(federation.signers[judge.key], federation.enrolment(judge), conviction)
        for judge in federation.machines[:2]
    )
    assert directory.add_notice(Verdict(conviction, (first, second)), time.time())

    court = config.group("court0")
    after = {
        "gives up its judge": [replace(court, roles=())],  # type: ignore[type-var]
        "changes its key": [replace(court, key=Signer.generate().public)],  # type: ignore[type-var]
        "leaves": [],
    }[change]
    groups = (*(each for each in config.groups if each != court), *after)
    later, chain = amended(config, federation.groups.values(), groups=groups)
    directory.add_roster(roster_under(later, chain, federation.listing(), federation.registries))
    assert directory.is_serving(cheater.key) is False
