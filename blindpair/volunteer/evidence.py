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
from blindpair.protocol.notices import Complaint, ConflictNotice
from blindpair.protocol.roster import Roster
from blindpair.volunteer.channels import Submission
from blindpair.volunteer.disputes import MEMORY_S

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
        self._conflicts_turn = asyncio.Lock()
        self._conflicts: dict[int, list[bytes]] = {}  # those that we hosted, by epoch

    def __len__(self) -> int:
        return len(self._errands)

    def submit(self, submission: Submission) -> None:
        """None is dropped. An objection takes a few kilobytes, and an attempt gives one at most."""
        limit_s = KEPT_S if submission.is_objection else KEPT_S + HEARING_S
        self._start(partial(self._submit, submission), limit_s)

    def report(self, notice: Complaint | ConflictNotice) -> None:
        if isinstance(notice, Complaint):
            self._start(partial(self._member.follower.insist, notice))
        else:
            self._start(partial(self._report_conflict, notice))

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

    async def _report_conflict(self, notice: ConflictNotice) -> None:
        """One at a time, so that a majority of registries agree on which was our first.

        They pass only that one on, and the next once it has convicted our partner. We repeat each
        in its turn until they have, since one may have just started.
        """
        follower, terms = self._member.follower, notice.manifest.terms
        directory, until_s = follower.directory, time.monotonic() + MEMORY_S
        name, hosts, key = notice.name, terms.committee.hosts, self._member.signer.public

        def is_due() -> bool:
            return not directory.is_accounted_for(name, hosts) and time.monotonic() < until_s

        def is_worth_repeating() -> bool:
            heard = directory.conflicts.get(name)
            is_confirmed = heard is not None and directory.is_confirmed(heard)
            return not (is_confirmed or directory.is_evicted(key))

        def must_wait() -> bool:
            return is_worth_repeating() and directory.first_unaccounted(ours, hosts) not in (
                name,
                None,
            )

        async with self._conflicts_turn:
            for epoch in self._conflicts.keys() - directory.rosters.keys():
                del self._conflicts[epoch]
            ours = self._conflicts.setdefault(terms.epoch, []) if key in hosts else []
            if name not in ours:
                ours.append(name)
            while is_due() and not await self._tell(notice):  # noqa: ASYNC110
                await asyncio.sleep(_SUBMIT_AGAIN_S)
        if key not in hosts:
            return
        if ours[0] == name:
            await asyncio.sleep(_SUBMIT_AGAIN_S)
        else:
            await follower.until(lambda: not must_wait())
            until_s = time.monotonic() + MEMORY_S
        while is_due() and is_worth_repeating():
            await self._tell(notice)
            await asyncio.sleep(_SUBMIT_AGAIN_S)

    async def _tell(self, notice: ConflictNotice) -> bool:
        with contextlib.suppress(Unavailable):
            await self._member.follower.tell(notice)
            return True
        return False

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
        await follower.until(lambda: all(map(self._is_convicted, self._accused)))
        for call in self._calls.values():
            call.cancel()

    def _is_settled(self) -> bool:
        """A proof shows that one of two has lied. Either's conviction accounts for it."""
        return any(map(self._is_convicted, self._suspects))

    def _is_convicted(self, key: bytes) -> bool:
        """If our case is a host's conflict, only a verdict for this attempt clears its partner."""
        directory, submission = self._member.follower.directory, self._submission
        is_of_hosts = submission.opening.view is not View.DEALERS
        if is_of_hosts and not submission.is_objection and key in self._accused:
            return directory.is_accounted_for(submission.manifest.id(), [key])
        return directory.is_evicted(key)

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
