"""Asking Blindpair a question.

    async with Caller() as caller, follow(config, caller) as mirror:
        async with Client(mirror, Wallet(code, caller), caller) as client:
            async for piece in client.ask("May my landlord ...", seed=1, max_tokens=300):
                show(piece.text)

Leaving a client's block waits until its polls end, up to three minutes after the last question,
or eight if it was idling before. Stopping sooner would tell the relay when the answer ended.
"""

import asyncio
import contextlib
import itertools
import math
import os
import secrets
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Self

from blindpair.base.errors import PeerFault, Refused, Unavailable
from blindpair.client import unfinished
from blindpair.client.attempt import Query
from blindpair.client.events import AnonymitySet, Event, Piece
from blindpair.client.mirror import Mirror, follow
from blindpair.client.poller import Poller
from blindpair.client.question import Question
from blindpair.client.settings import WALLET_FILE, Settings
from blindpair.client.shortlist import Shortlist
from blindpair.client.wallet import Wallet
from blindpair.model.reference import SEED_BITS
from blindpair.net.calls import Caller
from blindpair.net.folder import read_file
from blindpair.protocol.config import decode_config, model_card
from blindpair.protocol.privacy_pass import Credit

Listener = Callable[[Event], None]

ANONYMITY_PATIENCE_S = 300.0
_UNANSWERED_MAX = 1024
_TOO_FEW_RETRY_S = 600
_RETRY_S = 10
_STANDING_SESSION_S = 3600.0


