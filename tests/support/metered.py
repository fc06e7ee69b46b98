"""Rehearsals whose hosts promise only what the real meter has seen, and so learn of load late."""

import functools

from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import FromGateway, Run
from blindpair.volunteer.pace import ENGINES_SHARE, OVERHEAD_S, Pace, Promise
from tests.support.rehearsal import STEP_S, Rehearsal
from tests.support.stand_ins import Volunteer

_EACH_S = 0.0016  # as `tiny` is timed


class Metered(Rehearsal):
    waiting_s = 0.0
    """So much of each token's time is spent waiting for the line, and the rest at work."""

    @functools.cached_property
    def _paces(self) -> dict[Volunteer, tuple[Pace, float | None]]:
        """With how much of an exchange is done, if one is under way."""
        return {volunteer: (Pace(0), None) for volunteer in self.volunteers.values()}

    def _step(self) -> None:
        for volunteer in self.volunteers.values():
            self._time_exchanges(volunteer)
        super()._step()

    def _time_exchanges(self, host: Volunteer) -> None:
        (pace, done), per_token = self._paces[host], self.rules.exchanges_per_token
        works = (work for each in self.work.values() for work in each.values())
        lengths = [work.length for work in works if host in work.committee[:2]]
        hosted = len(lengths)
        if done is not None:
            pace.worked_s += ENGINES_SHARE * STEP_S * max(0.0, 1 - self.waiting_s / host.pace_s)
            ended, done = divmod(done + host.is_awake * per_token * STEP_S / host.pace_s, 1)
            for _ in range(int(ended) if hosted else 1):
                pace.note_exchanged(hosted, self.now_s)
        if hosted:
            pace.note_sent(hosted, self.now_s)
        self._paces[host] = pace, (done or 0.0) if hosted else None
        undisturbed = Promise(per_token * host.round_trip_ms / 2000 + OVERHEAD_S, _EACH_S)
        host.promise = pace.promise(undisturbed, per_token, hosted, self.now_s)
        host.room = round(pace.window(undisturbed, per_token, hosted, self.now_s).room(lengths))


class SharedProcessor(Metered):
    """All attempts share `tokens_per_s` equally. A prompt costs as much as 120 output tokens."""

    tokens_per_s = 1400.0

    def _deliver(self, core: Core, message: FromGateway) -> None:
        super()._deliver(core, message)
        if isinstance(message, Run):
            self.work[core][message.part.manifest.id()].unread = 120

    def _step(self) -> None:
        at_work = sum(len(work) for work in self.work.values())
        for volunteer in self.volunteers.values():
            volunteer.pace_s = max(0.01, at_work / self.tokens_per_s)
        super()._step()
