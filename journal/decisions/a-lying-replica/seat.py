"""Keeps a replica's books in step with the calls in etcd, and answers for them at its gate."""

import asyncio
import contextlib
import time
from collections import Counter
from pathlib import Path

import grpc
from aetcd import rpc
from books import KEPT, Books, Pen, decode_call
from caller import SERVICE, ask, full

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger import node
from blindpair.ledger.calls import PATIENCE_S, Services, call_once
from blindpair.ledger.credentials import Credentials, holder_of
from blindpair.ledger.records import Amount
from blindpair.ledger.replica import gate
from blindpair.ledger.replica.settings import majority
from blindpair.ledger.store import span_of
from blindpair.protocol.tickets import CLOCK_SLACK_S

_LOOK_EVERY_S = 0.5
_REPLIES_KEPT = 500


class Seat:
    log = b"\xfd"  # Each value that this key has had is one call.

    def __init__(self, folder, etcd, membership, others):
        self.folder, credentials = Path(folder), Credentials(folder)
        self.books, self.pen = Books(self.folder / "books", credentials), Pen(credentials)
        self.etcd, self.own, self.membership, self.others = etcd, Services(etcd), membership, others
        self._replies, self._has_moved, self._has_skipped = {}, asyncio.Event(), False

    # What others ask

    def handlers(self, sealer):
        def handler(name, answer, kind, is_for_replicas=False):
            decode = Decoder(kind)

            async def answered(request, context):
                holder = holder_of(context.auth_context()["x509_pem_cert"][0])
                if self.membership.admits(holder) and (holder.role == "ledger" or not is_for_replicas):
                    with contextlib.suppress(BlindpairError):
                        return encode(await answer(decode(request)))
                await context.abort(grpc.StatusCode.UNAVAILABLE)

            return name, sealer.handler(f"/{SERVICE}/{name}", answered)

        calls = (
            handler("Propose", self.propose, bytes),
            handler("Outcome", self.outcome, bytes),
            handler("Standing", self.standing, Amount),
            handler("Vouch", self.vouch, Amount, is_for_replicas=True),
            handler("Copy", self.copy, Amount, is_for_replicas=True),
        )
        return grpc.method_handlers_generic_handler(SERVICE, dict(calls))

    async def propose(self, entry):
        if abs(decode_call(entry).at_s - time.time()) > CLOCK_SLACK_S:
            return False
        await call_once(self.own.keys.Put, rpc.PutRequest(key=self.log, value=entry))
        return True

    async def outcome(self, name):
        while not (found := self.books.outcome(name)):
            await self._has_moved.wait()
        return (*found, self._replies.get(found[2]))

    async def standing(self, height):
        return self.books.height, self.books.head_at(min(height, self.books.height))

    async def vouch(self, height):
        return digest("ledger copy", self.books.copy_at(height))

    async def copy(self, height):
        return self.books.copy_at(height)

    # Following etcd

    async def run(self):
        while True:
            async with asyncio.TaskGroup() as tasks:
                following = tasks.create_task(self._follow())
                await self._until_replaced()
                following.cancel()

    async def _follow(self):
        start = 0
        while True:
            with contextlib.suppress(grpc.aio.AioRpcError, Unavailable):
                now = (await self.own.status()).header.revision  # It may have gone back.
                start = start or min(self.books.place[2], now) + 1
                asked = rpc.WatchCreateRequest(key=self.log, start_revision=start)
                start = 0
                stream = rpc.WatchStub(self.etcd).Watch(iter([rpc.WatchRequest(create_request=asked)]))
                try:
                    async for news in stream:
                        if start := news.compact_revision:
                            break
                        for event in news.events:
                            await self.take(event.kv)
                        self._announce()
                finally:
                    stream.cancel()
            await asyncio.sleep(0.1)

    async def take(self, pair):
        """After a gap in the log, a call to resume names the head from which all go on."""
        books, place = self.books, (pair.create_revision, pair.version, pair.mod_revision)
        is_next = books.height and place[:2] == (books.place[0], books.place[1] + 1)
        self._has_skipped = not (is_next or self._resumes(pair.value))
        if self._has_skipped:
            return
        if books.height:
            _, reply = await books.carry_out(pair.value, place)
            self._replies.pop(said := digest("ledger reply", reply), None)
            self._replies[said] = reply
            if len(self._replies) > _REPLIES_KEPT:
                del self._replies[next(iter(self._replies))]
            return
        pairs = []
        for first, end in map(span_of, KEPT):
            pairs += await self.own.look(rpc.RangeRequest(key=first, range_end=end, revision=place[2]))
        books.begin(self.membership.latest, [(it.key, it.value) for it in pairs], place)

    def _resumes(self, entry):
        with contextlib.suppress(BlindpairError):
            return decode_call(entry)[:2] == ("resume", self.books.head)
        return False

    def _announce(self):
        self.books.db.commit()
        self._has_moved.set()
        self._has_moved = asyncio.Event()

    # Catching up from the other seats

    async def _until_replaced(self):
        books, reached = self.books, 0
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            others, ours = self.others(), (books.height, books.head)
            answers = await asyncio.gather(*(ask(it, "Standing", ours[0], _LOOK_EVERY_S) for it in others))
            found, seats = {it: word for it, word in zip(others, answers) if word}, len(others) + 1
            ahead = {it: at for it, (at, head) in found.items() if at > ours[0] and head == ours[1]}
            unlike = {it: at for it, (at, head) in found.items() if at >= ours[0] and head != ours[1]}
            is_late, reached = ours[0] < reached, sorted([0, 0, *ahead.values()])[-2]
            if len(unlike) >= full(seats):  # So nothing that only we hold was ever confirmed.
                if await self._copy(unlike, min(unlike.values()), full(seats), None):
                    return
            elif is_late and reached:
                if await self._copy(ahead, reached, 2, ours[1]):
                    return
            elif self._has_skipped or not ours[0]:
                if 1 + list(found.values()).count(ours) >= (majority(seats) if ours[0] else seats):
                    with contextlib.suppress(Unavailable):
                        await Seat.propose(self, encode(self.pen.call("resume", ours[1])))

    async def _copy(self, sources, height, needed, head):
        words = await asyncio.gather(*(ask(it, "Vouch", height, PATIENCE_S) for it in sources))
        counts = Counter(filter(None, words))
        for source, word in zip(sources, words):
            if counts[word] >= needed:
                copy = await ask(source, "Copy", height, PATIENCE_S)
                # If we have moved meanwhile, the copy may lack a call that we have confirmed.
                if copy and digest("ledger copy", copy) == word and head in (None, self.books.head):
                    self.books.replace_with(copy)
                    self._announce()
                    return True
        return False


async def run(settings, kind=Seat):
    """A whole replica, unchanged, with the books' calls added to its gate."""
    made, handlers = asyncio.Future(), gate._Gate.handlers

    def with_books(self, sealer):
        made.set_result(kind(settings.folder, self._etcd, self._membership, self._witnesses._others))
        return [*handlers(self, sealer), made.result().handlers(sealer)]

    gate._Gate.handlers = with_books
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(node.run(settings))
        await (await made).run()
