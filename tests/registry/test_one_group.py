"""SECURITY promises protection against any one group. These are on paper, with the real enrolment
check, draw and committees."""

import contextlib
import itertools
import os
import random
import time

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.client import wallet
from blindpair.client.session import Session
from blindpair.protocol.assignment import draw_committee, has_committee
from blindpair.protocol.config import Group, Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import check_enrolment, enrol
from blindpair.protocol.roster import MAX_ROSTER_BYTES, Publication, Removal, Roster
from blindpair.registry import agenda as agendas
from blindpair.registry.attendance import Attendance
from blindpair.registry.outlook import Outlook
from blindpair.registry.votes import Vote, derive_listing, open_vote, vote_digest
from tests.support.federation import Federation


def with_groups(federation: Federation, **groups: tuple[Role, ...]) -> Federation:
    federation.groups |= {name: Signer.generate() for name in groups}
    more = (Group(name, federation.groups[name].public, roles) for name, roles in groups.items())
    federation.config = replace(federation.config, groups=(*federation.config.groups, *more))
    return federation


def agreed(federation: Federation) -> Roster:
    """What three honest registries derive, if all hear every machine whose enrolment is sound."""
    config, heard = federation.config, []
    for machine in federation.machines:
        enrolment = enrol(
            federation.credential(machine.operator, 10**6), federation.signers[machine.key], machine
        )
        try:
            check_enrolment(config, enrolment)
            heard.append(enrolment)
        except PeerFault:
            pass
    encoded = encode(
        Vote(tuple(heard), tuple(e.machine.key for e in heard if e.machine.address), ())
    )
    call = agendas.Call(1, 1000, vote_digest(encoded), bytes(32), Publication())
    calls = (agendas.sign_claim(config, s, at, call) for at, s in enumerate(federation.registries))
    agenda = agendas.Agenda(agendas.Opening(1, tuple(calls)))
    listing = derive_listing(config, agenda, [open_vote(config, encoded, vote_digest(encoded))] * 3)
    return Roster(config, federation.sign(listing))


def share_read_by(roster: Roster, group: str) -> float:
    """Both hosts, or a host and a dealer."""
    drawn = [draw_committee(roster, os.urandom(32)) for _ in range(2000)]
    ours = [[roster[key].group == group for key in each.members] for each in drawn]
    return sum(any(seats[:2]) and sum(seats) > 1 for seats in ours) / len(ours)


def test_a_group_that_sees_who_asks_cannot_enrol_volunteers() -> None:
    """Whatever its own `group invite` would say."""
    federation = Federation().populate(8)
    federation.add(Role.RELAY, "front", url="https://front.example.org")
    host = federation.add(Role.VOLUNTEER, "front/ana", address="front.example.org:7440")
    assert agreed(federation).machine(host.key) is None, "the relay's own server is a volunteer"


def test_one_group_reads_nothing_in_the_guides_federation() -> None:
    """However many names it makes up."""
    names = ("alder", "birch", "cedar", "gorse", "hazel", "larch")
    federation = with_groups(Federation(min_operators=100), **dict.fromkeys(names, ())).populate(0)
    for at in range(120):
        federation.add(Role.VOLUNTEER, f"{names[at % 6]}/v{at}", address="x:1")
    for at in range(100):
        federation.add(Role.VOLUNTEER, f"larch/fake{at}", address="x:1")
    assert share_read_by(agreed(federation), "larch") == 0


def test_a_pair_never_has_two_hosts_of_one_owner() -> None:
    """Though only six groups of twenty can be reached."""
    names = [f"g{at}" for at in range(20)]
    federation = with_groups(Federation(), **dict.fromkeys(names, ())).populate(0)
    for at in range(400):  # Most are behind NAT.
        federation.add(Role.VOLUNTEER, f"g{at % 20}/v{at}", address="x:1" if at % 20 < 6 else "")
    roster = agreed(federation)
    assert roster.pairs
    kin = [pair for pair in roster.pairs if len({roster[key].group for key in pair}) == 1]
    assert not len(kin), f"{len(kin)} of {len(roster.pairs)} pairs"


