"""The ledger's receipt for a ticket, by which a committee knows that its work will be paid.

With each reply to a gateway, a seat signs the root of a hash tree of the tickets that the call
wrote or read. So one signature serves a whole batch, and a member needs only a short path.

The tree's depth is fixed and its filling secret, so a member does not learn how many others asked
in that batch.
"""

import functools
from collections.abc import Mapping, Sequence, Set
from typing import Annotated

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import Config
from blindpair.protocol.tickets import NONCE_BYTES, Entry, Members, Nonce, Record

DEPTH = 10
MOST_STAMPS = 2**DEPTH

GOOD_FOR_S = 120
"""Either side of the ticket's saving. So a member that remembers each `entry` for as long as it
is good, and refuses a repeat, works once for one ticket."""

_PURPOSE = "ledger said"
_RecordName = Annotated[bytes, Meta(max_length=32)]  # the hash of all that ends with the entry


class Stamp(Message):
    """A leaf of the tree."""

    work: Bytes32  # names a draw, or a ticket's entry with its committee and length
    saved_at_s: Count  # the time of the block that wrote it
    record: _RecordName = b""


_Path = Annotated[tuple[Bytes32, ...], Meta(min_length=DEPTH, max_length=DEPTH)]
_Signatures = Annotated[dict[Bytes32, Bytes64], Meta(max_length=64)]  # by each seat's key


class Voucher(Message):
    """The seats' word on one stamp. An issuer keeps one for each draw."""

    saved_at_s: Count
    path: _Path
    said: Bytes32  # the hash of all else that the seats signed with the root
    signatures: _Signatures
    record: _RecordName


class LedgerReceipt(Message):
    """A ticket's `Voucher`, with what a member needs to know of the ticket."""

    entry: Bytes32  # its hash
    nonce: Nonce  # the entry's
    length: Count  # the most output tokens that it pays for
    saved_at_s: Count
    path: _Path
    said: Bytes32
    signatures: _Signatures
    record: _RecordName = b""  # Only a later ledger has a use for it.


def quorum(seats: int) -> int:
    """Five of seven. Any two quorums share more seats than may lie."""
    return 2 * seats // 3 + 1


def stamp(entry: Entry, saved_at_s: int) -> Stamp:
    ticket = entry.ticket
    return Stamp(_work(_name(entry), entry.nonce, ticket.members, ticket.length), saved_at_s)


def stamp_record(epoch: int, record: Record, saved_at_s: int) -> Stamp:
    """For its last entry. Counts speak for themselves, and are left out."""
    name = digest("ledger record", encode((epoch, record.uncounted)))
    return Stamp(stamp(record.entries[-1], 0).work, saved_at_s, name)


def nonce_for(gateway: bytes, manifest: bytes, salt: bytes) -> bytes:
    """It ties an entry to one attempt. Any gateway that knows a token can get the receipt for its
    last entry, and could otherwise use that up before the gateway that wrote it."""
    return digest("entry nonce", gateway, manifest, salt)[:NONCE_BYTES]


class Tree:
    """`secret` is one that only the seats and the gateway know, such as the call's name."""

    def __init__(self, stamps: Sequence[Stamp], secret: bytes) -> None:
        assert 0 < len(stamps) <= MOST_STAMPS
        self._places = {each.work: (at, each) for at, each in enumerate(stamps)}
        self._levels, level = list[list[bytes]](), list(map(_leaf, stamps))
        for depth in range(DEPTH):
            if len(level) % 2:
                level.append(digest("ledger filling", secret, bytes([depth])))
            self._levels.append(level)
            level = list(map(_node, level[::2], level[1::2]))
        (self.root,) = level

    def receipt(
        self, entry: Entry, said: bytes, signatures: Mapping[bytes, bytes]
    ) -> LedgerReceipt | None:
        """For the gateway. None if the call neither wrote nor read that entry."""
        if not (it := self.voucher(stamp(entry, 0).work, said, signatures)):
            return None
        work = _name(entry), entry.nonce, entry.ticket.length
        return LedgerReceipt(*work, it.saved_at_s, it.path, said, it.signatures, it.record)

    def voucher(
        self, work: bytes, said: bytes, signatures: Mapping[bytes, bytes]
    ) -> Voucher | None:
        if (place := self._places.get(work)) is None:
            return None
        at, leaf = place
        path = tuple(level[(at >> depth) ^ 1] for depth, level in enumerate(self._levels))
        return Voucher(leaf.saved_at_s, path, said, dict(signatures), leaf.record)


def sign_reply(seat: Signer, said: bytes, root: bytes) -> bytes:
    """`root` is empty if the reply has no stamps."""
    return seat.sign(_PURPOSE, said, root)


@functools.lru_cache(maxsize=512)  # The receipts of one batch share their signatures.
def is_reply_signed(seat: bytes, signature: bytes, said: bytes, root: bytes) -> bool:
    return is_signed(seat, signature, _PURPOSE, said, root)


def is_paid(config: Config, receipt: LedgerReceipt, members: Members, now_s: float) -> bool:
    """A member's check that the ledger has just saved a ticket for this committee.

    An honest seat signs only what has been decided, so more seats than may lie are enough: three
    of seven. A gateway has a quorum's signatures, but around an amendment those may be of other
    seats than `config` has, or of fewer.

    It must also check the `nonce`, keep within the `length`, and run each `entry` only once.
    """
    if abs(now_s - receipt.saved_at_s) > GOOD_FOR_S:
        return False
    work = _work(receipt.entry, receipt.nonce, members, receipt.length)
    seats = {each.key for each in config.replicas}
    signed = signers(receipt, Stamp(work, receipt.saved_at_s, receipt.record), seats)
    return len(signed) > len(config.replicas) - quorum(len(config.replicas))


def signers(receipt: LedgerReceipt | Voucher, leaf: Stamp, among: Set[bytes]) -> set[bytes]:
    """Those seats whose signatures in the receipt vouch for that leaf."""
    root, said = _leaf(leaf), receipt.said
    for sibling in receipt.path:
        root = _node(root, sibling)
    signed = ((key, it) for key, it in receipt.signatures.items() if key in among)
    return {key for key, signature in signed if is_reply_signed(key, signature, said, root)}


def _name(entry: Entry) -> bytes:
    return digest("ledger entry", encode(entry.uncounted))


def _work(entry: bytes, nonce: bytes, members: Members, length: int) -> bytes:
    return digest("ledger work", entry, nonce, encode((members, length)))


def _leaf(stamp: Stamp) -> bytes:
    return digest("ledger leaf", encode(stamp))


def _node(one: bytes, other: bytes) -> bytes:
    """In sorted order, so that a path does not show its leaf's place."""
    return digest("ledger node", *sorted((one, other)))
