"""How the books debit an account. An issuer only asks, so issuers have nothing to race for."""

import contextlib

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.ledger import layout, records
from blindpair.ledger.books import groups, members, reentry
from blindpair.ledger.books.table import Draft
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, Draw, Drawn, Draws, Part, Verdict, payload
from blindpair.ledger.records import Group, TokenId, Transfer
from blindpair.ledger.returning import Values
from blindpair.ledger.rights import Caller
from blindpair.protocol.receipts import Stamp

_FIRST_WITH_DRAWS = 9  # A block from before that protocol must replay as it ran.


def carry_out(draft: Draft, caller: Caller, request: Draws) -> Drawn:
    """One draw's refusal holds up no other."""
    terms, role = members.terms(draft), caller.holder.role
    may_draw = role == "issuer" or (role == "ledger" and terms.is_for_tests)
    if not may_draw or members.members(draft).latest.rules.protocol_version < _FIRST_WITH_DRAWS:
        raise PeerFault("this caller may not draw")
    has_room = role != "issuer" or draft.used_bytes < terms.quota_bytes
    drawn, key_ids = Drawn([], []), dict(sorted(members.token_keys(draft)))
    for draw in request.draws:
        try:
            key_id = key_ids.get(_epoch_of(draw), b"")
            verdict = _enter(draft, draw, request.attempt, key_id, has_room=has_room)
        except PeerFault:  # It is malformed, or one of its rows is spoilt.
            verdict = Verdict.UNSOUND
        drawn.verdicts.append(verdict)
        if verdict.is_paid:  # Of the row, since a repeat may name another group.
            kept = records.decode_transfer(draft.value(draw.key) or b"")
            drawn.stamps.append(_stamp(draw.key, kept, key_id))
    return drawn


def _enter(draft: Draft, draw: Draw, attempt: bytes, key_id: bytes, *, has_room: bool) -> Verdict:
    if draw.codes is not None and draw.codes < groups.barred_at(draft, draw.transfer.group):
        return Verdict.OLD_CODES
    verdict = debit(draft, draw, has_room=has_room, is_vouched=_is_vouched(draft, draw, key_id))
    if verdict is Verdict.PAID:
        groups.note(draft, draw.key, value := encode(draw.transfer))
        draft.store(draw.key, attempt + value)
    row = draft.row(draw.key) if verdict is Verdict.PAID_BEFORE else None
    return Verdict.PAID if row and row.stored.startswith(attempt) else verdict


def _stamp(key: str, transfer: Transfer, key_id: bytes) -> Stamp:
    """It bears no time, since it stays on an issuer's disk."""
    work = digest("ledger draw", key.encode(), encode((transfer.group, transfer.count)))
    return Stamp(work, 0, key_id)


def _is_vouched(draft: Draft, draw: Draw, key_id: bytes) -> bool:
    """It must be of our token key, or a voucher from another federation of the same seats would do.
    But a restored ledger may never learn a key that has retired."""
    if not (voucher := draw.voucher):
        return False
    epoch, leaf = _epoch_of(draw), _stamp(draw.key, draw.transfer, voucher.record)
    is_ours = voucher.record == key_id or epoch < records.number(draft.value(records.FLOOR))
    return is_ours and reentry.may_reenter(draft, epoch, voucher, leaf)


def debit(values: Values, draw: Draw, *, has_room: bool, is_vouched: bool) -> Verdict:
    """If it is `PAID`, the caller must store the draw. That row is deleted only when its key takes
    no more draws, so neither a signature nor a voucher can count twice.

    One that `is_vouched` has passed these rules in an earlier ledger, and its tokens are out.
    """
    transfer, epoch = draw.transfer, TokenId.from_key(draw.key).epoch
    if not is_vouched and epoch < records.number(values.value(records.FLOOR)):
        return Verdict.EXPIRED
    mandate = records.mandate(values.value(records.MANDATES + transfer.group))
    if not (is_vouched or mandate.allows(transfer, epoch)):
        return Verdict.NO_CONSENT
    if (earlier := values.value(draw.key)) is not None:
        is_alike = records.decode_transfer(earlier).count == transfer.count
        return Verdict.PAID_BEFORE if is_alike else Verdict.UNSOUND
    stored = values.value(account := records.GROUPS + transfer.group)
    before = records.decode_group(stored) if stored else Group()
    after = replace(before, drawn=before.drawn + transfer.count)
    spared = transfer.count if draw.is_sparing and transfer.count > 1 else 0
    if not is_vouched and after.balance < spared:
        return Verdict.NO_CREDIT
    if not (is_vouched or has_room):
        return Verdict.NO_ROOM
    if after.balance < 0:
        _note_debt(values, transfer.group, min(transfer.count, -after.balance))
    values.put({account: encode(after)})
    return Verdict.PAID


def _epoch_of(draw: Draw) -> int:
    """The number of its token key. Raises `PeerFault` if it is malformed."""
    it, kind = draw.transfer, layout.kind_of(draw.key)
    if kind and kind.prefix == records.DRAWS and layout.kind_of(records.GROUPS + it.group):
        epoch = TokenId.from_key(draw.key).epoch
        is_in_place = not it.consent or draw.key == records.draw_key(it.group, it.consent[0], epoch)
        if is_in_place and 0 < it.count <= records.MAX_TRANSFER:
            return epoch
    raise PeerFault("a draw is malformed")


def _note_debt(values: Values, group: str, count: int) -> None:
    """As a merge of two ledgers does, so that the audit can tell it from damage."""
    debts = records.decode_overdrawn(values.value(records.OVERDRAWN) or encode({}))
    debts[group] = debts.get(group, 0) + count
    excess = records.number(values.value(records.EXCESS)) + count
    values.put(
        {records.OVERDRAWN: encode(dict(sorted(debts.items()))), records.EXCESS: encode(excess)}
    )


def brought_up_to_date(draft: Draft, part: Part) -> Part:
    """The office writes an account as its grant would leave the one that it read, as issuers did up
    to protocol 8. If that has changed since, the same step applies to what is there now. Otherwise
    a busy group's draws could keep the office out for good.

    Each draw or grant still has a key that must be new, so none can apply twice.
    """
    if any(key.startswith((records.DRAWS, records.GRANTS)) for key in part.writes):
        for key in [it for it in part.writes if it.startswith(records.GROUPS)]:
            with contextlib.suppress(PeerFault):
                part = _as_of_now(draft, part, key)
    return part


def _as_of_now(draft: Draft, part: Part, key: str) -> Part:
    row, read, written = draft.row(key), part.values.get(key), part.writes[key]
    if not (row and read and written) or row.version == part.versions.get(key):
        return part
    before, after, now = (records.decode_group(payload(it)) for it in (read, written, row.stored))
    drawn, granted = after.drawn - before.drawn, after.granted - before.granted
    is_one_step = after == (before.less(drawn) if drawn > 0 else before.more(granted))
    # Near the end of the credit its writer must look again, as an issuer spares some for others.
    if not is_one_step or now.balance < 2 * max(drawn, -granted):
        return part
    now = replace(now, drawn=now.drawn + drawn, granted=now.granted + granted)
    records.decode_group(encode(now))  # It raises if a sum is out of range.
    return replace(
        part,
        versions=part.versions | {key: row.version},
        values=part.values | {key: row.stored},
        writes=part.writes | {key: written[:ATTEMPT_ID_BYTES] + encode(now)},
    )
