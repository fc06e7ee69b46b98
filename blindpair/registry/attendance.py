"""Who is here, as one registry hears them."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from blindpair.base.codec import Message
from blindpair.base.errors import PeerFault
from blindpair.protocol.assignment import FEWEST_JUDGES, JUDGES_TO_LEND
from blindpair.protocol.config import Config, Role
from blindpair.protocol.directory import PASSING_S, Directory
from blindpair.protocol.enrolment import (
    MAX_SERVICES_PER_GROUP,
    MAX_VOLUNTEERS_PER_GROUP,
    Enrolment,
    check_enrolment,
    is_same_but_for_keys,
)
from blindpair.protocol.heartbeat import READ_WITHIN_S
from blindpair.protocol.roster import (
    UNLIMITED,
    Certificate,
    Machine,
    Removal,
    Roster,
    RosterVersion,
    check_certificate,
)
from blindpair.protocol.veils import stands_for
from blindpair.registry.votes import Vote

# Clients and volunteers find out for themselves that a service is down, and one that was removed
# off for a restart would be missed until the next epoch.
SERVICE_SILENCE_S = 60.0
JUDGE_SILENCE_S = 10.0  # clients cannot see it for themselves, and should name other judges
MAX_STEP_S = 1.0
REDIAL_S = 5.0  # the longest that a machine waits before it dials again, and then its handshake
QUIET_S = 8.0
# While a federation starts up, newcomers are worth a new epoch.
STARTUP_S = 60.0
_GATHERED_IN_STARTUP = 5000  # More than that make it last longer.
_RECALLED_SHARE = 0.99  # of the listed. It takes two more votes to leave one of the rest out.
_OUSTED_REMEMBERED = 16
_ARRIVALS_PER_S = 50  # the slowest door that we wait for. A usual one is ten times as fast.
# Beyond so many there is room only for the first few of each group, so that
# no dozen groups can keep the others out.
MAX_HEARD, _ALWAYS_HEARD = 11_000, 32


class Finding(Message, gc=False):
    """The part of a `Presence` that outlasts its link, and our restart."""

    enrolment: Enrolment
    config_version: int
    reachable: bool
    source: str  # empty for one that cannot be reached: no disk need hold where that is
    mapped: str
    outside: str
    holes: str
    home: str

    def presence(self) -> "Presence":
        found = Presence(self.enrolment, 0.0, None, source=self.source, linked=False)
        found.config_version = self.config_version
        found.recall(self)
        return found


@dataclass(slots=True)
class Presence:
    enrolment: Enrolment
    heard_s: float
    reachable: bool | None  # None until the first probe has ended
    draining: bool = False
    linked: bool = True
    config_version: int = 1  # the latest that it is ready for
    hosted: int = 0  # attempts, by its own word
    lent_gb: int = UNLIMITED  # likewise
    ousted: tuple[bytes, ...] = ()  # the last few keys whose place it has taken
    sealing_keys: tuple[bytes, ...] = ()  # all that it holds, once it has told us
    mapped: str = ""  # where we have dialled it, if not at the address that it enrolled
    outside: str = ""  # its address at its router, if that can be punched through
    holes: str = ""  # the same, kept once it can be dialled too, since a roster may still list it
    source: str = ""  # the IP address that its link comes from
    home: str = ""  # the same, when we last dialled it
    is_recalled: bool = False  # how it can be reached was found on an earlier link
    matched: tuple[object, str] = None, ""  # the last result of `address_for`, and what it was of
    summoned_at_s: dict[bytes, float] = field(default_factory=dict)  # lately, by each host
    unread: dict[bytes, float] = field(default_factory=dict)  # when we first sent each letter

    @property
    def finding(self) -> Finding | None:
        if self.reachable is None or self.draining:
            return None
        source = self.source if self.reachable or self.outside else ""
        places = source, self.mapped, self.outside, self.holes, self.home
        return Finding(self.enrolment, self.config_version, self.reachable, *places)

    def recall(self, finding: Finding) -> None:
        """It stands until the next probe has ended, so that a new link costs nobody a listing."""
        self.home = finding.home
        is_same = is_same_but_for_keys(self.enrolment.machine, finding.enrolment.machine)
        if is_same and finding.source in ("", self.source):
            self.reachable, self.mapped = finding.reachable, finding.mapped
            self.outside, self.holes = finding.outside, finding.holes
            self.is_recalled = True

    def note_letter(self, name: bytes, clock_s: float) -> None:
        self.unread = {it: at_s for it, at_s in self.unread.items() if clock_s - at_s <= PASSING_S}
        self.unread.setdefault(name, clock_s)

    def note_read(self, name: bytes) -> None:
        while name in self.unread:
            del self.unread[next(iter(self.unread))]

    def is_deaf(self, clock_s: float) -> bool:
        """Heartbeats pass on a line that loses only large packets, or is choked one way."""
        return any(READ_WITHIN_S < clock_s - at_s <= PASSING_S for at_s in self.unread.values())

    def can_open_as(self, listed: Machine) -> bool:
        return not self.sealing_keys or listed.sealing_key in self.sealing_keys

    def address_for(self, listed: str) -> str:
        """The one of its addresses that a roster's entry stands for, if any does.

        Our failure to dial the one that it enrolled counts only once it has left that place.
        """
        has_left = self.mapped or (not self.reachable and self.home not in ("", self.source))
        enrolled = "" if has_left else self.enrolment.machine.address
        known = self.mapped, self.outside, self.holes, enrolled
        if self.matched[0] != (listed, known):
            found = (it for it in known if it and stands_for(listed, self.enrolment.invitation, it))
            self.matched = (listed, known), next(found, "")
        return self.matched[1]

    def is_as(self, listed: Machine | None) -> bool:
        """But for its keys. Other registries may reach a volunteer that we cannot."""
        machine = self.enrolment.machine
        if listed and machine.role is Role.VOLUNTEER:
            door = (self.mapped or machine.address) if self.reachable else ""
            if door and not self.address_for(listed.address):
                return False
            machine = replace(machine, address=listed.address)
        return is_same_but_for_keys(machine, listed)


class Attendance:
    """Its clock stops while this registry does, so that its own pause makes nobody look silent."""

    def __init__(self, directory: Directory, now_s: float) -> None:
        self.directory, self.config = directory, directory.config
        self.presences: dict[bytes, Presence] = {}
        self._groups: dict[str, dict[bytes, Presence]] = defaultdict(dict)  # the same, by group
        self._operators: dict[str, dict[bytes, Presence]] = {}  # and by operator
        self._judges: dict[bytes, Presence] = {}  # and those that are judges
        self.recalled: dict[bytes, Finding] = {}  # from before our start, of those not yet back
        self._turned_away_s = -math.inf  # when the door last had no time for a caller
        self._most_away = 0  # of the listed without a link, since it has had none
        self._needed: set[bytes] = set()  # the judges that stay listed even if they are silent
        self._ticked_s, self.clock_s, self._last_arrival_s = now_s, 0.0, 0.0
        self.has_heard_all = False  # since our start, every living machine has had time to find us
        self.is_drawing = False  # the registries are at work on a listing
        self.last_signed: RosterVersion | None = None  # of those that machines have shown us

    @property
    def is_starting(self) -> bool:
        return self.clock_s < STARTUP_S * max(1.0, len(self.presences) / _GATHERED_IN_STARTUP)

    def is_ready_for(self, config: Config) -> bool:
        """Just after a restart, those that are not ready may not have found us yet."""
        directory = self.directory
        if not (self.has_heard_all or (directory.rosters and self.knows(directory.newest))):
            return False
        staying = (each for each in self.presences.values() if each.linked and not each.draining)
        return all(presence.config_version >= config.version for presence in staying)

    def adopt(self, config: Config) -> None:
        """Our votes are now for its epochs. The machines of a group that has left are forgotten."""
        self.config = config
        for key, presence in list(self.presences.items()):
            if not self.is_admitted(presence):
                self._forget(key)

    def knows(self, roster: Roster) -> bool:
        return all(m.key in self.presences for role in Role for m in roster.serving(role))

    def can_speak_for(self, roster: Roster) -> bool:
        """Whether our vote would keep its machines. Thousands take a while to come through the door
        after a restart, so meanwhile we speak for them by what we knew before."""
        if self.has_heard_all or self.knows(roster):
            return True
        # Without a crowd we wait for them, or one that has moved would be listed where it was.
        has_met_crowd = self._turned_away_s > -math.inf
        if not (has_met_crowd and self.recalled and self.clock_s > QUIET_S):
            return False
        serving = [each.key for role in Role for each in roster.serving(role)]
        known = sum(key in self.presences or key in self.recalled for key in serving)
        return known >= _RECALLED_SHARE * len(serving)

    def expected(self) -> list[Presence]:
        """Those that are here, and the listed that have not yet had time to come back."""
        directory = self.directory
        return list(self.presences.values()) + [
            finding.presence()
            for key, finding in self.recalled.items()
            if directory.rosters
            and key not in self.presences  # as a judge is, once `recall_judges` has read of it
            and directory.newest.is_serving(key)
            and finding.enrolment.machine.operator not in directory.revocations
        ]

    def tick(self, now_s: float) -> None:
        self.clock_s += (step_s := min(now_s - self._ticked_s, MAX_STEP_S))
        self._ticked_s = now_s
        is_quiet = self.clock_s - self._last_arrival_s > QUIET_S
        expected = len(self.directory.newest.listing.machines) if self.directory.rosters else 0
        patience_s = max(STARTUP_S, expected / _ARRIVALS_PER_S)
        self.has_heard_all |= (is_quiet and not self.is_crowded) or self.clock_s > patience_s
        judging = (self._groups[it.name] for it in self.config.groups if Role.JUDGE in it.roles)
        enrolments = (presence.enrolment for group in judging for presence in group.values())
        self._needed = self._last_judges(self._judges_to_keep(enrolments))
        away = [key for key, presence in self.presences.items() if not presence.linked]
        listed = sum(bool(self.directory.machine(key)) for key in away)
        self._most_away = max(self._most_away, listed) if self.is_crowded else 0
        for key in away:
            self.presences[key].heard_s += step_s * self.holds_door  # That silence is our doing.
            if self._is_silent(self.presences[key].enrolment.machine):
                self._forget(key)
        if self.has_heard_all:
            self.recalled = {}

    def note_crowd(self) -> None:
        """The door has turned a caller away, who may be one whose link has dropped."""
        self._turned_away_s = self.clock_s

    @property
    def is_crowded(self) -> bool:
        return self.clock_s - self._turned_away_s <= REDIAL_S

    @property
    def holds_door(self) -> bool:
        """A crowd waits for a draw. Side by side, each of the draw's calls to the ledger would wait
        for dozens of handshakes, and no removal is signed until it ends."""
        return self.is_drawing and self.is_crowded

    def findings(self) -> dict[bytes, Finding]:
        found = ((key, presence.finding) for key, presence in self.presences.items())
        return self.recalled | {key: finding for key, finding in found if finding}

    def absence(self, machine: Machine) -> Removal | None:
        presence = self.presences.get(machine.key)
        if presence and presence.draining and machine.role is not Role.JUDGE:  # It may be needed.
            return Removal.DRAINING
        has_lost_key = presence and not presence.can_open_as(machine)
        is_deaf = presence and presence.unread and presence.is_deaf(self.clock_s)
        return Removal.GONE if has_lost_key or is_deaf or self._is_silent(machine) else None

    def is_staying(self, key: bytes) -> bool:
        """Whether we hear that machine, and it has not asked to leave."""
        machine = self.machine(key)
        return machine is not None and not self.absence(machine)

    def has_moved(self, roster: Roster, key: bytes) -> bool:
        """Whether we have found that a volunteer is no longer where that roster sends others."""
        presence, listed = self.presences.get(key), roster[key]
        if presence is None or presence.reachable is None or listed.role is not Role.VOLUNTEER:
            return False
        # If it can now be dialled, the holes that it is listed with are still there.
        place = listed.address if presence.reachable else roster.topology.place(key)
        return bool(place) and not presence.address_for(place)

    def is_punctual(self, key: bytes) -> bool:
        """Whether that machine is linked, and has missed no heartbeat."""
        presence, limit_s = self.presences.get(key), 1.5 * self.config.rules.heartbeat_s
        return bool(presence and presence.linked and self.clock_s - presence.heard_s <= limit_s)

    def hosted(self, key: bytes) -> int:
        return presence.hosted if (presence := self.presences.get(key)) else 0

    def note_signed(self, certificate: Certificate) -> None:
        """A machine's newest. One of a configuration that we do not sit under tells us nothing."""
        version = certificate.version
        if self.last_signed and version.place <= self.last_signed.place:
            return
        for config in {self.config, self.directory.latest}:
            with contextlib.suppress(PeerFault):
                if version.epoch in config.epochs:
                    check_certificate(config, certificate)
                    self.last_signed = version

    def join(self, peer: bytes, enrolment: Enrolment, source: str = "") -> Presence:
        machine = enrolment.machine
        if machine.key != peer:
            raise PeerFault("the enrolment is another machine's")
        if len(self.presences) >= MAX_HEARD and self._can_wait(machine):  # before any signature
            raise PeerFault("the registry hears as many volunteers as it can")
        check_enrolment(self.directory.latest, enrolment)
        self._require_invited(machine)
        known = self.machine(peer)
        if known and known.role is Role.JUDGE and machine.role is not Role.JUDGE:
            raise PeerFault("the key is a judge's, whom committees may need")
        ousted = self._take_place(machine)
        self._make_room(enrolment)
        reachable = None if machine.role is Role.VOLUNTEER and machine.address else False
        presence = Presence(enrolment, self.clock_s, reachable, ousted=ousted, source=source)
        finding = self.recalled.pop(peer, None)
        if earlier := self.presences.get(peer):
            presence.home, presence.unread = earlier.home, earlier.unread
            finding = earlier.finding if earlier.enrolment == enrolment else None
        if finding:
            presence.recall(finding)
        # Among thousands, newcomers never stop arriving.
        if not earlier and (self.directory.machine(peer) or not self.directory.rosters):
            self._last_arrival_s = self.clock_s
        return self._add(presence)

    def machine(self, key: bytes) -> Machine | None:
        presence = self.presences.get(key)
        return presence.enrolment.machine if presence else None

    def require_current(self, presence: Presence) -> None:
        """A link is served only while it counts against its invitation."""
        if self.presences.get(presence.enrolment.machine.key) is not presence:
            raise PeerFault("the machine must enrol again")

    def recall_judges(self, vote: Vote) -> None:
        """From any registry's vote, or after a restart we would forget a silent judge we need."""
        count = self._judges_to_keep(vote.enrolments)
        for enrolment in (each for each in vote.enrolments if each.machine.role is Role.JUDGE):
            last = self._last_judges(count)
            known = {self.presences[key].enrolment.machine.operator for key in last}
            is_new = enrolment.machine.key not in self.presences
            if is_new and len(known) < count and enrolment.machine.operator not in known:
                self._add(Presence(enrolment, heard_s=0.0, reachable=False, linked=False))

    def hear(
        self, presence: Presence, draining: bool, config_version: int = 1, hosted: int = 0
    ) -> None:
        self._require_invited(presence.enrolment.machine)
        presence.heard_s, presence.draining = self.clock_s, draining
        presence.config_version, presence.hosted = config_version, hosted

    def hear_again(self, presence: Presence) -> None:
        """A heartbeat that says the same as its last."""
        self.require_current(presence)
        self._require_invited(presence.enrolment.machine)
        presence.heard_s = self.clock_s

    def note_keys(self, presence: Presence, enrolment: Enrolment, held: Iterable[bytes]) -> None:
        """The next listing will have its new key. Until then it serves under the one before."""
        if enrolment != (joined := presence.enrolment):
            is_same = is_same_but_for_keys(enrolment.machine, joined.machine)
            if not is_same or enrolment.invitation != joined.invitation:
                raise PeerFault("the machine must enrol again")
            check_enrolment(self.directory.latest, enrolment)
            presence.enrolment = enrolment
        presence.sealing_keys = (enrolment.machine.sealing_key, *held)

    def is_admitted(self, presence: Presence) -> bool:
        """A machine may join under an amendment that is not yet in force."""
        try:
            check_enrolment(self.config, presence.enrolment)
        except PeerFault:
            return False
        return True

    def _judges_to_keep(self, enrolments: Iterable[Enrolment]) -> int:
        """With fewer there would be no committee, or none with the judges' own volunteers."""
        judges = {group.name for group in self.config.groups if Role.JUDGE in group.roles}
        lenders = (each.machine.group for each in enrolments if each.machine.role is Role.VOLUNTEER)
        do_judges_lend = len(judges) >= JUDGES_TO_LEND and not judges.isdisjoint(lenders)
        return JUDGES_TO_LEND if do_judges_lend else FEWEST_JUDGES

    def _last_judges(self, count: int) -> set[bytes]:
        """Those heard last, which stay listed even when they are silent."""
        latest: dict[str, bytes] = {}
        for judge in sorted(self._judges.values(), key=lambda presence: -presence.heard_s):
            latest.setdefault(judge.enrolment.machine.operator, judge.enrolment.machine.key)
        return set(list(latest.values())[:count])

    def _can_wait(self, machine: Machine) -> bool:
        is_known = machine.key in self.presences or self.directory.machine(machine.key)
        is_first = len(self._groups.get(machine.group, ())) < _ALWAYS_HEARD
        return machine.role is Role.VOLUNTEER and not (is_known or is_first)

    def _add(self, presence: Presence) -> Presence:
        machine = presence.enrolment.machine
        self._forget(machine.key)
        self.presences[machine.key] = self._groups[machine.group][machine.key] = presence
        self._operators.setdefault(machine.operator, {})[machine.key] = presence
        if machine.role is Role.JUDGE:
            self._judges[machine.key] = presence
        return presence

    def _forget(self, key: bytes) -> None:
        if presence := self.presences.pop(key, None):
            machine = presence.enrolment.machine
            del self._groups[machine.group][key], self._operators[machine.operator][key]
            if not self._operators[machine.operator]:
                del self._operators[machine.operator]
            self._judges.pop(key, None)

    def _is_silent(self, machine: Machine) -> bool:
        limit_s = self.config.rules.silence_s
        if machine.role is not Role.VOLUNTEER:
            limit_s = JUDGE_SILENCE_S if machine.role is Role.JUDGE else SERVICE_SILENCE_S
        if presence := self.presences.get(machine.key):
            if not presence.linked:
                # It may be at the door. The wait goes by how many are, not by the crowd, or any
                # stranger could keep the dead listed by calling without end.
                limit_s += self._most_away / _ARRIVALS_PER_S
            return self.clock_s - presence.heard_s > limit_s and machine.key not in self._needed
        return self.has_heard_all and self.clock_s > limit_s

    def _require_invited(self, machine: Machine) -> None:
        """A machine that we refuse to hear is soon removed, as any silent one is."""
        if machine.operator in self.directory.revocations:
            raise PeerFault("its group has withdrawn the invitation")

    def _take_place(self, machine: Machine) -> tuple[bytes, ...]:
        """The newcomer wins. Two that both run would oust each other by turns, so the first stays
        out, and is told why, for as long as the second is linked."""
        ousted: tuple[bytes, ...] = ()
        for key, presence in list(self._operators.get(machine.operator, {}).items()):
            if not _succeeds(machine, presence):
                continue
            if presence.linked and machine.key in presence.ousted:
                raise PeerFault("another of the operator's machines has enrolled the same address")
            ousted = (*presence.ousted, key)
            if key != machine.key:
                self._forget(key)
        return tuple(key for key in ousted if key != machine.key)[-_OUSTED_REMEMBERED:]

    def _make_room(self, enrolment: Enrolment) -> None:
        terms = enrolment.invitation.terms
        own, kin = enrolment.machine.key, self._groups[enrolment.machine.group]
        others = dict(self._operators.get(terms.operator, {}))
        others.pop(own, None)
        if (role := enrolment.machine.role) is not Role.VOLUNTEER:
            alike = [key for key, each in others.items() if each.enrolment.machine.role is role]
            if len(alike) >= MAX_SERVICES_PER_GROUP:
                self._drop_one(alike, role, "the group has as many machines in that role as it may")
                return
        if len(others) >= terms.machine_limit:
            self._drop_one(
                others, role, "the operator has as many machines as its invitation allows"
            )
        # Services have their own bound, and are never crowded out.
        elif role is Role.VOLUNTEER and len(kin) >= MAX_VOLUNTEERS_PER_GROUP:
            lent = [k for k, it in kin.items() if it.enrolment.machine.role is role and k != own]
            if len(lent) >= MAX_VOLUNTEERS_PER_GROUP:
                self._drop_one(lent, role, "the group has as many volunteers as a registry hears")

    def _drop_one(self, keys: Iterable[bytes], role: Role, objection: str) -> None:
        """For a newcomer in that `role`. A judge may be needed, so it gives way only to a judge."""
        is_judge = role is Role.JUDGE
        spare = (
            key
            for key in keys
            if is_judge or self.presences[key].enrolment.machine.role is not Role.JUDGE
        )
        departed = next((key for key in spare if not self.presences[key].linked), None)
        if departed is None:
            raise PeerFault(objection)
        self._forget(departed)


def _succeeds(machine: Machine, earlier: Presence) -> bool:
    """A machine that was wiped comes back in the same place, under a new key.

    A place holds one machine, or an evicted one could come back at the address of another.
    """
    old = earlier.enrolment.machine
    is_same_place = (old.role, old.address, old.url) == (machine.role, machine.address, machine.url)
    return (
        old.operator == machine.operator and is_same_place and bool(machine.address or machine.url)
    )
