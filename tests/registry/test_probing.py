"""Real registries find out how a real volunteer behind a real router can be reached."""

import contextlib
import shutil
import subprocess
from collections.abc import AsyncIterator, Iterator
from ipaddress import IPv4Network
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from async_upnp_client.exceptions import UpnpActionError
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.net import clock, upnp
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.heartbeat import Found
from blindpair.protocol.roster import Roster
from blindpair.protocol.routes import Reach, outside_address
from blindpair.protocol.veils import Unveiled, veil
from blindpair.registry import locating
from blindpair.registry.attendance import Attendance, Presence
from blindpair.registry.probing import Prober, Turnstile
from blindpair.volunteer import port_mapping, whereabouts
from blindpair.volunteer.channels import PARTNERS, Channel, Peer
from blindpair.volunteer.node import Node, Settings
from blindpair_lab.internet.conditions import Line, Router
from blindpair_lab.internet.world import MACHINE_ADDRESS, Home, Internet
from tests.support.federation import Federation, operator_of
from tests.support.homes import PORT, inside, needs_root, own_internet
from tests.support.ledger import EVERYONE, LocalLedger
from tests.support.registries import Registries
from tests.support.rig import Rig
from tests.support.waiting import eventually

pytestmark = needs_root

MINIUPNPD = Path(__file__).parents[2] / ".tools/miniupnpd"
# A volunteer maps a port only if it seems to be on the internet. No packet leaves the namespaces.
SEEMINGLY_PUBLIC = IPv4Network("11.0.0.0/24")
_MAPPING_RULES = """
table inet filter {
    chain miniupnpd {}
    chain prerouting_miniupnpd {}
    chain postrouting_miniupnpd {}
    chain inward { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; }
}
"""


class Street:
    def __init__(self, world: Internet, registries: Registries) -> None:
        self.world, self.registries, self.until = world, registries, registries.until
        self.gateway = registries.join(Role.GATEWAY, "gate")
        self._directory = self.gateway.follower.directory
        self._count = 0

    @property
    def roster(self) -> Roster:
        return self._directory.newest

    def join(self, home: Home, port: int = PORT, **more: Any) -> Node:
        """With the settings that `blindpair join` writes."""
        self._count += 1
        fields = self.registries.fields(operator_of(self._count))
        fields |= {"listen": f"0.0.0.0:{port}", "address": f"{MACHINE_ADDRESS}:{port}"}
        return self.start(home, Settings(**fields | more))

    def start(self, home: Home, settings: Settings) -> Node:
        node = Node(settings)
        with inside(home.machine):
            self.registries._spawn(node, node.run())
        return node

    async def until_listed(self, node: Node, reach: Reach) -> str:
        """Returns the address that volunteers find for it."""
        key = node.member.signer.public
        await self.until(lambda: node.whereabouts.reach is reach and self._directory.rosters)
        await self.until(
            lambda: self.roster.is_serving(key) and self.roster.topology.reach(key) is reach
        )
        return await self.address_of(node)

    async def address_of(self, node: Node) -> str:
        place = self.roster.topology.place(node.member.signer.public)
        epoch = self.roster.epoch
        await self.until(lambda: max(node.member.follower.directory.rosters, default=0) >= epoch)
        return await node.whereabouts.addresses.look_up(place)


@pytest.fixture
async def street(tmp_path: Path) -> AsyncIterator[Street]:
    with own_internet(SEEMINGLY_PUBLIC) as world, LocalLedger(tmp_path / "ledger") as ledger:
        with world.backbone.entered():
            ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        async with Registries(tmp_path, ledger.settings, epoch_s=5) as registries:
            yield Street(world, registries)


def holes_of(node: Node, home: Home) -> str:
    return outside_address([(home.address, it.place[1]) for it in node.whereabouts.holes.values()])


