"""What the books do with a group's signed list of its codes, and with its draws.

An issuer only carries the list. The books check it, and then write the codes' own rows themselves.
A code belongs to whoever entered it first, so no list touches another group's.
"""

import contextlib

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.ledger import codes, layout, records, usage
from blindpair.ledger.books import members
from blindpair.ledger.books.table import OWN, Draft
from blindpair.ledger.calls import ABSENT, Part, payload
from blindpair.protocol.code_lists import CodeList
from blindpair.protocol.drawing import HASHED

# When a code was last revoked or capped: any group's, or with a name, that one's.
_BARRED = OWN + "barred/"


def vet(draft: Draft, part: Part) -> None:
    """Raises `ClientFault`, which fails that transaction alone: an honest issuer may have been
    overtaken by a later list, or by an amendment."""
    for key, stored in part.writes.items():
        if key.startswith(layout.CODE_LISTS):
            new, name = codes.list_in(payload(stored or b"")), key.removeprefix(layout.CODE_LISTS)
            group = members.members(draft).in_force.group(name)
            if not (new and group and (new.group, new.key) == (name, group.key)):
                raise ClientFault("a list of codes is not signed by its group")
            if not new.succeeds(_earlier(draft, new)):
                raise ClientFault("a list of codes does not follow the last")


def note(draft: Draft, key: str, value: bytes) -> None:
    """Before each write."""
    if key.startswith(layout.CODE_LISTS) and (new := codes.list_in(value)):
        _enter(draft, new, _earlier(draft, new))
    elif key.startswith(layout.CODE_HASHES):
        if draft.value(key) not in (None, value) or codes.is_barred(value.decode("latin-1")):
            _note_barring(draft)
    elif key.startswith(records.DRAWS):
        with contextlib.suppress(PeerFault):
            draw = records.decode_transfer(value)
            if layout.kind_of(days := layout.USAGE + draw.group):
                draft.put({days: usage.with_draw(draft.value(days), draw.count, draft.now_s)})


def barred_at(draft: Draft, group: str) -> int:
    """An issuer whose copy of the codes has this version lacks none of that group's revocations.
    So it need not hold draws up while it copies new codes, or another group's list."""
    latest = row.version if (row := draft.row(layout.CODES_CHANGED)) else ABSENT
    if not draft.row(_BARRED):
        draft.put({_BARRED: encode(latest)})
    return min(latest, max(records.number(draft.value(_BARRED + it)) for it in ("", group)))


def _note_barring(draft: Draft, group: str = "") -> None:
    """Only once an issuer has asked, so that earlier protocols' blocks replay as they ran."""
    if draft.row(_BARRED):
        draft.put({_BARRED + group: encode(draft.revision + 1)})


def _earlier(draft: Draft, new: CodeList) -> CodeList:
    """A group's new key begins a new list. What the old one made and revoked stays so."""
    old = codes.list_in(draft.value(layout.CODE_LISTS + new.group))
    return old if old and old.key == new.key else CodeList(new.group, new.key)


def _enter(draft: Draft, new: CodeList, old: CodeList) -> None:
    ours = new.group.encode()
    for key in (layout.CODE_HASHES + each for each in sorted(new.made - old.made)):
        if draft.row(key) is None:
            draft.put({key: ours})
    for key in (layout.CODE_HASHES + each for each in sorted(new.revoked - old.revoked)):
        # A restore may have lost its row. But a short one with no row may be a new cover node's.
        is_lost = draft.row(key) is None and key.startswith(layout.CODE_HASHES + HASHED)
        if is_lost or draft.value(key) == ours:
            draft.put({key: codes.REVOKED.encode()})
    recapped = {code for code, _ in new.caps.items() - old.caps.items()} - (new.made - old.made)
    if recapped or new.revoked - old.revoked:
        _note_barring(draft, new.group)
    if new.ends_short_codes:
        mandate = records.joined_mandate(draft.value(key := records.MANDATES + new.group))
        if mandate.has_short_codes:
            draft.put({key: encode(replace(mandate, has_short_codes=False))})
    draft.put({layout.CODES_CHANGED: b""})
