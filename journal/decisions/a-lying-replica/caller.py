"""A `Store` that asks every seat itself what became of a call. etcd only puts the calls in order."""

import asyncio
import contextlib
from collections import defaultdict

from aetcd import rpc
from books import Pen

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger import store
from blindpair.ledger.calls import CALL_TIMEOUT_S, PATIENCE_S, call_once
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.records import Amount
from blindpair.ledger.replica.settings import majority

SERVICE = "blindpair.Books"
AWAY_AFTER_S = 0.4
_ANSWERS = {
    "Propose": Decoder(bool),
    "Outcome": Decoder(tuple[Amount, bytes, bytes, bytes | None]),  # height, head, digest, reply
    "Standing": Decoder(tuple[Amount, bytes]),  # its height; its head there, or at ours if lower
    "Vouch": Decoder(bytes),
    "Copy": Decoder(bytes),
}


def full(seats):
    """Any two quorums of this size share an honest seat."""
    return (seats + 3) // 2


async def ask(replica, name, request, timeout_s):
    """None if it does not answer."""
    with contextlib.suppress(Unavailable, PeerFault):
        method = replica._channel.unary_unary(f"/{SERVICE}/{name}")
        return _ANSWERS[name](await call_once(method, encode(request), timeout_s))


@contextlib.contextmanager
def running(jobs):
    tasks = list(map(asyncio.create_task, jobs))
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()


class Quorum:
    """It stands in for a `Rotation`."""

    def __init__(self, replicas, pen):
        self._replicas, self._pen, self.first = replicas, pen, 0
        self.bare = self.opposed = 0  # calls that less than a full quorum confirmed, and that none did

    async def call(self, _method, request, _timeout_s=0):
        is_batch = isinstance(request, rpc.TxnRequest)
        kind, reply = ("batch", rpc.TxnResponse) if is_batch else ("listing", rpc.RangeResponse)
        return reply.FromString(await self.submit(kind, request.SerializeToString())), False

    async def submit(self, kind, body):
        call = self._pen.call(kind, body)
        try:
            async with asyncio.timeout(PATIENCE_S):
                with running([self._propose(encode(call))]):
                    reply = await self._confirmed(call.name(self._pen.ledger))
        except TimeoutError:
            raise Unavailable("too few seats confirm the call") from None
        if not reply:
            raise Unavailable("the seats refuse the call")
        return reply[1:]

    async def _propose(self, entry):
        """Until it is cancelled, since a gate may only say that it has passed the call on."""
        at = self.first
        while True:
            is_taken = await ask(self._replicas[at], "Propose", entry, CALL_TIMEOUT_S)
            await asyncio.sleep(CALL_TIMEOUT_S if is_taken else 0.05)
            self.first = at = (at + 1) % len(self._replicas)

    async def _confirmed(self, name):
        seats, camps, replies = len(self._replicas), defaultdict(list), {}
        confirmed = asyncio.Queue()

        async def hear(replica):
            while not (word := await ask(replica, "Outcome", name, PATIENCE_S)):
                await asyncio.sleep(0.2)
            height, head, said, reply = word
            if reply is not None and digest("ledger reply", reply) == said:
                replies[said] = reply
            (camp := camps[height, head, said]).append(replica)
            if said in replies and len(camp) >= majority(seats):
                if len(camp) < full(seats):
                    await asyncio.sleep(0.01)  # Most often the next answer spares us the asking.
                    while not await self._is_unopposed([*camp], height, head):
                        self.opposed += 1
                        await asyncio.sleep(AWAY_AFTER_S)
                    self.bare += 1
                confirmed.put_nowait(replies[said])

        with running(map(hear, self._replicas)):
            return await confirmed.get()

    async def _is_unopposed(self, camp, height, head):
        """The rest are asked only now. So of two rival calls, one sees the other's seats."""

        async def is_with_us(replica):
            if not (standing := await ask(replica, "Standing", height, AWAY_AFTER_S)):
                return None
            if standing[0] >= height:
                return standing[1] == head
            ours = await asyncio.gather(*(ask(it, "Standing", standing[0], AWAY_AFTER_S) for it in camp))
            return sum(it is not None and it[1] == standing[1] for it in ours) >= 2

        words = []
        with running(is_with_us(it) for it in self._replicas if it not in camp) as asked:
            for word in asyncio.as_completed(asked):
                words.append(await word)
                if len(camp) + words.count(True) >= full(len(self._replicas)):
                    return True
        return False not in words


class BookStore(store.Store):
    def __init__(self, settings):
        super().__init__(settings)
        self.quorum = self._rotation = Quorum(self.replicas, Pen(Credentials(settings.credentials)))
        self._batcher = store._Batcher(self._rotation)
