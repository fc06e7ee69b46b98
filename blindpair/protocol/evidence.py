"""What is brought before a judge, and who may bring it.

A link to a judge opens with a message that holds no secret. The exhibits follow only when the
judge says `Proceed`. A member offers them only to the panel of their view (`assignment.py`).

Each judge takes them from the members themselves, and keeps none. One that convicts names a
colleague, to whom the members show them again. The two judges then exchange signatures.
"""

from typing import Annotated

import msgspec

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.mpc.check import SignedStatement
from blindpair.mpc.dealer import SignedDigest
from blindpair.mpc.job import MAX_POSITIONS, Side
from blindpair.protocol import envelopes
from blindpair.protocol.assignment import View
from blindpair.protocol.dispatch import MAX_TRANSCRIPT_BYTES, Tokens
from blindpair.protocol.envelopes import SECRET_BYTES, Envelope, Manifest, SealedInput
from blindpair.protocol.notices import Attestation, Conviction, Spared, Verdict

MAX_OPENING_BYTES = 2**17  # a `Referral` with the most tokens, and the most machines spared
EVIDENCE_S = 60.0
"""The longest that a case waits for its turn."""

HEARING_S = 600.0
"""For the exhibits to come, and again for a colleague to second a conviction.

The members have sent as much before, within one request's deadline. Now they may be sending it to
three judges at once.
"""

PATIENCE_S = 8.0
"""If a judge has brought about no verdict in this long, the next of its panel is asked as well."""

INSIST_S = 25.0
"""A submission that a sitting judge turns away is brought again for this long."""

KEPT_S = 180.0
"""And for this long while no judge can be reached, with `HEARING_S` more if it needs a replay."""

KEEPALIVE = b"\0"
KEEPALIVE_EVERY_S = 1.0
ABSENT_S = 4.0
"""A judge that takes this long to answer a call, or to say `KEEPALIVE` again, is passed over."""

CLOSED = b""
"""A judge's last frame, if there is no use in coming back to it."""


class HostCharge(Message, tag="host"):
    """From a host: what its partner signed does not follow from its partner's view."""

    manifest: Manifest
    signed: SignedStatement
    tokens: Tokens | None = None  # what the partner sent the gateway, if that is in dispute

    @property
    def view(self) -> View:
        return View(self.signed.statement.side)

    def check(self) -> None:
        statement = self.signed.statement
        accused = self.manifest.terms.committee.hosts[statement.side]
        if statement.manifest != self.manifest.id() or not self.signed.is_from(accused):
            raise PeerFault("the accused did not sign this statement for this request")
        if self.tokens:
            self.tokens.check_as_proof(self.manifest, statement.side)

    def accusers(self) -> tuple[bytes, ...]:
        return (self.manifest.terms.committee.hosts[self.signed.statement.side.other],)


class TagCharge(Message, tag="tag"):
    """From a host: the client says that its partner signed a wrong tag.

    Any client can say so. It is settled without a replay, so that a false alarm costs very little.
    """

    manifest: Manifest
    side: Side
    tokens: Tokens

    @property
    def view(self) -> View:
        return View(self.side)

    def check(self) -> None:
        self.tokens.check_as_proof(self.manifest, self.side)

    def accusers(self) -> tuple[bytes, ...]:
        return (self.manifest.terms.committee.hosts[self.side.other],)


class DealerCharge(Message, tag="preprocessing"):
    """From a dealer: the two dealers signed different digests for one chunk."""

    manifest: Manifest
    signed_digests: tuple[SignedDigest, SignedDigest]  # by side

    @property
    def view(self) -> View:
        return View.DEALERS

    def check(self) -> None:
        (of_a, of_b), dealers = self.signed_digests, self.manifest.terms.committee.dealers
        is_this_attempt = of_a.manifest == of_b.manifest == self.manifest.id()
        if not is_this_attempt or of_a.index != of_b.index or of_a.digest == of_b.digest:
            raise PeerFault("the digests do not contradict each other")
        if not (of_a.is_from(dealers[Side.A]) and of_b.is_from(dealers[Side.B])):
            raise PeerFault("the dealers did not sign these digests")

    def accusers(self) -> tuple[bytes, ...]:
        return self.manifest.terms.committee.dealers


Charge = HostCharge | TagCharge | DealerCharge


class Referral(Message, tag="referral"):
    """From a judge who has convicted, to a colleague. `CLOSED` means that it has not, as yet."""

    charge: Charge
    spared: Spared = ()  # with those on the other rosters that this judge keeps


class Witness(Message, tag="witness"):
    """From a dealer: it can supply the seed and the preprocessing of the host that it does not
    feed.
    """

    manifest: Bytes32
    side: Side
    is_of_tag: bool = False  # then it gives the seed alone

    @property
    def view(self) -> View:
        return View(self.side)


