"""A question: a signed manifest, four sealed envelopes, and the masked input.

The gateway carries all of it and can read only the manifest. A dealer's envelope holds the master
seed. A host's holds its own seed and the input key, which no dealer gets: a dealer knows every
mask, so it must never see a masked value, nor a hash of one that it could test guesses against.
"""

import enum
import hmac
import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from blindpair.base.codec import Bytes32, Bytes64, Count, Message, encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.hashing import digest, expand
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.job import MAX_POSITIONS, Job, Side, masked_input_bytes
from blindpair.mpc.seeds import host_seed
from blindpair.protocol import hpke
from blindpair.protocol.assignment import Committee
from blindpair.protocol.lengths import ANSWER_LENGTHS

NONCE_BYTES = 8
SECRET_BYTES = 32
_TAG_BYTES = 16
_INPUT_NONCE = bytes(12)  # an input key encrypts one message in its life
_LONGEST_JOB = Job(MAX_POSITIONS - ANSWER_LENGTHS[-1], ANSWER_LENGTHS[-1])
MAX_SEALED_INPUT_BYTES = masked_input_bytes(_LONGEST_JOB) + _TAG_BYTES

Nonce = Annotated[bytes, msgspec.Meta(min_length=NONCE_BYTES, max_length=NONCE_BYTES)]
Envelope = Annotated[bytes, msgspec.Meta(max_length=112)]
SealedInput = Annotated[bytes, msgspec.Meta(max_length=MAX_SEALED_INPUT_BYTES)]


class Seat(enum.IntEnum):
    """A place in a committee. Each dealer streams to the host of its own side."""

    HOST_A = 0
    HOST_B = 1
    DEALER_A = 2
    DEALER_B = 3

    def __init__(self, number: int) -> None:
        self.side, self.is_host = Side(number % 2), number < len(Side)


class Terms(Message):
    """What the client has agreed with the gateway. `nonces` go by `Seat`.

    The committee was drawn in `epoch`. Its judges are those of host A's view, of B's, and of the
    preprocessing.
    """

    model: Bytes32
    epoch: Count
    job: Job
    committee: Committee
    nonces: tuple[Nonce, Nonce, Nonce, Nonce]


class Manifest(Message):
    """One attempt at a question. Whatever a committee member signs about it covers its `id`."""

    terms: Terms
    holder: Bytes32
    seed_hashes: tuple[Bytes32, Bytes32]
    input_hash: Bytes32

    def id(self) -> bytes:
        return digest("manifest", encode(self))

    def commits_to_seed(self, side: Side, seed: bytes) -> bool:
        return _seed_hash(seed) == self.seed_hashes[side]

    def commits_to_master(self, master: bytes) -> bool:
        return all(self.commits_to_seed(side, host_seed(master, side)) for side in Side)

    def commits_to_input(self, input_key: bytes, masked_input: bytes) -> bool:
        fits = len(masked_input) == masked_input_bytes(self.terms.job)
        return fits and _input_hash(input_key, masked_input) == self.input_hash


class TagOpening(Message):
    """It lets anyone check one host's tags against the manifest, and shows nothing else.

    Each is a one-way image of a secret. Tags cover only hidden bytes, so they open no output.
    """

    seed_image: Bytes32
    key_image: Bytes32
    input_image: Bytes32


class Part(Message):
    """What one member gets of a question."""

    manifest: Manifest
    signature: Bytes64
    seat: Seat
    envelope: Envelope
    sealed_input: SealedInput


class Question(Message):
    manifest: Manifest
    signature: Bytes64
    envelopes: tuple[Envelope, Envelope, Envelope, Envelope]
    sealed_input: SealedInput

    def check(self, holder: bytes, model: bytes) -> None:
        """The gateway's check: the token's holder signed it, for the federation's model."""
        terms = self.manifest.terms
        if (self.manifest.holder, terms.model) != (holder, model):
            raise ClientFault("the manifest is for another token or model")
        if len(self.sealed_input) != sealed_input_bytes(terms.job):
            raise ClientFault("the input does not fit the job")
        _check_signature(self.manifest, self.signature)

    def part(self, seat: Seat) -> Part:
        sealed_input = self.sealed_input if seat.is_host else b""
        return Part(self.manifest, self.signature, seat, self.envelopes[seat], sealed_input)


