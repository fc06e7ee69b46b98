"""The committees that one question may be shown to.

Two colluders in a committee can read its question, and a gateway that is in league with them would
like to see committee after committee. So a gateway only ever hears of three. The count belongs to
the question: no refusal, credit token, gateway, epoch or model starts it again.
Only the registries can take a committee off it, by removing a member from the signed roster.

The order follows from a secret that never leaves the client, so a gateway cannot see what it would
get by refusing.
"""

import copy
from collections.abc import Sequence
from dataclasses import dataclass

from blindpair.base.errors import Unavailable
from blindpair.client.kept import Named
from blindpair.protocol.assignment import (
    COMMITTEE_LIFE_S,
    MAX_COMMITTEES,
    Committee,
    draw_committee,
)
from blindpair.protocol.roster import Roster

MEMORY_S = COMMITTEE_LIFE_S
"""How long a committee counts. Committees end with their epoch, so it cannot be for ever.

No client asks again by itself for this long: a question gets new committees only from a person.
"""

FAILED_REST_S = 15


@dataclass(frozen=True, repr=False)
class Choice:
    """A committee that a gateway may have heard of. `place` counts these from 0."""

    place: int
    committee: Committee
    roster: Roster  # of its `epoch`, unless an earlier agent drew it
    named_at_s: float
    epoch: int  # in which it was drawn


class Shortlist:
    """Those that were named `earlier` count. They can serve if `roster` lists their machines."""

    def __init__(self, roster: Roster, secret: bytes, earlier: Sequence[Named] = ()) -> None:
        self.secret = secret
        self.named = list[Choice]()
        self._avoided_until_s = dict[int, float]()  # by place
        # Places that another has taken. Such a committee stays off, though its members return.
        self._replaced = set[int]()
        # By members, since a small network can draw the same four for another place.
        self._forgers = {it.committee.members for it in earlier if it.has_forged}
        # A copy, since removals that a gateway gave to this question would mark the client's next.
        self.roster = copy.copy(roster)
        self._gone = [it for it in earlier if not it.is_listed_in(roster)]
        for place, it in enumerate(it for it in earlier if it not in self._gone):
            self.named.append(Choice(place, it.committee, self.roster, it.named_at_s, it.epoch))

    def counted_names(self, now_s: float) -> tuple[Named, ...]:
        ours = (
            Named(it.epoch, it.committee, it.named_at_s, self._has_forged(it))
            for it in self._counted(now_s)
        )
        return *(it for it in self._gone if now_s - it.named_at_s < MEMORY_S), *ours

    def wait_for_a_place_s(self, now_s: float) -> float:
        """Until those whose keys we lack leave one."""
        times_s = sorted((it.named_at_s for it in self._gone), reverse=True)
        return max([0, *(at_s + MEMORY_S - now_s for at_s in times_s[MAX_COMMITTEES - 1 :])])

    def follow(self, roster: Roster) -> None:
        """Take what is new in the client's own roster. Its pairs serve any recent model."""
        if roster.epoch > self.roster.epoch:
            self.roster = copy.copy(roster)
        elif roster.epoch == self.roster.epoch:
            self.roster.amend(roster.signed.certificate)

    def choose(self, place: int, now_s: float) -> Choice | None:
        """The first from `place` on that can be used, going round."""
        counted = self._counted(now_s)
        usable = [
            choice
            for choice in counted
            if not self._has_forged(choice)
            and now_s >= self._avoided_until_s.get(choice.place, now_s)
        ]
        chosen = next((choice for choice in usable if choice.place >= place), None)
        if chosen is None and len(self.counted_names(now_s)) < MAX_COMMITTEES:
            chosen = self._draw(counted, now_s)
        return chosen or next(iter(usable), None)

    def note_failure(self, choice: Choice, now_s: float) -> None:
        """Every attempt uses a ticket, so a committee that has just failed is given a rest."""
        self._avoided_until_s[choice.place] = now_s + FAILED_REST_S

    def note_forgery(self, choice: Choice) -> None:
        """It is never used again. It goes on counting, or colluders could leave to make room."""
        self._forgers.add(choice.committee.members)

    def wait_for_honest_s(self, now_s: float) -> float:
        """If all three have forged, the time until another may be drawn. Or else 0."""
        counted = self._counted(now_s)
        if len(counted) < MAX_COMMITTEES or not all(map(self._has_forged, counted)):
            return 0
        return counted[0].named_at_s + MEMORY_S - now_s

    def _counted(self, now_s: float) -> list[Choice]:
        return [
            choice
            for choice in self.named
            if now_s - choice.named_at_s < MEMORY_S
            and (self._has_forged(choice) or self._is_whole(choice))
        ]

    def _has_forged(self, choice: Choice) -> bool:
        return choice.committee.members in self._forgers

    def _draw(self, counted: list[Choice], now_s: float) -> Choice | None:
        place, roster = len(self.named), self.roster
        tried = {member for choice in counted for member in choice.committee.members}
        if all(tried.intersection(pair) for pair in roster.working_pairs()):
            # The network is so small that no pair is new. Take one that has at least not hosted.
            tried = {host for choice in counted for host in choice.committee.hosts}
        seed = self.secret + place.to_bytes(4, "little")
        try:
            committee = draw_committee(roster, seed, tried)
        except Unavailable:
            return None
        self._replaced = set(range(place)) - {choice.place for choice in counted}
        self.named.append(Choice(place, committee, roster, now_s, roster.epoch))
        return None if self._has_forged(self.named[-1]) else self.named[-1]

    def _is_whole(self, choice: Choice) -> bool:
        members = choice.committee.members
        is_allowed = choice.roster.allows(members) and self.roster.allows(members)
        is_fed = choice.roster.topology.can_feed(members, self.roster)
        return is_allowed and is_fed and choice.place not in self._replaced
