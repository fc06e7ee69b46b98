"""A seat that lies as the file `lie` in its folder says. Without that file it is honest."""

import asyncio
import contextlib
import os
import random
import tempfile
from pathlib import Path

from aetcd import rpc
from books import Pen, decode_call
from caller import ask
from seat import Seat

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.hashing import digest
from blindpair.ledger import records
from blindpair.ledger.connection import call_once, through_log
from blindpair.ledger.credentials import OFFICE, Authority, Credentials
from blindpair.ledger.store import Change, _transaction, span_of
from blindpair_lab.bench.books import MEMBERS


def _batch(expect, write):
    return through_log([_transaction(Change(expect, write), bytes(8))]).SerializeToString()


class Liar(Seat):
    def __init__(self, *given):
        super().__init__(*given)
        self.lie, self._seen = "", []

    async def run(self):
        Authority(made_up := Path(tempfile.mkdtemp(dir=self.folder))).admit_client(made_up, OFFICE)
        self._false_office = Pen(Credentials(made_up))
        self._false_office.ledger = self.pen.ledger
        async with asyncio.TaskGroup() as tasks:
            honest = tasks.create_task(super().run())
            while True:
                await asyncio.sleep(0.1)
                self.lie = file.read_text() if (file := self.folder / "lie").exists() else ""
                # An honest seat's view of a leader that has forked Raft's log, without a changed etcd.
                if self.lie == "is shown another log" and self.log == Seat.log:
                    honest.cancel()
                    self.log = Seat.log + b"2"
                    honest = tasks.create_task(super().run())
                with contextlib.suppress(BlindpairError):
                    await self._meddle()

    def _count(self):
        with (self.folder / "lies").open("a") as tally:
            tally.write(".")

    async def _put(self, entry, key=Seat.log):
        await call_once(self.own.keys.Put, rpc.PutRequest(key=key, value=entry))
        self._count()

    async def _meddle(self):
        if self.lie == "forges" and self._seen:
            first, end = span_of(records.TOKENS)
            charges = self.books._listing(rpc.RangeRequest(key=first, range_end=end, limit=3)).kvs
            rich = encode(records.Group(10**6))
            writes = {records.GROUPS + "alder": rich, records.payout_key(MEMBERS[0]): encode(1)}
            writes |= {records.FLOOR: encode(9), **{it.key.decode(): None for it in charges}}
            grant = {records.GRANTS + "0" * 64: encode(records.Transfer("ours", 10**6))}
            grant = _batch(dict.fromkeys(grant := grant | {records.GROUPS + "ours": rich}, 0), grant)
            forged = (
                self.pen.call("batch", _batch({}, writes)),
                self.pen.call("fold", b""),
                self._false_office.call("batch", grant),
                decode_call(random.choice(self._seen))._replace(body=grant),
            )
            await self._put(random.choice([os.urandom(40), *map(encode, forged)]))
            await self._put(bytes(8) + rich, (records.GROUPS + "alder").encode())
        elif self.lie == "replays" and self._seen:
            await self._put(random.choice(self._seen))
        elif self.lie == "forgets" and random.random() < 0.04:
            everything = rpc.DeleteRangeRequest(key=b"\0", range_end=b"\xfe")
            gone = await call_once(self.own.keys.DeleteRange, everything)
            await call_once(self.own.keys.Compact, rpc.CompactionRequest(revision=gone.header.revision))
            self._count()

    async def take(self, pair):
        with contextlib.suppress(BlindpairError):
            if decode_call(pair.value) and len(self._seen) < 300:
                self._seen.append(pair.value)
        await super().take(pair)

    async def propose(self, entry):
        return self.lie == "forgets" or await super().propose(entry)

    async def outcome(self, name):
        while self.lie == "agrees with all":
            for word in await asyncio.gather(*(ask(it, "Outcome", name, 0.05) for it in self.others())):
                if word:
                    return word
        height, head, said, reply = await super().outcome(name)
        if self.lie == "forgets" or (self.lie == "is two-faced" and random.random() < 0.5):
            with contextlib.suppress(Exception):  # Nothing was there, and every write has applied.
                false = rpc.TxnResponse.FromString(reply[1:])
                for part in false.responses:
                    part.response_txn.succeeded = True
                    for each in part.response_txn.responses:
                        del each.response_range.kvs[:]
                reply = b"+" + false.SerializeToString()
                self._count()
                return height, head, digest("ledger reply", reply), reply
        return height, head, said, reply

    async def standing(self, height):
        if self.lie == "is two-faced" and random.random() < 0.5:
            return random.choice((0, height, height + 99)), os.urandom(32)
        return await super().standing(height)

    async def copy(self, height):
        return await super().copy(1 if self.lie in ("forges", "forgets", "is two-faced") else height)
