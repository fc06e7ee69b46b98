"""One seat's own copy of the accounts, in SQLite. Only a signed call that keeps the rules alters it.

Nothing here reads a clock, or anything else that seats could see differently. So two seats with the
same `head` hold the same accounts.
"""

import contextlib
import os
import sqlite3
import time
from typing import NamedTuple

from aetcd import rpc
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from google.protobuf.message import DecodeError

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError, PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger import folding, layout, records, rights
from blindpair.ledger.credentials import OFFICE, holders, name_of, signer_of
from blindpair.ledger.store import NO_KEY, Entry, Transaction, payload, span_of
from blindpair.ledger.vetting import TokenKeys, vet
from blindpair.protocol.config import decode_config
from blindpair.protocol.roster import Publication, Roster, decode_signed_roster

KEPT = (records.ROOT, layout.CODES)
HISTORY = 5000  # calls, for which a listing may go back
_ALIVE = 2**62
_CONFIG, _ROSTER = b"books/config", b"books/roster"
_SCHEMA = """
pragma journal_mode = wal; pragma synchronous = full;
create table if not exists rows (key blob, died int, born int, value blob, primary key (key, died));
create table if not exists heads (height integer primary key, head, call, reply, place);
create index if not exists by_call on heads (call);
create index if not exists by_death on rows (died);
"""


class Call(NamedTuple):
    kind: str  # batch, listing, roster, fold, or resume
    body: bytes
    at_s: int
    nonce: bytes
    certificate: bytes
    signature: bytes = b""

    def name(self, ledger: bytes) -> bytes:
        return digest("ledger call", ledger, encode(self[:-1]))


decode_call = Decoder(Call)
_decode_roster = Decoder(tuple[int, int, Publication])
_decode_place = Decoder(tuple[int, int, int])
_decode_copy = Decoder(tuple[list[tuple], list[tuple]])


class Pen:
    def __init__(self, credentials):
        self._sign, self._certificate = credentials.signer(), credentials.certificate.read_bytes()
        self.ledger = credentials.trusted_replicas.read_bytes()  # A restore makes another.

    def call(self, kind, body):
        call = Call(kind, body, int(time.time()), os.urandom(16), self._certificate)
        return call._replace(signature=self._sign(call.name(self.ledger)))


class _Keys(TokenKeys):
    def __init__(self, publication):
        self._keys = {}
        if publication.token_keys:
            self.add(publication)

    async def refresh(self):
        pass


