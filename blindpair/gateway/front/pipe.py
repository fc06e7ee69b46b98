"""Slips between the desk's process and a front's or the clerk's, in batches over Unix sockets."""

import asyncio
import socket
import time
from typing import Generic, Self, TypeVar

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import Unavailable

T = TypeVar("T")

_LENGTH_BYTES = 4
_READ_AHEAD_BYTES = 2**20
_BACKLOG_BYTES = 2**28  # a last resort: each end stops sending long before, by the pulses


class Pipe(Generic[T]):
    """Slips leave at multiples of `gather_s`, so all fronts' batches cost the desk one wake-up."""

    def __init__(
        self,
        streams: tuple[asyncio.StreamReader, asyncio.StreamWriter],
        decode: Decoder[tuple[float, list[T]]],
        gather_s: float,
    ) -> None:
        self._reader, self._writer = streams
        self._decode, self._gather_s = decode, gather_s
        self._batch: list[object] = []

    @classmethod
    async def over(
        cls, end: socket.socket, decode: Decoder[tuple[float, list[T]]], gather_s: float
    ) -> Self:
        streams = await asyncio.open_unix_connection(sock=end, limit=_READ_AHEAD_BYTES)
        return cls(streams, decode, gather_s)

    def post(self, slip: object) -> None:
        if not self._batch:
            wait_s = self._gather_s and -time.monotonic() % self._gather_s
            asyncio.get_running_loop().call_later(wait_s, self._flush)
        self._batch.append(slip)

    async def receive(self) -> tuple[float, list[T]]:
        """How long the batch was on its way, and its slips. `Unavailable` at the end."""
        try:
            size = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES))
            sent_at_s, batch = self._decode(await self._reader.readexactly(size))
        except (EOFError, OSError):
            raise Unavailable("the pipe has closed") from None
        return time.monotonic() - sent_at_s, batch

    def close(self) -> None:
        self._writer.transport.abort()

    def _flush(self) -> None:
        data, self._batch = encode((time.monotonic(), self._batch)), []
        if self._writer.transport.get_write_buffer_size() > _BACKLOG_BYTES:
            self.close()
        if not self._writer.is_closing():
            self._writer.writelines((len(data).to_bytes(_LENGTH_BYTES), data))
