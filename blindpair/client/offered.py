"""The shortlists of a member's unanswered questions, so that asking again names no more committees.

They are kept in memory alone. Whatever tells the same words from others can also test a guess at
them, so no form of it is safe on a disk that may be searched. Each run of `blindpair ask` leaves a
process that polls on, and the next run asks that one, by a socket that only this user can reach.

One that is stuck, or was killed, cannot say whether the words are the same. So it keeps one fact
outside its memory: until when it has any unanswered question. Until then nothing is asked unless
it has replied. That is the *mark*, and it is kept as the time of the link to its socket.
A run that is put off so tells those that have its words, and they stay for it to come back.
"""

import asyncio
import contextlib
import math
import os
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import BlindpairError, Refused, Unavailable
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Roster, SignedRoster

_HELD_MAX = 4096
_REPLY_TIMEOUT_S = 2.0
_MARKED_REPLY_TIMEOUT_S = 8.0  # An ask makes two calls, and must be refused within 25 s.
_RETRY_S = 10
_COME_BACK_S = 120  # for a person who was told to wait, once the wait is over
_LOOK_EVERY_S = 1.0
_TAKEN = b"\1"


class _Call(Message):
    name: Bytes32
    is_answered: bool = False
    takes_over: bool = False  # Then the name is one of `unfinished.py`.


class _Notice(_Call):
    """Not a field of every call: older code rejects one more, and would seem to hold nothing."""

    put_off_s: Count = 0  # The caller will ask after so long, and wants no reply.


class _Named(Message):
    committee: Committee
    config: Config
    signed: SignedRoster  # A committee is of use only with this, which the relays may have dropped.
    age_s: Count


class _Record(Message):
    secret: bytes
    begun_at_s: float
    named: tuple[_Named, ...]


_decode_call: Decoder[_Notice] = Decoder(_Notice)
_decode_record: Decoder[_Record] = Decoder(_Record)


@dataclass(repr=False)
class _Held:
    """Its times are Unix times, which go on while a device sleeps."""

    shortlist: Shortlist
    begun_at_s: float
    tried_at_s: float


