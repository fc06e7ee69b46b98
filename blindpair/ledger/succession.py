"""Who the seats are, and were: the founders, and each change that a quorum has decided since.

Every seat and caller keeps this in its folder. A change proves itself to whoever knows the seats
before it, so any one seat can pass it on.
"""

import contextlib
import functools
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Self

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Decoder, Message, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger.agreement.messages import MAX_SEATS, Certificate, is_certified
from blindpair.ledger.calls import Head, Number, Seats, block_name, decode_block
from blindpair.net.folder import read_file, write_atomically
from blindpair.protocol.receipts import quorum

SEATS_FILE = "ledger-seats"

Signatures = Annotated[dict[Bytes32, Bytes64], Meta(max_length=MAX_SEATS)]  # by each seat's key

_PURPOSE = "ledger checkpoint"
_is_signed = functools.lru_cache(maxsize=256)(is_signed)  # Seats repeat theirs every second.


class Decision(Message):
    block: bytes
    certificate: Certificate


class Checkpoint(Message):
    """Describes a file of all the rows. It is copied in pieces, each of which can be checked."""

    head: Head
    hash: Bytes32
    size_bytes: Number
    pieces: Bytes32  # the hash of the pieces' hashes


class Signed(Message):
    checkpoint: Checkpoint
    signatures: Signatures

    @property
    def height(self) -> int:
        return self.checkpoint.head.height


_decode: Decoder[tuple[Checkpoint, list[Decision]]] = Decoder(tuple[Checkpoint, list[Decision]])


def keys_of(seats: Seats) -> tuple[bytes, ...]:
    return tuple(key for _, key in seats.members)


class Succession:
    def __init__(self, first: Checkpoint, changes: Iterable[Decision] = ()) -> None:
        self.first, self.ledger = first, first.hash
        self._changes: list[Decision] = []
        self._terms = [(first.head.height, first.head.seats)]  # from which height, and who
        self.learn(changes)

    @classmethod
    def read(cls, folder: Path) -> Self:
        return cls.decode(read_file(file := folder / SEATS_FILE), str(file))

    @classmethod
    def decode(cls, stored: bytes, source: str) -> Self:
        if digest("ledger seats", stored[32:]) != stored[:32]:
            raise BadInput(f"{source} is damaged: copy it from any other machine of the ledger's")
        return cls(*_decode(stored[32:]))

    @classmethod
    def mend(cls, folder: Path, handed: bytes) -> None:
        """Replaces a damaged file with the office's copy, or a later one of the same ledger from a
        folder beside it. The seats tell of any change since. A missing file means no ledger."""

        def sound(place: Path) -> list[Succession]:
            with contextlib.suppress(BadInput):
                return [cls.read(place)]
            return []

        if os.path.lexists(folder / SEATS_FILE) and not sound(folder):
            known = cls.decode(handed, "the bundle's list of seats")
            beside = (it for place in folder.parent.iterdir() for it in sound(place))
            copies = known, *(each for each in beside if each.ledger == known.ledger)
            max(copies, key=lambda each: each.seats.version).save(folder)

    def save(self, folder: Path) -> None:
        content = encode((self.first, self._changes))
        write_atomically(folder / SEATS_FILE, digest("ledger seats", content) + content)

    @property
    def seats(self) -> Seats:
        return self._terms[-1][1]

    @property
    def keys(self) -> tuple[bytes, ...]:
        return keys_of(self.seats)

    @property
    def former_keys(self) -> set[bytes]:
        return {key for _, seats in self._terms for key in keys_of(seats)} - {*self.keys}

    @property
    def quorum(self) -> int:
        return quorum(len(self.seats.members))

    @property
    def most_faulty(self) -> int:
        return len(self.seats.members) - self.quorum

    def changes_after(self, version: int) -> list[Decision]:
        pairs = zip(self._changes, self._terms[1:], strict=True)
        return [change for change, (_, seats) in pairs if seats.version > version]

    def change_at(self, height: int) -> Decision | None:
        return next((each for each in self._changes if each.certificate.height == height), None)

    def learn(self, changes: Iterable[Decision]) -> bool:
        """Takes them up to the first that is unsound, and says whether any was new."""
        before = self.seats
        with contextlib.suppress(PeerFault):
            for change in changes:
                if (block := decode_block(change.block)).seats.version <= self.seats.version:
                    continue
                # One quorum can fit several versions, so a liar could leave one out.
                is_next = block.seats.version == self.seats.version + 1
                is_named = is_next and change.certificate.name == block_name(change.block)
                if not (is_named and is_certified(self.ledger, self.keys, change.certificate)):
                    break
                self._changes.append(change)
                self._terms.append((block.height, block.seats))
        return self.seats is not before

    def sign(self, signer: Signer, checkpoint: Checkpoint) -> Signed:
        signature = signer.sign(_PURPOSE, self.ledger, encode(checkpoint))
        return Signed(checkpoint, {signer.public: signature})

    def sift(self, signed: Signed) -> Signed:
        """Keeps the sound signatures, of seats that were in office at its height."""
        head, content = signed.checkpoint.head, encode(signed.checkpoint)
        is_over = any(
            at <= head.height for at, it in self._terms if it.version > head.seats.version
        )
        is_known = any(it == head.seats for _, it in self._terms)
        keys = keys_of(head.seats) if is_known and not is_over else ()
        sound = {
            key: signature
            for key, signature in signed.signatures.items()
            if key in keys and _is_signed(key, signature, _PURPOSE, self.ledger, content)
        }
        return Signed(signed.checkpoint, sound)

    def is_certified(self, sifted: Signed) -> bool:
        enough = quorum(len(sifted.checkpoint.head.seats.members))
        return sifted.checkpoint == self.first or len(sifted.signatures) >= enough