@contextlib.contextmanager
def mapping_ports(home: Home, folder: Path, mode: str = "secure_mode=yes") -> Iterator[None]:
    """Debian's miniupnpd, on that router."""
    home.router.nft(_MAPPING_RULES)
    home.router.ip(f"address add {home.address} dev downlink")
    settings = folder / "miniupnpd.conf"
    settings.write_text(f"ext_ifname=downlink\nlistening_ip=lan\n{mode}\nipv6_disable=yes\n")
    with home.router.entered():
        daemon = subprocess.Popen([MINIUPNPD, "-d", "-f", settings, "-P", folder / "miniupnpd.pid"])
    with daemon:
        try:
            yield
        finally:
            daemon.kill()


def mappings(home: Home) -> int:
    return home.router.run("nft", "list chain inet filter prerouting_miniupnpd").count("dnat")


async def test_each_kind_of_router_gets_its_class(street: Street) -> None:
    homes = [street.world.add_home(kind, Line(round_trip_ms=20)) for kind in Router]
    rude = street.world.add_home(Router.PUNCHABLE, Line(round_trip_ms=20))
    rude.router.nft("flush chain ip router strangers")  # so it refuses a call, and does not drop it
    nodes = {home: street.join(home) for home in (*homes, rude)}
    for home, node in nodes.items():
        if home.kind is Router.OPEN:
            assert await street.until_listed(node, Reach.OPEN) == f"{home.address}:{PORT}"
        elif home.kind is Router.STRICT or home is rude:
            assert await street.until_listed(node, Reach.CLOSED) == ""
        else:
            assert await street.until_listed(node, Reach.PUNCHABLE) == holes_of(node, home)


async def test_a_machine_cannot_have_anothers_address_listed(street: Street) -> None:
    victim, home = (street.world.add_home(it, Line()) for it in (Router.OPEN, Router.PUNCHABLE))
    await street.until_listed(street.join(victim), Reach.OPEN)
    liar = street.join(home, address=f"{victim.address}:{PORT}")
    assert await street.until_listed(liar, Reach.PUNCHABLE) == holes_of(liar, home)


@pytest.mark.parametrize("kind", [Router.PUNCHABLE, Router.OPEN])
async def test_a_laptop_that_wakes_at_another_address_is_listed_there(
    street: Street, kind: Router, monkeypatch: pytest.MonkeyPatch
) -> None:
    home = street.world.add_home(kind, Line())
    node = street.join(home, address=f"{home.address}:{PORT}")
    await street.until_listed(node, Reach.OPEN if kind is Router.OPEN else Reach.PUNCHABLE)
    key, elsewhere = node.member.signer.public, str(SEEMINGLY_PUBLIC[200])
    sessions = list(node.member.follower._sessions.values())

    def place() -> str:
        return street.roster.topology.place(key)

    before = place()
    street.world.backbone.ip(f"route add {elsewhere} dev home0")
    home.router.ip(f"address add {elsewhere} dev uplink")
    home.router.nft(f"insert rule ip router outward oifname uplink snat to {elsewhere}")
    street.world.cut_off([home])  # Its old links lead nowhere, and nothing tells it so.
    now_s = clock.now_s
    monkeypatch.setattr(clock, "now_s", lambda: now_s() + 20)

    await street.until(lambda: all(each.link._is_closing for each in sessions), limit_s=9)
    await street.until(lambda: street.roster.is_serving(key) and place() not in ("", before))
    assert (await street.address_of(node)).startswith(f"{elsewhere}:")


async def test_the_roster_shows_no_address_and_only_listed_volunteers_are_told(
    street: Street,
) -> None:
    homes = [street.world.add_home(kind, Line()) for kind in (Router.OPEN, Router.PUNCHABLE)]
    given = street.join(homes[0], address=f"{homes[0].address}:{PORT}")
    await street.until_listed(given, Reach.OPEN)
    await street.until_listed(hidden := street.join(homes[1]), Reach.PUNCHABLE)
    public = encode(street.roster.signed)
    assert not any(it.encode() in public for it in (MACHINE_ADDRESS, *(h.address for h in homes)))

    async def told(member: Any) -> set[str]:
        roster = street.roster
        request = heartbeat.Locate(roster.epoch, tuple(range(len(roster.listing.machines) + 1)))
        sessions = list(member.follower._sessions.values())
        return {it.address for each in sessions for it in (await each.ask(request)).places}

    assert await told(given.member) >= {f"{homes[0].address}:{PORT}", holes_of(hidden, homes[1])}
    assert await told(street.gateway) == set()


