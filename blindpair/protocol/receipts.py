"""The ledger's receipt for a ticket, by which a committee knows that its work will be paid.

With each reply to a gateway, a seat signs the root of a hash tree of the tickets that the call
wrote or read. So one signature serves a whole batch, and a member needs only a short path.

The tree's depth is fixed and its filling secret, so a member does not learn how many others asked
in that batch.
"""

import functools
from collections.abc import Mapping, Sequence
from typing import Annotated

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.config import Config
from blindpair.protocol.tickets import NONCE_BYTES, Entry, Members, Nonce

DEPTH = 10
MOST_STAMPS = 2**DEPTH

GOOD_FOR_S = 120
"""Either side of the ticket's saving. So a member that remembers each `entry` for as long as it
is good, and refuses a repeat, works once for one ticket."""

_PURPOSE = "ledger said"


class Stamp(Message):
    """A leaf of the tree."""

    work: Bytes32  # names a ticket's entry, with its committee and length
    saved_at_s: Count  # the time of the block that wrote it


class LedgerReceipt(Message):
    entry: Bytes32  # its hash
    nonce: Nonce  # the entry's
    length: Count  # the most output tokens that it pays for
    saved_at_s: Count
    path: Annotated[tuple[Bytes32, ...], Meta(min_length=DEPTH, max_length=DEPTH)]
    said: Bytes32  # the hash of all else that the seats signed with the root
    signatures: Annotated[dict[Bytes32, Bytes64], Meta(max_length=64)]  # by each seat's key


def quorum(seats: int) -> int:
    """Five of seven. Any two quorums share more seats than may lie."""
    return 2 * seats // 3 + 1


def stamp(entry: Entry, saved_at_s: int) -> Stamp:
    ticket = entry.ticket
    return Stamp(_work(_name(entry), entry.nonce, ticket.members, ticket.length), saved_at_s)


def nonce_for(gateway: bytes, manifest: bytes, salt: bytes) -> bytes:
    """It ties an entry to one attempt. Any gateway that knows a token can get the receipt for its
    last entry, and could otherwise use that up before the gateway that wrote it."""
    return digest("entry nonce", gateway, manifest, salt)[:NONCE_BYTES]


class Tree:
    """`secret` is one that only the seats and the gateway know, such as the call's name."""

    def __init__(self, stamps: Sequence[Stamp], secret: bytes) -> None:
        assert 0 < len(stamps) <= MOST_STAMPS
        self._places = {each.work: (at, each.saved_at_s) for at, each in enumerate(stamps)}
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
        if (place := self._places.get(stamp(entry, 0).work)) is None:
            return None
        at, saved_at_s = place
        path = tuple(level[(at >> depth) ^ 1] for depth, level in enumerate(self._levels))
        return LedgerReceipt(
            _name(entry), entry.nonce, entry.ticket.length, saved_at_s, path, said, dict(signatures)
        )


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
    root = _leaf(Stamp(work, receipt.saved_at_s))
    for sibling in receipt.path:
        root = _node(root, sibling)
    seats = {each.key for each in config.replicas} & receipt.signatures.keys()
    signed = sum(is_reply_signed(key, receipt.signatures[key], receipt.said, root) for key in seats)
    return signed > len(config.replicas) - quorum(len(config.replicas))


def _name(entry: Entry) -> bytes:
    return digest("ledger entry", encode(entry.uncounted))


def _work(entry: bytes, nonce: bytes, members: Members, length: int) -> bytes:
    return digest("ledger work", entry, nonce, encode((members, length)))


def _leaf(stamp: Stamp) -> bytes:
    return digest("ledger leaf", encode(stamp))


def _node(one: bytes, other: bytes) -> bytes:
    """In sorted order, so that a path does not show its leaf's place."""
    return digest("ledger node", *sorted((one, other)))
