"""One agent for each client's folder holds the session, the wallet and the unanswered questions.

`ask`, `serve` and the library are its callers. It fetches every answer to its end, and polls on
whether or not anyone asks. So a caller that comes, goes or reads slowly changes nothing on the
wire. What it knows of a question is on no disk, and only `keepsakes.py` outlives it.
`agent_process.py` runs it, and `agent_socket.py` is the way to it.
"""

import asyncio
import contextlib
import math
import socket
from collections.abc import AsyncIterator

import msgspec
from msgspec.structs import replace

from blindpair.base.errors import BlindpairError, Refused
from blindpair.client import agent_socket, messages
from blindpair.client.answer import Answer, Reader, Readers, offer_again, turned_away
from blindpair.client.client import Client
from blindpair.client.messages import Order, Ready, Result, as_line
from blindpair.client.unanswered import PAID_KEPT_S
from blindpair.net import clock

STAYS_S = 3600.0  # after its last caller
# A relay sees the session end. So it ends only at a multiple of this from its start, and not at a
# fixed time after the last question.
LEAVES_EVERY_S = 900.0
ASKS_AT_ONCE = 64
BUSY = Result.of(Refused("too many questions are under way", 5))
_LOOK_EVERY_S = 1.0
_UNREAD_MAX = 1024
_OTHER_RELEASE = (
    "this folder's agent is of another release, and is in use or holds an unfinished answer; "
    "end it with `blindpair stop`"
)


