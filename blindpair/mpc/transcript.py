"""The transcript: what a host swears to with each token, so that collusion leaves signed evidence.

Two colluders pass the check, and afterwards their hosts need tell a judge nothing. So every token
comes with a fingerprint of each half of each exchange that led to it, and with the dealer's word
for the preprocessing. Whoever knows all of an attempt's secrets can then see who went astray first.
"""

from collections.abc import Iterable, Sequence
from itertools import chain

from blindpair.base.codec import Message
from blindpair.base.hashing import digest, expand, fingerprints
from blindpair.mpc.dealer import SignedDigest
from blindpair.mpc.job import Side
from blindpair.mpc.kernel.script import ROUND_HASH_BYTES

FINGERPRINT_BYTES = 32


class Transcript(Message):
    """`round_hashes` has an entry for each token. `signed_digests` are for the chunks fed since the
    last.
    """

    round_hashes: tuple[bytes, ...] = ()
    signed_digests: tuple[SignedDigest, ...] = ()


def joined(transcripts: Sequence[Transcript]) -> Transcript:
    round_hashes = chain.from_iterable(each.round_hashes for each in transcripts)
    signed_digests = chain.from_iterable(each.signed_digests for each in transcripts)
    return Transcript(tuple(round_hashes), tuple(signed_digests))


def fingerprints_of(round_hashes: Iterable[bytes]) -> bytes:
    """One for each token's entry, however long that is."""
    return fingerprints("a token's round hashes", round_hashes, FINGERPRINT_BYTES)


def round_salt(manifest: bytes, step: int) -> bytes:
    """Unsalted, one search for a second preimage would serve every step of every question."""
    return digest("round salt", manifest, step.to_bytes(4, "little"))[:16]


def blind(round_hashes: bytes, blinder: bytes, manifest: bytes, step: int) -> bytes:
    """A dealer could test guesses at the prompt against a bare round hash."""
    pad = expand(
        "transcript pad", blinder, manifest, step.to_bytes(4, "little"), size=len(round_hashes)
    )
    return (int.from_bytes(round_hashes) ^ int.from_bytes(pad)).to_bytes(len(round_hashes))


def first_astray(due: bytes, signed: bytes) -> set[Side]:
    """Who sent something else in the first exchange that differs. Both, if the shape is wrong."""
    if len(signed) != len(due):
        return set(Side)
    for start in range(0, len(due), 2 * ROUND_HASH_BYTES):
        starts = {side: start + side * ROUND_HASH_BYTES for side in Side}
        halves = {side: slice(at, at + ROUND_HASH_BYTES) for side, at in starts.items()}
        if astray := {side for side, half in halves.items() if due[half] != signed[half]}:
            return astray
    return set()
