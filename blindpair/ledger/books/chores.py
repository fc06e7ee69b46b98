"""The folds of `folding.py`, a slice with each block. Nobody asks for them, so nobody has a say."""

from collections import Counter
from itertools import groupby

from blindpair.base.codec import encode
from blindpair.ledger import folding, layout, records
from blindpair.ledger.audit import read_audit
from blindpair.ledger.books import members
from blindpair.ledger.books.checkpoint import Kept
from blindpair.ledger.books.table import OWN, Draft
from blindpair.ledger.calls import ATTEMPT_ID_BYTES, payload
from blindpair.ledger.records import TokenId
from blindpair.ledger.returning import MOST_KEYS_ALIVE

_LAST_CHARGE = OWN + "charged/"  # for each epoch
_RESTORED_AT = OWN + "restored"  # the time of a restored ledger's first block
_SWEPT = OWN + "swept"  # the last record that was looked at for a stub
_END = "\x80"
_FIRST_WITH_THESE_RULES = 9  # A block from before that protocol must replay as it ran.


def note_charge(draft: Draft, key: str, value: bytes) -> None:
    """For every write, so that no search is needed to know when an epoch may be folded."""
    if key.startswith((records.TOKENS, records.STUBS)):
        last = _LAST_CHARGE + key.split("/")[2]
        # A date from a wrong clock must not hold the fold up for years.
        at_s = min(folding.charged_at_s(key, value), draft.now_s)
        if at_s > records.number(draft.value(last)):
            draft.put({last: encode(at_s)})


def note_repayments(draft: Draft) -> None:
    """After every step, so that a debt which has been paid excuses no later one."""
    if not any(key.startswith(records.GROUPS) for key in draft.written):
        return
    if noted := records.decode_overdrawn(draft.value(records.OVERDRAWN) or encode({})):
        accounts = {key: draft.value(key) or b"" for key in map(records.GROUPS.__add__, noted)}
        left = Counter(noted) & read_audit(0, accounts).debts
        if left != noted:
            draft.put({records.OVERDRAWN: encode(dict(sorted(left.items())))})


def note_restore(draft: Draft) -> None:
    """A ledger that an earlier release restored begins to leave traces, for what is left of it."""
    if draft.row(records.OPEN_FROM) and not draft.row(_RESTORED_AT):
        draft.put({_RESTORED_AT: encode(draft.now_s)})
    is_untraced = draft.row(layout.RESTORED_FROM) and not draft.row(records.TRACED_BELOW)
    if is_untraced and _has_present_rules(draft):
        floor = records.number(draft.value(records.FLOOR))
        draft.put({records.TRACED_BELOW: encode(floor + MOST_KEYS_ALIVE)})


def fold(most: int, draft: Draft) -> None:
    """The oldest retired epoch, once its tokens have had their tickets for a key's life.

    After a restore, gateways and issuers have as long to send what the backup lacked.
    """
    floor = records.number(draft.value(records.FLOOR))
    epoch = records.totals(draft.value(records.TOTALS)).folded_below
    open_from, waits_for = records.first_open_key(draft.value), [last := f"{_LAST_CHARGE}{epoch}"]
    waits_for += [_RESTORED_AT] * (epoch >= open_from)
    age_s = min(abs(draft.now_s - records.number(draft.value(key))) for key in waits_for)
    if epoch >= floor or age_s < members.members(draft).latest.rules.token_key_s:
        return
    for prefix in (f"{each}{epoch}/" for each in records.BY_EPOCH):
        if keys := draft.keys(prefix, prefix + _END, most):
            folding.fold_slice(epoch, keys, draft, cancels=_has_present_rules(draft))
            return
    following = min(each for each in (floor, open_from, *_epochs(draft)) if each > epoch)
    if folding.fold_slice(epoch, [], draft, following=following):
        draft.put({last: None})


def make_room(most: int, draft: Draft) -> None:
    """While the ledger is crowded, it goes round the records, and old ones leave stubs."""
    if draft.used_bytes <= folding.CROWDED_SHARE * members.terms(draft).quota_bytes:
        return
    first = (draft.value(_SWEPT) or records.TOKENS.encode()).decode()
    keys = draft.keys(first + "\0", records.TOKENS + _END, most)
    draft.put({_SWEPT: keys[-1].encode() if keys else None})

    restored_at_s = records.number(draft.value(_RESTORED_AT))

    def is_settled(key: str) -> bool:
        if not (row := draft.row(key)) or layout.kind_of(key) is None:
            return False
        if restored_at_s and _may_gain_more(row, restored_at_s, draft.now_s):
            return False
        return folding.is_settled(payload(row.stored), row.at_s, draft.now_s)

    for epoch, some in groupby(filter(is_settled, keys), lambda key: TokenId.from_key(key).epoch):
        folding.leave_stubs(epoch, list(some), draft, cancels=_has_present_rules(draft))


def _may_gain_more(row: Kept, restored_at_s: int, now_s: int) -> bool:
    """In a restored ledger. The counts of a record that has just come back may be on their way.

    And if a gateway has since added a ticket to an old charge, the lost ledger may have had another
    of that number, which a stub could not tell from it.
    """
    stub, is_gateways = folding.stub_of(payload(row.stored)), any(row.stored[:ATTEMPT_ID_BYTES])
    has_gone_on = is_gateways and stub.number > 1 and stub.charged_at_s < restored_at_s
    return has_gone_on or now_s - max(row.at_s, restored_at_s) < folding.COUNTED_AFTER_S


def _has_present_rules(draft: Draft) -> bool:
    return members.members(draft).latest.rules.protocol_version >= _FIRST_WITH_THESE_RULES


def _epochs(draft: Draft) -> list[int]:
    """Those that have a record. An amendment can raise the floor by billions."""
    found = []
    for prefix in records.BY_EPOCH:
        first = prefix
        while keys := draft.keys(first, prefix + _END, 1):
            name, slash, _ = keys[0].removeprefix(prefix).partition("/")
            found += [int(name)] if name.isdigit() else []
            first = f"{prefix}{name}/{_END}" if slash else keys[0] + "\0"
    return found
