"""What a gateway and a volunteer say to each other. A request is named by its manifest's id."""

import enum
import functools
import io
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated, NamedTuple

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import PeerFault
from blindpair.base.hashing import digest
from blindpair.base.merkle import Tree, root_above
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.job import Side
from blindpair.mpc.transcript import FINGERPRINT_BYTES, Transcript, fingerprints_of
from blindpair.protocol import envelopes, tickets
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Manifest,
    Nonce,
    Part,
    SealedInput,
    Seat,
    TagOpening,
)
from blindpair.protocol.lengths import USUAL_MAX_TOKENS
from blindpair.protocol.needs import MOST, Means
from blindpair.protocol.receipts import LedgerReceipt, is_paid, nonce_for
from blindpair.protocol.tickets import SALT_BYTES, FinalCount, Given

if TYPE_CHECKING:
    from blindpair.protocol.directory import Directory

ADVERTISE_EVERY_S = 1.0
"""A volunteer advertises its capacity this often, so silence for several means it is gone or
frozen."""

LIFE_BYTES = 2  # All of a member's nonces begin with the same, until it restarts.
NONCE_LIFE_S = 60.0
"""A nonce stays good at least this long after the last advert that carried it."""

MAX_TRANSCRIPT_BYTES = 2**21
"""Of one host in one attempt. The longest answer of `small` leaves about half of this."""

MAX_PROOF_PART_BYTES = (
    40 * 2**10
)  # the most tokens that a message can have, with their fingerprints
MAX_FROM_GATEWAY_BYTES = 3 * MAX_PROOF_PART_BYTES

MAX_BUNDLED = 64
MAX_MEANS = 8

_NO_TRANSCRIPT = Transcript()
_DIGEST_BYTES = 32
_TREE = "tree of tokens"
_TREE_HEIGHT = (MAX_BUNDLED - 1).bit_length()


class AdvertisedCapacity(Message, tag="seats"):
    """How many requests this gateway may have here at once, those now running included."""

    nonce: Nonce
    hosting: Count
    dealing: Count
    round_trip_ms: Count = 0
    """To the nearest of the host's partners, of any epoch, or 0. No pair of its can be nearer."""
    is_leaving: bool = False
    """Then it takes no retry either, which an advert of nothing does not say."""
    tokens: Count | None = None
    """If given, it hosts a newcomer only while this gateway's answers here have fewer in all."""
    spare: tuple[Count, Count] = (0, 0)
    """Further seats to host, and to deal, for retries alone. Beyond them it says `FULL`."""
    token_us: tuple[Count, Count] = (0, 0)
    """A hosted token takes at most the first, plus the second for each of this gateway's."""
    memory_kb: Count = MOST
    """That this gateway's requests may hold here, in all."""
    owed_s: tuple[Count, Count] = (0, 0)
    """Of its upload, and of its download, to other gateways' requests."""
    means: Annotated[tuple[Means, ...], msgspec.Meta(max_length=MAX_MEANS)] | None = None
    """Those for the model in force come first. They are left out while they stay the same."""
    forwarding: Count | None = None
    """If given, how many dealers' streams it can carry for others. None is spare for retries."""
    room: Count | None = None
    """If given, this gateway's part of what the host's window has free, by `weight_in_window`."""

    def is_belied_by(self, token_us: tuple[int, int]) -> bool:
        """Whether a host with this promise must not wait for its next advert to say so."""
        return sum(token_us) > 1.5 * sum(self.token_us)


def weight_in_window(answer_length: int) -> int:
    """A short answer has time to spare. A long one slows a pass no more than a usual one."""
    return min(answer_length, USUAL_MAX_TOKENS)


class Draft(NamedTuple):
    """`Tokens` that are yet to be signed."""

    manifest: bytes
    first_index: int
    sealed: bytes
    transcript: Transcript | bytes

    def abridged(self) -> bytes:
        """What is signed of the transcript: its digest, then a fingerprint for each token."""
        if not isinstance(self.transcript, Transcript):
            return self.transcript
        whole = digest("transcript of tokens", encode(self.transcript))
        return whole + fingerprints_of(_round_hashes(self.transcript, self.sealed))

    def leaf(self) -> bytes:
        index = self.first_index.to_bytes(4, "little")
        return digest("tokens", self.manifest, index, self.sealed, self.abridged())


