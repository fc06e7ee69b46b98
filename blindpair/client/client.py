"""Asking Blindpair a question, from asynchronous code. A person's `agent.py` holds one of these.

    async with Caller() as caller, follow(config, caller) as mirror:
        async with Client(mirror, Wallet(code, caller), caller) as client:
            async for piece in client.ask("May my landlord ...", seed=1, max_tokens=300):
                show(piece.text)

Leaving a client's block waits until its polls end, up to three minutes after the last question,
or eight if it was idling before. Stopping sooner would tell the relay when the answer ended.
"""

import asyncio
import contextlib
import os
import secrets
from collections.abc import AsyncGenerator, Callable, Hashable
from dataclasses import replace
from typing import Self

from blindpair.base.errors import ModelFault, Refused, Unavailable
from blindpair.client import replays
from blindpair.client.departure import Departure, Sessions
from blindpair.client.events import Accepted, AnonymitySet, Attempting, BadToken, Event, Piece
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.mirror import Mirror
from blindpair.client.poller import Poller
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.reading import Asked
from blindpair.client.refusals import as_refusal, is_paid_by, told_truly
from blindpair.client.replay import Replay
from blindpair.client.shortlist import Shortlist
from blindpair.client.unanswered import Unanswered
from blindpair.client.wallet import Wallet
from blindpair.model.reference import SEED_BITS
from blindpair.net import clock
from blindpair.net.calls import Caller
from blindpair.protocol.assignment import has_committee
from blindpair.protocol.config import TOO_LARGE_TO_CHECK, Rules
from blindpair.protocol.privacy_pass import Credit

Listener = Callable[[Event], None]

ANONYMITY_PATIENCE_S = 300.0
_RETRY_S = 10


