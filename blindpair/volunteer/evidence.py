"""Takes evidence to the judges and reports to the registries, until they have been heard."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from functools import partial
from typing import Any

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.net.judges import JudgeCall
from blindpair.net.links import Link
from blindpair.net.logs import log_bug
from blindpair.net.member import Member, background
from blindpair.protocol.assignment import HEARERS, View, panel
from blindpair.protocol.evidence import CLOSED, INSIST_S, KEPT_S, PATIENCE_S, decode_proceed
from blindpair.protocol.notices import Complaint, ConflictNotice
from blindpair.volunteer.channels import Submission
from blindpair.volunteer.disputes import MEMORY_S

_ERRANDS_AT_ONCE = 16  # of each kind
# Any client can make these, and each keeps its transcript in memory while it waits.
_MOST_OBJECTIONS = 64
_SUBMIT_AGAIN_S = 1.0

Show = Callable[[Link, Iterator[bytes]], Coroutine[Any, Any, None]]
"""Computes and sends exhibits, within the owner's limits."""


class EvidenceSender:
    def __init__(self, member: Member, show: Show) -> None:
        self._member, self._show = member, show
        self._errands: set[asyncio.Task[None]] = set()
        self._objections: set[asyncio.Task[None]] = set()
        # Separate queues, so that clients' objections keep nobody from a proof that one has lied.
        self._room = {kind: asyncio.Semaphore(_ERRANDS_AT_ONCE) for kind in (False, True)}
        self._conflicts_turn = asyncio.Lock()
        self._first_conflicts: dict[int, bytes] = {}  # by epoch

    def __len__(self) -> int:
        return len(self._errands) + len(self._objections)

    def submit(self, submission: Submission) -> None:
        if not submission.is_objection:
            self._start(self._errands, partial(self._submit, submission))
        elif len(self._objections) < _MOST_OBJECTIONS:
            self._start(self._objections, partial(self._submit, submission))

    def report(self, notice: Complaint | ConflictNotice) -> None:
        if isinstance(notice, Complaint):
            self._start(self._errands, partial(self._member.follower.insist, notice))
        else:
            self._start(self._errands, partial(self._report_conflict, notice))

    def close(self) -> None:
        for task in self._errands | self._objections:
            task.cancel()

    def _start(self, tasks: set[asyncio.Task[None]], errand: Callable[[], Awaitable[None]]) -> None:
        task = asyncio.create_task(self._pursue(errand))
        tasks.add(task)
        task.add_done_callback(tasks.discard)

    async def _pursue(self, errand: Callable[[], Awaitable[None]]) -> None:
        try:
            async with asyncio.timeout(KEPT_S):
                await errand()
        except (BlindpairError, TimeoutError):
            pass  # no judge or registry was to be had
        except Exception as bug:
            log_bug(bug)

    async def _report_conflict(self, notice: ConflictNotice) -> None:
        """One at a time, so that a majority of registries agree on which was our first.

        They pass only that one on. We repeat it until they have, since one may have just started.
        """
        follower, terms = self._member.follower, notice.manifest.terms
        directory, until_s = follower.directory, time.monotonic() + MEMORY_S

        def is_due() -> bool:
            # Our own eviction says nothing of whether our partner has lied too.
            others = (host for host in terms.committee.hosts if host != self._member.signer.public)
            is_settled = any(map(directory.is_evicted, others))
            return not is_settled and time.monotonic() < until_s

        async with self._conflicts_turn:
            for epoch in self._first_conflicts.keys() - directory.rosters.keys():
                del self._first_conflicts[epoch]
            is_host = self._member.signer.public in terms.committee.hosts
            first = is_host and self._first_conflicts.setdefault(terms.epoch, notice.name)
            while is_due() and not await self._tell(notice):  # noqa: ASYNC110
                await asyncio.sleep(_SUBMIT_AGAIN_S)
        while first == notice.name:
            await asyncio.sleep(_SUBMIT_AGAIN_S)
            heard = directory.conflicts.get(notice.name)
            if not is_due() or (heard and directory.is_confirmed(heard)):
                return
            await self._tell(notice)

    async def _tell(self, notice: ConflictNotice) -> bool:
        with contextlib.suppress(Unavailable):
            await self._member.follower.tell(notice)
            return True
        return False

    async def _submit(self, submission: Submission) -> None:
        """Only a verdict ends a case, since a judge may lie that it is closed, or sit for ever.

        The next judge of the panel is asked after a fixed time, whatever the first has said. So
        the accused cannot choose who hears us, and the view still stays within its own panel.
        """
        terms = submission.manifest.terms
        roster = await self._member.follower.roster_of(terms.epoch)
        first, *others = panel(roster, terms.committee, submission.opening.view)[:HEARERS]
        async with self._room[submission.is_objection], asyncio.TaskGroup() as hearings:
            hearings.create_task(self._insist(submission, first))
            for judge in others:
                await asyncio.sleep(PATIENCE_S)
                if not self._is_settled(submission):
                    hearings.create_task(self._insist(submission, judge))

    def _is_settled(self, submission: Submission) -> bool:
        """A proof shows that one of two has lied. Either's conviction accounts for it."""
        committee = submission.manifest.terms.committee
        suspects = committee.dealers if submission.opening.view is View.DEALERS else committee.hosts
        return any(map(self._member.follower.directory.is_evicted, suspects))

    async def _insist(self, submission: Submission, judge: bytes) -> None:
        until_s = time.monotonic() + INSIST_S
        while time.monotonic() < until_s:
            call = JudgeCall(self._member, judge)
            with contextlib.suppress(BlindpairError):
                await self._present(submission, call)
                return
            if self._is_settled(submission):
                return
            if not call.was_present:
                until_s = time.monotonic() + INSIST_S
            await asyncio.sleep(_SUBMIT_AGAIN_S)

    async def _present(self, submission: Submission, call: JudgeCall) -> None:
        async with call.dial() as link:
            await link.send(encode(submission.opening))
            if (word := await call.next_message(link)) != CLOSED:
                async with background(
                    self._show(link, submission.exhibits(decode_proceed(word).chunks))
                ):
                    await call.next_message(link)
