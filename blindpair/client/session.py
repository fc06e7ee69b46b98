"""When a client polls, and by which relay and gateway. This is all that a relay sees of it.

Nothing here knows what the polls hold, so a client that is asking moves just as an idle one does.

Leaving a gateway costs a pause, and the asker's committee sees it. So a client that misses its
gateway keeps polling it, and sends idle *probes* to another by the same relay. It moves only if the
probes are answered while its own polls are not. That one rule covers a dead gateway, a gateway
that cannot serve, a bad relay, and the client's own link going down for a while.
A path that merely loses polls would soon use up a token's claims, so each recent move makes the
next need one more answered probe.

An *early* session begins before its question is written, so it hides among all who are online. It
starts at the first gateway, whose anonymity set tells it once what kind of day this is. On a quiet
day it stays, and lingers for a random time, as a page might. On a busy one it takes any open
gateway. It also leaves a relay that is slow or asks it to slow down, since that could be letting
its polls into chosen batches only.

On a busy day, a new session passes over a gateway whose first word is that it is full. It tries the
open ones in an order of its own, and a standby only after them all. So a gateway can turn sessions
away, as it can by silence, but it cannot say where they go.
"""

from dataclasses import dataclass
from random import Random

from blindpair.base.errors import Refused
from blindpair.client.turns import least_tried
from blindpair.protocol.assignment import in_order, places_in_line
from blindpair.protocol.config import Role
from blindpair.protocol.ohttp import relay_path
from blindpair.protocol.polls import GatewayStatus, Reply, next_multiple
from blindpair.protocol.roster import UNLIMITED, Machine, Roster

# Silence counts once it has lasted for so many polls, or so many probes. An error counts at once.
_PATIENCE = 2
# In a batch. One gateway can carry many times more, and over 150 then share each boundary.
BUSY_DAY_BATCH = 16
_LINGER_DEADLINES = 3
_RETRY_S = 10


@dataclass(frozen=True)
class Route:
    relay: Machine
    gateway: Machine

    @property
    def url(self) -> str:
        return self.relay.url + relay_path(self.gateway.key)

    def as_in(self, roster: Roster) -> "Route":
        """A gateway's key changes. A session that kept to the old one would be known by it."""
        return Route(*(roster.machine(it.key) or it for it in (self.relay, self.gateway)))


