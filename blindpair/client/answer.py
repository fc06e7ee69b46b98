"""The agent's work on one wish, and all that there is to say of it. It never waits for a reader."""

import asyncio
import contextlib
from collections.abc import Callable, Collection

from msgspec.structs import asdict, replace

from blindpair.base.errors import BlindpairError
from blindpair.client import events, notes
from blindpair.client.agent_socket import LOG_FILE
from blindpair.client.client import Client
from blindpair.client.messages import (
    BEAT_S,
    Note,
    Order,
    OtherModel,
    Result,
    Said,
    Text,
    Whole,
    as_line,
)
from blindpair.client.refusals import are_words_paid_by, is_paid_by, told_truly
from blindpair.net.logs import log_bug
from blindpair.protocol import lengths
from blindpair.protocol.config import Rules

LINGERS_S = 100.0  # that a like request waits for a whole answer to be read, or else given up


class Answer:
    """The work begins once the tasks in `after` have ended, and the `like` answers are read."""

    def __init__(
        self,
        client: Client,
        order: Order,
        after: Collection[asyncio.Task[None]],
        like: Collection["Answer"] = (),
        on_leaving: Callable[["Answer"], None] = lambda _: None,
    ) -> None:
        self.order, self.seed = order, order.wish.seed
        self.rules = client.mirror.config.rules  # whose model answers, once the question has left
        self._mirror, self._keepsakes = client.mirror, client.keepsakes
        self.has_left = False  # The question may have reached a gateway.
        self.is_paid = False  # by an earlier try with its seed
        self._on_leaving = on_leaving
        self.last_words = set[bytes]()  # of its readers, some of whom may have left in silence
        self._said: list[Said] = []
        self._said_at_s = 0.0  # the last of those, by the loop's clock
        self._changed = asyncio.Event()
        self._is_left = asyncio.Event()  # by a reader
        self._forgeries = 0
        self._is_in_a_part = False  # A new attempt is then a retry, and not the next part.
        self.task = asyncio.create_task(self._work(client, after, like))

    @property
    def has_failed(self) -> bool:
        """Whatever can go on is then among the client's unanswered questions."""
        return self._is_over and isinstance(self._said[-1], Result)

    @property
    def is_outdated(self) -> bool:
        return self.rules.model_digest != self._mirror.config.rules.model_digest

    @property
    def _of_an_earlier_model(self) -> Note:
        words = (
            f"This is the answer that you paid for, by the model {self.rules.model_name}. "
            "The federation has changed its model since."
        )
        return Note(words, True, {"earlier_model": 1})

    @property
    def _is_over(self) -> bool:
        return bool(self._said) and isinstance(self._said[-1], Whole | Result)

    def serves(self, order: Order) -> bool:
        """An earlier model's answer goes only to one who asks just as its first asker did."""
        first, wish = self.order, order.wish
        return (
            wish.question == first.wish.question
            and wish.length(self.rules) == first.wish.length(self.rules)
            and (not any(self.last_words) if wish.seed is None else wish.seed == self.seed)
            and not self.has_failed
            and order.model in (None, self.rules.model_digest)
            and (order.request == first.request or not self.is_outdated)
        )

    def hear_last_word(self, word: bytes) -> None:
        self.last_words.add(word)
        self._is_left.set()
        if word:
            self.task.add_done_callback(self._forget)

    def _forget(self, _: object) -> None:
        if self.seed is not None and not self.has_failed:
            self._keepsakes.forget(self.order.wish.prompt, self.order.sent, self.seed)

    async def tell(self, writer: asyncio.StreamWriter) -> None:
        """From its start. It never waits for the caller: an answer is a few kilobytes."""
        if self.is_outdated and self._of_an_earlier_model not in self._said:
            writer.write(as_line(self._of_an_earlier_model))
        told = 0
        while not writer.is_closing():
            news, told = self._said[told:], len(self._said)
            writer.write(b"".join(map(as_line, news)) or b"\n")
            if self._is_over:
                return
            self._changed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await self._changed.wait()

    async def _work(
        self, client: Client, after: Collection[asyncio.Task[None]], like: Collection["Answer"]
    ) -> None:
        try:
            self.order.wish.check()
            if after:
                await asyncio.wait(after)
            for earlier in like:
                self._say(notes.AFTER_A_LIKE_ONE)
                await earlier._outwait_reader()
            self._say(await self._fetch(client))
        except (BlindpairError, OSError) as error:
            self._say(Result.of(error))
        except Exception as bug:
            log_bug(bug)
            self._say(Result(f"internal error, logged in the client's {LOG_FILE}"))

    async def _outwait_reader(self) -> None:
        """Our reader may have given up and asked again. Once it hangs up, the retry takes over."""
        await asyncio.wait([self.task])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._said_at_s + LINGERS_S):
                await self._is_left.wait()

    async def _fetch(self, client: Client) -> Whole:
        wish, text = self.order.wish, ""
        async for piece in client.ask(
            **asdict(wish),
            on_progress=self._hear,
            on_seed=self._seeded,
            on_rules=self._ruled,
            sent=self.order.sent,
        ):
            self._note_leaving()  # A second try may go on with no new attempt.
            text += piece.text
            self._say(Text(piece.text, piece.tokens))
        return Whole(wish.seal(text), self.seed, self.rules.model_digest)

    def _note_leaving(self) -> None:
        if not self.has_left:
            self.has_left = True
            self._on_leaving(self)

    def _ruled(self, rules: Rules) -> None:
        if self.order.model not in (None, rules.model_digest):
            raise OtherModel(f"the federation has changed its model, to {rules.model_name}")
        self.rules = rules
        earlier = [self._of_an_earlier_model] if self.is_outdated else []
        for note in (*notes.before_asking(self.order.wish, rules), *earlier):
            if note not in self._said:
                self._say(note)

    def _hear(self, event: events.Event) -> None:
        if isinstance(event, events.Attempting):
            self._note_leaving()
            if event.number > 1 and self._is_in_a_part:
                self._say(notes.RETRYING)
        elif isinstance(event, events.PartEnded):
            self._is_in_a_part = False
        elif isinstance(event, events.Stopped):
            self._forgeries += 1
            self._say(notes.of_forgeries(self._forgeries))
        elif note := notes.of_event(event):
            self._is_in_a_part |= isinstance(event, events.Accepted)
            self._say(note)

    def _seeded(self, seed: int) -> None:
        self.seed = seed
        self._say(notes.of_seed(seed))

    def _say(self, said: Said) -> None:
        is_repeated = isinstance(said, Note) and [said] == self._said[-1:]
        if not (self._is_over or is_repeated):
            self._said.append(said)
            self._said_at_s = asyncio.get_running_loop().time()
            self._changed.set()


