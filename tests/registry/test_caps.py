"""A group signs its own invitations, so the registries bound what it can enrol."""

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.enrolment import MAX_SERVICES_PER_GROUP, check_enrolment
from blindpair.registry import votes
from blindpair.registry.attendance import Attendance, Presence
from tests.registry.test_one_group import agreed
from tests.support.federation import Federation


def test_a_roster_lists_few_of_one_groups_gateways() -> None:
    federation = Federation().populate(8)
    for at in range(50):
        federation.add(Role.GATEWAY, "gate", url=f"https://gate.test/{at}")
    assert len(agreed(federation).listed(Role.GATEWAY)) == MAX_SERVICES_PER_GROUP


def test_a_registry_hears_few_of_one_groups_relays() -> None:
    federation = Federation()
    attendance = Attendance(Directory(federation.config), 0)

    def join(role: Role, operator: str) -> Presence:
        machine = federation.add(role, operator)
        return attendance.join(machine.key, federation.enrolment(machine))

    first, *_ = [join(Role.RELAY, "front") for _ in range(MAX_SERVICES_PER_GROUP)]
    join(Role.ISSUER, "front")
    with pytest.raises(PeerFault, match="in that role"):
        join(Role.RELAY, "front")
    first.linked = False
    join(Role.RELAY, "front")


def test_a_registry_hears_and_reads_only_so_many_of_one_groups_volunteers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    for module in ("attendance", "votes"):
        monkeypatch.setattr(f"blindpair.registry.{module}.MAX_VOLUNTEERS_PER_GROUP", 5)
    federation = Federation()
    attendance = Attendance(Directory(federation.config), 0)

    def join(operator: str) -> Presence:
        machine = federation.add(Role.VOLUNTEER, operator)
        return attendance.join(machine.key, federation.enrolment(machine))

    first, *_ = [join(f"gate/v{at}") for at in range(5)]
    join("lender1/v0")
    for at in range(5, 11):
        with pytest.raises(PeerFault, match="as a registry hears"):
            join(f"gate/v{at}")
    first.linked = False
    join("gate/v11")
    padded = encode(votes.Vote(tuple(map(federation.enrolment, federation.machines)), (), ()))
    with pytest.raises(PeerFault, match="too many"):
        votes.open_vote(federation.config, padded, votes.vote_digest(padded))


def test_a_full_registry_takes_only_services_and_a_groups_first_volunteers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("blindpair.registry.attendance.MAX_HEARD", 40)
    federation = Federation()
    attendance = Attendance(Directory(federation.config), 0)
    *forty, late = (federation.add(Role.VOLUNTEER, f"gate/v{at}") for at in range(41))
    others = federation.add(Role.GATEWAY, "gate"), federation.add(Role.VOLUNTEER, "lender1/v0")
    for machine in (*forty, *others, forty[0]):
        attendance.join(machine.key, federation.enrolment(machine))
    with pytest.raises(PeerFault, match="as many volunteers as it can"):
        attendance.join(late.key, federation.enrolment(late))


def test_a_groups_volunteers_leave_room_for_its_gateway(monkeypatch: pytest.MonkeyPatch) -> None:
    """They may reach a restarted registry first, or come while the gateway restarts."""
    monkeypatch.setattr("blindpair.registry.attendance.MAX_VOLUNTEERS_PER_GROUP", 5)
    federation = Federation()
    attendance = Attendance(Directory(federation.config), 0)
    *five, sixth = (federation.add(Role.VOLUNTEER, f"gate/v{at}") for at in range(6))
    gateway = federation.add(Role.GATEWAY, "gate")
    for machine in five:
        attendance.join(machine.key, federation.enrolment(machine))
    attendance.join(gateway.key, federation.enrolment(gateway)).linked = False
    with pytest.raises(PeerFault, match="as a registry hears"):
        attendance.join(sixth.key, federation.enrolment(sixth))
    assert attendance.machine(gateway.key)


def test_a_group_that_would_overfill_the_roster_alone_loses_machines(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(votes, "_MACHINES_BYTES", limit := 20_000)
    federation = Federation().populate(40)
    honest = {machine.key for machine in federation.machines}
    for at in range(200):
        federation.add(Role.VOLUNTEER, f"court0/{at:050}", address="x" * 198 + ":1")
    listed = agreed(federation).listing.machines
    assert honest < {machine.key for machine in listed}
    assert sum(len(encode(machine)) for machine in listed) <= limit


@pytest.mark.parametrize(
    "url",
    [
        "http://127.0.0.1:9090",
        "https://localhost.:9090",
        "http://a.localhost",
        "http://127.1",
        "http://0x7f.1",
        "http://0177.0.0.1",
        "http://2130706433",
        "http://0:9090",
        "http://[::1]:9090",
        "http://[::ffff:127.0.0.1]",
        "http://gate.test",
        "http://10.0.0.1",
        "http://169.254.169.254",
        "http://[fd00::1]",
        "http://[::ffff:192.168.0.1]",
        "https://gate.test/-/quit?",
        "https://gate.test@127.0.0.1",
    ],
)
def test_no_spelling_of_loopback_passes_in_a_real_federation(url: str) -> None:
    federation = Federation(["registry.test:7404"] * 3, plain_http=True)
    fine, bad = (federation.add(Role.GATEWAY, "gate", url=u) for u in ("http://9.9.9.9:1", url))
    check_enrolment(federation.config, federation.enrolment(fine))
    with pytest.raises(PeerFault, match="URL"):
        check_enrolment(federation.config, federation.enrolment(bad))