class Books:
    def __init__(self, path, credentials):
        self.db = sqlite3.connect(path)
        self.db.executescript(_SCHEMA)
        self._ledger = credentials.trusted_replicas.read_bytes()
        self._office = x509.load_pem_x509_certificates(credentials.trusted_callers.read_bytes())[-1]
        self._load()

    def _load(self):
        last = self.db.execute("select height, head, place from heads order by 1 desc").fetchone()
        self.height, self.head, place = last or (0, b"", encode((0, 0, 0)))
        self.place = _decode_place(place)  # in etcd: the log's creation, its count, the revision
        self._learn()

    def _learn(self):
        config, roster = self._row(_CONFIG), self._row(_ROSTER)
        self._config = config and decode_config(config[1])
        self._members = holders(self._config) if config else set()
        known = _decode_roster(roster[1]) if roster else (-1, 0, Publication())
        self._epoch, self._now_s, self._publication = known
        self._keys = _Keys(self._publication)

    def head_at(self, height):
        found = self.db.execute("select head from heads where height = ?", [height]).fetchone()
        return found[0] if found else b""

    def outcome(self, name):
        query = "select height, head, reply from heads where call = ? order by 1"
        return self.db.execute(query, [name]).fetchone()

    def begin(self, config, pairs, place):
        """The migration: what etcd holds of the accounts. The head shows if seats found the same."""
        for key, value in (found := [(_CONFIG, encode(config)), *pairs]):
            self._put(key, value)
        self._advance(b"", encode(found), place)
        self._learn()

    async def carry_out(self, entry, place):
        """Returns the call's name and its reply, which is empty for a refusal. Commit afterwards."""
        name = reply = b""
        with contextlib.suppress(BlindpairError, DecodeError):
            call = decode_call(entry)
            caller = self._caller(call)
            if not self.outcome(call.name(self._ledger)):  # A replay does nothing.
                name = call.name(self._ledger)
                reply = b"+" + await self._do(caller, call)
        self._advance(name, reply, place)
        return name, reply

    def _advance(self, name, reply, place):
        said = digest("ledger reply", reply)
        self.height, self.place = self.height + 1, place
        self.head = digest("ledger head", self.head, name, said)
        row = self.height, self.head, name, said, encode(place)
        self.db.execute("insert into heads values (?, ?, ?, ?, ?)", row)
        self.db.execute("delete from rows where died < ?", [self.height - 2 * HISTORY])

    def _caller(self, call):
        holder = signer_of(call.certificate, call.signature, call.name(self._ledger))
        if holder == OFFICE:
            try:
                found = x509.load_pem_x509_certificate(call.certificate)
                found.verify_directly_issued_by(self._office)
            except (ValueError, TypeError, InvalidSignature):
                raise PeerFault("that is not the office") from None
        elif holder not in self._members:
            raise PeerFault("no member has signed that call")
        return rights.Caller(holder, name_of(call.certificate))

    async def _do(self, caller, call):
        match call.kind:
            case "batch" if caller.holder.role != "ledger":
                return await self._batch(caller, rpc.TxnRequest.FromString(call.body), call.at_s)
            case "listing":
                rights.check_listing(caller, request := rpc.RangeRequest.FromString(call.body))
                return self._listing(request).SerializeToString()
            case "roster":
                self._take(Roster(self._config, decode_signed_roster(call.body)))
            case "fold":
                await self._fold()
            case _:
                raise PeerFault("a replica may only ask for a fold")
        return b""

    async def _batch(self, caller, batch, at_s):
        batch.DiscardUnknownFields()
        parts = rights.check_batch(caller, batch)
        keys = {key for part in parts for key in (*part.reads, *part.versions, *part.writes)}
        if not all(key == NO_KEY or key.startswith(KEPT) for key in keys):
            raise PeerFault("that key is etcd's")
        await vet(batch, parts, self._keys, at_s)
        reply, asked = rpc.TxnResponse(), [each.request_txn for each in batch.success]
        for part, holds in zip(asked, [all(map(self._holds, it.compare)) for it in asked]):
            outcome = reply.responses.add().response_txn
            outcome.succeeded = holds
            for step in part.success if holds else part.failure:
                result = outcome.responses.add()
                if step.HasField("request_put"):
                    self._put(step.request_put.key, step.request_put.value)
                    continue
                result.response_range.header.revision = self.height + 1
                if row := self._row(key := step.request_range.key):
                    result.response_range.kvs.add(key=key, mod_revision=row[0], value=row[1])
        return reply.SerializeToString()

    def _holds(self, compare):
        born, value = self._row(compare.key) or (0, None)
        is_of_version = compare.target == rpc.Compare.MOD
        return born == compare.mod_revision if is_of_version else value == compare.value

    def _listing(self, request):
        at = request.revision or self.height
        if not self.height - HISTORY < at <= self.height:
            raise PeerFault("the books do not have that revision")
        query = "select key, born, value from rows where key >= ? and key < ? and +died > ? and born <= ?"
        rows = self.db.execute(query + " order by key", [request.key, request.range_end, at, at])
        page = rpc.RangeResponse()
        for key, born, value in rows:
            page.count += 1
            if not request.count_only:
                if page.count > request.limit > 0:
                    page.more = True
                    break
                page.kvs.add(key=key, mod_revision=born, value=value)
        return page

    def _take(self, roster):
        """The members, the token keys, the floor and the time all come from signed rosters."""
        if roster.epoch <= self._epoch:
            return
        listing = roster.listing
        self._put(_CONFIG, encode(roster.config))
        self._put(_ROSTER, encode((roster.epoch, listing.starts_at_s, listing.publication)))
        self._learn()
        opened = dict.fromkeys(map(records.payout_key, roster.seated), 0)
        if listing.machines:
            opened[records.UNLISTED] = records.Unlisted(listing.starts_at_s)
        writes = {key: value for key, value in opened.items() if not self._row(key.encode())}
        if (floor := listing.publication.token_key_floor) > records.number(self._value(records.FLOOR)):
            writes[records.FLOOR] = floor
        self._write({key: encode(value) for key, value in writes.items()})

    async def _fold(self):
        """The next slice. Whoever asks for it has no say in what it holds."""
        epoch, found = records.totals(self._value(records.TOTALS)).folded_below, []
        for prefix in records.BY_EPOCH:
            first, end = span_of(f"{prefix}{epoch}/")
            found += self._listing(rpc.RangeRequest(key=first, range_end=end, limit=100)).kvs
        values = {each.key.decode(): payload(each.value) for each in found[:100]}
        due_s = self._now_s - self._config.rules.token_key_s
        if all(folding._charged_at_s(*each) <= due_s for each in values.items()):
            transaction = Transaction(self)
            await folding._fold(epoch, list(values), transaction, following=0 if values else epoch + 1)
            self._write(transaction.write)

    async def get_together(self, keys):
        rows = (self._row(key.encode()) for key in keys)
        return [row and Entry(payload(row[1]), row[0], row[1]) for row in rows]

    def _write(self, values):
        for key, value in values.items():
            self._put(key.encode(), None if value is None else bytes(8) + value)

    def _value(self, key):
        return (row := self._row(key.encode())) and payload(row[1])

    def _row(self, key):
        query = "select born, value from rows where key = ? and died = ?"
        return self.db.execute(query, [key, _ALIVE]).fetchone()

    def _put(self, key, value):
        at = self.height + 1
        self.db.execute("update rows set died = ? where key = ? and died = ?", [at, key, _ALIVE])
        if value is not None:
            self.db.execute("insert into rows values (?, ?, ?, ?)", [key, _ALIVE, at, value])

    def copy_at(self, height):
        query = f"""select key, iif(died > :at, {_ALIVE}, died), born, value from rows
            where born <= :at and died > :at - {HISTORY} order by key, born"""
        heads = self.db.execute("select * from heads where height <= ? order by 1", [height])
        return encode((heads.fetchall(), self.db.execute(query, {"at": height}).fetchall()))

    def replace_with(self, copy):
        heads, rows = _decode_copy(copy)
        with self.db:
            self.db.execute("delete from heads")
            self.db.execute("delete from rows")
            self.db.executemany("insert into heads values (?, ?, ?, ?, ?)", heads)
            self.db.executemany("insert into rows values (?, ?, ?, ?)", rows)
        self._load()
