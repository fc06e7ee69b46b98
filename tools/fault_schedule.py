"""The schedule of the outside check: who runs what on 20 machines, and what befalls them when.

It is made of acts, which are played one after another on one federation. Each act's times are in
seconds from its own start. The faults within an act overlap on purpose.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

MACHINES = 20
EPOCH_S = 60
TOKEN_KEY_S = 330  # so the issuers elect two more keys, both after the first act
ASKERS = (14, 15)  # the first also holds the office, and reads the ledger and the roster
VOLUNTEERS = range(7, 14)
LEDGER_MACHINES = (0, 1, 2, 16, 17, 18, 19)
FEDERATION = tuple(machine for machine in range(MACHINES) if machine not in ASKERS)
INVITERS = ("thorn", "aspen", "beech", "elder", "pines", "reeds", "sedge", "vetch")
PUBLISHER = "alder"  # of amendments
GROUPS = {
    "alder": (0, ("ledger", "registry", "judge")),
    "birch": (1, ("ledger", "registry", "judge")),
    "cedar": (2, ("ledger", "registry", "judge")),
    "gorse": (3, ("gateway", "judge")),
    "hazel": (4, ("gateway", "registry", "judge")),
    "dunes": (5, ("issuer", "relay", "cover")),
    "fjord": (6, ("issuer", "relay")),
    "holly": (15, ("mirror",)),
    "ivies": (14, ("mirror",)),
    "larch": (7, ("judge",)),
    "maple": (8, ("judge",)),
    "olive": (9, ("judge",)),
    "rowan": (10, ("judge",)),
    **dict.fromkeys(INVITERS, (7, ())),
    "lilac": (16, ("ledger",)),
    "sloes": (17, ("ledger",)),
    "tansy": (18, ("ledger",)),
    "umbel": (19, ("ledger",)),
}
GATEWAYS = ("gorse/gateway", "hazel/gateway")
# Their faults are listed apart, so that the others' are the same as in runs with three replicas.
LAST_REPLICAS = ("lilac/ledger", "sloes/ledger")
NEWEST_REPLICAS = ("tansy/ledger", "umbel/ledger")  # and likewise with five
REPLICAS = ("alder/ledger", "birch/ledger", "cedar/ledger", *LAST_REPLICAS, *NEWEST_REPLICAS)
COLLUDES = "colludes"
LEADER = "leader"  # stands for whichever ledger replica proposes next at the time
MARK = "quince-lantern-47"  # every prompt begins with it and a space, for the searches to find
FIRST_ASK_S = 22
# In a restore, when the replicas accept the new ledger, the office fills it, and the rest accept.
RESTORING_STEPS_S = (6, 25, 35)
LAST_ANSWER_S = 180  # after the last act, by when its asks have ended
# Then an amendment retires every token key, so that the ledger adds up the earnings. The short
# epochs and deadline only hasten that.
RETIRING = ("token_key_floor=1000", "token_key_s=150", "epoch_s=15", "deadline_s=30", "aim_s=30")
ADDING_UP_S = 200
EACH_SEATS_LIE_S = 10  # in which each of the seven has a turn to propose


def volunteer(machine: int, number: int) -> str:
    return f"v{machine}-{number}"


def inviter(volunteer: str) -> str:
    """A machine's volunteers are of different groups, so that any of them may serve together."""
    machine, number = map(int, volunteer.removeprefix("v").split("-"))
    return INVITERS[(machine + number) % len(INVITERS)]


class Fault(NamedTuple):
    """What a machine does to one of its own nodes.

    `do` is kill, pause, wipe, rewind, starve or restart (which is polite). `amount` is the age in
    seconds of the copy to rewind to, or the share of the processor that starving takes away.
    A `Home` may instead sleep, which freezes it and cuts it off, or move to another address.
    """

    at_s: float
    do: str
    node: str
    for_s: float = 0
    amount: float = 0


class MachineFault(NamedTuple):
    """`do` is clock, which sets it `amount` seconds wrong, or fill, which fills the disk."""

    at_s: float
    do: str
    machine: int
    for_s: float
    amount: float = 0