@dataclass(frozen=True)
class Sealed:
    """A question, and the keys under which hosts A and B will answer it."""

    question: Question
    reply_keys: tuple["ReplyKey", "ReplyKey"] = field(repr=False)
    input_key: bytes = field(repr=False)
    tag_openings: tuple[TagOpening, TagOpening]


class HostSecrets(Message):
    seed: Bytes32
    input_key: Bytes32
    masked_input: bytes


def sealed_input_bytes(job: Job) -> int:
    return masked_input_bytes(job) + _TAG_BYTES


def seal_input(input_key: bytes, masked_input: bytes) -> bytes:
    return AESGCM(input_key).encrypt(_INPUT_NONCE, masked_input, None)


def seal_question(
    terms: Terms,
    holder: Signer,
    sealing_keys: Sequence[bytes],
    master: bytes,
    masked_input: bytes,
    *,
    input_key: bytes = b"",
) -> Sealed:
    """The client's half. `sealing_keys` are the members' X25519 keys, by `Seat`.

    `input_key` is given if the start of the sealed input has gone ahead under it.
    """
    input_key = input_key or os.urandom(SECRET_BYTES)
    seed_a, seed_b = (host_seed(master, side) for side in Side)
    seed_hashes = (_seed_hash(seed_a), _seed_hash(seed_b))
    manifest = Manifest(terms, holder.public, seed_hashes, _input_hash(input_key, masked_input))
    manifest_id = manifest.id()

    def envelope(seat: Seat, contents: bytes) -> bytes:
        return seal(sealing_keys[seat], _context(manifest_id, seat), contents)

    envelopes = (
        envelope(Seat.HOST_A, seed_a + input_key),
        envelope(Seat.HOST_B, seed_b + input_key),
        envelope(Seat.DEALER_A, master),
        envelope(Seat.DEALER_B, master),
    )
    sealed_input = seal_input(input_key, masked_input)
    question = Question(manifest, holder.sign("question", manifest_id), envelopes, sealed_input)
    keys = (reply_key(manifest_id, seed_a, input_key), reply_key(manifest_id, seed_b, input_key))
    images = _image(input_key), _image(input_key, masked_input)
    of_a, of_b = (TagOpening(_image(seed), *images) for seed in (seed_a, seed_b))
    return Sealed(question, keys, input_key, (of_a, of_b))


def open_as_dealer(part: Part, *sealing_secrets: bytes) -> bytes:
    """The master seed, from which both of the manifest's host seeds derive."""
    master = _open(part, sealing_secrets, SECRET_BYTES)
    if not part.manifest.commits_to_master(master):
        raise ClientFault("the hosts' seeds do not derive from the master")
    return master


def open_as_host(part: Part, *sealing_secrets: bytes) -> HostSecrets:
    contents = _open(part, sealing_secrets, 2 * SECRET_BYTES)
    seed, input_key = contents[:SECRET_BYTES], contents[SECRET_BYTES:]
    if not part.manifest.commits_to_seed(part.seat.side, seed):
        raise ClientFault("the seed is not the manifest's")
    return HostSecrets(seed, input_key, open_input(part.manifest, input_key, part.sealed_input))


def open_input(manifest: Manifest, input_key: bytes, sealed_input: bytes) -> bytes:
    try:
        masked_input = AESGCM(input_key).decrypt(_INPUT_NONCE, sealed_input, None)
    except InvalidTag:
        raise ClientFault("the input does not open") from None
    if not manifest.commits_to_input(input_key, masked_input):
        raise ClientFault("the input is not the manifest's")
    return masked_input


def _seed_hash(seed: bytes) -> bytes:
    return commitment(_image(seed))


def _input_hash(input_key: bytes, masked_input: bytes) -> bytes:
    return commitment(_image(input_key), _image(input_key, masked_input))


def _image(*secrets: bytes) -> bytes:
    return digest("image", *secrets)


def commitment(*images: bytes) -> bytes:
    return digest("commitment to images", *images)


def _check_signature(manifest: Manifest, signature: bytes) -> None:
    if not is_signed(manifest.holder, signature, "question", manifest.id()):
        raise ClientFault("the manifest is not signed by its holder")


def _context(manifest_id: bytes, seat: Seat) -> bytes:
    """HPKE's `info`, which ties an envelope to one seat of one manifest."""
    return digest("envelope", manifest_id, bytes([seat]))