class Offered:
    """By prompt: with another seed, length or model it is the same question.

    `folder` has a link to the socket of each process that shares.
    """

    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._link: Path | None = None  # our own
        self._held: dict[bytes, _Held] = {}  # oldest first
        self._keeps_mark = False
        self._under_way = 0
        self._awaited_until_s = 0.0  # a run of our words that was put off
        # Its block has the reply to a `take_over`, and ends in an error unless that was taken.
        self.hand_over: Callable[[bytes], contextlib.AbstractContextManager[bytes]]
        self.hand_over = lambda _: contextlib.nullcontext(b"")
        self._handing_over = asyncio.Lock()
        self._telling = set[asyncio.Task[None]]()
        self.unfinished: Callable[[], list[Query]] = list  # those that `hand_over` could give

    @contextlib.contextmanager
    def asking(self) -> Iterator[None]:
        """Around a whole try, so that no committee is named and no token charged without a mark."""
        self._under_way += 1
        try:
            self._mark()
            yield
        finally:
            self._under_way -= 1
            self._mark()

    async def shortlist(self, query: Query, roster: Roster) -> Shortlist:
        """The one that these words have, in any process, or else a new one. Raises `Refused`."""
        known = self._held.get(name := _name(query.prompt))
        # Held before we call, so that of two processes that start together one finds the other.
        held = self._hold(name, known.shortlist if known else Shortlist(roster, os.urandom(32)))
        held.shortlist.follow(roster)
        replies = list[bytes]()
        await self._call_others(_Call(name), replies.append)
        for reply in replies:
            with contextlib.suppress(BlindpairError):  # It has none, or ended in mid-reply.
                await _merge(held, _decode_record(reply))
        return held.shortlist

    def keep(self, query: Query, shortlist: Shortlist) -> None:
        """After a try that gave no answer."""
        if shortlist.named or _name(query.prompt) in self._unfinished_names():
            self._hold(_name(query.prompt), shortlist)

    async def forget(self, query: Query, *, waits: bool = True) -> None:
        """After an answer. Unless it `waits`, the other processes hear of that afterwards."""
        self._release(name := _name(query.prompt))
        if waits:
            await self._tell_answered(name)
        else:
            self._telling.add(task := asyncio.create_task(self._tell_answered(name)))
            task.add_done_callback(self._telling.discard)

    async def _tell_answered(self, name: bytes) -> None:
        with contextlib.suppress(Refused):
            await self._call_others(_Call(name, is_answered=True), lambda _: None)

    async def announce(self, prompt: str) -> None:
        """Until cancelled, have any process with these words stay, since we shall ask them."""
        notice = _Notice(_name(prompt), put_off_s=1)
        while True:
            await asyncio.gather(*(_call(it, notice, lambda _: None) for it in self._others()))
            await asyncio.sleep(_COME_BACK_S / 4)

    async def take_over(self, name: bytes, take: Callable[[bytes], None]) -> None:
        """The others' unfinished questions of that name, or their seeds. Raises `Refused`.

        A process gives a question up only once `take` has had it.
        """
        await self._call_others(_Call(name, takes_over=True), take)

    @contextlib.asynccontextmanager
    async def shared(self, *, keeps_mark: bool = False) -> AsyncIterator[None]:
        """Reply to the member's other processes while the block runs."""
        assert self._folder
        self._link, self._keeps_mark = self._folder / os.urandom(8).hex(), keeps_mark
        with contextlib.ExitStack() as stack:
            try:
                self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                # Not in `folder` itself, since the path of a socket may have only 104 bytes.
                path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "socket")
                stack.callback((await asyncio.start_unix_server(self._reply, path)).close)
                self._link.symlink_to(path)
                os.utime(self._link, (0, 0), follow_symlinks=False)
            except OSError as error:
                raise Unavailable(f"the client's folder cannot be used: {error}") from None
            stack.callback(self._link.unlink, missing_ok=True)
            yield

    async def outlive(self) -> None:
        """Wait until no committee or credit token of ours still counts, and no run is awaited."""
        while any(map(self._keeps, self._worth_staying_for())):  # noqa: ASYNC110
            await asyncio.sleep(_LOOK_EVERY_S)

    def _worth_staying_for(self) -> list[_Held]:
        """Words that have named a committee, or have a question that could go on."""
        unfinished = self._unfinished_names()
        return [it for name, it in self._held.items() if it.shortlist.named or name in unfinished]

    def _unfinished_names(self) -> set[bytes]:
        return {_name(query.prompt) for query in self.unfinished()}

    def _keeps(self, held: _Held) -> bool:
        return _counts(held) or time.time() < self._awaited_until_s

    def _hold(self, name: bytes, shortlist: Shortlist) -> _Held:
        known, now_s = self._held.pop(name, None), time.time()
        self._held[name] = _Held(shortlist, known.begun_at_s if known else now_s, now_s)
        if len(self._held) > _HELD_MAX:
            del self._held[next(iter(self._held))]
        return self._held[name]

    def _release(self, name: bytes) -> None:
        """The same words may have another question, whose credit token we must stay for."""
        if name not in self._unfinished_names():
            self._held.pop(name, None)

    def _mark(self) -> None:
        if not (self._link and self._keeps_mark):
            return
        tried = [held.tried_at_s for held in self._worth_staying_for()]
        latest_s = time.time() if self._under_way else max(tried, default=0)
        with contextlib.suppress(FileNotFoundError):  # Our folder has been cleared.
            os.utime(self._link, (0, latest_s + MEMORY_S), follow_symlinks=False)

    async def _reply(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, BlindpairError):
            [size] = await reader.readexactly(1)
            call = _decode_call(await reader.readexactly(size))
            if call.put_off_s:
                # One about a question or its seed comes only if we have replied for that name.
                if call.takes_over or call.name in self._held:
                    back_by_s = time.time() + call.put_off_s + _COME_BACK_S
                    self._awaited_until_s = max(self._awaited_until_s, back_by_s)
            elif call.takes_over:
                # In turn, or a caller that has given up would hide the question from the next.
                async with self._handing_over:
                    with self.hand_over(call.name) as reply:
                        writer.write(reply)
                        writer.write_eof()
                        await reader.readexactly(len(_TAKEN))
            elif call.is_answered:
                self._release(call.name)
                self._mark()
            elif (held := self._held.get(call.name)) and self._keeps(held):
                writer.write(encode(_record_of(held)))

    def _others(self) -> list[Path]:
        return [it for it in self._folder.glob("*") if it != self._link] if self._folder else []

    async def _call_others(self, call: _Call, take: Callable[[bytes], None]) -> None:
        links = self._others()
        holders = list[Path]()

        def take_from(link: Path, reply: bytes) -> None:
            holders.append(link)
            take(reply)

        waits_s = await asyncio.gather(*(_call(it, call, partial(take_from, it)) for it in links))
        wait_s, link = max(zip(waits_s, links, strict=True), default=(0, None))
        if wait_s:
            notice = _Notice(call.name, takes_over=call.takes_over, put_off_s=wait_s)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REPLY_TIMEOUT_S):
                    await asyncio.gather(*(_call(it, notice, lambda _: None) for it in holders))
            # Only the person can say that the words differ, and leave no trace of them.
            reason = "an earlier run has an unanswered question, and is stuck or was killed"
            raise Refused(f"{reason} (if this is another, delete {link} to ask it now)", wait_s)