class Outage(NamedTuple):
    """What must be done from outside a machine: cut the `sides` apart, or cut one side's power."""

    at_s: float
    do: str
    sides: tuple[tuple[int, ...], ...]
    for_s: float


class Lie(NamedTuple):
    """A node runs changed code throughout, which misbehaves in this span. See `record.py`."""

    at_s: float
    node: str
    for_s: float = 10_000
    manner: str = (
        ""  # a volunteer's: quits, stalls, colludes, or the name of a judge that is its friend
    )


class Span(NamedTuple):
    """What the checker is told, as its own description explains."""

    at_s: float
    kind: str
    for_s: float


class Burst(NamedTuple):
    at_s: float
    for_s: float


class Amendment(NamedTuple):
    """`changes` are as `blindpair amendment propose` takes them. An empty `page=` is filled in."""

    at_s: float
    changes: tuple[str, ...]


class Attack(NamedTuple):
    """`name` is one of attacks.py's, an act of thieves, or browser. Only rehearsal.py plays it."""

    at_s: float
    name: str
    for_s: float


class Restore(NamedTuple):
    """The runbook's steps, in a new ledger, while backups go on. Only rehearsal.py plays it.

    If it `salvages` the replicas' disks, nothing may be lost, so the checkers are not told of it.
    """

    at_s: float
    salvages: bool = False


class Home(NamedTuple):
    """One more volunteer is switched on, behind a router of its own. Only rehearsal.py plays it.

    `router` is open, punchable or strict, as in the lab's `internet`.
    """

    at_s: float
    node: str
    machine: int
    router: str


Event = Fault | MachineFault | Outage | Lie | Span | Burst | Amendment | Attack | Restore | Home


@dataclass
class Schedule:
    length_s: float = 0
    events: list[Event] = field(default_factory=list)


def _alone(machine: int) -> tuple[tuple[int, ...], ...]:
    return (machine,), tuple(other for other in range(MACHINES) if other != machine)


def _replicas_apart() -> tuple[tuple[int, ...], ...]:
    return tuple((machine,) for machine in LEDGER_MACHINES)


def _first_nodes() -> list[str]:
    nodes = (f"{group}/{role}" for group, (_, roles) in GROUPS.items() for role in roles)
    return [node for node in nodes if node not in (*LAST_REPLICAS, *NEWEST_REPLICAS)]