def seal(sealing_key: bytes, context: bytes, contents: bytes) -> bytes:
    return hpke.seal(sealing_key, context, contents)[0]


def _open(part: Part, sealing_secrets: Sequence[bytes], size: int) -> bytes:
    _check_signature(part.manifest, part.signature)
    return unseal(sealing_secrets, _context(part.manifest.id(), part.seat), part.envelope, size)


def unseal(sealing_secrets: Sequence[bytes], context: bytes, envelope: bytes, size: int) -> bytes:
    if len(envelope) != hpke.ENC_BYTES + size + hpke.TAG_BYTES:
        raise ClientFault("the envelope has the wrong size")
    return hpke.open_with_any(map(hpke.Recipient, sealing_secrets), context, envelope)[0]


# Masked tokens on their way from a host, through the gateway, to the client.
#
# Each is sealed alone, at a fixed size, so that the gateway can cut a stream anywhere to fill a
# poll: one byte under a one-time pad, and a tag that binds it to its index. A forgery passes with
# chance 2^-40, as in the hosts' own check, and the first failure ends the attempt.
#
# Both hosts use the same pad. So the gateway sees whether they sent the same token, and no more.

_TOKEN_TAG_BYTES = 5
SEALED_TOKEN_BYTES = 1 + _TOKEN_TAG_BYTES


class TokensDiffer(PeerFault):
    """At `index`, a tag is wrong or the hosts disagree. Either may lie, or the gateway."""

    def __init__(self, index: int) -> None:
        super().__init__("the hosts did not authenticate the same token")
        self.index = index


@dataclass(frozen=True, repr=False)
class ReplyKey:
    pad: bytes  # the same for both hosts
    tag: bytes  # this host's own


def reply_key(manifest_id: bytes, seed: bytes, input_key: bytes) -> ReplyKey:
    """One host's key. Its partner lacks the seed, and the dealers lack the input key.

    The manifest commits to both, so a judge can derive it and a client cannot lie about it.
    """
    pad = digest("reply pad", manifest_id, input_key)
    return ReplyKey(pad, tag_key(manifest_id, _image(seed), _image(input_key)))


def tag_key(manifest_id: bytes, seed_image: bytes, key_image: bytes) -> bytes:
    return digest("reply key", manifest_id, seed_image, key_image)


def seal_tokens(key: ReplyKey, first_index: int, masked: bytes) -> bytes:
    """Indices count from the start of the attempt."""
    return b"".join(_seal(key, index, token) for index, token in enumerate(masked, first_index))


def open_tokens(
    keys: tuple[ReplyKey, ReplyKey], first_index: int, from_a: bytes, from_b: bytes
) -> bytes:
    """The masked tokens that both hosts have sent, as far as the shorter stream goes."""
    masked = bytearray()
    for offset in range(min(len(from_a), len(from_b)) // SEALED_TOKEN_BYTES):
        index = first_index + offset
        span = slice(offset * SEALED_TOKEN_BYTES, (offset + 1) * SEALED_TOKEN_BYTES)
        token = from_a[span.start] ^ _pad(keys[0], index)
        expected = _seal(keys[0], index, token) + _seal(keys[1], index, token)
        if not hmac.compare_digest(expected, from_a[span] + from_b[span]):
            raise TokensDiffer(index)
        masked.append(token)
    return bytes(masked)


def is_authentic(key: ReplyKey, index: int, sealed: bytes) -> bool:
    """Whether one sealed token bears this host's tag for `index`."""
    return hmac.compare_digest(_seal(key, index, sealed[0] ^ _pad(key, index)), sealed)


def hidden_tokens(sealed: bytes | bytearray) -> bytes:
    """Without their tags. Honest hosts send the same."""
    return bytes(sealed[::SEALED_TOKEN_BYTES])


def _pad(key: ReplyKey, index: int) -> int:
    return digest("token pad", key.pad, index.to_bytes(4, "little"))[0]


def _seal(key: ReplyKey, index: int, token: int) -> bytes:
    return tagged(key.tag, index, bytes([token ^ _pad(key, index)]))


def tagged(key: bytes, index: int, hidden: bytes) -> bytes:
    tag = expand("token tag", key, index.to_bytes(4, "little"), hidden, size=_TOKEN_TAG_BYTES)
    return hidden + tag
