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
_SUBMIT_AGAIN_S = 1.0

Show = Callable[[Link, Iterator[bytes]], Coroutine[Any, Any, None]]
"""Computes and sends exhibits, within the owner's limits."""


class EvidenceSender:
    def __init__(self, member: Member, show: Show) -> None:
        self._member, self._show = member, show
        self._submissions: set[asyncio.Task[None]] = set()
        self._reports: set[asyncio.Task[None]] = set()

    def __len__(self) -> int:
        return len(self._submissions) + len(self._reports)

    def submit(self, submission: Submission) -> None:
        self._start(self._submissions, partial(self._submit, submission))

    def report(self, notice: Complaint | ConflictNotice) -> None:
        self._start(self._reports, partial(self._report, notice))

    def close(self) -> None:
        for task in self._submissions | self._reports:
            task.cancel()

    def _start(self, tasks: set[asyncio.Task[None]], errand: Callable[[], Awaitable[None]]) -> None:
        if len(tasks) < _ERRANDS_AT_ONCE:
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

    async def _report(self, notice: Complaint | ConflictNotice) -> None:
        """A conflict waits its turn behind others of the pair, while its dealers still have it."""
        follower = self._member.follower
        if isinstance(notice, Complaint):
            await follower.insist(notice)
            return
        directory, hosts = follower.directory, notice.manifest.terms.committee.hosts
        until_s = time.monotonic() + MEMORY_S
        while notice.name not in directory.conflicts and time.monotonic() < until_s:
            if any(map(directory.is_evicted, hosts)):
                return
            with contextlib.suppress(Unavailable):
                await follower.tell(notice)
            await asyncio.sleep(_SUBMIT_AGAIN_S)

    async def _submit(self, submission: Submission) -> None:
        """Only a verdict ends a case, since a judge may lie that it is closed, or sit for ever.

        The next judge of the panel is asked after a fixed time, whatever the first has said. So
        the accused cannot choose who hears us, and the view still stays within its own panel.
        """
        terms = submission.manifest.terms
        roster = await self._member.follower.roster_of(terms.epoch)
        first, *others = panel(roster, terms.committee, submission.opening.view)[:HEARERS]
        async with asyncio.TaskGroup() as hearings:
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
