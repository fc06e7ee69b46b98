"""The end of a step's check, and the signed transcript that says whose fault a failed one is.

A host *states* what it used, sent and received, with a commitment to the digest of its check. One
signature covers a Merkle root of the statements of all the requests in a pass. Only once the
partner's signature matches this host's own record do they open their commitments, and so learn
whether their digests are the same. If they are not, each host holds a `Conflict`, which anyone can
check. A host that will not open its commitment leaves its partner no proof.
"""

import hmac
from collections.abc import Sequence

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.hashing import Buffer, digest
from blindpair.base.merkle import Tree, root_above
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.job import Side

EMPTY = bytes(32)

_TREE = "statement tree"


class Statement(Message):
    """Its three digests are hash chains, so the last statement covers all before."""

    manifest: Bytes32
    side: Side
    step: Count
    preprocessing: Bytes32
    sent: Bytes32
    received: Bytes32
    commitment: Bytes32

    def mirrored(self, commitment: bytes) -> "Statement":
        """What the partner must state, if it saw the same exchanges."""
        return Statement(
            self.manifest,
            self.side.other,
            self.step,
            self.preprocessing,
            self.received,
            self.sent,
            commitment,
        )


class SignedStatement(Message):
    """One statement of a batch. It shows nothing of the others but their hashes."""

    statement: Statement
    siblings: tuple[Bytes32, ...]
    signature: Bytes64

    @classmethod
    def of(cls, batch: Sequence[Statement], index: int, signature: bytes) -> "SignedStatement":
        return cls(batch[index], _tree(batch).siblings(index), signature)

    def is_from(self, host_key: bytes) -> bool:
        root = root_above(_TREE, _leaf(self.statement), self.siblings)
        return is_signed(host_key, self.signature, "statements", root)


class Opening(Message):
    """What a host committed to. Dealers may be shown it, so `digest` is keyed with the blinder."""

    digest: Bytes32
    salt: Bytes32

    def opens(self, statement: Statement) -> bool:
        expected = commit(statement.manifest, statement.side, statement.step, self)
        return hmac.compare_digest(expected, statement.commitment)


WITHHELD = Opening(EMPTY, EMPTY)


class Conflict(Message, tag="conflict"):
    """The hosts saw the same exchanges, and signed different results. Both fields go by side."""

    signed: tuple[SignedStatement, SignedStatement]
    openings: tuple[Opening, Opening]

    def is_proof(self, manifest: bytes, host_keys: Sequence[bytes]) -> bool:
        """If so, a host has signed something that its view does not give, or both dealers lied.

        The statements must mirror each other. Otherwise a host could sign for a transcript that
        nobody has, and so open its partner's view while no judge could replay its own.
        """
        of_a, of_b = (signed.statement for signed in self.signed)
        return (
            (of_a.manifest, of_a.side) == (manifest, Side.A)
            and of_b == of_a.mirrored(of_b.commitment)
            and self.openings[Side.A].digest != self.openings[Side.B].digest
            and all(self.openings[side].opens(self.signed[side].statement) for side in Side)
            and all(self.signed[side].is_from(host_keys[side]) for side in Side)
        )


class Result(Message):
    """One host's whole part in one check: half of a `Conflict`."""

    signed: SignedStatement
    opening: Opening


class LastCheck:
    """The last that a host has signed in one attempt. With it, a check can outlast its link.

    The hosts move in lock step, so no earlier one can still be open at the partner.
    """

    def __init__(self) -> None:
        self.step = -1
        self.is_awaited = False  # The partner has committed, and so gets our opening.
        self._own: tuple[Sequence[Statement], int, bytes, Opening] | None = None
        self._partners: tuple[Sequence[Statement], int, bytes] | None = None

    def note_own(
        self, batch: Sequence[Statement], index: int, signature: bytes, opening: Opening
    ) -> None:
        self._own, self.step = (batch, index, signature, opening), batch[index].step

    def note_partners(self, batch: Sequence[Statement], index: int, signature: bytes) -> None:
        self._partners, self.is_awaited = (batch, index, signature), True

    def own(self) -> Result | None:
        return self._own and Result(SignedStatement.of(*self._own[:3]), self._own[3])

    def partners(self) -> SignedStatement | None:
        """It may be of the step before ours."""
        return self._partners and SignedStatement.of(*self._partners)


def chain(earlier: bytes, latest: Buffer) -> bytes:
    return digest("transcript", earlier, latest)


def commit(manifest: bytes, side: Side, step: int, opening: Opening) -> bytes:
    """Honest hosts have the same digest, so without `side` a cheater could just echo."""
    place = bytes([side]), step.to_bytes(4, "little")
    return digest("commitment", manifest, *place, opening.digest, opening.salt)


def sign_batch(signer: Signer, batch: Sequence[Statement]) -> bytes:
    return signer.sign("statements", _tree(batch).root)


def batch_is_from(host_key: bytes, batch: Sequence[Statement], signature: bytes) -> bool:
    return is_signed(host_key, signature, "statements", _tree(batch).root)


def _tree(batch: Sequence[Statement]) -> Tree:
    return Tree(_TREE, map(_leaf, batch))


def _leaf(statement: Statement) -> bytes:
    return digest("statement", encode(statement))
