"""The shell around a session: it sends the polls, with requests aboard or without."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from blindpair.base.errors import BlindpairError
from blindpair.client.drift import Drift
from blindpair.client.mirror import Mirror
from blindpair.client.request import Request
from blindpair.client.session import Route, Session
from blindpair.net import clock
from blindpair.net.calls import Caller
from blindpair.protocol import ohttp, polls
from blindpair.protocol.polls import GatewayStatus, Reply

# A poll is made this far ahead, so that the time it leaves says nothing of what it holds.
_PREPARE_S = 0.02
_REPLY_TIMEOUT_POLLS = 5

HIDES_AFTER_S = (20.0, 180.0)
"""A relay sees a session begin. A question that leaves at a random time in this span afterwards
could be from any session that began about then (journal/decisions/a-wait-and-an-hour-online.md)."""
_BREAK_S = 60.0  # After a sleep or an outage of this length, a relay sees the session begin anew.
_CUT_OFF_S = 10.0  # So it does after one of this length, if a question is waiting for the line.
_HEARD_WITHIN_POLLS = 2


class Presence:
    """From when a question would not be dated by the moment at which a relay saw us come online.

    That moment is the first reply after a break, and not our first poll, which may reach nobody.
    """

    def __init__(self, period_s: float) -> None:
        self.period_s = period_s
        self.hides_from_s = self._heard_at_s = -math.inf  # by `clock.now_s`
        self._next_wait_s: float | None = _draw_hiding_wait_s()

    @property
    def is_heard(self) -> bool:
        return clock.now_s() - self._heard_at_s <= _HEARD_WITHIN_POLLS * self.period_s

    @property
    def is_cut_off(self) -> bool:
        return clock.now_s() - self._heard_at_s > _CUT_OFF_S + self.period_s

    def wait_s(self) -> float:
        """If a reply came now."""
        if clock.now_s() - self._heard_at_s <= _BREAK_S:
            return max(0, self.hides_from_s - clock.now_s())
        if self._next_wait_s is None:
            self._next_wait_s = _draw_hiding_wait_s()
        return self._next_wait_s

    def note_reply(self) -> None:
        if (now_s := clock.now_s()) - self._heard_at_s > _BREAK_S:
            self.hides_from_s, self._next_wait_s = now_s + self.wait_s(), None
        self._heard_at_s = now_s

    def note_break(self) -> None:
        self._heard_at_s = -math.inf


class _Aboard(NamedTuple):
    request: Request
    on_change: Callable[[], None]
    is_hurried: bool

    def check_time(self, now_s: float) -> None:
        self.request.check_time(now_s)
        self.on_change()


class Poller:
    """Requests take turns in its polls, so a relay cannot count them.

    One that `follows` another is begun by the clock, so its beginning says nothing.
    """

    def __init__(
        self,
        mirror: Mirror,
        caller: Caller,
        gateway: bytes = b"",
        is_early: bool = False,
        follows: "Poller | None" = None,
    ) -> None:
        self._mirror, self._caller, self._rules = mirror, caller, mirror.config.rules
        self._unix_offset_s = time.time() - time.monotonic()
        first_at_s = self._now_s() + _PREPARE_S
        self._session = Session(mirror.roster, random.SystemRandom(), first_at_s, gateway, is_early)
        self.statuses: dict[bytes, GatewayStatus] = {}
        self._aboard: deque[_Aboard] = deque()
        self._boarding = set[Request]()  # They wait until our epoch is confirmed.
        self._gateway_epoch, self._heard_at_s = 0, -math.inf
        presence = follows.presence if follows else Presence(self._rules.poll_period_s)
        self.presence: Presence = presence
        self.task = asyncio.create_task(self._run())

    @property
    def is_free(self) -> bool:
        """For a hurried question. No other may count, or it would cause a further session."""
        is_taken = any(each.is_hurried and not each.request.is_over for each in self._aboard)
        return not (is_taken or self.is_over)

    @property
    def is_over(self) -> bool:
        return self._session.is_over or self.task.done() or bool(self.task.cancelling())

    @property
    def gateway(self) -> bytes:
        return self._session.route.gateway.key

    @property
    def status(self) -> GatewayStatus | None:
        """The anonymity set that our present gateway announces, once it has answered."""
        return self.statuses.get(self.gateway)

    @property
    def is_answered(self) -> bool:
        return clock.now_s() - self._heard_at_s <= self._reply_timeout_s

    @property
    def _reply_timeout_s(self) -> float:
        return _REPLY_TIMEOUT_POLLS * self._rules.poll_period_s

    def prolong(self, by_s: float = 0.0) -> None:
        """Go on for long enough to answer a question that is asked `by_s` from now."""
        self._session.prolong(self._now_s() + by_s)

    def carry(
        self, request: Request, on_change: Callable[[], None], is_hurried: bool = True
    ) -> None:
        """Send its polls until it is over. `request` keeps its time by `clock.now_s`.

        `on_change` is called before each poll too, and may stop the request.
        """
        self._aboard.append(_Aboard(request, on_change, is_hurried))
        self._boarding.add(request)
        self.prolong()

    def drop(self, request: Request) -> None:
        self._aboard = deque(each for each in self._aboard if each.request is not request)

    async def _run(self) -> None:
        drift = Drift()
        try:
            async with asyncio.TaskGroup() as exchanges:
                while not self._session.is_over:
                    at_s = self._session.next_at_s
                    await self._sleep_until(at_s - _PREPARE_S)
                    route, probe = self._session.depart(self._mirror.roster, self._now_s())
                    self._session.next_at_s += drift.after_s(at_s, self._rules.poll_period_s)
                    aboard = self._next_aboard(is_skipped=self._session.is_resting(route, at_s))
                    exchanges.create_task(self._exchange(route, aboard, at_s))
                    if self._aboard and self._session.is_over:
                        self.prolong()  # for an answer in parts, as if another question were asked
                    if probe:
                        exchanges.create_task(self._post(probe, None, at_s))
        finally:
            for request, on_change, _ in self._aboard:
                request.stop("the client hung up")
                on_change()

    def _next_aboard(self, *, is_skipped: bool) -> _Aboard | None:
        """A poll that stays here is nobody's turn, or at an even pace one of two would get none."""
        for each in self._aboard:
            each.check_time(now_s := clock.now_s())
            if now_s < (at_s := each.request.gives_up_at_s) < now_s + self._rules.poll_period_s:
                asyncio.get_running_loop().call_later(at_s - now_s, each.check_time, at_s)
        self._aboard = deque(each for each in self._aboard if not each.request.is_over)
        if self._boarding and self._is_epoch_confirmed():
            self._boarding.clear()
        self._boarding &= {each.request for each in self._aboard}
        ready = [each for each in self._aboard if each.request not in self._boarding]
        if is_skipped or not (ready and self._session.is_placed):
            return None
        self._aboard.remove(ready[-1])
        self._aboard.appendleft(ready[-1])
        return ready[-1]

    def _is_epoch_confirmed(self) -> bool:
        """A question names its epoch, so a relay could mark it by withholding the next roster.

        If no second relay vouches for our epoch, the gateway must, in a recent reply.
        """
        is_newest = self.is_answered and self._gateway_epoch <= self._mirror.roster.epoch
        return is_newest or self._mirror.is_confirmed

    async def _exchange(self, route: Route, aboard: _Aboard | None, at_s: float) -> None:
        await (self._carry(route, aboard, at_s) if aboard else self._post(route, None, at_s))
        halfway_s = at_s + self._rules.poll_period_s / 2
        if self._now_s() < halfway_s - _PREPARE_S:
            routes = self._session.recheck(self._mirror.roster)
            await asyncio.gather(*(self._post(each, None, halfway_s) for each in routes))

    async def _carry(self, route: Route, aboard: _Aboard, at_s: float) -> None:
        request, on_change, _ = aboard
        sent = request.poll(route.gateway.key, self._mirror.roster, clock.now_s())
        on_change()
        reply = await self._post(route, sent.poll if sent else None, at_s)
        if sent and reply:
            request.hear(sent, reply, clock.now_s())
            on_change()

    async def _post(self, route: Route, poll: polls.SignedPoll | None, at_s: float) -> Reply | None:
        """The session hears only of what an idle poll would also have met."""
        if self._session.skips(route, at_s):
            return None
        try:
            config = ohttp.KeyConfig.decode(route.gateway.ohttp_config)
            request, exchange = ohttp.seal_request(config, polls.pack_poll(self._rules, poll))
            await self._sleep_until(at_s)
            plaintext = exchange.open_response(await self._send(route, request))
            status, reply = polls.unpack_status(plaintext), polls.unpack_reply(plaintext)
        except BlindpairError:
            self._session.failed(route)
            return None
        else:
            self._hear(route, status, poll is not None, reply)
            return None if reply and reply.is_busy and route.gateway.key != self.gateway else reply
        finally:
            pace_s = self._caller.paces_s.get(route.url, 0)
            self._session.paced(self._mirror.roster, route, at_s, pace_s)
            if self._now_s() - at_s > self._rules.poll_period_s:
                self._session.slowed(self._mirror.roster, route)

    def _hear(
        self, route: Route, status: GatewayStatus, asked: bool = False, reply: Reply | None = None
    ) -> None:
        self.statuses[route.gateway.key] = status
        self.presence.note_reply()
        if status.can_serve(self._mirror.roster.epoch):
            self._session.answered(route)
        if route.gateway.key == self.gateway:
            self._gateway_epoch, self._heard_at_s = status.epoch, clock.now_s()
            if asked:
                self._session.place_question(self._mirror.roster, status, reply)
            else:
                self._session.place(self._mirror.roster, status.size, status.is_full)

    async def _send(self, route: Route, request: bytes) -> bytes:
        limit_s, size = self._reply_timeout_s, self._rules.poll_response_bytes
        post = self._caller.post
        return await post(route.url, ohttp.REQUEST_TYPE, request, timeout_s=limit_s, max_bytes=size)

    async def _sleep_until(self, at_s: float) -> None:
        await asyncio.sleep(at_s - self._now_s())

    def _now_s(self) -> float:
        """Of the polls' schedule alone, which follows the event loop's timers."""
        return time.monotonic() + self._unix_offset_s


def _draw_hiding_wait_s() -> float:
    return random.SystemRandom().uniform(*HIDES_AFTER_S)
