"""Takes an issuer's draws to the ledger, one call at a time, and learns how many it finishes.

So a draw waits for two calls at most: the one under way, and its own. The issuer refuses whatever
would not fit in the next. journal/decisions/a-draw-is-one-call.md has the measurements.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from blindpair.base.errors import Unavailable
from blindpair.ledger.calls import MAX_DRAWS, PATIENCE_S, Denied, Draw, Reason, Verdict
from blindpair.ledger.store import Store
from blindpair.protocol.receipts import Voucher

_CALL_S = 1.5  # what one should take at most
# Gateways bear a slower ledger than we do, so under overload this is our share. It is about a
# gateway's least batch, since each token that is drawn becomes a charge.
_FEWEST_PLACES = 160
_MORE_PLACES = 64  # with each call at most. Seats serve a small one first, which flatters them.
_PAID_WITHIN_S = 6.5  # A wallet waits for 8, and its tokens must still be signed.


class _Waiting(NamedTuple):
    draw: Draw
    on_new: Callable[[], object]
    since_s: float
    reply: asyncio.Future[tuple[Verdict, Voucher | None]]


class DrawQueue:
    def __init__(self, store: Store) -> None:
        self._store, self._waiting = store, list[_Waiting]()
        self._sender: asyncio.Task[None] | None = None
        self._took_s, self._has_failed = 0.0, False  # of the last call
        self.places: int = MAX_DRAWS  # in the next call
        self.under_way = 0

    async def pay(self, draw: Draw, on_new: Callable[[], object]) -> tuple[Verdict, Voucher | None]:
        """`on_new` is called if we have debited the group, or may have, even if we are cancelled.

        The call has a task of its own, so that no caller's end abandons it for the others.
        """
        self._waiting.append(ours := _Waiting(draw, on_new, time.monotonic(), asyncio.Future()))
        if not self._sender or self._sender.done():
            self._sender = asyncio.create_task(self._drain())
        return await ours.reply

    async def _drain(self) -> None:
        while self._waiting:
            leaving, self._waiting = self._waiting[:MAX_DRAWS], self._waiting[MAX_DRAWS:]
            try:
                if self._has_failed:  # Or an outage would leave every draw in doubt.
                    await self._store.revision()
                    self._took_s, self._has_failed = 0.0, False
                if timely := self._timely(leaving):
                    await self._send(timely)
            except Exception as error:  # Each caller raises it.
                self.places, self._has_failed = _FEWEST_PLACES, True
                _fail(leaving, error)

    def _timely(self, leaving: Sequence[_Waiting]) -> list[_Waiting]:
        """A longer call than the line allows was our own pause. So a new draw is never late."""
        since_s = time.monotonic() + min(self._took_s, PATIENCE_S) - _PAID_WITHIN_S
        late = [each for each in leaving if each.since_s < since_s]
        _fail(late, Unavailable("the ledger is too busy for this draw"))
        return [each for each in leaving if not each.reply.done()]

    async def _send(self, leaving: Sequence[_Waiting]) -> None:
        began_s, self.under_way = time.monotonic(), len(leaving)
        try:
            replies = await self._store.draw([each.draw for each in leaving])
        except Unavailable as error:
            if not isinstance(error, Denied) or error.reason is Reason.SHARE_USED:
                for each in leaving:
                    each.on_new()
            raise
        finally:
            self._took_s, self.under_way = time.monotonic() - began_s, 0
        self._learn()
        for each, (verdict, voucher) in zip(leaving, replies, strict=True):
            if verdict is Verdict.PAID:
                each.on_new()
            if not each.reply.done():
                each.reply.set_result((verdict, voucher))

    def _learn(self) -> None:
        """From the places, and not from the draws that came: if those were few, a slow call was
        not their doing, and one such must not have the usual load refused."""
        fitting = round(self.places * _CALL_S / max(self._took_s, 1e-3))
        self.places = max(min(fitting, self.places + _MORE_PLACES, MAX_DRAWS), _FEWEST_PLACES)


def _fail(waiting: Sequence[_Waiting], error: Exception) -> None:
    for each in waiting:
        if not each.reply.done():
            each.reply.set_exception(error)