async def _call(link: Path, call: _Call, take: Callable[[bytes], None]) -> int:
    """Returns for how long to put the ask off, if that process has a mark and did not reply."""
    try:
        timeout_s = _MARKED_REPLY_TIMEOUT_S if _marked_for_s(link) else _REPLY_TIMEOUT_S
        async with asyncio.timeout(timeout_s):
            reader, writer = await _open(link)
            with contextlib.closing(writer):
                writer.write(bytes([len(encode(call))]) + encode(call))
                if reply := await reader.read():
                    take(reply)
                writer.write(_TAKEN)
    except TimeoutError:
        return min(_marked_for_s(link), _RETRY_S)
    except OSError:
        return _marked_for_s(link)
    return 0


def _marked_for_s(link: Path) -> int:
    """A clock that has been set back must not shut the folder for good."""
    with contextlib.suppress(FileNotFoundError):
        left_s = math.ceil(link.lstat().st_mtime - time.time())
        return left_s if 0 < left_s < 2 * MEMORY_S else 0
    return 0


async def _open(link: Path) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Raises `OSError`, and clears away what a killed process has left, but for a mark."""
    path = link.readlink()  # noqa: ASYNC240
    with contextlib.suppress(FileNotFoundError):
        # After a restart, another user could make a folder of the name that ours had.
        if path.parent.lstat().st_uid == os.getuid():
            with contextlib.suppress(ConnectionRefusedError):
                return await asyncio.open_unix_connection(path)
            path.unlink()
            path.parent.rmdir()
    if not _marked_for_s(link):
        link.unlink()  # noqa: ASYNC240
    raise FileNotFoundError(path)


def _name(prompt: str) -> bytes:
    return digest("offered", prompt.encode())


def _counts(held: _Held) -> bool:
    return time.time() - held.tried_at_s < MEMORY_S


def _record_of(held: _Held) -> _Record:
    named = (
        _Named(each.committee, each.roster.config, each.roster.signed, int(age_s))
        for each in held.shortlist.named
        if (age_s := max(0.0, time.monotonic() - each.named_at_s)) < MEMORY_S
    )
    return _Record(held.shortlist.secret, held.begun_at_s, tuple(named))


async def _merge(held: _Held, record: _Record) -> None:
    """All draw by the oldest secret, so those that ask at once go on to the same committees."""
    if record.begun_at_s < held.begun_at_s:
        held.shortlist.secret, held.begun_at_s = record.secret, record.begun_at_s
    for named in record.named:
        if _lacks(held.shortlist, named.committee):
            # In a thread, since a poll that left late would show a relay when the question came.
            roster = await asyncio.to_thread(Roster, named.config, named.signed)
            if _lacks(held.shortlist, named.committee):  # Another ask may have been quicker.
                held.shortlist.include(named.committee, roster, time.monotonic() - named.age_s)


def _lacks(shortlist: Shortlist, committee: Committee) -> bool:
    return all(committee != each.committee for each in shortlist.named)