def crowded(role: Role, count: int) -> Roster:
    """`front` is honest. `rogue` may run the same role, and enrols it `count` times."""
    federation = with_groups(Federation(), rogue=(role,)).populate(8)
    federation.add(Role.GATEWAY, "gate", url="https://gate.example.org")
    for each in (Role.RELAY, Role.ISSUER):
        federation.add(each, "front", url="https://front.example.org")
    for at in range(count):
        federation.add(role, "rogue", url=f"https://rogue.example.org/{at}")
    return agreed(federation)


def test_one_issuing_group_cannot_hide_the_honest_issuer() -> None:
    roster = crowded(Role.ISSUER, 500)
    tries = [wallet._issuer_urls(roster) for _ in range(1000)]
    assert sum("https://front.example.org" in each for each in tries) / len(tries) == 1


def test_one_of_two_relaying_groups_gets_about_half_of_the_clients() -> None:
    roster, chance = crowded(Role.RELAY, 500), random.Random(1)
    relays = [Session(roster, chance, 0).route.relay.operator for _ in range(1000)]
    assert relays.count("rogue") / len(relays) < 0.6


def test_one_group_cannot_make_the_roster_too_large_to_send() -> None:
    """A volunteer has no use for `url` or `ohttp_config`, and `url` is bounded in characters."""
    federation = with_groups(Federation(), rogue=()).populate(8)
    fat = {"url": "https://" + "\U0001f600" * 192, "ohttp_config": bytes(256), "region": "r" * 64}
    for at in range(3500):
        federation.add(Role.VOLUNTEER, f"rogue/{at:058}", **fat)  # type: ignore[arg-type]
    assert len(encode(agreed(federation).signed)) <= MAX_ROSTER_BYTES


def test_a_service_cannot_point_others_at_their_own_loopback() -> None:
    """Relays POST to a gateway's URL and return the reply, and registries GET a mirror's."""
    federation = Federation(["registry.example.org:7404"] * 3)
    gateway = federation.add(Role.GATEWAY, "gate", url="http://127.0.0.1:9090/-/quit?")
    with pytest.raises(PeerFault):
        check_enrolment(federation.config, federation.enrolment(gateway))


def test_one_group_cannot_have_the_draw_repeated_at_will() -> None:
    """The guide has one mirror. Each time it comes back under a new key, the registries draw
    anew.
    """
    federation = with_groups(Federation(), holly=(Role.MIRROR,)).populate(100)
    federation.add(Role.MIRROR, "holly", url="https://holly.example.org")
    listing, directory = federation.listing(), Directory(federation.config)
    directory.add_roster(federation.sign(listing, {federation.machines[-1].key: Removal.DRAINING}))
    attendance = Attendance(directory, 0)
    for second in range(100):
        attendance.tick(second)
    again = federation.add(Role.MIRROR, "holly", url="https://holly.example.org")
    attendance.join(again.key, federation.enrolment(again))
    is_wanted = Outlook(attendance).wants_new_epoch(listing.starts_at_s + 2)
    assert not is_wanted


def settled(federation: Federation) -> tuple[Attendance, int]:
    """A registry that has been up for 100 s, and when its epoch began. All are linked to it."""
    listing, directory = federation.listing(), Directory(federation.config)
    directory.add_roster(federation.sign(listing))
    attendance = Attendance(directory, 0)
    for second in range(100):
        attendance.tick(second)
    for machine in federation.machines:
        attendance.join(machine.key, federation.enrolment(machine)).reachable = True
    return attendance, listing.starts_at_s