def _crashes() -> Schedule:
    """Every role is killed, frozen, wiped, rewound and cut off, among cheaters and overload."""
    first, second = GATEWAYS
    cheaters = [
        Lie(30, volunteer(7, 0)),
        Lie(30, volunteer(8, 0), manner="stalls"),
        Lie(46, volunteer(9, 0)),
        Lie(47, volunteer(8, 4)),
        Lie(72, volunteer(10, 0), manner="quits"),
        Lie(73, volunteer(9, 4)),
        Lie(96, volunteer(11, 0)),
        Lie(120, volunteer(10, 4), manner="quits"),
        Lie(140, volunteer(12, 0), manner="stalls"),
        Lie(150, volunteer(11, 4), manner="stalls"),
        Lie(190, volunteer(13, 0)),
        Lie(255, volunteer(7, 1), manner="quits"),
        Lie(258, volunteer(7, 4)),
    ]
    faults = [
        Fault(35, "kill", volunteer(7, 2), 8),
        Fault(35, "pause", volunteer(8, 2), 10),
        Fault(35, "pause", volunteer(9, 2), 10),
        Fault(40, "wipe", volunteer(10, 2), 5),
        Fault(40, "rewind", volunteer(11, 2), 5, 15),
        Fault(160, "kill", volunteer(12, 2), 5),
        Fault(165, "pause", volunteer(13, 2), 6),
        *(Fault(40, "kill", f"dunes/{role}", 10) for role in ("relay", "issuer")),
        *(Fault(58, "pause", f"fjord/{role}", 10) for role in ("relay", "issuer")),
        *(Fault(118, "wipe", f"dunes/{role}", 4) for role in ("relay", "issuer")),
        *(Fault(165, "rewind", f"fjord/{role}", 4, 135) for role in ("relay", "issuer")),
        Fault(45, "kill", "holly/mirror", 8),
        Fault(70, "pause", "holly/mirror", 8),
        Fault(90, "wipe", "holly/mirror", 4),
        Fault(110, "rewind", "holly/mirror", 4, 80),
        Fault(60, "kill", "dunes/cover", 8),
        Fault(90, "pause", "dunes/cover", 8),
        Fault(130, "wipe", "dunes/cover", 4),
        Fault(160, "rewind", "dunes/cover", 4, 110),
        Fault(45, "kill", "larch/judge", 20),
        Fault(70, "pause", "maple/judge", 20),
        Fault(95, "wipe", "olive/judge", 12),
        Fault(115, "rewind", "rowan/judge", 5, 87),
        Fault(45, "kill", "hazel/registry", 8),
        Fault(60, "pause", "alder/registry", 8),
        Fault(75, "wipe", "birch/registry", 5),
        Fault(95, "rewind", "cedar/registry", 5, 65),
        Fault(50, "kill", LEADER, 6),
        Fault(68, "pause", LEADER, 8),
        Fault(86, "wipe", "alder/ledger", 3),
        Fault(86, "rewind", "lilac/ledger", 3, 50),
        Fault(110, "rewind", "birch/ledger", 3, 70),
        Fault(110, "wipe", "sloes/ledger", 3),
        Fault(80, "kill", first, 10),
        Fault(105, "pause", second, 10),
        Fault(125, "pause", first, 10),
        Fault(172, "rewind", second, 4, 142),
        Fault(190, "wipe", first, 8),
        Fault(190, "kill", LEADER, 8),
        Fault(265, "kill", first, 8),
        Fault(265, "kill", second, 3),
    ]
    outages = [
        Outage(31, "cut", ((3,), (5, 6)), 8),
        Outage(52, "cut", _alone(11), 12),
        Outage(70, "power", ((13,),), 8),
        Outage(88, "cut", _alone(6), 10),
        Outage(132, "cut", _alone(2), 10),
        Outage(148, "cut", ((3,), LEDGER_MACHINES), 15),
        Outage(178, "cut", _alone(10), 8),
        Outage(205, "cut", _alone(4), 8),
        Outage(220, "cut", _replicas_apart(), 15),
        Outage(290, "power", (FEDERATION,), 10),
    ]
    spans = [
        Span(25, "bearable", 210),
        Span(200, "search", 0),
        Span(223, "outage", 11),
        Span(315, "bearable", 15),
    ]
    return Schedule(330, [*cheaters, *faults, *outages, *spans, Burst(250, 25)])


def _clocks_and_disks() -> Schedule:
    """At most one registry has a wrong clock or a full disk at a time."""
    clocks = [
        MachineFault(0, "clock", 12, 25, 600),
        MachineFault(0, "clock", 11, 25, -600),
        MachineFault(0, "clock", 5, 20, 3600),
        MachineFault(2, "clock", 0, 20, 3600),
        MachineFault(10, "clock", ASKERS[1], 12, -3600),
        MachineFault(26, "clock", ASKERS[1], 12, 3600),
        MachineFault(26, "clock", 1, 18, -3600),
        MachineFault(26, "clock", 3, 10, -3600),
        MachineFault(26, "clock", 6, 18, -3600),
        MachineFault(38, "clock", 3, 10, 3600),
    ]
    disks = [MachineFault(52, "fill", machine, 30) for machine in (2, 3, 5, 8, 9, 16)]
    cheaters = [Lie(5, volunteer(12, 4)), Lie(55, volunteer(13, 4)), Lie(60, volunteer(8, 5))]
    return Schedule(100, [*clocks, *disks, *cheaters, Span(0, "punctual", 100)])


def _liars() -> Schedule:
    """One judge, registry, issuer and mirror lie at once. No answer may fail for that."""
    liars = [
        Lie(0, "larch/judge", 80),
        Lie(0, volunteer(9, 1), 80, manner="larch/judge"),
        Lie(0, "cedar/registry", 80),
        Lie(0, "fjord/issuer", 80),
        Lie(0, "holly/mirror"),
    ]
    return Schedule(80, [*liars, Span(0, "bearable", 80), Span(0, "punctual", 80)])