class Session:
    """`now_s` is Unix time, since all sessions must end on the same boundaries.

    It starts at `gateway` if the roster lists that, and otherwise at any that is open.
    """

    def __init__(
        self,
        roster: Roster,
        random: Random,
        now_s: float,
        gateway: bytes = b"",
        is_early: bool = False,
    ) -> None:
        self._rules = roster.config.rules
        self._is_early, self._slow_relays = is_early, set[bytes]()
        self._is_quiet_day, self._linger_s = None if is_early else False, 0.0
        # Those that were full or lost, while it looks for room.
        self._full: set[bytes] | None = None if gateway and not is_early else set()
        self.is_placed = not is_early  # Until it is, it may yet move, and so carries no request.
        self._random = random
        self._moved_at_s: list[float] = []  # within the last deadline
        # Since our gateway was last heard from:
        self._unanswered = 0
        self._tried: set[bytes] = set()
        self._probed: list[Machine] = []  # the gateway behind each probe that was answered
        self._resting_until_s: dict[bytes, float] = {}  # by relay, if it has asked us to slow down
        self._has_failed = False  # the latest poll met an error
        first = next(iter(in_order(roster)), None) if is_early else roster.machine(gateway)
        first = first or self._pick_gateway(roster)
        self.route = Route(self._pick_relay(roster), first)
        self.next_at_s = self.ends_at_s = now_s
        self.prolong(now_s)

    @property
    def is_over(self) -> bool:
        return self.next_at_s >= self.ends_at_s

    def prolong(self, now_s: float) -> None:
        """Go on until after the answer to a question asked now, however long that might take."""
        rules = self._rules
        latest_s = now_s + rules.acceptance_s + rules.deadline_s + rules.poll_period_s
        boundary_s = next_multiple(latest_s, rules.poll_boundary_s)
        self.ends_at_s = max(self.ends_at_s, boundary_s + self._linger_s)

    def place(self, roster: Roster, anonymity_set: int, is_full: bool = False) -> None:
        """Our gateway has spoken. Only its first word counts, and that revives nothing."""
        if self._full is None or self.is_over:
            return
        ours, is_busy_day = self.route.gateway, anonymity_set >= BUSY_DAY_BATCH
        following = ours
        if self._is_quiet_day is None:
            self._is_quiet_day = not is_busy_day
            if is_busy_day:
                following = self._pick_gateway(roster)
            else:
                self._linger_s = self._random.uniform(0, _LINGER_DEADLINES * self._rules.deadline_s)
                self.ends_at_s += self._linger_s
        # One that has just opened counts its past batches, which were empty.
        is_busy_day |= self._rules.seats_per_gateway < roster.listing.load < UNLIMITED
        if following.key == ours.key and is_full and (is_busy_day or self._full):
            self._full.add(ours.key)
            places = places_in_line(roster)
            if others := [key for key in places if key not in self._full]:
                self._random.shuffle(others)
                following = roster[min(others, key=places.__getitem__)]
            else:  # All are full, so an open one is as good as any.
                self._settle(Route(self.route.relay, self._pick_gateway(roster)))
        if following.key == ours.key:
            self.is_placed, self._full = True, None
        else:
            self._settle(Route(self.route.relay, following))

    def place_question(self, roster: Roster, status: GatewayStatus, reply: Reply | None) -> None:
        """In place of `place`, if the poll had a question. Then the session began with that.

        It goes by what becomes of the question, so no other reply settles it: a gateway that is
        short of time leaves many empty.
        """
        is_full = reply.is_busy if reply else status.is_full
        if is_full or (reply and reply.is_welcome):
            self.place(roster, status.size, is_full)

    def depart(self, roster: Roster, now_s: float) -> tuple[Route, Route | None]:
        """The routes of the poll that is due at `next_at_s`, and of a probe to go with it.

        Polls that a pause made late are skipped.
        """
        self._rules = roster.config.rules
        late_s = max(0.0, now_s - self.next_at_s)
        period_s = self._rules.poll_period_s
        self.next_at_s += next_multiple(late_s + period_s / 2, period_s)
        if not roster.machine(self.route.relay.key):  # Its group may have been expelled.
            self.route = Route(self._pick_relay(roster, self.route.relay), self.route.gateway)
        patience = 1 if self._has_failed else _PATIENCE
        self._moved_at_s = [at for at in self._moved_at_s if now_s - at < self._rules.deadline_s]
        if len(self._probed) >= patience + len(self._moved_at_s):
            self._moved_at_s.append(now_s)
            if self._full is not None:  # or a full one would send us back to the one that we left
                self._full.add(self.route.gateway.key)
            self._settle(Route(self.route.relay, self._probed[-1]))
        probe = self._look_around(roster) if self._unanswered >= patience else None
        self._unanswered += 1
        self._has_failed = False
        return self.route.as_in(roster), probe.as_in(roster) if probe else None

    def recheck(self, roster: Roster) -> list[Route]:
        """Idle polls to send half a period after the first error, so that the next poll can move.

        They try our gateway and another, by a new relay. Any sooner, and a gateway that stumbles
        for a moment would lose its clients.
        """
        if not self._has_failed or self._tried:
            return []
        self._has_failed = False  # One relay's word is not enough.
        probe = self._look_around(roster)
        return [self.route.as_in(roster), probe.as_in(roster)] if probe else []

    def answered(self, route: Route) -> None:
        """A gateway replied, and by its status it can serve."""
        if route.gateway.key == self.route.gateway.key:
            self._settle(route)
        elif self._tried:  # or else it is a late probe, and we have settled since
            self._probed.append(route.gateway)

    def failed(self, route: Route) -> None:
        if (route.relay.key, route.gateway.key) == (self.route.relay.key, self.route.gateway.key):
            self._has_failed = True

    def paced(self, roster: Roster, route: Route, at_s: float, pace_s: float) -> None:
        """The relay asks for so long between the poll of `at_s` and the next."""
        if pace_s > max(1, self._rules.poll_period_s):
            self._resting_until_s[route.relay.key] = at_s + pace_s - self._rules.poll_period_s / 4
            self.slowed(roster, route)

    def is_resting(self, route: Route, at_s: float) -> bool:
        return at_s < self._resting_until_s.get(route.relay.key, 0)

    def skips(self, route: Route, at_s: float) -> bool:
        """Whether that poll stays here, whatever it holds. Then its silence is nobody's fault."""
        is_skipped = self.is_resting(route, at_s)
        if is_skipped and route.gateway.key == self.route.gateway.key:
            self._unanswered = max(0, self._unanswered - 1)
        return is_skipped

    def slowed(self, roster: Roster, route: Route) -> None:
        """A poll took longer than the time between two. Each relay is left only once for that."""
        if self._is_early and route.as_in(roster) == self.route.as_in(roster):
            self._slow_relays.add(route.relay.key)
            if others := [m for m in roster.serving(Role.RELAY) if m.key not in self._slow_relays]:
                relay = least_tried(roster, others, self._slow_relays, self._random)
                self.route = Route(relay, route.gateway)

    def _settle(self, route: Route) -> None:
        self.route = route
        self._unanswered = 0
        self._tried.clear()
        self._probed.clear()

    def _look_around(self, roster: Roster) -> Route | None:
        """Take another relay. Returns the route of a probe, if there is another gateway."""
        ours = self.route.gateway
        self._tried |= {self.route.relay.key, ours.key}
        self.route = Route(self._pick_relay(roster, self.route.relay), ours)
        other = self._probed[-1] if self._probed else self._pick_gateway(roster, ours)
        self._tried.add(other.key)
        return None if other.key == ours.key else Route(self.route.relay, other)

    def _pick_relay(self, roster: Roster, present: Machine | None = None) -> Machine:
        others = [m for m in roster.listed(Role.RELAY) if not present or m.key != present.key]
        if others:
            return least_tried(roster, others, self._tried, self._random)
        if present is None:
            raise Refused("no relay is online", _RETRY_S)
        return present

    def _pick_gateway(self, roster: Roster, present: Machine | None = None) -> Machine:
        """The most promising that has not been tried, or else any, but `present` last of all.

        The clients of a lost open gateway go together to the one that will open in its place, so
        that loads and batches keep their size. On a quiet day there is only company to think of.
        Other ties go by chance.
        """
        others = [m for m in roster.listed(Role.GATEWAY) if not present or m.key != present.key]
        untried = [machine for machine in others if machine.key not in self._tried]
        if untried:
            places = places_in_line(roster)
            is_for_load = self._is_quiet_day is False
            if is_for_load and present and places.get(present.key) == 0:
                untried = [each for each in untried if places.get(each.key) == 1] or untried
            self._random.shuffle(untried)
            return min(untried, key=lambda m: (not roster.is_serving(m.key), places.get(m.key, 0)))
        if others:
            return self._random.choice(others)
        if present is None:
            raise Refused("no gateway is online", _RETRY_S)
        return present
