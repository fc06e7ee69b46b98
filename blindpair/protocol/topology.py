"""Which of one listing's volunteers can link, and through whom."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING

from blindpair.base.errors import PeerFault
from blindpair.protocol.routes import CLOSED, OPEN, Reach, Route, Spot, punchable_spots, route

if TYPE_CHECKING:
    from blindpair.protocol.roster import Roster


class Topology:
    """Making one raises `PeerFault` if the listing counts on a link that cannot be made."""

    def __init__(self, roster: "Roster") -> None:
        listing = roster.listing
        keys = [machine.key for machine in listing.machines]
        self._machines = dict(zip(keys, listing.machines, strict=True))
        self._outside = {keys[at]: address for at, address in listing.outside}
        self._punchable = punchable_spots(self._outside)
        self.forwarders = {keys[at]: [keys[it] for it in its] for at, its in listing.forwarders}
        is_open = [bool(machine.address) for machine in listing.machines]
        hidden = ((keys[a], keys[b]) for a, b in listing.pairs if not (is_open[a] or is_open[b]))
        if any(self.route(*pair) is Route.FORWARD for pair in hidden):
            raise PeerFault("the roster pairs two hosts that cannot reach each other")
        if any(self.spot(key) != OPEN for its in self.forwarders.values() for key in its):
            raise PeerFault("the roster has a forwarder that cannot be reached")

    def place(self, key: bytes) -> str:
        """Where it is dialled or punched, veiled (`veils.py`). A closed machine has none."""
        return self._machines[key].address or self._outside.get(key, "")

    def spot(self, key: bytes) -> Spot:
        return OPEN if self._machines[key].address else self._punchable.get(key, CLOSED)

    def reach(self, key: bytes) -> Reach:
        return self.spot(key).reach

    def route(self, caller: bytes, called: bytes) -> Route:
        return route(self.spot(caller), self.spot(called))

    def by_kind(self, keys: Iterable[bytes]) -> list[list[bytes]]:
        """Those of one group and class together. Any of them can take another's seat."""
        kinds: dict[tuple[str, Spot | None], list[bytes]] = defaultdict(list)
        for key in keys:
            machine = self._machines[key]
            kinds[machine.group, None if machine.address else self.spot(key)].append(key)
        return list(kinds.values())

    def forwarder(self, host: bytes, newest: "Roster") -> bytes | None:
        """The first of that host's in this epoch that can still be dialled."""
        serving = filter(newest.is_serving, self.forwarders.get(host, ()))
        return next((key for key in serving if newest[key].address), None)

    def can_feed(self, members: Sequence[bytes], newest: "Roster") -> bool:
        """Whether each dealer among the `members`, who follow the two hosts, can reach its host.

        A forwarder sees when each message passes, and can cut the stream. So it must be a stranger.
        """
        groups = {self._machines[key].group for key in members}
        streams = zip(members[2:], members, strict=False)
        hosts = (host for dealer, host in streams if self.route(dealer, host) is Route.FORWARD)
        forwarders = (self.forwarder(host, newest) for host in hosts)
        return all(key and self._machines[key].group not in groups for key in forwarders)