def _upgrade() -> Schedule:
    """The groups change a rule, the page and the model, while every node is restarted in turn."""
    roles = [*sorted(_first_nodes(), key=lambda node: node.split("/")[::-1]), *REPLICAS[3:]]
    volunteers = [volunteer(machine, number) for number in range(7) for machine in VOLUNTEERS]
    restarts = [
        *(Fault(10 + 4 * turn, "restart", node) for turn, node in enumerate(roles)),
        *(Fault(10 + 2 * turn, "restart", node) for turn, node in enumerate(volunteers)),
    ]
    amendments = [
        Amendment(5, ("min_operators=5",)),
        Amendment(45, ("page=", "model=dictionary")),  # six times as dear, so this is overload too
        Amendment(115, ("model=tiny",)),  # or the next act would meet few answers
    ]
    return Schedule(140, [*amendments, *restarts, Span(0, "bearable", 120), Span(110, "search", 0)])


def _meddlers() -> Schedule:
    """These may make answers fail, but never make one wrong, late, or an honest machine's fault."""
    starved = [
        *(Fault(60, "starve", volunteer(m, n), 20, 0.5) for m in VOLUNTEERS for n in range(7)),
        Fault(60, "starve", GATEWAYS[0], 10, 0.75),
        Fault(70, "starve", LEADER, 10, 0.75),
        Fault(70, "starve", "hazel/registry", 10, 0.75),
        Fault(70, "starve", "dunes/relay", 10, 0.75),
    ]
    liars = [Lie(10, "dunes/relay", 25), Lie(20, GATEWAYS[0], 20), Lie(40, GATEWAYS[1], 20)]
    ring = [Lie(0, volunteer(machine, 3), manner=COLLUDES) for machine in VOLUNTEERS]
    return Schedule(85, [*liars, *ring, *starved])


ACTS: dict[str, Callable[[], Schedule]] = {
    "crashes": _crashes,
    "clocks-and-disks": _clocks_and_disks,
    "liars": _liars,
    "upgrade": _upgrade,
    "meddlers": _meddlers,
}


# The acts below are played only when they are named, and only by rehearsal.py.


def _unfetched() -> Schedule:
    """Clients stop fetching for 9 s, cut off or frozen, and meanwhile one gateway dies."""
    first, second = GATEWAYS
    cut_off: list[Event] = [Outage(10, "cut", (ASKERS, (5, 6)), 9), Fault(18, "kill", first, 5)]
    frozen = [Fault(50, "pause", f"asks-{seed}", 9) for seed in range(4)]
    return Schedule(85, [*cut_off, *frozen, Fault(58, "kill", second, 5), Span(0, "bearable", 85)])


def _three_blows() -> Schedule:
    """The ledger's outage, both gateways' deaths and the power cut, with no overload."""
    events: list[Event] = [
        Outage(10, "cut", _replicas_apart(), 15),
        Span(13, "outage", 11),
        *(Fault(32, "kill", gateway, 3) for gateway in GATEWAYS),
        Outage(46, "power", (FEDERATION,), 10),
    ]
    return Schedule(100, [*events, Span(0, "bearable", 100)])


def _rewinds(are_all_late: bool = False) -> Schedule:
    """All replicas restart three times, two with bad disks. The second time, four lack the last
    writes, and must not serve. One holder comes late, and two stay away while it serves with those.

    If the holders `are_all_late` they come together, since one of the bad disks is then wiped.
    """
    a, b, c, d, e, f, g = REPLICAS
    events: list[Event] = [
        *(Fault(at_s, "kill", each, 2) for at_s in (20, 100) for each in (f, g)),
        *(Fault(56, "kill", each, 12 if are_all_late else 35) for each in (f, g)),
        *(Fault(20, "rewind", a, 2, 15), Fault(20, "kill", b, 2), Fault(20, "kill", c, 2)),
        *(Fault(20, "rewind", d, 2, 15), Fault(20, "kill", e, 2)),
        Outage(50, "cut", ((2, 17), (0, 1, 16, 18, 19)), 7),
        *(Fault(56, "kill", a, 12), Fault(56, "rewind", b, 2, 45), Fault(56, "kill", c, 2)),
        *(Fault(56, "wipe" if are_all_late else "rewind", d, 2, 25), Fault(56, "kill", e, 2)),
        Span(57, "outage", 11),
        *(Fault(100, "kill", a, 2), Fault(100, "kill", b, 2), Fault(100, "rewind", c, 2, 95)),
        *(Fault(100, "kill", d, 2), Fault(100, "wipe", e, 2)),
    ]
    return Schedule(130, [*events, Span(0, "bearable", 130)])