class Tokens(Message, tag="tokens"):
    """A host's next sealed tokens, and its transcript for them, whole or abridged.

    One signature serves all the requests in a bundle. Of the others, only `siblings` shows here.
    """

    manifest: Bytes32
    index: Count
    sealed: Annotated[bytes, msgspec.Meta(max_length=1024 * SEALED_TOKEN_BYTES)]
    signature: Bytes64
    transcript: Transcript | bytes = _NO_TRANSCRIPT
    siblings: Annotated[tuple[Bytes32, ...], msgspec.Meta(max_length=_TREE_HEIGHT)] = ()

    @classmethod
    def signed(
        cls,
        signer: Signer,
        manifest: bytes,
        index: int,
        sealed: bytes,
        transcript: Transcript | bytes = _NO_TRANSCRIPT,
    ) -> "Tokens":
        return cls.signed_together(signer, [Draft(manifest, index, sealed, transcript)])[0]

    @classmethod
    def signed_together(cls, signer: Signer, drafts: Sequence[Draft]) -> list["Tokens"]:
        signed = []
        for start in range(0, len(drafts), MAX_BUNDLED):
            some = drafts[start : start + MAX_BUNDLED]
            tree = Tree(_TREE, map(Draft.leaf, some))
            signature = signer.sign("tokens", tree.root)
            for at, (manifest, index, sealed, transcript) in enumerate(some):
                siblings = tree.siblings(at)
                signed.append(cls(manifest, index, sealed, signature, transcript, siblings))
        return signed

    def is_from(self, host: bytes) -> bool:
        root = root_above(_TREE, self._draft().leaf(), self.siblings)
        return _has_signed(host, self.signature, root)

    def as_proof(self) -> "Tokens":
        """Abridged and still signed. It fits in a proof, however the transcript was padded."""
        return msgspec.structs.replace(self, transcript=self._draft().abridged())

    def fingerprints(self) -> bytes:
        """Of each token's round hashes, end to end."""
        return self._draft().abridged()[_DIGEST_BYTES:]

    def _draft(self) -> Draft:
        return Draft(self.manifest, self.index, self.sealed, self.transcript)

    def check_as_proof(self, manifest: Manifest, side: Side) -> None:
        """It must be one that a judge can rule on, or its signer would risk nothing by it."""
        terms = manifest.terms
        if self.manifest != manifest.id() or not self.is_from(terms.committee.hosts[side]):
            raise PeerFault("the host did not sign these tokens for this attempt")
        if self.index >= terms.job.answer_length or len(encode(self)) > MAX_PROOF_PART_BYTES:
            raise PeerFault("no judge could take these tokens")
        if len(self.fingerprints()) != len(self.by_index()) * FINGERPRINT_BYTES:
            raise PeerFault("the host did not sign a fingerprint for each token")

    def by_index(self) -> dict[int, bytes]:
        """Each whole sealed token."""
        starts = range(0, len(self.sealed) - SEALED_TOKEN_BYTES + 1, SEALED_TOKEN_BYTES)
        sealed = (self.sealed[start : start + SEALED_TOKEN_BYTES] for start in starts)
        return dict(enumerate(sealed, self.index))

    def claims(self) -> dict[int, tuple[bytes, bytes]]:
        """For each token, what the two hosts must agree on: its hidden byte and its fingerprint."""
        prints = io.BytesIO(self.fingerprints())
        return {
            index: (envelopes.hidden_tokens(sealed), prints.read(FINGERPRINT_BYTES))
            for index, sealed in self.by_index().items()
        }

    def whole_transcript(self) -> Transcript:
        if not isinstance(self.transcript, Transcript):
            raise PeerFault("the tokens' transcript has been left out")
        return self.transcript

    def round_hashes(self) -> list[bytes]:
        return _round_hashes(self.whole_transcript(), self.sealed)


@functools.lru_cache(maxsize=1)  # The rest of a bundle follows, with the same root.
def _has_signed(host: bytes, signature: bytes, root: bytes) -> bool:
    return is_signed(host, signature, "tokens", root)