class Agent:
    """`is_local` says that a question need not wait to be hidden, unless its asker wants that."""

    def __init__(self, client: Client, is_local: bool = False) -> None:
        self._client, self._is_local = client, is_local
        self._callers = set[asyncio.Task[None]]()
        self._fetching: dict[asyncio.Task[None], str | None] = {}  # each with its `Order.caller`
        self._unread: dict[Answer, float] = {}  # whose readers left, and until when each is kept
        self._readers = Readers()
        self._used_at_s = clock.now_s()
        self._may_leave_at_s = math.inf
        self._leaves = asyncio.Event()

    @contextlib.asynccontextmanager
    async def listening(self, listener: socket.socket) -> AsyncIterator[None]:
        server = await asyncio.start_unix_server(self.welcome, sock=listener, backlog=1024)
        try:
            yield
        finally:
            server.close()
            for task in (tasks := [*self._callers, *self._fetching]):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def stay(self) -> None:
        """Returns once it is not needed any more."""
        self._may_leave_at_s = clock.now_s() + LEAVES_EVERY_S
        while not self.has_outstayed():
            self._forget_old()
            with contextlib.suppress(TimeoutError):
                left_s = self._may_leave_at_s - clock.now_s()
                async with asyncio.timeout(min(left_s, _LOOK_EVERY_S)):
                    await self._leaves.wait()

    def has_outstayed(self) -> bool:
        """Nothing may be sent once this holds. The device may have slept, and woken elsewhere."""
        if (late_s := clock.now_s() - self._may_leave_at_s) >= 0:
            self._may_leave_at_s += (late_s // LEAVES_EVERY_S + 1) * LEAVES_EVERY_S
            is_in_use = self._callers or clock.now_s() - self._used_at_s < STAYS_S
            if not (self._is_needed() or is_in_use):
                self._leaves.set()
        return self._leaves.is_set()

    def _is_needed(self) -> bool:
        """Whether its end would lose something that was paid for."""
        self._forget_old()
        holds_credit = self._client.unanswered.holds_credit or not self._client.wallet.is_saved
        return bool(self._fetching or holds_credit) or not all(it.has_failed for it in self._unread)

    def _forget_old(self) -> None:
        self._client.unanswered.forget_old(clock.now_s())
        self._client.keepsakes.forget_old()
        self._unread = {
            it: until_s
            for it, until_s in self._unread.items()
            if until_s > clock.now_s()
            and (it.order.request or not it.has_failed)  # for `Ready.failed`
            and not (it.last_words & {messages.TAKEN, messages.RECEIPT} and it.is_outdated)
        }

    def welcome(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """The socket's mode keeps other users out. This does too, should somebody widen that."""
        if not agent_socket.is_ours(writer.get_extra_info("socket")):
            writer.close()
            return
        self._callers.add(task := asyncio.create_task(self._talk(reader, writer)))
        task.add_done_callback(self._callers.discard)

    async def _talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # A line that is too long, or is no wish, is a `ValueError`. It ends only this caller.
        errors = (ConnectionError, ValueError, msgspec.DecodeError)
        with contextlib.closing(writer), contextlib.suppress(*errors):
            release = await reader.readline()
            if release == as_line(messages.RELEASE):
                writer.write(as_line(self._ready()))
                try:
                    await self._obey(reader, writer)
                finally:
                    self._used_at_s = clock.now_s()
            elif release and msgspec.json.decode(release, type=str):
                if len(self._callers) > 1 or self._is_needed():
                    writer.write(as_line(Result(_OTHER_RELEASE)))
                else:
                    self._leaves.set()
                    await reader.read()  # Its caller starts another once we have gone.

    def _ready(self) -> Ready:
        self._forget_old()
        rules, inherited = self._client.mirror.config.rules, self._client.keepsakes.inherited()
        folder = str(self._client.mirror.folder.absolute())
        ready = Ready(rules, self._client.hides_in_s, {}, {}, inherited, folder)
        for answer in (it for it in self._unread if it.is_outdated):
            (ready.failed if answer.has_failed else ready.kept)[answer.order.request] = answer.rules
        return ready

    async def _obey(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if (line := await reader.readline()) == messages.CHECK:
            writer.write(await self._check())
            return
        if line == messages.WIDEN:
            self._client.widen()
            writer.write(as_line(self._ready()))
            line = await reader.readline()
        order = messages.decode_order(line)
        self._forget_old()
        if offer := offer_again(order, self._client, self._unread):
            writer.write(as_line(Result.of(offer)))
            return
        if not (answer := self._kept_for(order) or self._begin(order)):
            writer.write(as_line(turned_away(order, self._client, BUSY)))
            return
        caller, last_word = Reader(order, writer, answer), b""
        self._readers.append(caller)
        try:
            last_word = await reader.readline()
        finally:
            self._readers.remove(caller)
            caller.leave(last_word)
            if last_word != messages.RECEIPT:
                self._leave_unread(caller.answer)

    async def _check(self) -> bytes:
        try:
            await self._client.check()
        except (BlindpairError, OSError) as error:
            return as_line(Result.of(error))
        return messages.CHECK if len(self._fetching) < ASKS_AT_ONCE else as_line(BUSY)

    def _kept_for(self, order: Order) -> Answer | None:
        shared = self._readers.shared_with(order)
        if answer := next((it for it in (*self._unread, *shared) if it.serves(order)), None):
            self._unread.pop(answer, None)
            if answer.task in self._fetching:
                self._fetching[answer.task] = order.caller
        return answer

    def _begin(self, order: Order) -> Answer | None:
        if len(self._fetching) >= ASKS_AT_ONCE:
            return None
        if order.wish.now is None:
            order = replace(order, wish=replace(order.wish, now=self._is_local))
        earlier = [
            task for task, whose in self._fetching.items() if whose and whose == order.caller
        ]
        answer = self._readers.new_answer(self._client, order, earlier)
        self._fetching[answer.task] = order.caller
        answer.task.add_done_callback(self._fetching.pop)
        return answer

    def _leave_unread(self, answer: Answer) -> None:
        if self._readers.pass_on(answer):
            self._unread[answer] = clock.now_s() + PAID_KEPT_S
        if len(self._unread) > _UNREAD_MAX:
            del self._unread[next(iter(self._unread))]
