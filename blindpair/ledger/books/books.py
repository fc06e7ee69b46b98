"""Carries out the calls of each block, and answers reads."""

import contextlib
import sqlite3
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import islice, zip_longest
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput, BlindpairError, ClientFault, PeerFault, Unavailable
from blindpair.ledger import calls, layout, records, returning, rights, shares, vetting
from blindpair.ledger.books import checkpoint, chores, draws, groups, members, reentry
from blindpair.ledger.books.checkpoint import Kept
from blindpair.ledger.books.members import Terms
from blindpair.ledger.books.table import OWN, Draft, Snapshot, Table
from blindpair.ledger.calls import (
    ABSENT,
    CALL_LIFE_BLOCKS,
    NO_KEY,
    Amend,
    Batch,
    Block,
    Call,
    Denied,
    Full,
    Head,
    Listing,
    Outcome,
    Outcomes,
    Page,
    Part,
    Reason,
    Refusal,
    Reply,
    Request,
    Row,
    Seats,
    Watch,
    Watched,
    payload,
)
from blindpair.ledger.credentials import NOBODY, Holder
from blindpair.ledger.database import Damaged
from blindpair.ledger.rights import Caller
from blindpair.ledger.room import needs_room
from blindpair.protocol import receipts
from blindpair.protocol.config import Config
from blindpair.protocol.tickets import decode_record

CHECKPOINT_EVERY_S = 3600
_WANTED_AFTER_S = 2  # and a second more for each of these, so that no member can keep seats busy
_WANTED_BYTES_A_SECOND = 4 << 20

# A call's cost is its bytes, those that it loads or is shown, and so many for each of its keys.
_KEY_BYTES = 128
_HOLDER_BYTES = 8 << 20  # Once a member's calls in a block have cost so much, its others must wait.
_MOST_KEYS = 1 << 16  # in one batch
_PAGE_BYTES = 4 << 20
_CHECKED_ONCE_BYTES = 256 << 10  # A larger call's rights are also checked before its block.
_FOLDED_KEYS = 100  # with each block, and one more for each KiB of it, so that folds keep up
_FOLDED_KEYS_IF_LIGHT = 8

_SEEN, _SHARE, _SINCE = OWN + "call/", OWN + "share/", OWN + "since"
_LOCAL = (Damaged, sqlite3.Error, OSError, MemoryError)
"""These befall one seat alone. Any other exception befalls all alike, and must not stop them."""


class _Verdict(Message):
    """What is remembered of a call, for as long as a block may hold it again."""

    at_s: int
    result: list[bool] | str  # whether each part held, or else the name of a `Reason`


class _Since(Message):
    """The last checkpoint."""

    at_s: int
    block_bytes: int = 0
    is_wanted: bool = False


_decode_verdict: Decoder[_Verdict] = Decoder(_Verdict)
_decode_since: Decoder[_Since] = Decoder(_Since)
_decode_share: Decoder[dict[int, int]] = Decoder(dict[int, int])


@dataclass
class Applied:
    """What one block did."""

    head: Head
    replies: dict[bytes, Reply] = field(default_factory=dict)  # by each sound call's name
    changed: set[str] = field(default_factory=set)  # keys
    complaints: list[tuple[Holder, str]] = field(default_factory=list)  # for the seat's log
    is_checkpoint_due: bool = False  # Then take a snapshot before the next block.
    is_folding: bool = False  # Then even an empty block has work to do.


