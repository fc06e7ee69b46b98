"""A town whose askers all use one gateway, which dies. The other gateways carry only its askers.

Relays see each poll's gateway and time, and whether it was answered. A committee member sees the
gateway and the batch of a claim. A member or a replica sees those of a retry.
"""

import contextlib
import enum
from collections import Counter
from dataclasses import dataclass
from unittest import mock

import numpy as np

from blindpair.client.attempt import Attempt
from blindpair.client.request import Sent
from blindpair.client.session import Route, Session
from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import Adopt
from blindpair_lab.linking.attacker import AFTER_A_DEATH, Hits, attack
from blindpair_lab.linking.clues import calls_elsewhere
from blindpair_lab.linking.view import Call, Stint, View
from tests.anonymity.town import _OPENS_AT_S, Scenario, Town, _Caller
from tests.support.stand_ins import Volunteer

_ALL_STARTED_S = 3.0  # after the last arrival
_CROWDED_FOR_S = 10.0
_WATCHED_FOR_S = 20.0


class Rescue(enum.Enum):
    ADOPTED = enum.auto()
    DENIED = enum.auto()  # The committee has lost its work, so a retry follows the claim.
    RETRIED = enum.auto()  # with no claim, as in 0.6.0


@dataclass(frozen=True)
class Death:
    rescue: Rescue = Rescue.ADOPTED
    is_frozen: bool = False  # It falls silent. Otherwise relays report an error at once.
    missed_share: float = 0.0  # of the polls to other gateways, while the crowd arrives
    later_s: float = 0.0  # Where it falls in a batch matters.


class Bereaved(Town):
    def __init__(self, scenario: Scenario, death: Death, seed: int) -> None:
        super().__init__(scenario, seed)
        self._death, self.doomed = death, next(iter(self._cores))
        self.dies_at_s = _OPENS_AT_S + scenario.seconds + _ALL_STARTED_S + death.later_s
        self._unheard: set[_Caller] = set()  # whose latest poll reached nobody

    @property
    def adoptions(self) -> int:
        return sum(core.totals.adoptions for core in self._cores.values())

    def run(self) -> View:
        self._world.at(self.dies_at_s + _WATCHED_FOR_S, self._stop_watching)
        with contextlib.ExitStack() as patches:
            patches.enter_context(mock.patch.object(self._world, "_hand_over", self._hand_over))
            if self._death.rescue is Rescue.RETRIED:
                patches.enter_context(mock.patch.object(Attempt, "claim", return_value=None))
                patches.enter_context(
                    mock.patch.object(Core, "_may_be_adopted", return_value=False)
                )
            return super().run()

    def _stop_watching(self) -> None:
        self._unfinished = 0

    def _hand_over(self, core: Core, member: Volunteer, adopt: Adopt) -> None:
        agrees = self._death.rescue is Rescue.ADOPTED
        self._committees.hand_over(core._signer.public, member, adopt, self._now_s, agrees)

    def _open_session(self, at_s: float) -> Session:
        return Session(self._world.roster, self._random, at_s, self.doomed)

    def _depart(self, caller: _Caller) -> None:
        """As the poller does. An idle client takes the same steps."""
        session, roster, at_s = caller.session, self._world.roster, caller.session.next_at_s
        route, probe = session.depart(roster, at_s)
        if not self._post(session, route, at_s):
            self._unheard.add(caller)
        else:
            self._unheard.discard(caller)
            if caller.visit and caller.gateway != self.doomed:
                caller.visit.moved.append(Call(caller.gateway, at_s))
        if probe:
            self._post(session, probe, at_s)
        for each in session.recheck(roster):
            self._post(session, each, at_s + self._rules.poll_period_s / 2)

    def _post(self, session: Session, route: Route, at_s: float) -> bool:
        since_s = at_s - self.dies_at_s
        if route.gateway.key == self.doomed and since_s >= 0:
            if not self._death.is_frozen:
                session.failed(route)
            return False
        if 0 <= since_s < _CROWDED_FOR_S and self._random.random() < self._death.missed_share:
            return False
        session.answered(route)
        return True

    def _may_skip(self, caller: _Caller) -> bool:
        return self._now_s < self.dies_at_s - _ALL_STARTED_S and super()._may_skip(caller)

    def _exchange(self, caller: _Caller, sent: Sent, seen_at_s: float) -> None:
        if caller in self._unheard:
            self._note(caller, seen_at_s, None, None)
        else:
            super()._exchange(caller, sent, seen_at_s)

    def _tick(self, gateway: bytes) -> None:
        if gateway != self.doomed or self._now_s < self.dies_at_s:
            super()._tick(gateway)


@dataclass(frozen=True)
class Aftermath:
    askers: int  # whose answers began at the dead gateway and went on at another
    hits: Hits
    guessed: float  # how many of them guessing in the first batch would link
    groups: int  # of those with the same first batch, and the same batches at the same gateway
    adoptions: int


def play(scenario: Scenario, death: Death, seed: int) -> Aftermath:
    """The attacker is not told whose answers had ended before the death."""
    view = (town := Bereaved(scenario, death, seed)).run()

    def batch(call: Call) -> tuple[bytes, int]:
        return call.gateway, round(call.at_s / view.batch_s)

    def first(stint: Stint) -> tuple[bytes, int]:
        return batch(Call(stint.gateway, stint.question.at_s))

    owns = {at: view.stints[own] for at, own in enumerate(view.truth)}
    moved = {at: stint for at, stint in owns.items() if calls_elsewhere(stint)}
    sizes = Counter(map(first, view.stints))
    return Aftermath(
        len(moved),
        attack(view, AFTER_A_DEATH, np.array(list(moved))),
        sum(1 / sizes[first(stint)] for stint in moved.values()),
        len({(first(it), *map(batch, calls_elsewhere(it))) for it in moved.values()}),
        town.adoptions,
    )