class Client:
    """One person's connection. Its source address is `caller`'s. Only cover picks a `gateway`."""

    def __init__(
        self,
        mirror: Mirror,
        wallet: Wallet,
        caller: Caller,
        gateway: bytes = b"",
        replay_by: replays.ReplayBy = replays.here,
        keepsakes: Keepsakes | None = None,
    ) -> None:
        self.mirror, self.wallet = mirror, wallet
        self.unanswered, self.keepsakes = Unanswered(), keepsakes or Keepsakes()
        self._replay_by = replay_by
        self._sessions = Sessions(mirror, caller, gateway)
        self.stay_online, self.hang_up = self._sessions.stay_online, self._sessions.hang_up
        self.widen = self._sessions.widen

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if error and not isinstance(error, Exception):
            self.hang_up()
        # Cancelling this wait cancels the polls too.
        tasks = [poller.task for poller in self._sessions.pollers]
        ends = await asyncio.gather(*tasks, return_exceptions=True)
        if bug := next((end for end in ends if isinstance(end, Exception)), None):
            raise bug

    # Its sessions

    def idle(self) -> None:
        """Poll as if a question were asked now. Called while the user types, it hides when."""
        self._sessions.free(is_early=True).prolong()

    @property
    def hides_in_s(self) -> float:
        """For how long a question would wait now, in a session that has no other."""
        return next((each.presence.wait_s() for each in self._sessions.pollers), 0)

    async def check(self) -> None:
        """Raises what we know would stop any question now. It asks no gateway and no issuer."""
        await self.mirror.require_fresh()
        roster, rules = self.mirror.roster, self.mirror.config.rules
        if not rules.is_replayed:
            raise ModelFault(TOO_LARGE_TO_CHECK)
        await self.mirror.model_file(rules.model_digest)
        statuses = [it.status for it in self._sessions.pollers if it.is_answered and it.status]
        if not statuses:
            raise Unavailable("no gateway is answering")
        if not has_committee(roster):
            raise Unavailable("too few volunteers are online")
        if not any(status.can_serve(roster.epoch) for status in statuses):
            raise Unavailable("the gateway is cut off from the ledger, volunteers or registries")
        await self.wallet.require_credit(roster)

    # Its questions

    async def ask(
        self,
        prompt: str,
        *,
        seed: int | None,
        max_tokens: int | None,
        on_progress: Listener = lambda _: None,
        temperature: float = 1,
        in_parts: bool = True,
        most_parts: int = 0,
        now: bool = True,
        min_crowd: int = 0,
        patience_s: float = ANONYMITY_PATIENCE_S,
        canary: Replay | None = None,
        on_seed: Callable[[int], None] = lambda _: None,
        on_rules: Callable[[Rules], None] = lambda _: None,
        sent: Hashable = None,
    ) -> AsyncGenerator[Piece, None]:
        """The answer, in order, as it is made. Raises `BadInput`, `Refused` or `Failed`.

        The same words, asked again after a refusal or a failure, go to the same committees. If
        nothing else has changed either, the answer goes on from where it stopped, on the same
        credit token. After a change of model it starts afresh on that token, unless only its own
        model can read it. A cancelled ask can go on too, but a reader that closes this generator
        gives the question up. A caller that works out the prompt or the length says what it was
        `sent`, since the same again is the same question, whatever is made of it then.

        After an end token the pieces are empty, but they go on to `max_tokens`, and may still end
        in `Failed`. Otherwise the time of the next question, or a retry, would tell where it fell.
        For the same reason, the last piece comes only with the last of the padding.

        Without a `seed` it takes that of a failed question that is otherwise the same, or else a
        random one, and tells `on_seed`. Unless it is to leave `now`, the question waits until its
        session hides it. It also waits for `min_crowd` others, for up to `patience_s`. Under a
        model that is too large to replay, it raises `ModelFault`.

        The answer is that of the model in the last rules that `on_rules` is told of. They can
        change during a wait. If it raises, the question does not leave.

        With `canary`, its own replay, the question is opened to the judges if its answer is forged.
        """
        drawn_seed = secrets.randbits(SEED_BITS) if seed is None else seed
        sent = sent or (prompt, max_tokens, temperature)
        departure = Departure(
            self._sessions, self.wallet, on_progress, min_crowd, patience_s, sent, hides=not now
        )
        is_canary, folder = canary is not None, self.mirror.folder
        asked = Asked(prompt, drawn_seed, max_tokens, temperature, is_canary, on_rules, folder)

        async def fresh_query() -> Query:
            with as_refusal():
                await self.mirror.require_fresh()
            rules, paid = self.mirror.config.rules, self.unanswered.paid(sent, seed)
            if paid and paid.query.model.digest != rules.model_digest:
                return asked.under_either(rules, self.mirror.recent_rules(paid.query.model.digest))
            kept = self.keepsakes.paid(sent, seed)  # We lack its model, if that has gone.
            return asked.under_either(rules, None) if kept else asked.under(rules)

        self.unanswered.forget_old(clock.now_s())
        self.unanswered.renew(prompt, sent, clock.now_s())
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(told_truly(lambda: is_paid_by(self, sent, seed)))
            stack.callback(lambda: self.unanswered.renew(prompt, sent, clock.now_s()))
            stack.enter_context(self.unanswered.awaiting(prompt))
            stack.enter_context(self.keepsakes.awaiting(prompt, sent, seed))
            stack.callback(departure.close)
            began_at_s, query = clock.now_s(), await fresh_query()
            if not departure.is_hurried:
                await departure.wait()
                began_at_s, query = clock.now_s(), await fresh_query()
            earlier = self.unanswered.take(query, any_seed=seed is None, sent=sent)
            claim = self.keepsakes.claim(query, sent, seed)
            if paid := None if earlier else stack.enter_context(claim):
                query = replace(query, seed=int(paid.seed, 16))
            with as_refusal():
                used_s = clock.now_s() - began_at_s
                question = await self._question_for(query, earlier, canary)
            began_at_s = clock.now_s() - used_s  # A slow device's replay is no part of the try.
            self.unanswered.add(question, sent)
            stack.callback(self._put_down, question)
            self.keepsakes.hand_over(paid, question)
            stack.enter_context(asked.minding_its_model(question, lambda: self.mirror.config.rules))
            if seed is None:
                on_seed(question.query.seed)
            given = 0
            while not question.is_answered:
                async with departure.persisting():
                    credit, began_at_s = await self._credit(question, began_at_s, departure)
                    question.begin(credit, began_at_s, in_parts, given, most_parts)
                    # Only proof makes a token bad, so no gateway can empty the wallet.
                    with contextlib.suppress(BadToken):
                        pieces = contextlib.aclosing(self._follow(question, sent, departure))
                        async for piece in await stack.enter_async_context(pieces):
                            given = piece.stop
                            yield piece
                began_at_s = clock.now_s()
            departure.close(is_answered=True)

    async def _question_for(
        self, query: Query, question: Question | None, canary: Replay | None
    ) -> Question:
        """That unanswered one, or else a new one. The caller must put it down."""
        if question is None:
            replay = canary or await self._replay(query)
            known = self.unanswered.shortlist(query.prompt)
            named = self.keepsakes.named(query.prompt)
            shortlist = known or Shortlist(self.mirror.roster, os.urandom(32), named)
            shortlist.follow(self.mirror.roster)
            return Question(query, shortlist, os.urandom, replay)
        if not (query := replace(query, seed=question.query.seed)).has_answer_of(question.query):
            try:
                replay = canary or await self._replay(query)
            except BaseException:
                self._put_down(question)
                raise
            question.shortlist.follow(self.mirror.roster)
            question.change_model(query, question.shortlist, replay)
        return question

    def _put_down(self, question: Question) -> None:
        wait_s = question.book.wait_s(clock.now_s()) if question.book else 0
        self.unanswered.put_down(question, clock.now_s(), wait_s)

    async def _replay(self, query: Query) -> Replay:
        return await self._replay_by(await self.mirror.model_file(query.model.digest), query)

    async def _credit(
        self, question: Question, began_at_s: float, departure: Departure
    ) -> tuple[Credit | None, float]:
        """The credit token, if it lacks one, and when its try begins: a wait is no part of that."""
        credit, book = None, question.book
        async with contextlib.AsyncExitStack() as undo:
            if question.needs_credit:
                with as_refusal():
                    credit = await self.wallet.take(self.mirror.roster, clock.now_s() - began_at_s)
                if book and book.is_void and book.credit == credit:
                    raise BadToken("the wallet has only a credit token that is spent")
                self.keepsakes.hold(credit)
                undo.push_async_callback(self.keepsakes.give_back, self.wallet, credit)
            if await departure.wait():
                began_at_s = clock.now_s()
            undo.pop_all()
        return credit, began_at_s

    async def _follow(
        self, question: Question, sent: Hashable, departure: Departure
    ) -> AsyncGenerator[Piece, None]:
        """One try. The answer waits in its request, so no reader can slow a poll."""
        changed = asyncio.Event()
        has_told_set = has_left = False

        def notice_change() -> None:
            nonlocal has_told_set, has_left
            self.keepsakes.keep(question, sent)
            events = question.take_events()
            has_left |= any(isinstance(event, Attempting | Accepted) for event in events)
            if poller and not has_left and departure.is_exposed(poller):
                question.request.stop("the line went down as the question set off", _RETRY_S)
            if poller and poller.status and not has_told_set:
                events.insert(0, AnonymitySet(poller.status.size))
                has_told_set = True
            for event in events:
                departure.report(event)
            changed.set()

        poller, is_resumable = None, True
        try:
            poller = self._send(question, departure, notice_change)
            while not question.is_answered:
                if piece := question.next_piece():
                    yield piece
                else:
                    changed.clear()
                    await changed.wait()
        except GeneratorExit:
            is_resumable = False
            raise
        finally:
            if poller and not question.is_answered:
                poller.drop(question.request)
            await self._end_try(question, is_resumable)

    async def _end_try(self, question: Question, is_resumable: bool) -> None:
        if unspent := question.stop(is_resumable=is_resumable):
            await self.keepsakes.give_back(self.wallet, unspent)
        if (book := question.request.book).is_spent:
            await self.wallet.note_spent(book.credit)

    def _send(
        self, question: Question, departure: Departure, on_change: Callable[[], None]
    ) -> Poller | None:
        """If there is no way to a gateway, its request ends with that news."""
        try:
            poller = departure.set_off()
        except Refused as refusal:
            question.request.stop(refusal.reason, refusal.retry_after_s)
            return None
        poller.carry(question.request, on_change, departure.is_hurried)
        return poller