def test_a_groups_made_up_volunteers_cannot_have_the_draw_repeated_at_will() -> None:
    """It gains by drawing until it likes the pairs."""
    federation = Federation().populate(100)
    attendance, began_s = settled(federation)
    assert not Outlook(attendance).wants_new_epoch(began_s + 2)
    for at in range(30):
        machine = federation.add(Role.VOLUNTEER, f"gate/made-up{at}")
        attendance.join(machine.key, federation.enrolment(machine))
    is_wanted = Outlook(attendance).wants_new_epoch(began_s + 2)
    assert not is_wanted, "made-up volunteers have the draw repeated"


def test_repeated_draws_drop_no_roster_before_its_disputes_are_over() -> None:
    """Machines keep 32 epochs. A group has a reason for a new one ready at every moment, since
    there is no committee without it."""
    federation = Federation().populate(3)
    attendance, began_s = settled(federation)
    directory, listing = attendance.directory, federation.listing()
    for at in range(30):
        machine = federation.add(Role.VOLUNTEER, f"gate/made-up{at}")
        attendance.join(machine.key, federation.enrolment(machine))
    starts_s = [began_s]
    for now_s in range(began_s, began_s + 600):
        if Outlook(attendance).wants_new_epoch(now_s):
            starts_s.append(now_s)
            later = replace(
                listing, epoch=len(starts_s), starts_at_s=now_s, expires_at_s=now_s + 900
            )
            directory.add_roster(federation.sign(later))
            directory.forget(now_s)
        for epoch, ended_s in enumerate(starts_s[1:], 1):
            assert epoch in directory.rosters or now_s - ended_s >= 180, f"epoch {epoch} is gone"
    assert max(later - earlier for earlier, later in itertools.pairwise(starts_s)) <= 30


def test_one_of_six_judges_cannot_stop_the_service() -> None:
    """A silent one stays listed. This one says that it is draining, as no honest judge does."""
    federation = Federation().populate(8)
    attendance, _ = settled(federation)
    assert has_committee(attendance.directory.newest)
    judge = federation.machines[0]
    attendance.hear(attendance.join(judge.key, federation.enrolment(judge)), draining=True)
    attendance.tick(100)
    federation.machines = [
        each.machine for each in Outlook(attendance).vote(time.time() + 300).enrolments
    ]
    assert has_committee(federation.roster(2)), "one judge has stopped the service"


@pytest.mark.parametrize("trick", ["other keys", "another role", "a limit of one", "crossed roles"])
def test_nor_can_it_by_enrolling_anew(trick: str) -> None:
    federation = with_groups(Federation(), both=(Role.JUDGE, Role.GATEWAY)).populate(8)
    del federation.machines[0]
    judges = [federation.add(Role.JUDGE, "both") for _ in range(3)]
    del federation.machines[-3:]
    credential, votes = federation.credential("both", 1 if trick == "a limit of one" else 9), []
    for at in range(3):
        attendance, _ = settled(federation)
        judge = judges[at if trick in ("other keys", "crossed roles") else 0]
        attendance.join(judge.key, federation.enrolment(judge)).linked = False
        others = {"other keys": [], "another role": [judge]}.get(trick, set(judges) - {judge})
        for each in others:
            gateway = replace(each, role=Role.GATEWAY)
            with contextlib.suppress(PeerFault):
                attendance.join(each.key, enrol(credential, federation.signers[each.key], gateway))
        attendance.tick(100)
        votes.append(Outlook(attendance).vote(time.time() + 300))
    call = agendas.Call(1, 1000, bytes(32), bytes(32), Publication())
    calls = tuple(agendas.Signed(at, call, bytes(64)) for at in range(3))
    listing = derive_listing(federation.config, agendas.Agenda(agendas.Opening(1, calls)), votes)
    assert has_committee(Roster(federation.config, federation.sign(listing)))


def test_under_plain_http_a_service_cannot_point_others_at_a_private_network() -> None:
    """Here the registries are public, so a private address can only be the caller's own."""
    federation = Federation(["registry.example.org:7404"] * 3, plain_http=True)
    gateway = federation.add(Role.GATEWAY, "gate", url="http://192.168.0.1:80")
    with pytest.raises(PeerFault):
        check_enrolment(federation.config, federation.enrolment(gateway))