class Reader:
    """A caller, and the answer that it is being told."""

    def __init__(self, order: Order, writer: asyncio.StreamWriter, answer: Answer) -> None:
        self.order, self._writer, self.answer = order, writer, answer
        self._telling = asyncio.create_task(answer.tell(writer))

    def turn_to(self, answer: Answer) -> None:
        self._telling.cancel()
        self.answer, self._telling = answer, asyncio.create_task(answer.tell(self._writer))

    def leave(self, last_word: bytes) -> None:
        self._telling.cancel()
        self.answer.hear_last_word(last_word)


class Readers(list[Reader]):
    """Several may share an answer. With a seed there is only one, so it is paid for only once."""

    def shared_with(self, order: Order) -> list[Answer]:
        """One that is still waiting is shared only by those who would have it wait alike."""
        return [
            it.answer
            for it in self
            if order.wish.seed is not None and (it.answer.has_left or it.order.wish == order.wish)
        ]

    def new_answer(self, client: Client, order: Order, after: list[asyncio.Task[None]]) -> Answer:
        """With a seed, it waits for a like one that is paid, or it might overtake that and pay.

        Without a seed, the same again may be a retry, or be meant for another sample.
        """
        wish, like = order.wish, [it.answer for it in self if it.answer.serves(order)]
        paid = [it.task for it in like if it.is_paid and wish.seed is not None]
        retried = like if wish.seed is None and not wish.now else []
        answer = Answer(client, order, after + paid, retried, self.gather)
        answer.is_paid = bool(paid) or are_words_paid_by(client, wish.prompt, wish.seed)
        return answer

    def gather(self, answer: Answer) -> None:
        """It has just left, so no other question with its seed need leave."""
        for reader in self:
            if reader.order.wish.seed is not None:
                self._take_over(reader, answer)

    def pass_on(self, answer: Answer) -> bool:
        """One of its readers has gone without it. Returns whether it must be kept for a retry.

        A program that times out hangs up and sends the same again, in either order.
        """
        if self._of(answer):
            return answer.has_left and answer.order.wish.seed is not None
        if not answer.has_left:
            answer.task.cancel()  # A question must not set off after its asker has gone.
        return answer.has_left and not any(self._take_over(it, answer) for it in self)

    def _take_over(self, reader: Reader, answer: Answer) -> bool:
        """In place of its own question, if that is the same and has cost nothing yet."""
        own = reader.answer
        if own.has_left or own.task.done() or not answer.serves(reader.order):
            return False
        own.task.cancel()
        for each in self._of(own):
            each.turn_to(answer)
        return True

    def _of(self, answer: Answer) -> list[Reader]:
        return [it for it in self if it.answer is answer]


def offer_again(order: Order, client: Client, unread: Collection[Answer]) -> events.TooLong | None:
    """The shorter answer that its asker chose and paid for. A new offer might be another."""
    wish = order.wish
    if wish.in_parts or order.in_place_of or order.request:
        return None
    paid, rules = client.unanswered.paid(order.sent, wish.seed), client.mirror.config.rules
    # Another model's usual length was nobody's choice.
    is_comparable = paid and (wish.max_tokens or paid.query.model.digest == rules.model_digest)
    chosen = [paid.query.max_tokens] if paid and is_comparable else []
    for answer in (it for it in unread if it.order.sent == order.sent):
        shorter = replace(wish, max_tokens=answer.order.wish.max_tokens)
        if answer.serves(replace(order, wish=shorter)):
            chosen.append(shorter.length(rules))
    if not chosen or max(chosen) >= (length := wish.length(rules)):
        return None
    parts = lengths.count_parts(lengths.round_up(length), lengths.round_up(chosen[0]))
    return events.TooLong(chosen[0], 1, parts)


def turned_away(order: Order, client: Client, refusal: Result) -> Result:
    try:
        with told_truly(lambda: is_paid_by(client, order.sent, order.wish.seed)):
            raise refusal.error()
    except BlindpairError as error:
        return Result.of(error)
