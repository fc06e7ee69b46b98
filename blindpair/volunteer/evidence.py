"""Takes evidence to the judges and reports to the registries, until they have been heard."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.mpc.job import Side
from blindpair.net.judges import JudgeCall
from blindpair.net.links import Link
from blindpair.net.logs import log_bug
from blindpair.net.member import Member, background
from blindpair.protocol.assignment import HEARERS, View, panel
from blindpair.protocol.evidence import (
    CLOSED,
    HEARING_S,
    INSIST_S,
    KEPT_S,
    PATIENCE_S,
    decode_proceed,
    decode_show_to,
)
from blindpair.protocol.notices import ConflictNotice, Logged
from blindpair.protocol.roster import Roster
from blindpair.volunteer.channels import Submission

_CALLS_PER_LANE = 16
_COLLEAGUES_PER_HEARER = 2  # one may lie; and a lying hearer must not split our line any further
_SUBMIT_AGAIN_S = 1.0

Show = Callable[[Link, Iterator[bytes]], Coroutine[Any, Any, None]]
"""Computes and sends exhibits, within the owner's limits."""

Lanes = WeakValueDictionary[tuple[object, ...], asyncio.Semaphore]


class EvidenceSender:
    def __init__(self, member: Member, show: Show) -> None:
        self._member, self._show = member, show
        self._errands: set[asyncio.Task[None]] = set()
        self._lanes = Lanes()

    def __len__(self) -> int:
        return len(self._errands)

    def submit(self, submission: Submission) -> None:
        """None is dropped. An objection takes a few kilobytes, and an attempt gives one at most."""
        limit_s = KEPT_S if submission.is_objection else KEPT_S + HEARING_S
        self._start(partial(self._submit, submission), limit_s)

    def report(self, notice: Logged | ConflictNotice) -> None:
        follower = self._member.follower
        tell = follower.tell if isinstance(notice, ConflictNotice) else follower.insist
        self._start(partial(tell, notice))

    def pass_on(self, partner: bytes, letter: bytes, then: Callable[[bool], None]) -> None:
        async def post() -> None:
            try:
                await self._member.follower.pass_on(partner, letter)
            except Unavailable:
                then(False)
            else:
                then(True)

        self._start(post)

    def summon(self, dealer: bytes, then: Callable[[], None]) -> None:
        async def post() -> None:
            try:
                await self._member.follower.summon(dealer)
            except Unavailable:
                return
            then()

        self._start(post)

    def close(self) -> None:
        for task in self._errands:
            task.cancel()

    def _start(self, errand: Callable[[], Awaitable[None]], limit_s: float = KEPT_S) -> None:
        task = asyncio.create_task(self._pursue(errand, limit_s))
        self._errands.add(task)
        task.add_done_callback(self._errands.discard)

    async def _pursue(self, errand: Callable[[], Awaitable[None]], limit_s: float) -> None:
        try:
            async with asyncio.timeout(limit_s):
                await errand()
        except (BlindpairError, TimeoutError):
            pass  # no judge or registry was to be had
        except Exception as bug:
            log_bug(bug)

    async def _submit(self, submission: Submission) -> None:
        roster = await self._member.follower.roster_of(submission.manifest.terms.epoch)
        await _Suit(self._member, self._show, submission, roster, self._lanes).pursue()


class _Suit:
    """One submission, before the judges of its view. It never goes outside that panel."""

    def __init__(
        self, member: Member, show: Show, submission: Submission, roster: Roster, lanes: Lanes
    ) -> None:
        self._member, self._show, self._submission, self._lanes = member, show, submission, lanes
        committee, view = submission.manifest.terms.committee, submission.opening.view
        self._panel = panel(roster, committee, view)
        self._suspects = committee.dealers if view is View.DEALERS else committee.hosts
        self._accused = self._suspects if view is View.DEALERS else (committee.hosts[view],)
        # A call waits for its judge and for the other party, whom the gateway may not have told.
        # Calls queue only behind those that wait for the same, so that no liar holds up others.
        side = Side.A if view is View.DEALERS else Side(view).other
        parties = (committee.hosts[side], committee.dealers[side])
        groups = (roster[party].group for party in parties)
        self._lane = (submission.is_objection, submission.gateway, *groups)
        self._tasks = asyncio.TaskGroup()
        self._calls: dict[bytes, asyncio.Task[None]] = {}  # by judge
        self._named: dict[bytes, set[bytes]] = {judge: set() for judge in self._panel[:HEARERS]}

    async def pursue(self) -> None:
        """Only a verdict ends a case, since a judge may lie that it is closed, or sit for ever.

        The next judge of the panel is asked after a fixed time, whatever the first has said. So
        the accused cannot choose who hears us.
        """
        async with background(self._stop_once_convicted()), self._tasks:
            first, *others = self._panel[:HEARERS]
            self._go_to(first)
            for judge in others:
                await asyncio.sleep(PATIENCE_S)
                if judge not in self._calls and not self._is_settled():
                    self._go_to(judge)

    async def _stop_once_convicted(self) -> None:
        follower = self._member.follower
        await follower.until(lambda: all(map(follower.directory.is_evicted, self._accused)))
        for call in self._calls.values():
            call.cancel()

    def _is_settled(self) -> bool:
        """A proof shows that one of two has lied. Either's conviction accounts for it."""
        return any(map(self._member.follower.directory.is_evicted, self._suspects))

    def _go_to(self, judge: bytes) -> None:
        if judge not in self._calls or self._calls[judge].done():
            self._calls[judge] = self._tasks.create_task(self._insist(judge))

    def _follow(self, judge: bytes, colleague: bytes) -> None:
        named = self._named.get(judge)
        if named is None or colleague not in self._panel:
            return
        if len(named | {colleague}) <= _COLLEAGUES_PER_HEARER:
            named.add(colleague)
            self._go_to(colleague)

    async def _insist(self, judge: bytes) -> None:
        """The time runs from the first call that a sitting judge did not see through.

        It runs afresh after a long call, which had to wait for its turn, or to give way.
        """
        lane = self._lanes.setdefault((judge, *self._lane), asyncio.Semaphore(_CALLS_PER_LANE))
        until_s = math.inf
        while time.monotonic() < until_s:
            call = JudgeCall(self._member, judge)
            async with lane:
                started_at_s = time.monotonic()
                with contextlib.suppress(BlindpairError):
                    await self._present(judge, call)
                    return
            if self._is_settled():
                return
            was_turned_away = call.was_present and time.monotonic() - started_at_s < PATIENCE_S
            until_s = min(until_s, time.monotonic() + INSIST_S) if was_turned_away else math.inf
            await asyncio.sleep(_SUBMIT_AGAIN_S)

    async def _present(self, judge: bytes, call: JudgeCall) -> None:
        async with call.dial() as link:
            await link.send(encode(self._submission.opening))
            if (word := await call.next_message(link)) == CLOSED:
                return
            exhibits = self._submission.exhibits(decode_proceed(word).chunks)
            async with background(self._show(link, exhibits)):
                while (word := await call.next_message(link)) != CLOSED:
                    self._follow(judge, decode_show_to(word).judge)
                    await asyncio.sleep(_SUBMIT_AGAIN_S / 100)  # or a flood would hold the loop