def _round_hashes(transcript: Transcript, sealed: bytes) -> list[bytes]:
    """One entry for each token: an empty one, where the host signed none."""
    count = len(sealed) // SEALED_TOKEN_BYTES
    return [*transcript.round_hashes, *[b""] * count][:count]


class TagMismatch(Message, tag="mismatch"):
    """The client's signed claim that this sealed token, as it came from that host, has a bad tag.

    It names the bytes, so a gateway that spoils a token on the way cannot open an honest view.
    """

    manifest: Bytes32
    side: Side
    index: Count
    sealed: Annotated[bytes, msgspec.Meta(max_length=SEALED_TOKEN_BYTES)]
    signature: Bytes64
    opening: TagOpening | None = None  # without which only a judge can tell

    @classmethod
    def signed(
        cls,
        holder: Signer,
        manifest: bytes,
        side: Side,
        index: int,
        sealed: bytes,
        opening: TagOpening | None = None,
    ) -> "TagMismatch":
        signature = holder.sign("mismatch", encode((manifest, side, index, sealed)))
        return cls(manifest, side, index, sealed, signature, opening)

    def is_from(self, holder: bytes) -> bool:
        claim = encode((self.manifest, self.side, self.index, self.sealed))
        return is_signed(holder, self.signature, "mismatch", claim)


class BadTag(Message, tag="bad tag"):
    """Proof against one host: the client's mismatch, and the message in which it signed that
    token."""

    mismatch: TagMismatch
    tokens: Tokens

    def check(self, manifest: Manifest) -> None:
        mismatch = self.mismatch
        if mismatch.manifest != manifest.id() or not mismatch.is_from(manifest.holder):
            raise PeerFault("the client did not sign this mismatch")
        self.tokens.check_as_proof(manifest, mismatch.side)
        if self.tokens.by_index().get(mismatch.index) != mismatch.sealed:
            raise PeerFault("the host did not sign the token that is in dispute")


class TokenConflict(Message, tag="token conflict"):
    """Proof that a host lied: the two signed different bytes, or round hashes, for one token."""

    tokens: tuple[Tokens, Tokens]  # by side

    def check(self, manifest: Manifest) -> None:
        for side in Side:
            self.tokens[side].check_as_proof(manifest, side)
        of_a, of_b = (tokens.claims() for tokens in self.tokens)
        if all(of_a[index] == of_b[index] for index in of_a.keys() & of_b.keys()):
            raise PeerFault("the hosts' tokens do not conflict")


class Outcome(enum.IntEnum):
    """How a request ended for one member. It is that member's claim, and proves nothing."""

    FINISHED = 0
    """A host has sent every token, or a dealer the whole preprocessing."""
    FULL = 1
    """No seat is free, or the volunteer is leaving."""
    DECLINED = 2
    """Another model, an unknown epoch, or a committee that the roster does not allow."""
    BAD_ENVELOPE = 3
    """The client's envelope contradicts its manifest."""
    SILENT = 4
    """The suspect never came, went away, or fell silent."""
    MISBEHAVED = 5
    """The suspect broke the protocol, or failed a check without signing for it."""
    DISPUTED = 6
    """A check failed, and the evidence goes to the judges."""
    ABANDONED = 7
    """Another member gave the request up."""
    BROKEN = 8
    """The volunteer's own bug."""
    CHUNKS_DIFFER = 9
    """The dealers signed different preprocessing. That convicts one of them."""
    STALE = 10
    """A nonce that is no longer honoured, or a repeat. A client can bring either about."""
    UNPAID = 11
    """The ledger's receipt was unsound or used, or came too late. No member is to blame."""
    ADOPTED = 12
    """It goes on, for the gateway to which its asker has moved."""


class Ended(Message, tag="ended"):
    """A member's last message on a request. There is none after a `Cancel`."""

    manifest: Bytes32
    outcome: Outcome
    suspect: Seat | None = None


class Tell(Message, tag="tell"):
    """A host's notice for the log, encoded. It has told the registries too."""

    notice: Annotated[bytes, msgspec.Meta(max_length=2**12)]


class Counted(Message, tag="counted"):
    """For the ledger, by way of any gateway."""

    token: Bytes32  # as in the `Voucher`
    count: FinalCount