class Client:
    """One person's connection. Its source address is `caller`'s. Only cover picks a `gateway`."""

    def __init__(
        self, mirror: Mirror, wallet: Wallet, caller: Caller, gateway: bytes = b""
    ) -> None:
        self.mirror, self.wallet, self._caller, self._gateway = mirror, wallet, caller, gateway
        self._pollers: list[Poller] = []
        self._unanswered: deque[Question] = deque(maxlen=_UNANSWERED_MAX)
        wallet.offered.hand_over = self._hand_over
        wallet.offered.unfinished = lambda: [each.query for each in self._unanswered]

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error and not isinstance(error, Exception):
            self.hang_up()
        # Cancelling this wait cancels the polls too.
        tasks = [poller.task for poller in self._pollers]
        ends = await asyncio.gather(*tasks, return_exceptions=True)
        if bug := next((end for end in ends if isinstance(end, Exception)), None):
            raise bug

    def idle(self) -> None:
        """Poll as if a question were asked now. Called while the user types, it hides when."""
        self._free_poller(is_early=True).prolong()

    async def stay_online(self) -> None:
        """Poll until cancelled, so that a session's start and end say nothing of any question.

        Sessions overlap and are renewed by the clock. One that lasted for ever would stay at
        whichever gateway an outage had left it, apart from everyone else.
        """
        while True:
            try:
                poller = Poller(self.mirror, self._caller, is_early=True)
            except Refused as refusal:
                await asyncio.sleep(refusal.retry_after_s)
                continue
            poller.prolong(_STANDING_SESSION_S)
            self._pollers = [poller, *(each for each in self._pollers if not each.task.done())]
            await asyncio.sleep(_STANDING_SESSION_S)

    def hang_up(self) -> None:
        """Stop polling at once, which the relay sees. An accepted question is still paid for."""
        for poller in self._pollers:
            poller.task.cancel()

    async def wait_for_anonymity_set(
        self, size: int, on_progress: Listener, patience_s: float = ANONYMITY_PATIENCE_S
    ) -> None:
        """Idle until a question would set off among `size` others. Raises `Refused` if it won't."""
        give_up_at_s, told = time.monotonic() + patience_s, None
        while not (status := self._free_poller(is_early=True).status) or status.size < size:
            if status and status.size != told:
                on_progress(AnonymitySet(told := status.size, is_waiting=True))
            if time.monotonic() >= give_up_at_s:
                raise Refused(f"fewer than {size} others are asking", _TOO_FEW_RETRY_S)
            self.idle()
            await asyncio.sleep(self.mirror.config.rules.poll_period_s)

    async def ask(
        self,
        prompt: str,
        *,
        seed: int | None,
        max_tokens: int,
        on_progress: Listener = lambda _: None,
        second_opinion: bool = False,
        expected: str = "",
        temperature: float = 1,
        resumable_s: float = 0,
        on_seed: Callable[[int], None] = lambda _: None,
    ) -> AsyncGenerator[Piece, None]:
        """The answer, in order, as it is made. Raises `BadInput`, `Refused` or `Failed`.

        The same words, asked again after a refusal or a failure, go to the same committees. If
        nothing else has changed either, the answer goes on from where it stopped, on the same
        credit token. After a change of model it starts afresh on that token, at any temperature
        that the new model allows. A second opinion takes two tokens.

        After an end token the pieces are empty, but they go on to `max_tokens`, and may still end
        in `Failed`. Otherwise the time of the next question, or a retry, would tell where it fell.
        For the same reason, the last piece comes only with the last of the padding.

        Without a `seed` it takes that of a failed question that is otherwise the same, or else a
        random one, and tells `on_seed`.

        If the reader leaves, the question is given up. With `resumable_s` it is kept for so long,
        and asking again goes on with it as after a failure.

        `expected` is for canaries alone: it opens the question to the judges if the answer differs.
        """
        asked_at_s = time.monotonic()
        with _as_refusal():
            await self.mirror.require_fresh()
        model = model_card(self.mirror.config.rules)
        first_seed = secrets.randbits(SEED_BITS) if seed is None else seed
        query = Query(model, prompt, first_seed, max_tokens, expected, temperature)
        with self.wallet.offered.asking():
            shortlist = await self.wallet.offered.shortlist(query, self.mirror.roster)
            opinions = 2 if second_opinion else 1
            if seed is None:
                query = await self._with_failed_seed(query, shortlist, opinions)
                on_seed(query.seed)
            else:
                await self._take_over(query, shortlist, opinions)
            question = self._question_for(query, shortlist, opinions)
            try:
                with _as_refusal():
                    taken = await self._take_credits(question.credits_needed, asked_at_s)
                question.begin(taken, max(asked_at_s, self.wallet.held_back_until_s))
                pieces = self._follow(question, on_progress, is_resumable=resumable_s > 0)
                async with contextlib.aclosing(pieces):
                    async for piece in pieces:
                        yield piece
            except (asyncio.CancelledError, GeneratorExit):
                if resumable_s:
                    loop = asyncio.get_running_loop()
                    question.kept_until_s = loop.time() + resumable_s
                    loop.call_later(resumable_s, self._expire, question.kept_until_s)
                raise
            finally:
                if question.can_continue:
                    self._unanswered.append(question)
                if question.is_answered:
                    # A reader that left during a wait here would lose the whole answer.
                    await self.wallet.offered.forget(query, waits=not resumable_s)
                else:
                    self.wallet.offered.keep(query, question.shortlist)

    def _question_for(self, query: Query, shortlist: Shortlist, opinions: int) -> Question:
        """An unanswered one, which nobody else gets meanwhile, or else a new one."""
        earlier = [
            each
            for each in self._unanswered
            if each.opinions == opinions and query.may_follow(each.query)
        ]
        if not earlier:
            return Question(query, opinions, shortlist, os.urandom)
        question = next((each for each in earlier if each.query == query), earlier[0])
        self._unanswered.remove(question)
        question.kept_until_s = math.inf
        if question.query.model.digest != query.model.digest:
            question.change_model(query, shortlist)
        return question

    async def _with_failed_seed(self, query: Query, shortlist: Shortlist, opinions: int) -> Query:
        """It changes the seed only for a question that is ours, and that no other ask has taken.

        The caller must take that question before it next waits, or two asks could get one seed.
        """

        def own() -> list[Query]:
            return [
                again
                for each in self._unanswered
                if each.opinions == opinions and each.query.prompt == query.prompt
                if (again := replace(query, seed=each.query.seed)).may_follow(each.query)
            ]

        if not own():
            replies = list[bytes]()
            name = unfinished.seed_name(query, opinions)
            await self.wallet.offered.take_over(name, replies.append)
            for seed in map(int, b" ".join(replies).split()):
                if not own():
                    await self._take_over(replace(query, seed=seed), shortlist, opinions)
        return next(iter(own()), query)

    def _expire(self, now_s: float) -> None:
        for question in [each for each in self._unanswered if each.kept_until_s <= now_s]:
            self._unanswered.remove(question)

    async def _take_over(self, query: Query, shortlist: Shortlist, opinions: int) -> None:
        """Each run of `ask` has its own process, and the one that failed has the credit token."""

        def take(packed: bytes) -> None:
            with contextlib.suppress(PeerFault):  # It ended in mid-reply.
                question = Question(query, opinions, shortlist, os.urandom)
                unfinished.unpack_into(question, packed)
                self._unanswered.append(question)

        await self.wallet.offered.take_over(unfinished.name_of(query, opinions), take)

    @contextlib.contextmanager
    def _hand_over(self, name: bytes) -> Iterator[bytes]:
        """The question of that name, or else the seeds of all that have it for a `seed_name`."""
        seeds = []
        for question in self._unanswered:
            if name in unfinished.seed_names_of(question):
                seeds.append(b"%d" % question.query.seed)
            if name in unfinished.names_of(question):
                self._unanswered.remove(question)
                with contextlib.ExitStack() as undo:
                    undo.callback(self._unanswered.append, question)
                    yield unfinished.pack(question, name)
                    undo.pop_all()
                return
        yield b" ".join(seeds)

    async def _follow(
        self, question: Question, on_progress: Listener, *, is_resumable: bool
    ) -> AsyncGenerator[Piece, None]:
        """The answer waits in its requests, so no reader can slow a poll."""
        changed = asyncio.Event()
        has_told_set = False

        def notice_change() -> None:
            nonlocal has_told_set
            events = [event for request in question.requests for event in request.take_events()]
            if poller and poller.status and not has_told_set:
                events.insert(0, AnonymitySet(poller.status.size))
                has_told_set = True
            for event in events:  # through the loop, so that a listener's error stops no poll
                asyncio.get_running_loop().call_soon(on_progress, event)
            changed.set()

        poller = None
        try:
            poller = self._send(question, notice_change)
            while not question.is_answered:
                if piece := question.next_piece():
                    yield piece
                else:
                    changed.clear()
                    await changed.wait()
        finally:
            if not question.is_answered:
                for each, request in itertools.product(self._pollers, question.requests):
                    each.drop(request)
            unspent = question.stop(is_resumable=is_resumable)
            for credit in reversed(unspent):  # so that the wallet keeps its order
                await self.wallet.give_back(credit)

    def _send(self, question: Question, on_change: Callable[[], None]) -> Poller | None:
        """If the roster has no way to a gateway, each request ends with that news."""
        try:
            poller = self._free_poller()
        except Refused as refusal:
            for request in question.requests:
                request.turn_away(refusal)
            return None
        for request in question.requests:
            poller.carry(request, on_change)
        return poller

    async def _take_credits(self, count: int, asked_at_s: float) -> list[Credit]:
        async with contextlib.AsyncExitStack() as undo:
            taken = []
            for _ in range(count):
                waited_s = time.monotonic() - max(asked_at_s, self.wallet.held_back_until_s)
                taken.append(await self.wallet.take(self.mirror.roster, waited_s))
                undo.push_async_callback(self.wallet.give_back, taken[-1])
            undo.pop_all()
        return taken

    def _free_poller(self, is_early: bool = False) -> Poller:
        self._pollers = [poller for poller in self._pollers if not poller.task.done()]
        if not any(poller.is_free for poller in self._pollers):
            self._pollers.append(Poller(self.mirror, self._caller, self._gateway, is_early))
        return next(poller for poller in self._pollers if poller.is_free)


@contextlib.contextmanager
def _as_refusal() -> Iterator[None]:
    """What an ask lacks before anything is sent costs nothing, and may come at any time."""
    try:
        yield
    except Unavailable as error:
        raise Refused(str(error), _RETRY_S) from None


@contextlib.asynccontextmanager
async def connect(
    settings: Settings, on_wait: Callable[[float], None] = lambda _: None, batch: int = 32
) -> AsyncIterator[Client]:
    """A member's client, by the settings that `blindpair sign-in` wrote.

    `on_wait` is told for how long a question is held back, after tokens had to be drawn for it.
    """
    config = decode_config(read_file(settings.config))
    async with Caller() as caller:
        wallet = Wallet(settings.code, caller, Path(settings.dir, WALLET_FILE), batch, on_wait)
        async with contextlib.AsyncExitStack() as stack:
            with _as_refusal():
                mirror = await stack.enter_async_context(follow(config, caller, settings.config))
            async with Client(mirror, wallet, caller) as client:
                yield client
            if await wallet.is_low():
                await wallet.restock(mirror)
