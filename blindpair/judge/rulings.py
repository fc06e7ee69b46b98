"""Who lied, if anyone. Only a signed deviation convicts.

Each exhibit is held to the manifest, and the accused's signature covers the manifest. So nothing
that a client, a partner or a dealer makes up can convict an honest machine.
"""

from collections.abc import Iterable

from blindpair.base.errors import PeerFault
from blindpair.model.model import Model
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.dealer import dealt_wrongly
from blindpair.mpc.replay import Evidence, SignedOutput, deviated
from blindpair.mpc.transcript import Transcript
from blindpair.protocol.dispatch import Tokens
from blindpair.protocol.envelopes import ReplyKey, TokensDiffer, open_tokens, reply_key
from blindpair.protocol.evidence import DealerCharge, HostCharge, ViewedMessages


def rule_on_host(
    model: Model,
    charge: HostCharge,
    transcript: ViewedMessages,
    seed: bytes,
    preprocessing: Iterable[bytes],
) -> bytes | None:
    """The accused's key if it is guilty. Raises `PeerFault` if this is not the view it had."""
    manifest, side = charge.manifest, charge.signed.statement.side
    if not manifest.commits_to_seed(side, seed):
        raise PeerFault("the seed is not the manifest's")
    if not manifest.commits_to_input(transcript.input_key, transcript.masked_input):
        raise PeerFault("the input is not the manifest's")
    terms, accused = manifest.terms, manifest.terms.committee.hosts[side]
    view = Assignment(
        manifest.id(),
        terms.job,
        seed,
        transcript.masked_input,
        transcript.input_key,
        terms.committee.dealers,
    )
    try:
        released = _released(charge.tokens, reply_key(view.manifest, seed, transcript.input_key))
    except TokensDiffer:
        return accused  # it signed a tag that its own key does not give
    evidence = Evidence(charge.signed, transcript.received)
    return accused if deviated(model, view, preprocessing, evidence, accused, released) else None


def rule_on_dealers(model: Model, charge: DealerCharge, master: bytes) -> bytes | None:
    """A dealer who signed a chunk that is not the preprocessing."""
    if not charge.manifest.commits_to_master(master):
        raise PeerFault("the master seed is not the manifest's")
    terms = charge.manifest.terms
    for signed_digest, dealer in zip(charge.signed_digests, terms.committee.dealers, strict=True):
        if dealt_wrongly(model, terms.job, master, signed_digest, dealer):
            return dealer
    return None


def _released(tokens: Tokens | None, key: ReplyKey) -> dict[int, SignedOutput]:
    if tokens is None:
        return {}
    masked = open_tokens((key, key), tokens.index, tokens.sealed, tokens.sealed)
    round_hashes = (
        tokens.round_hashes() if isinstance(tokens.transcript, Transcript) else [None] * len(masked)
    )
    return dict(enumerate(map(SignedOutput, masked, round_hashes), tokens.index))