class Filed(Message, tag="filed"):
    """The ledger has the member's count for that entry, or has no use for it."""

    entry: tickets.Nonce


class Voucher(Message):
    """Where an attempt's pay is kept. A gateway that lies about it can only leave that too high."""

    token: Bytes32  # its id. Its key's number would tell an issuer roughly when it was drawn.
    salt: Annotated[bytes, msgspec.Meta(max_length=SALT_BYTES)]  # of the entry's nonce
    length: Given  # the ticket's


class Run(Message, tag="run"):
    """Sent with the whole batch. Without a receipt, `Paid` or `Cancel` must follow."""

    part: Part
    voucher: Voucher
    receipt: LedgerReceipt | None = None


class Forgone(Message, tag="forgone"):
    """In place of `Run`: the ticket may be saved, but its attempt will never start."""

    manifest: Manifest
    voucher: Voucher


class Paid(Message, tag="paid"):
    """Until this comes, a member says nothing about the request."""

    manifest: Bytes32
    receipt: LedgerReceipt


class Cancel(Message, tag="cancel"):
    manifest: Bytes32


class Payment(Message):
    """Proof that an attempt's ticket is saved."""

    gateway: Bytes32  # that wrote it
    salt: Annotated[bytes, msgspec.Meta(max_length=SALT_BYTES)]
    receipt: LedgerReceipt

    def is_for(self, manifest: Manifest, directory: "Directory") -> bool:
        """Around an amendment, the former seats count too."""
        receipt, terms, rosters = self.receipt, manifest.terms, directory.rosters.values()
        is_its_own = receipt.nonce == nonce_for(self.gateway, manifest.id(), self.salt)
        config = directory.config_of_model(terms.model)
        paid_bytes = receipt.length * (config.rules.token_bytes if config else 1)
        if not (is_its_own and paid_bytes >= terms.job.answer_length and rosters):
            return False
        # The roster tells a receipt's age, since our own clock need agree with nobody's.
        now_s = max(directory.newest.listing.starts_at_s, receipt.saved_at_s)
        configs = dict.fromkeys(each.config for each in reversed(rosters))
        return any(is_paid(it, receipt, terms.committee.members, now_s) for it in configs)


class Adopt(Message, tag="adopt"):
    """The asker's word that it has come to this gateway, after `turn` moves since it sealed."""

    manifest: Bytes32
    holder: Bytes32
    turn: Count
    signature: Bytes64
    name: Count  # the gateway's own, which the answer repeats

    @staticmethod
    def sign(holder: Signer, gateway: bytes, manifest: bytes, turn: int) -> bytes:
        return holder.sign("adoption", gateway, manifest, encode(turn))

    def is_for(self, gateway: bytes) -> bool:
        words = gateway, self.manifest, encode(self.turn)
        return is_signed(self.holder, self.signature, "adoption", *words)


class Adopted(Message, tag="adopted"):
    """A member's answer to `Adopt`. After a yes, a host's output starts again from 0."""

    manifest: Bytes32
    name: Count
    sealed_input: SealedInput | None  # None for no. A canary's judges need it; a dealer has none.
    payment: Payment | None = None  # from a host


class Dispute(Message, tag="dispute"):
    """To all four members. A gateway only passes proof on, and each checks it for itself."""

    manifest: Bytes32
    proof: BadTag | TokenConflict


FromVolunteer = AdvertisedCapacity | Tokens | Ended | Tell | Counted | Adopted
FromGateway = Run | Forgone | Paid | Cancel | Adopt | Dispute | Filed


class Bundle(Message, tag="bundle"):
    """Several of a volunteer's messages in one frame, which costs a gateway far more than each."""

    messages: Annotated[tuple[FromVolunteer, ...], msgspec.Meta(max_length=MAX_BUNDLED)]


_decode_frame: Decoder[FromVolunteer | Bundle] = Decoder(FromVolunteer | Bundle)
decode_from_gateway: Decoder[FromGateway] = Decoder(FromGateway)


def decode_from_volunteer(frame: bytes) -> tuple[FromVolunteer, ...]:
    message = _decode_frame(frame)
    return message.messages if isinstance(message, Bundle) else (message,)