def _second_tries() -> Schedule:
    """The model changes while both gateways are down for longer than any deadline."""
    deaths = [Fault(10, "kill", gateway, 80) for gateway in GATEWAYS]
    return Schedule(125, [*deaths, Amendment(10, ("model=dictionary",))])


def _rolling() -> Schedule:
    """Only volunteers are restarted, politely and in turn, around a change of model."""
    names = [volunteer(machine, number) for number in range(7) for machine in VOLUNTEERS]
    restarts = [Fault(5 + 1.5 * turn, "restart", node) for turn, node in enumerate(names)]
    amendment = Amendment(10, ("model=dictionary",))
    return Schedule(100, [*restarts, amendment, Span(0, "bearable", 100)])


def _model_alone() -> Schedule:
    """The model changes, and nothing else happens."""
    return Schedule(130, [Amendment(30, ("model=dictionary",)), Span(0, "bearable", 130)])


def _colluders() -> Schedule:
    """A third of the volunteers forge whenever two of them meet, and nothing else happens."""
    names = [volunteer(machine, number) for number in range(7) for machine in VOLUNTEERS]
    ring = [Lie(0, name, manner=COLLUDES) for name in names[2::3]]
    return Schedule(100, [*ring, Span(0, "bearable", 100)])


def _chaos() -> Schedule:
    """In each role one node at a time suffers at random, or two replicas. Machines are cut off."""
    dice = Random(1)
    events: list[Event] = []
    nodes = _first_nodes()
    volunteers = [volunteer(machine, number) for number in range(4) for machine in VOLUNTEERS]
    roles = ("ledger", "registry", "gateway", "relay", "issuer", "judge")
    kinds = [[node for node in nodes if node.endswith(role)] for role in roles]

    def harm(kind: Sequence[str]) -> None:
        at_s = dice.uniform(5, 25)
        while at_s < 210:
            do = dice.choice(("kill", "pause", "wipe", "rewind", "restart"))
            for_s = dice.choice((1, 4, 12, 28))
            events.append(Fault(at_s, do, dice.choice(kind), for_s, 4))
            at_s += for_s + dice.uniform(14, 30) + (20 if do == "restart" else 0)

    for kind in (*kinds, volunteers[::2], volunteers[1::2]):
        harm(kind)
    events += [Outage(at, "cut", _alone(dice.choice(VOLUNTEERS)), 9) for at in range(20, 220, 45)]
    harm(LAST_REPLICAS)
    return Schedule(240, [*events, Span(0, "bearable", 240)])


def _bad_writes() -> Schedule:
    """Three roles write all the harm that they can, and then every reader of it starts again."""
    readers = (*REPLICAS[:3], *GATEWAYS, "fjord/issuer", "alder/registry", *LAST_REPLICAS)
    restarts = [Fault(25 + 3 * turn, "kill", node, 1) for turn, node in enumerate(readers)]
    attacks = [Attack(0, "bad-writes", 50), Attack(0, "leaked-code", 40)]
    return Schedule(60, [*attacks, *restarts, Span(0, "bearable", 60)])


def _complaints() -> Schedule:
    """A registry accuses everyone, for long enough that the others reread the ledger twice."""
    spans = [Span(0, "bearable", 70), Span(0, "punctual", 70)]
    return Schedule(70, [Attack(0, "complaints", 65), *spans])


def _spent_tokens(name: str = "spent-tokens") -> Schedule:
    """Somebody uses up a few tokens, and then shows them 20 times a second.

    Most of those asks wait out their deadline. In thieves-in-turn, they reach the ledger instead.
    """
    return Schedule(80, [Attack(0, name, 80), Span(0, "bearable", 80)])


def _made_up_names() -> Schedule:
    """Forging dealers join under made-up names, and stay for more than an epoch."""
    return Schedule(140, [Attack(0, "made-up-names", 140), Span(0, "bearable", 140)])


