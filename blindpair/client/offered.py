"""The shortlists of a member's unanswered questions, so that asking again names no more committees.

They are kept in memory alone. Whatever tells the same words from others can also test a guess at
them, so no form of it is safe on a disk that may be searched. Each run of `blindpair ask` leaves a
process that polls on, and the next run asks that one, by a socket that only this user can reach.
"""

import asyncio
import contextlib
import os
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from pathlib import Path

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Roster, SignedRoster

_HELD_MAX = 4096
_REPLY_TIMEOUT_S = 2.0
_LOOK_EVERY_S = 1.0


class _Call(Message):
    name: Bytes32
    is_answered: bool = False
    takes_over: bool = False  # Then the name is one of `unfinished.py`.


class _Named(Message):
    committee: Committee
    config: Config
    signed: SignedRoster  # A committee is of use only with this, which the relays may have dropped.
    age_s: Count


class _Record(Message):
    secret: bytes
    begun_at_s: float
    named: tuple[_Named, ...]


_decode_call: Decoder[_Call] = Decoder(_Call)
_decode_record: Decoder[_Record] = Decoder(_Record)


@dataclass(repr=False)
class _Held:
    """Its times are Unix times, which go on while a device sleeps."""

    shortlist: Shortlist
    begun_at_s: float
    tried_at_s: float


class Offered:
    """By prompt and model: another seed or length is the same question.

    `folder` has a link to the socket of each process that shares.
    """

    def __init__(self, folder: Path | None) -> None:
        self._folder = folder
        self._link: Path | None = None  # our own
        self._held: dict[bytes, _Held] = {}  # oldest first
        self.hand_over: Callable[[bytes], bytes] = lambda _: b""  # replies to `take_over`

    async def shortlist(self, query: Query, roster: Roster) -> Shortlist:
        """The one that these words have, in any process, or else a new one."""
        known = self._held.get(name := _name(query))
        # Held before we call, so that of two processes that start together one finds the other.
        held = self._hold(name, known.shortlist if known else Shortlist(roster, os.urandom(32)))
        for reply in await self._call_others(_Call(name)):
            with contextlib.suppress(BlindpairError):  # It has none, or ended in mid-reply.
                await _merge(held, _decode_record(reply))
        return held.shortlist

    def keep(self, query: Query, shortlist: Shortlist) -> None:
        """After a try that gave no answer."""
        if shortlist.named:
            self._hold(_name(query), shortlist)

    async def forget(self, query: Query) -> None:
        self._held.pop(name := _name(query), None)
        await self._call_others(_Call(name, is_answered=True))

    async def take_over(self, name: bytes) -> list[bytes]:
        """The unfinished questions of that name, which the others then no longer have, or seeds."""
        return [each for each in await self._call_others(_Call(name, takes_over=True)) if each]

    @contextlib.asynccontextmanager
    async def shared(self) -> AsyncIterator[None]:
        """Reply to the member's other processes while the block runs."""
        assert self._folder
        self._link = self._folder / os.urandom(8).hex()
        with contextlib.ExitStack() as stack:
            try:
                self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                # Not in `folder` itself, since the path of a socket may have only 104 bytes.
                path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "socket")
                stack.callback((await asyncio.start_unix_server(self._reply, path)).close)
                self._link.symlink_to(path)
            except OSError as error:
                raise Unavailable(f"the client's folder cannot be used: {error}") from None
            stack.callback(self._link.unlink, missing_ok=True)
            yield

    async def outlive(self) -> None:
        """Wait until no committee that we know of counts any longer."""
        while any(_counts(held) and held.shortlist.named for held in self._held.values()):  # noqa: ASYNC110
            await asyncio.sleep(_LOOK_EVERY_S)

    def _hold(self, name: bytes, shortlist: Shortlist) -> _Held:
        known, now_s = self._held.pop(name, None), time.time()
        self._held[name] = _Held(shortlist, known.begun_at_s if known else now_s, now_s)
        if len(self._held) > _HELD_MAX:
            del self._held[next(iter(self._held))]
        return self._held[name]

    async def _reply(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, BlindpairError):
            call = _decode_call(await reader.read())
            if call.takes_over:
                writer.write(self.hand_over(call.name))
            elif call.is_answered:
                self._held.pop(call.name, None)
            elif (held := self._held.get(call.name)) and _counts(held):
                writer.write(encode(_record_of(held)))

    async def _call_others(self, call: _Call) -> list[bytes]:
        links = self._folder.glob("*") if self._folder else ()
        return await asyncio.gather(*(_call(link, call) for link in links if link != self._link))


async def _call(link: Path, call: _Call) -> bytes:
    """Nothing, if that process has gone or is stuck."""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_REPLY_TIMEOUT_S):
            reader, writer = await _open(link)
            with contextlib.closing(writer):
                writer.write(encode(call))
                writer.write_eof()
                return await reader.read()
    return b""


async def _open(link: Path) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Raises `OSError`, and clears away what a killed process has left."""
    path = link.readlink()  # noqa: ASYNC240
    with contextlib.suppress(FileNotFoundError):
        # After a restart, another user could make a folder of the name that ours had.
        if path.parent.lstat().st_uid == os.getuid():
            with contextlib.suppress(ConnectionRefusedError):
                return await asyncio.open_unix_connection(path)
            path.unlink()
            path.parent.rmdir()
    link.unlink()  # noqa: ASYNC240
    raise FileNotFoundError(path)


def _name(query: Query) -> bytes:
    return digest("offered", query.model.digest, query.prompt.encode())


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