class Proceed(Message):
    """Send your exhibits. `chunks` is how much of the preprocessing the replay needs."""

    chunks: Count


class ShowTo(Message):
    """I have convicted. Bring the case before this colleague too."""

    judge: Bytes32


class ViewedInput(Message):
    """An accusing host's exhibit. For a replay, `Evidence.received` follows in bare frames."""

    input_key: Bytes32
    masked_input: bytes


class Seed(Message):
    """A dealer's exhibit: the master, or one host's seed with the preprocessing after it in bare
    frames.
    """

    seed: Bytes32


decode_proceed: Decoder[Proceed] = Decoder(Proceed)
decode_show_to: Decoder[ShowTo] = Decoder(ShowTo)
decode_viewed_input: Decoder[ViewedInput] = Decoder(ViewedInput)
decode_seed: Decoder[Seed] = Decoder(Seed)
decode_seconding: Decoder[tuple[Conviction, Attestation]] = Decoder(tuple[Conviction, Attestation])
decode_attestation: Decoder[Attestation] = Decoder(Attestation)
# As it is kept on disk. A canary's verdict has no charge.
# The charge stays encoded: a verdict must still be read once a release has changed that format.
decode_judgement: Decoder[tuple[Verdict, msgspec.Raw]] = Decoder(tuple[Verdict, msgspec.Raw])
decode_charge: Decoder[Charge] = Decoder(Charge)


def charge_digest(charge: Charge | msgspec.Raw) -> bytes:
    return digest("charge", encode(charge))


# Canaries: an asker that knows its answer, and got another, opens its own question to the judges.
#
# The secrets come from the asker alone, under the signature of its token's one-time key. No
# committee member is asked for anything, so there is no message by which to make one reveal a
# question.

MAX_DEPOSITIONS_BYTES = 3 * MAX_TRANSCRIPT_BYTES  # two transcripts, with tokens and signatures

Deposition = Annotated[tuple[Tokens, ...], msgspec.Meta(max_length=MAX_POSITIONS)]
"""All that one host has released in an attempt, from the first token on."""


class Expose(Message, tag="expose"):
    """A step of a poll. There is an envelope for each of the committee's judges."""

    manifest: Bytes32
    consent: Bytes64
    envelopes: Annotated[tuple[Envelope, ...], msgspec.Meta(max_length=3)]


class Canary(Message, tag="canary"):
    """From the gateway to one judge. After `Proceed` come the depositions of hosts A and B."""

    manifest: Manifest
    consent: Bytes64
    envelope: Envelope
    sealed_input: SealedInput


class Secrets(Message):
    master: Bytes32
    input_key: Bytes32
    masked_input: bytes


Finding = tuple[Conviction, Attestation]

decode_depositions: Decoder[tuple[Deposition, Deposition]] = Decoder(tuple[Deposition, Deposition])
decode_findings: Decoder[tuple[Finding, ...]] = Decoder(
    Annotated[tuple[Finding, ...], msgspec.Meta(max_length=4)]
)


def expose(
    manifest: bytes, holder: Signer, master: bytes, input_key: bytes, sealing_keys: list[bytes]
) -> Expose:
    """`sealing_keys` are the judges'."""
    sealed = (envelopes.seal(key, _context(manifest), master + input_key) for key in sealing_keys)
    return Expose(manifest, holder.sign("canary", manifest), tuple(sealed))


def check_consent(manifest: Manifest, consent: bytes) -> None:
    if not is_signed(manifest.holder, consent, "canary", manifest.id()):
        raise ClientFault("the asker did not give this question up")


def open_canary(canary: Canary, *sealing_secrets: bytes) -> Secrets:
    """The secrets are checked against the manifest, so they are those that the committee had."""
    manifest = canary.manifest
    check_consent(manifest, canary.consent)
    contents = unseal_canary(manifest.id(), canary.envelope, *sealing_secrets)
    master, input_key = contents[:SECRET_BYTES], contents[SECRET_BYTES:]
    if not manifest.commits_to_master(master):
        raise ClientFault("the master seed is not the manifest's")
    return Secrets(
        master, input_key, envelopes.open_input(manifest, input_key, canary.sealed_input)
    )


def unseal_canary(manifest: bytes, envelope: bytes, *sealing_secrets: bytes) -> bytes:
    return envelopes.unseal(sealing_secrets, _context(manifest), envelope, 2 * SECRET_BYTES)


def _context(manifest: bytes) -> bytes:
    return digest("canary", manifest)


Opening = Charge | Referral | Witness | Canary | Verdict
decode_opening: Decoder[Opening] = Decoder(Opening)