def _restore(salvages: bool = False) -> Schedule:
    """The ledger is lost, and restored beside the daily backup. No attack can follow this act."""
    users = [
        f"{group}/{role}"
        for group, (_, roles) in GROUPS.items()
        for role in roles
        if role in ("issuer", "gateway", "registry")
    ]
    losses = [Fault(20, "kill", node, RESTORING_STEPS_S[0] + 6) for node in REPLICAS]
    restarts = [Fault(20 + RESTORING_STEPS_S[2] + 6, "kill", node) for node in users]
    return Schedule(150, [Restore(20, salvages), *losses, *restarts, Span(120, "bearable", 30)])


def _browser() -> Schedule:
    """It takes no time, and adds a browser to the clients of all the acts that follow."""
    return Schedule(0, [Attack(0, "browser", 10_000)])


def _adoption() -> Schedule:
    """One gateway at a time dies, freezes or loses its disk. No answer may start again for that."""
    first, second = GATEWAYS
    faults = [
        Fault(15, "kill", first, 8),
        Fault(40, "kill", second, 8),
        Fault(65, "pause", first, 12),
        Fault(90, "wipe", second, 1),
    ]
    return Schedule(105, [*faults, Span(0, "adoptable", 105), Span(0, "bearable", 105)])


def _lying_seats() -> Schedule:
    """Two of the ledger's seven seats tell each of the lab's eight lies in turn, and together."""
    for_s = 8 * EACH_SEATS_LIE_S
    liars = [Lie(0, node, for_s) for node in ("birch/ledger", "tansy/ledger")]
    return Schedule(for_s, [*liars, Span(0, "bearable", for_s), Span(0, "punctual", for_s)])


def _homes() -> Schedule:
    """21 homes on thin, lossy lines join an epoch early. Some then sleep, or change address."""
    routers = ("punchable", "strict", "punchable", "open")
    places = [(machine, number) for number in (7, 8, 9) for machine in VOLUNTEERS]
    homes = [
        Home(-EPOCH_S - 10 + turn, volunteer(*place), place[0], routers[turn % len(routers)])
        for turn, place in enumerate(places)
    ]
    moves = [Fault(20 + 8 * turn, "move", it.node) for turn, it in enumerate(homes[:4])]
    sleeps = [Fault(24 + 8 * turn, "sleep", it.node, 20) for turn, it in enumerate(homes[4:8])]
    return Schedule(100, [*homes, *moves, *sleeps, Span(0, "bearable", 100)])


FURTHER_ACTS: dict[str, Callable[[], Schedule]] = {
    "unfetched": _unfetched,
    "three-blows": _three_blows,
    "rewinds": _rewinds,
    "late-holders": lambda: _rewinds(are_all_late=True),
    "second-tries": _second_tries,
    "rolling": _rolling,
    "model-alone": _model_alone,
    "colluders": _colluders,
    "chaos": _chaos,
    "bad-writes": _bad_writes,
    "complaints": _complaints,
    "spent-tokens": _spent_tokens,
    "thieves-in-turn": lambda: _spent_tokens("thieves-in-turn"),
    "made-up-names": _made_up_names,
    "restore": _restore,
    "salvage": lambda: _restore(salvages=True),
    "browser": _browser,
    "adoption": _adoption,
    "lying-seats": _lying_seats,
    "homes": _homes,
}


def schedule_of(acts: Iterable[str]) -> Schedule:
    """Only the first act allows for the federation's start, so any other is made to wait for it."""
    whole = Schedule()
    for name in acts:
        act, start_s = (ACTS | FURTHER_ACTS)[name](), whole.length_s
        if not start_s and name != "crashes":
            start_s = FIRST_ASK_S + 8
        whole.events += [event._replace(at_s=start_s + event.at_s) for event in act.events]
        whole.length_s = start_s + act.length_s
    # Cover stops with the askers, so that no token is in use when the accounts are added up.
    whole.events.append(Fault(whole.length_s, "kill", "dunes/cover", 4 * LAST_ANSWER_S))
    whole.events.append(Amendment(whole.length_s + LAST_ANSWER_S, RETIRING))
    return whole