class Books:
    """Any thread may call it. Each method may raise `Damaged`, or `OSError` if the disk is full,
    and has then changed nothing. While they are empty, most raise `Unavailable`."""

    def __init__(self, path: Path | str, ledger: bytes) -> None:
        """`ledger` is the name of the first checkpoint."""
        self._table, self._ledger = Table(path), ledger

    def close(self) -> None:
        self._table.close()

    @property
    def head(self) -> Head | None:
        return state.head if (state := self._table.saved) else None

    @property
    def used_bytes(self) -> int:
        """What counts against the quota."""
        return self._table.saved.used_bytes if self._table.saved else 0

    @property
    def due_seats(self) -> Seats:
        """They take over after a block that names them. Each change is of one key at most, and
        has the next version, so that whoever is shown the changes can tell that none is missing."""
        with self._reading() as draft:
            return _next_seats(self._table.state.head.seats, members.members(draft).in_force)

    def load(self, path: Path, name: bytes) -> None:
        """A checkpoint, in place of all that they hold. If it is damaged, they are left empty."""
        self._table.fill(*checkpoint.read(path, name))

    def snapshot(self) -> Snapshot:
        with self._reading():
            return self._table.snapshot()

    def caller(self, certificate: bytes, signature: bytes, message: bytes) -> Caller:
        """Who signed `message`, or else `PeerFault`. Each request is checked for membership."""
        with self._reading() as draft:
            return members.signer(draft, certificate, signature, message)

    def answer(self, caller: Caller, request: Request) -> Reply:
        """To a request that needs no block, as of the last one."""
        with self._reading() as draft:
            try:
                if calls.needs_block(request):
                    raise PeerFault("that request must be signed, and go into a block")
                return self._carry_out(draft, caller, request, [])
            except _LOCAL:
                raise
            except Exception as error:
                return _refusal(error)

    def foresee(self, call: Call, now_s: int) -> Refusal | None:
        """Why it should get no block of that time, or `PeerFault` if it is unsigned."""
        with self._reading() as draft:
            name = call.name(self._ledger)
            caller = members.signer(draft, call.certificate, call.signature, name)
            if _is_used_up(draft, _written(draft, caller, now_s)):
                return Refusal(Reason.SHARE_USED)
            if len(call.request) <= _CHECKED_ONCE_BYTES:
                return None
            is_large = len(call.request) > layout.most_call_bytes(caller.holder.role)
            if is_large and _has_share(draft, caller):
                return Refusal(Reason.NO_RIGHT, "it is too large for this role")
            try:
                if isinstance(request := calls.decode_request(call.request), Batch):
                    _check_rights(draft, caller, request, None)
            except PeerFault as error:
                return _refusal(error)
        return None

    def apply(self, body: bytes) -> Applied:
        """The next block. Raises `PeerFault` if no honest seat would have voted for it."""
        block, table = calls.decode_block(body), self._table
        with self._reading(), table.changing():
            before = table.state.head
            if (block.height, block.previous) != (before.height + 1, before.name):
                raise PeerFault("the block does not follow the books' last")
            if block.seats not in (before.seats, self.due_seats):
                raise PeerFault("no signed amendment has given the block's seats their places")
            applied, costs = Applied(before), Counter[Holder]()
            keys = _FOLDED_KEYS_IF_LIGHT if block.is_light else _FOLDED_KEYS
            self._do_chores(block, keys + len(body) // 1024, applied)
            for entry in block.calls:
                with self._step(block, applied) as draft:
                    self._take_call(draft, calls.decode_call(entry), block.height, costs, applied)
            with self._step(block, applied) as draft:
                _forget_calls(draft, block.height)
                applied.is_checkpoint_due = _is_due(draft, len(body), block.seats != before.seats)
            table.prune(block.at_s)
            revision = table.state.head.revision
            applied.head = Head(block.height, calls.block_name(body), revision, block.seats)
            table.state = replace(table.state, head=applied.head)
        return applied

    @contextlib.contextmanager
    def _reading(self) -> Iterator[Draft]:
        with self._table.held():
            if self._table.saved is None:
                raise Unavailable("this seat has no copy of the ledger yet")
            yield Draft(self._table, now_s=0)

    @contextlib.contextmanager
    def _step(self, block: Block, applied: Applied) -> Iterator[Draft]:
        """What it writes is one revision. If it raises, it writes nothing."""
        draft = Draft(self._table, block.at_s)
        try:
            yield draft
            chores.note_repayments(draft)
        except _LOCAL:
            raise
        except Exception as error:
            applied.complaints.append((NOBODY, _refusal(error).detail))
        else:
            draft.save()
            applied.changed.update(key for key in draft.written if not key.startswith(OWN))

    def _do_chores(self, block: Block, most: int, applied: Applied) -> None:
        folds = partial(chores.fold, most), partial(chores.make_room, most)
        for chore in (members.dismiss_leavers, members.raise_floor, chores.note_restore, *folds):
            with self._step(block, applied) as draft:
                chore(draft)
        applied.is_folding = bool(applied.changed)

    def _take_call(
        self, draft: Draft, call: Call, height: int, costs: Counter[Holder], applied: Applied
    ) -> None:
        name = call.name(self._ledger)
        caller = members.signer(draft, call.certificate, call.signature, name)
        if call.after >= height or name in applied.replies:
            return
        if earlier := _recall(draft, caller, call, name, height):
            applied.replies[name] = earlier
            return
        complaints, cost = list[str](), 0
        written = _written(draft, caller, draft.now_s)
        try:
            if costs[caller.holder] >= _HOLDER_BYTES:
                raise Denied(Reason.AGAIN)
            if _is_used_up(draft, written):
                raise Denied(Reason.SHARE_USED)
            cost = len(call.request) + len(call.certificate)
            request = calls.decode_request(call.request)
            cost += _KEY_BYTES * _keys_in(request)
            if isinstance(request, Watch) or (isinstance(request, Listing) and request.revision):
                raise Denied(Reason.TOO_OLD)  # Seats have different pasts.
            reply = self._carry_out(draft, caller, request, complaints)
        except _LOCAL:
            raise
        except Exception as error:
            draft.written.clear()
            reply = _refusal(error)
            complaints.append(str(reply.error()))
        if _has_share(draft, caller):
            cost += max(draft.loaded_bytes, _shown_bytes(reply))
            costs[caller.holder] += cost
            written[shares.minute(draft.now_s)] += cost
            draft.put({_SHARE + caller.name: encode(dict(sorted(written.items())))})
        draft.put({_seen_key(call.after, name): encode(_verdict(reply, draft.now_s))})
        applied.replies[name] = reply
        applied.complaints += ((caller.holder, each) for each in complaints)

    def _carry_out(
        self, draft: Draft, caller: Caller, request: Request, complaints: list[str]
    ) -> Reply:
        if isinstance(request, Amend):  # Its bearer may be a member only under that amendment.
            if request.proof:
                members.take_proof(draft, request.proof)
            return members.members(draft).versions
        members.check_member(draft, caller.holder)
        match request:
            case Batch():
                return _batch(draft, caller, request, complaints)
            case calls.Reenter():
                return reentry.carry_out(draft, caller, request)
            case calls.Draws():
                return draws.carry_out(draft, caller, request)
            case Listing():
                return self._list(draft, caller, request)
            case Watch(after, keys, prefixes):
                rights.check_watch(caller, request)
                spans = [(key, key + "\0") for key in keys] + [(it, it + OWN) for it in prefixes]
                encoded = ((first.encode(), end.encode("latin-1")) for first, end in spans)
                return Watched(any(self._table.has_changed(*each, after) for each in encoded))
        draft.put({_SINCE: encode(replace(_since(draft), is_wanted=True))})
        return calls.Noted()

    def _list(self, draft: Draft, caller: Caller, listing: Listing) -> Page:
        """The bytes of a page are counted, so it needs no lower limit for large values."""
        rights.check_listing(caller, listing)
        end, at = min(listing.end, OWN.encode("latin-1")), listing.revision or draft.revision
        is_sparse = listing.is_count or listing.least_version
        most = calls.MAX_PAGE_KEYS if is_sparse else listing.limit
        found = self._table.page(listing.first, end, at, most, _PAGE_BYTES)
        draft.loaded_bytes += (size_bytes := sum(len(row.stored) for row in found))
        draft.loaded_bytes += _KEY_BYTES * len(found)
        rest = found[-1].key + b"\0" if len(found) >= most or size_bytes >= _PAGE_BYTES else None
        new = (row for row in found if row.version >= listing.least_version)
        rows = {row.key.decode(): Row(row.version, row.stored) for row in new}
        return Page({} if listing.is_count else rows, len(rows), rest)


def _next_seats(seated: Seats, config: Config) -> Seats:
    due = Seats.of(config)
    if seated.members == due.members and seated.version >= due.version:
        return seated
    places = enumerate(zip_longest(seated.members, due.members))
    left = {at: old for at, (old, new) in places if old != new}
    members, at = list(seated.members), min(left, default=None)
    while at is not None:  # A seat that moves leaves its old place in the same step.
        del left[at]
        members[at : at + 1] = taken = due.members[at : at + 1]
        keys = [key for _, key in taken]
        at = next((place for place, old in left.items() if old and old[1] in keys), None)
    return Seats(seated.version + 1, tuple(members))


def _check_rights(draft: Draft, caller: Caller, batch: Batch, now_s: int | None) -> bool:
    if _keys_in(batch) > _MOST_KEYS:
        raise PeerFault("a batch names too many keys")
    is_checked = rights.check_batch(caller, batch.parts, now_s)
    if caller.holder.role == "ledger" and not members.terms(draft).is_for_tests:
        rights.check_size(batch.parts)
        if batch.is_writing:
            raise PeerFault("a replica writes nothing")
    return is_checked


def _batch(draft: Draft, caller: Caller, batch: Batch, complaints: list[str]) -> Outcomes:
    is_checked = _check_rights(draft, caller, batch, draft.now_s)
    is_full = draft.used_bytes >= members.terms(draft).quota_bytes
    if is_checked and is_full and any(map(needs_room, batch.parts)):
        raise Full
    keys, outcomes, shown = members.token_keys(draft), [], list[Kept | None]()
    for part in (draws.brought_up_to_date(draft, each) for each in batch.parts):
        try:
            holds = _holds(draft, part) and (not is_checked or vetting.vet(part, keys, draft.now_s))
            groups.vet(draft, part)
        except ClientFault as fault:
            holds = False
            complaints.append(str(fault))
        if holds and part.writes:
            for key, stored in part.writes.items():
                _write(draft, key, stored)
            outcomes.append(Outcome(holds))
            shown += map(draft.row, part.writes)
        else:
            outcomes.append(Outcome(holds, [_read(draft, key) for key in part.reads]))
            shown += map(draft.row, part.reads)
    return Outcomes(outcomes, [] if isinstance(batch, calls.Glance) else _stamps(caller, shown))


def _holds(draft: Draft, part: Part) -> bool:
    versions = ((draft.row(key), version) for key, version in part.versions.items())
    values = ((draft.row(key), stored) for key, stored in part.values.items())
    return all((row.version if row else ABSENT) == it for row, it in versions) and all(
        row and row.stored == it for row, it in values
    )


def _read(draft: Draft, key: str) -> Row | None:
    if key == NO_KEY:
        return Row(draft.revision, b"")
    return Row(row.version, row.stored) if (row := draft.row(key)) else None


def _write(draft: Draft, key: str, stored: bytes | None) -> None:
    if stored:
        groups.note(draft, key, payload(stored))
    draft.store(key, stored)
    if stored and key.startswith(layout.HANDOVERS):
        members.take_roster(draft, payload(stored))
    elif stored:
        chores.note_charge(draft, key, payload(stored))


def _stamps(caller: Caller, rows: Iterable[Kept | None]) -> list[receipts.Stamp]:
    """Each record's last ticket. A gateway that repeats a batch only reads, so reads count too."""
    stamps, prefix = list[receipts.Stamp](), records.TOKENS.encode()
    for row in rows if caller.holder.role == "gateway" else ():
        if row and row.key.startswith(prefix) and len(stamps) < receipts.MOST_STAMPS:
            with contextlib.suppress(PeerFault):
                epoch = returning.epoch_of(row.key.decode()) or 0
                record = decode_record(payload(row.stored))
                stamps.append(receipts.stamp_record(epoch, record, row.at_s))
    return stamps


def _keys_in(request: Request) -> int:
    parts = request.parts if isinstance(request, Batch) else ()
    return sum(len(it.versions) + len(it.values) + len(it.reads) + len(it.writes) for it in parts)


def _shown_bytes(reply: Reply) -> int:
    """A value is loaded once, however many parts read it."""
    parts = reply.parts if isinstance(reply, Outcomes) else ()
    return sum(len(row.stored) for part in parts for row in part.rows if row)


def _written(draft: Draft, caller: Caller, now_s: int) -> Counter[int]:
    return shares.recent(_decode_share(draft.value(_SHARE + caller.name) or encode({})), now_s)


def _is_used_up(draft: Draft, written: Counter[int]) -> bool:
    return written.total() >= shares.share_bytes(members.terms(draft).quota_bytes)


def _has_share(draft: Draft, caller: Caller) -> bool:
    """A test's replica, which may write anything, may also write at any speed."""
    return not (caller.holder.role == "ledger" and members.terms(draft).is_for_tests)


def _refusal(error: Exception) -> Refusal:
    if isinstance(error, Denied):
        return Refusal(error.reason, error.detail)
    # The text of any other error may quote a secret, or differ between two versions of Python.
    return Refusal(
        Reason.NO_RIGHT, str(error)[:200] if isinstance(error, BlindpairError) else "a bug"
    )


def _seen_key(after: int, name: bytes = b"") -> str:
    return f"{_SEEN}{after:020}{name.hex()}"


def _verdict(reply: Reply, now_s: int) -> _Verdict:
    """No text is kept, so that mending one needs no new protocol. Any request but a batch may
    simply be made again."""
    if isinstance(reply, Outcomes):
        return _Verdict(now_s, [each.holds for each in reply.parts])
    return _Verdict(now_s, (reply.reason if isinstance(reply, Refusal) else Reason.AGAIN).name)


def _recall(draft: Draft, caller: Caller, call: Call, name: bytes, height: int) -> Reply | None:
    """It follows from the call and its verdict alone, so all seats give the same at any height."""
    if call.after <= height - CALL_LIFE_BLOCKS:
        return Refusal(Reason.EXPIRED)
    if (stored := draft.value(_seen_key(call.after, name))) is None:
        return None
    verdict = _decode_verdict(stored)
    if isinstance(verdict.result, str):
        return Refusal(Reason[verdict.result])
    batch = calls.decode_request(call.request)
    assert isinstance(batch, Batch)
    held = (part for part, holds in zip(batch.parts, verdict.result, strict=True) if holds)
    writes = (each for part in held for each in part.writes.items())
    rows = (Kept(key.encode(), ABSENT, verdict.at_s, stored or b"") for key, stored in writes)
    return Outcomes(list(map(Outcome, verdict.result)), _stamps(caller, rows))


def _forget_calls(draft: Draft, height: int) -> None:
    end = _seen_key(max(0, height - CALL_LIFE_BLOCKS))
    draft.put(dict.fromkeys(draft.keys(_SEEN, end, 2 * calls.MAX_BLOCK_CALLS)))


def _since(draft: Draft) -> _Since:
    return _decode_since(stored) if (stored := draft.value(_SINCE)) else _Since(draft.now_s)


def _is_due(draft: Draft, block_bytes: int, has_new_seats: bool) -> bool:
    """A checkpoint is: hourly, when the blocks outgrow the rows, for new seats, or if wanted."""
    since = _since(draft)
    since = replace(since, block_bytes=since.block_bytes + block_bytes)
    wanted_s = _WANTED_AFTER_S + draft.used_bytes // _WANTED_BYTES_A_SECOND
    is_due = (
        has_new_seats
        or abs(draft.now_s - since.at_s) >= CHECKPOINT_EVERY_S
        or (since.is_wanted and draft.now_s - since.at_s >= wanted_s)  # A liar's time may go back.
        or since.block_bytes >= max(draft.used_bytes, members.terms(draft).checkpoint_bytes)
    )
    draft.put({_SINCE: encode(_Since(draft.now_s) if is_due else since)})
    return is_due


def first_checkpoint(
    path: Path,
    config: Config,
    terms: Terms,
    rows: Iterable[tuple[str, int, bytes]] = (),
    revision: int = 0,
    now_s: int = 0,
) -> bytes:
    """Writes it, and returns its name, which is the ledger's. The same arguments give the same.

    `rows` are an earlier ledger's keys at `revision`, each once, with its version and stored
    value. The versions are kept, since the log's places and the issuers' codes go by them.
    """

    def pages() -> Iterator[list[Kept]]:
        left = iter(rows)
        while page := list(islice(left, 1000)):
            for key, version, stored in page:
                is_key = key.isascii() and 0 < len(key) <= calls.MAX_KEY_BYTES
                if not (is_key and 0 < version <= revision):
                    raise BadInput("the earlier ledger has a key or a version that none can hold")
                chores.note_charge(dates, key, payload(stored))
            opening.update({key: payload(stored) for key, _, stored in page})
            yield [Kept(key.encode(), version, 0, stored) for key, version, stored in page]

    with (
        tempfile.TemporaryDirectory(dir=path.parent) as scratch,
        contextlib.closing(Table(Path(scratch, "rows"))) as table,
    ):
        head = Head(0, b"", revision, Seats.of(config))
        table.fill(head, [])
        dates, opening = Draft(table, now_s), returning.Opening()
        table.fill(head, pages())
        with table.changing():
            draft = Draft(table, now_s)
            members.found(draft, config, terms)
            draft.put({key: dates.value(key) for key in dates.written})
            draft.put(opening.writes(is_restored=bool(draft.row(records.EXCESS))))
            first = layout.HANDOVERS
            while keys := draft.keys(first, layout.HANDOVERS + OWN, 1):
                members.take_roster(draft, draft.value(keys[0]) or b"")
                first = keys[0] + "\0"
            draft.save()
        return table.snapshot().write(path)
