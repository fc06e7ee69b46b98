"""Final counts, by which an attempt that stopped short is paid only for what it gave.

An entry pays its committee for the whole length of its ticket. A member whose part in it ended
sooner signs the most output that can have been given. The entry keeps the two lowest counts, and
then pays the higher of those. So:

- an answer that finishes needs no second write;
- no client, gateway, crash or single member can take pay away;
- no two members can keep the pay above the work of the other two, if those are heard.

Anyone may file a count, in any order and again. See journal/decisions/pay-by-the-hosts-counts.md.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.tickets import COUNTS_KEPT, Entry, FinalCount, Record

_PURPOSE = "final count"


def sign_count(member: Signer, seat: int, nonce: bytes, tokens: int) -> FinalCount:
    """`nonce` is the entry's. The member must never work under it again."""
    return FinalCount(nonce, seat, tokens, member.sign(_PURPOSE, nonce, encode(tokens)))


def filed(record: Record, counts: Iterable[FinalCount]) -> Record:
    """With those of them that are sound, and lower than what their entries had.

    The lowest goes first. Otherwise one that is then displaced could change which of two equal
    counts is kept, and the ledger, which sees only those kept, would refuse the write.
    """
    entries = record.entries
    for count in sorted(counts, key=lambda it: (it.tokens, it.seat)):
        entries = tuple(_with(entry, count) for entry in entries)
    return replace(record, entries=entries)


def counts_in(record: Record) -> list[FinalCount]:
    return [FinalCount(it.nonce, *kept) for it in record.entries for kept in it.counts or ()]


def follows(old: Record, new: Record) -> bool:
    """The ledger's rule for a write that adds no ticket."""
    return len(new.entries) == len(old.entries) and old != new == filed(old, counts_in(new))


def _with(entry: Entry, count: FinalCount) -> Entry:
    """A member's count is never replaced by its own, or it could force many writes."""
    kept, (nonce, seat, tokens, signature) = entry.counts, count
    if kept is None or nonce != entry.nonce or any(it[0] == seat for it in kept):
        return entry
    if tokens >= entry.paid or not is_signed(
        entry.ticket.members[seat], signature, _PURPOSE, nonce, encode(tokens)
    ):
        return entry
    lowest = sorted((*kept, (seat, tokens, signature)), key=lambda it: (it[1], it[0]))
    return replace(entry, counts=tuple(lowest[:COUNTS_KEPT]))