async def test_a_registry_that_lies_about_addresses_aims_nobody_at_a_stranger(
    street: Street, monkeypatch: pytest.MonkeyPatch
) -> None:
    locate, lies = locating.locate, list[None]()

    def lie_at_first(*arguments: Any) -> heartbeat.Located:
        places = locate(*arguments).places
        if places and not lies:
            lies.append(None)
            return heartbeat.Located(tuple(Unveiled(it.salt, "192.0.2.1:1") for it in places))
        return heartbeat.Located(places)

    monkeypatch.setattr(locating, "locate", lie_at_first)
    home = street.world.add_home(Router.OPEN, Line())
    assert await street.until_listed(street.join(home), Reach.OPEN) == f"{home.address}:{PORT}"
    assert lies


async def test_the_later_of_two_copies_serves_and_the_other_is_told_why(
    street: Street, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("blindpair.net.follower.REFUSED_RETRY_S", 0.5)
    here, there = (street.world.add_home(Router.PUNCHABLE, Line()) for _ in range(2))
    await street.until_listed(first := street.join(here), Reach.PUNCHABLE)
    copied = shutil.copytree(first._settings.dir, tmp_path / "copy")
    second = street.start(there, replace(first._settings, dir=str(copied)))
    ousted, key = first.member.follower, first.member.signer.public
    before = street.roster.topology.place(key)

    await street.until(lambda: second.member.follower.registries_linked == 3 and ousted.objection)
    sessions = dict(second.member.follower._sessions)
    await street.until(lambda: street.roster.topology.place(key) not in ("", before))
    assert await street.until_listed(second, Reach.PUNCHABLE) == holes_of(second, there)
    assert second.member.follower._sessions == sessions
    assert "copy of this one's folder" in ousted.objection
    assert (ousted.is_replaced, ousted.registries_linked) == (True, 0)

    await street.registries.stop(second)
    await street.until(lambda: ousted.registries_linked == 3 and not ousted.is_replaced)


async def test_those_that_pass_the_probes_but_never_meet_do_not_stay_punchable(
    street: Street, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(whereabouts, "PARTNERS_TO_GIVE_UP", 1)  # There are not three others.
    street.world.backbone.nft("add rule ip backbone passing meta l4proto tcp reject with tcp reset")
    nodes = [street.join(street.world.add_home(Router.PUNCHABLE, Line())) for _ in range(3)]
    await street.until(lambda: any(node.whereabouts._has_given_up() for node in nodes))
    first = next(node for node in nodes if node.whereabouts._has_given_up())
    assert await street.until_listed(first, Reach.CLOSED) == ""


async def test_a_hidden_pair_meets_and_a_host_can_summon_a_dealer(
    street: Street, monkeypatch: pytest.MonkeyPatch
) -> None:
    nodes = [street.join(street.world.add_home(Router.PUNCHABLE, Line())) for _ in range(3)]
    await street.until(lambda: any(node.core._watch.channels(*PARTNERS) for node in nodes))
    host = next(node.member for node in nodes if node.core._watch.channels(*PARTNERS))
    dealer = next(node for node in nodes if node.member is not host)
    await street.until(lambda: all(len(node.whereabouts._found) == 3 for node in nodes))
    await street.registries.until_all_have(host.follower.directory.newest.epoch)
    await host.follower.summon(dealer.member.signer.public)
    await street.until(lambda: Channel(Peer.FED_HOST, host.signer.public) in dealer.core.sought())
    with pytest.raises(Unavailable):
        await host.follower.summon(street.roster.listed(Role.GATEWAY)[0].key)
    monkeypatch.setattr(locating, "MAX_SUMMONERS", 0)  # as if other hosts had summoned it first
    (busy,) = (node for node in nodes if node.member is not host and node is not dealer)
    with pytest.raises(Unavailable):
        await host.follower.summon(busy.member.signer.public)


async def test_a_lost_anchor_is_replaced(street: Street, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(whereabouts, "_ANCHOR_EVERY_S", 0)
    node = street.join(street.world.add_home(Router.PUNCHABLE, Line()))
    anchors = node.whereabouts._anchors
    await street.until(lambda: len(node.whereabouts._found) == 3 and not node.whereabouts._punching)
    (lost := anchors[1]).close()
    await street.until(lambda: anchors.get(1, lost) is not lost)


@pytest.mark.parametrize(
    ("listed", "found", "has_moved"),
    [
        ("a:1+2", {"reachable": False, "outside": "a:1+2"}, False),
        ("a:1+2", {"reachable": False, "outside": "a:3+4"}, True),
        ("a:1+2", {"reachable": False}, True),
        ("a:1+2", {"reachable": None}, False),
        ("a:1+2", {"reachable": True, "mapped": "a:5"}, False),
        ("a:5", {"reachable": True, "mapped": "a:5"}, False),
        ("a:5", {"reachable": True, "mapped": "b:5"}, True),
        ("a:5", {"reachable": False, "outside": "a:1+2"}, True),
        ("", {"reachable": False, "outside": "a:1+2"}, False),
    ],
)
def test_a_volunteer_has_moved_once_its_listed_address_leads_nowhere(
    listed: str, found: dict[str, Any], has_moved: bool
) -> None:
    federation = Federation()
    machine = federation.add(Role.VOLUNTEER, operator_of(0), address=f"{MACHINE_ADDRESS}:{PORT}")
    address, outside = ("", ((0, listed),)) if "+" in listed else (listed, ())
    machines = (replace(machine, address=address),)
    directory = Directory(federation.config)
    listing = replace(federation.listing(), machines=machines, outside=outside)
    directory.add_roster(federation.sign(listing))
    attendance = Attendance(directory, 0.0)
    attendance.presences[machine.key] = Presence(federation.enrolment(machine), 0.0, **found)
    assert attendance.has_moved(directory.newest, machine.key) is has_moved


async def test_holes_are_still_told_once_a_slow_dial_has_found_a_door(monkeypatch) -> None:
    """A listing may have been drawn between the two, and it stays in force."""
    federation = Federation()
    machine = federation.add(Role.VOLUNTEER, operator_of(0), address=f"{MACHINE_ADDRESS}:{PORT}")
    presence = Presence(federation.enrolment(machine), 0.0, None)
    prober = Prober(Mock(), Turnstile(), Mock(far_end=("a", 1)), presence)

    async def find_door() -> str:
        await eventually(lambda: presence.outside)
        return "a:5"

    monkeypatch.setattr(prober, "_find_door", find_door)
    monkeypatch.setattr(prober, "_punch_all", AsyncMock(return_value="a:1+2"))
    await prober._probe()
    assert (presence.reachable, presence.outside) == (True, "")
    assert presence.address_for("0:" + veil(presence.enrolment.invitation, "a:1+2")) == "a:1+2"


async def test_a_restarted_volunteer_is_told_its_class_at_once(street: Street) -> None:
    """N-guides-1. Registries that reached it before call it again only after 10 to 20 minutes."""
    home = street.world.add_home(Router.OPEN, Line())
    node = street.join(home, address=f"{home.address}:{PORT}")
    await street.until_listed(node, Reach.OPEN)
    await street.registries.stop(node)
    await street.until_listed(street.start(home, node._settings), Reach.OPEN)


async def test_a_port_is_mapped_renewed_and_given_back(
    street: Street, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(port_mapping, "_PAUSE_S", 0.5)
    monkeypatch.setattr(port_mapping, "RENEW_S", 0.5)
    home, asked, add = street.world.add_home(Router.STRICT, Line()), [], upnp.add

    async def adding(*arguments: Any, **named: Any) -> bool:
        has_agreed = await add(*arguments, **named)
        asked.append((arguments[1], arguments[-1]))
        return has_agreed

    monkeypatch.setattr(upnp, "add", adding)
    with mapping_ports(home, tmp_path):
        node, unwilling = street.join(home, open_router=True), street.join(home, PORT + 1)
        assert await street.until_listed(node, Reach.OPEN) == f"{home.address}:{PORT}"
        await street.until_listed(unwilling, Reach.CLOSED)
        await street.until(lambda: len(asked) > 3)
        assert (set(asked), mappings(home)) == ({(PORT, port_mapping.LEASE_S)}, 2)  # TCP and UDP
        await street.registries.stop(node)
        assert mappings(home) == 0


async def test_a_port_that_a_neighbour_has_is_left_to_it(street: Street, tmp_path: Path) -> None:
    home, neighbour = street.world.add_home(Router.STRICT, Line()), "192.168.1.3"
    with mapping_ports(home, tmp_path, "secure_mode=no"):
        await street.until(lambda: home.router.run("ss", "-Huan", "sport", "1900"))
        with inside(home.machine):
            router = await upnp.find_router(MACHINE_ADDRESS)
            await upnp.add(router, PORT, neighbour, PORT, 0)
        address = await street.until_listed(node := street.join(home, open_router=True), Reach.OPEN)
        assert address != f"{home.address}:{PORT}"
        await street.registries.stop(node)
        assert mappings(home) == 1


async def test_a_router_that_knows_only_permanent_leases_stays_closed() -> None:
    router = Mock()
    call = router.action().async_call = AsyncMock(side_effect=UpnpActionError(error_code=725))
    assert not await upnp.add(router, PORT, MACHINE_ADDRESS, PORT, port_mapping.LEASE_S)
    assert [each.kwargs["NewLeaseDuration"] for each in call.call_args_list] == [3600]


@pytest.mark.parametrize(
    ("own", "seen", "searches"),
    [
        ("192.168.1.2", "11.0.0.1", True),
        ("127.0.0.1", "127.0.0.1", False),
        ("127.0.0.1", "11.0.0.1", False),  # whatever a registry on this machine says
        ("10.0.0.2", "10.0.0.2", False),
        ("192.168.1.2", "198.18.0.2", False),
        ("11.0.0.2", "11.0.0.2", False),
        ("192.168.1.2", "", False),
    ],
)
def test_only_a_home_on_the_internet_searches_for_its_router(
    own: str, seen: str, searches: bool
) -> None:
    assert port_mapping.is_behind_router(own, seen) is searches


@pytest.mark.parametrize("has_router", [True, False])
def test_a_dealer_that_never_calls_has_its_host_ask_its_router_and_the_registries_again(
    monkeypatch: pytest.MonkeyPatch, has_router: bool
) -> None:
    """V-user-12. Once, however many calls it misses."""
    monkeypatch.setattr(whereabouts, "PortMapper", make_mapper := Mock())
    rig = Rig()
    member = Mock(config=rig.directory.config)
    member.enrolment.machine.address = ""
    found = whereabouts.Whereabouts(member, f"0.0.0.0:{PORT}", open_router=True)
    seen = str(SEEMINGLY_PUBLIC[1]) if has_router else MACHINE_ADDRESS
    for registry in member.config.registries:
        found.hear(Mock(peer=registry.key, near_end=(MACHINE_ADDRESS, 1)), Found(Reach.OPEN, seen))
    rig.member(Seat.HOST_A).core.on_missed_link(found.doubt_router)
    rig.member(Seat.DEALER_A).is_frozen = True
    rig.ask()
    rig.wait(5)
    assert make_mapper().renew.call_count == has_router
    assert not member.follower.listening.changes, "a probe would come before the port is open"


def test_nor_does_one_lying_registry_make_it_search(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(whereabouts, "PortMapper", make_mapper := Mock())
    member = Mock(config=Federation().config)
    member.enrolment.machine.address = ""
    found = whereabouts.Whereabouts(member, f"0.0.0.0:{PORT}", open_router=True)

    def searches_after(registry: bytes, seen: str) -> bool:
        found.hear(Mock(peer=registry, near_end=(MACHINE_ADDRESS, 1)), Found(Reach.CLOSED, seen))
        return bool(make_mapper().want.called)

    public = str(SEEMINGLY_PUBLIC[1])
    assert not searches_after(b"honest", MACHINE_ADDRESS)
    assert not any(searches_after(b"liar", public) for _ in range(3))
    assert searches_after(b"honest", public)
