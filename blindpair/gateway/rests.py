"""What becomes of the running attempts of a machine that is out. It gets no new work in any case.

They end, as if it had crashed. A quarrel that names a resting machine is void, so whoever cheated
in one of them would stay in. But each ending costs an asker a ticket, and most of those who rest
for a signed lie are honest, and are freed by its verdict within seconds. So their attempts go on
for that long. A host repeats a void complaint, so a lie in those seconds counts after the verdict.

journal/decisions/what-a-rest-does-to-running-attempts.md has the figures for this and three other
ways.
"""

from collections.abc import Collection, Iterable

from blindpair.protocol.config import Role
from blindpair.protocol.directory import Directory
from blindpair.protocol.evidence import PATIENCE_S
from blindpair.protocol.notices import Conviction, convict
from blindpair.protocol.roster import Machine, Removal

VERDICT_WAIT_S = PATIENCE_S + 4  # so that a judge's substitute has time to give one

_FOR_CHEATING = (Removal.SUSPENDED, Removal.EVICTED)


class Rests:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._version: tuple[int, ...] = ()  # of the log and the roster that were read last
        self._out_since_s: dict[bytes, float] = {}
        self._beyond_hope: set[bytes] = set()  # whom no verdict would bring back in time
        self._avoided: dict[str, dict[Conviction, float]] = {}  # by operator, with until when

    def avoid(self, host: bytes, epoch: int, now_s: float) -> None:
        """We have caught it, and can prove nothing. For the hour we treat it as a convict, whether
        or not our group's quota lets the other gateways take our word."""
        if roster := self._directory.rosters.get(epoch):
            ours = convict(roster, host, bytes(32))
            earlier = self._avoided.get(ours.operator, {}).items()
            lasting = {each: until_s for each, until_s in earlier if now_s < until_s}
            lasting[ours] = now_s + roster.config.rules.suspension_s
            self._avoided[ours.operator] = lasting

    def avoids(self, members: Iterable[Machine], now_s: float) -> bool:
        return any(
            now_s < until_s and conviction.bars(member)
            for member in members
            for conviction, until_s in self._avoided.get(member.operator, {}).items()
        )

    def update(self, now_s: float) -> bool:
        """Call it before the questions below. Returns whether their answers may have changed."""
        directory = self._directory
        if not directory.rosters:
            return False
        roster, standing = directory.newest, directory.standing
        if self._version == (version := (directory.log.changes, roster.epoch, roster.version)):
            return False
        self._version = version
        self._beyond_hope = {
            *directory.verdicts,
            *(key for key, removal in roster.removals.items() if removal in _FOR_CHEATING),
            *(key for key, rest in standing.resting.items() if not rest.may_be_judged),
        }
        out = self._beyond_hope.union(standing.resting, self._without_seats())
        self._out_since_s = {key: self._out_since_s.get(key, now_s) for key in out}
        return bool(out)

    def bar(self, members: Collection[bytes]) -> bool:
        """Whether no attempt may start on that committee."""
        return not self._out_since_s.keys().isdisjoint(members)

    def end(self, members: Collection[bytes], now_s: float) -> bool:
        """Whether an attempt that is running on that committee must end now."""
        if not self.bar(members):
            return False
        out = (key for key in members if key in self._out_since_s)
        return not all(self._may_return(key, members, now_s) for key in out)

    def _may_return(self, key: bytes, members: Collection[bytes], now_s: float) -> bool:
        if key in self._beyond_hope or now_s - self._out_since_s[key] >= VERDICT_WAIT_S:
            return False
        # If both of the quarrelling couple sit in it, then the verdict would end it too.
        rest = self._directory.standing.resting.get(key)
        return not (rest and all(each in members for each in rest.entry.notice.parties[:2]))

    def _without_seats(self) -> list[bytes]:
        """The volunteers of groups whose rests have used up their cap."""
        directory = self._directory
        cap, spent = directory.newest.group_cap, directory.standing.spent
        groups = {group for group, seats in spent.items() if seats >= cap}
        rosters = directory.rosters.values() if groups else ()
        return [m.key for each in rosters for m in each.listed(Role.VOLUNTEER) if m.group in groups]
