"""A committee's claim to pay: the counts of output that its two hosts have signed.

An entry pays for the lesser, up to its ticket's length. A claim can only raise that, so anyone may
file one, in any order and any number of times. See journal/pay-by-the-hosts-counts.md.
"""

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.receipts import name_of
from blindpair.protocol.tickets import Claim, Entry, Record, Worked

_PURPOSE = "worked"


def sign_count(host: Signer, entry: bytes, count: int) -> Worked:
    """`entry` is the hash in the ledger's receipt."""
    return Worked(count, host.sign(_PURPOSE, entry, encode(count)))


def is_sound(entry: Entry) -> bool:
    name, hosts = name_of(entry), entry.ticket.members
    counts = zip(hosts, entry.claim or (), strict=False)
    return all(is_signed(key, it.signature, _PURPOSE, name, encode(it.count)) for key, it in counts)


def filed(record: Record, name: bytes, claim: Claim) -> Record:
    """Unchanged, unless the claim is sound and raises the pay of the entry with that hash."""

    def raised(entry: Entry) -> Entry:
        new = replace(entry, claim=claim)
        return new if name_of(entry) == name and _raises(entry, new) else entry

    return replace(record, entries=tuple(map(raised, record.entries)))


def follows(old: Record, new: Record) -> bool:
    """The books' check of a write that adds no ticket."""
    if len(old.entries) != len(new.entries) or replace(new, entries=old.entries) != old:
        return False
    changed = [each for each in zip(old.entries, new.entries, strict=True) if each[0] != each[1]]
    return bool(changed) and all(_raises(*each) for each in changed)


def joined(record: Record, other: Record) -> Record:
    """For a restore: with the best claim that either copy has for each of its entries."""
    for entry in other.entries:
        record = filed(record, name_of(entry), entry.claim) if entry.claim else record
    return record


def _raises(old: Entry, new: Entry) -> bool:
    """An entry from before protocol 8 keeps the pay that it had."""
    is_same = old.claim is not None and old.unclaimed == new.unclaimed
    return is_same and new.claimed > old.claimed and is_sound(new)
