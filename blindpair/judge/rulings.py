"""Who lied, if anyone. Only a signed deviation convicts.

Each exhibit is held to the manifest, and the accused's signature covers the manifest. So nothing
that a client, a partner or a dealer makes up can convict an honest machine.
"""

from collections.abc import Iterable
from itertools import tee

from blindpair.base.errors import PeerFault
from blindpair.model import reference
from blindpair.model.forms import AnyModel
from blindpair.mpc import seeds
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.dealer import SignedDigest, dealt_wrongly, due_digests
from blindpair.mpc.job import Side
from blindpair.mpc.replay import Due, Replay, SignedOutput, rerun
from blindpair.mpc.transcript import first_astray
from blindpair.protocol import envelopes
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Manifest, reply_key, seal_tokens
from blindpair.protocol.evidence import (
    DealerCharge,
    Deposition,
    HostCharge,
    Secrets,
    TagCharge,
    ViewedInput,
)


def view_of(charge: HostCharge | TagCharge, viewed: ViewedInput, seed: bytes) -> Assignment:
    """What the accused began with. Raises `PeerFault` if that is not what the exhibits hold."""
    manifest, terms = charge.manifest, charge.manifest.terms
    if not manifest.commits_to_seed(Side(charge.view), seed):
        raise PeerFault("the seed is not the manifest's")
    if not manifest.commits_to_input(viewed.input_key, viewed.masked_input):
        raise PeerFault("the input is not the manifest's")
    dealers = terms.committee.dealers
    return Assignment(
        manifest.id(), terms.job, seed, viewed.masked_input, viewed.input_key, dealers
    )


def has_wrong_tag(charge: HostCharge | TagCharge, view: Assignment) -> bool:
    """Whether the accused signed a tag that its own key does not give."""
    key = reply_key(view.manifest, view.seed, view.blinder)
    sealed = charge.tokens.by_index() if charge.tokens else {}
    return not all(envelopes.is_authentic(key, *each) for each in sealed.items())


def begin_replay(model: AnyModel, charge: HostCharge, view: Assignment) -> Replay:
    """For a charge with no wrong tag."""
    released = {}
    if tokens := charge.tokens:
        key = reply_key(view.manifest, view.seed, view.blinder)
        masked = envelopes.open_tokens((key, key), tokens.index, tokens.sealed, tokens.sealed)
        for (index, (_, fingerprint)), token in zip(tokens.claims().items(), masked, strict=True):
            released[index] = SignedOutput(token, fingerprint)
    accused = charge.manifest.terms.committee.hosts[charge.view]
    return Replay(model, view, charge.signed, accused, released)


def rule_on_dealers(model: AnyModel, charge: DealerCharge, master: bytes) -> bytes | None:
    """A dealer who signed a chunk that is not the preprocessing."""
    if not charge.manifest.commits_to_master(master):
        raise PeerFault("the master seed is not the manifest's")
    terms = charge.manifest.terms
    for signed_digest, dealer in zip(charge.signed_digests, terms.committee.dealers, strict=True):
        if dealt_wrongly(model, terms.job, master, signed_digest, dealer):
            return dealer
    return None


def rule_on_canary(
    model: AnyModel,
    manifest: Manifest,
    secrets: Secrets,
    depositions: tuple[Deposition, Deposition],
) -> list[bytes]:
    """The keys of those who spoilt a canary, each judged on nothing but what it signed itself.

    A host is guilty if, by its own transcript, it was the first to send something that an honest
    run would not have. After its partner or the preprocessing went astray, nothing that it did can
    be held against it. Raises `PeerFault` unless the depositions are the hosts' own.
    """
    terms, name = manifest.terms, manifest.id()
    testimonies = [_Testimony(manifest, secrets, side, depositions[side]) for side in Side]
    # The plain model is far cheaper than a rerun, so that a false alarm costs little.
    prompt, draws = seeds.unmask_input(secrets.masked_input, secrets.master, terms.job)
    deposed = max(testimony.count for testimony in testimonies)
    answer = reference.continuation(model, prompt, draws[:deposed])
    masked = seeds.mask_output(model.alphabet, answer, secrets.master, terms.job)
    if all(testimony.agrees_with(masked) for testimony in testimonies):
        return []
    digests = list(due_digests(model, terms.job, secrets.master, name))
    run = rerun(model, terms.job, name, secrets.master, secrets.masked_input, secrets.input_key)
    culprits = []
    for testimony, due in zip(testimonies, tee(run), strict=True):
        wrong_chunk = testimony.first_wrong_chunk(digests)
        if wrong_chunk is not None:
            culprits.append(testimony.dealer)
        if testimony.strays_from(due, len(digests) if wrong_chunk is None else wrong_chunk):
            culprits.append(testimony.host)
    return culprits


class _Testimony:
    """One host's deposition, verified."""

    def __init__(
        self, manifest: Manifest, secrets: Secrets, side: Side, deposition: Deposition
    ) -> None:
        committee, self._side, self._name = manifest.terms.committee, side, manifest.id()
        self.host, self.dealer = committee.hosts[side], committee.dealers[side]
        self._key = reply_key(self._name, seeds.host_seed(secrets.master, side), secrets.input_key)
        self._sealed = b""
        self._round_hashes: list[bytes] = []
        self._signed_digests: list[SignedDigest] = []
        for tokens in deposition:
            is_next = tokens.index * SEALED_TOKEN_BYTES == len(self._sealed)
            if not (is_next and tokens.manifest == self._name and tokens.is_from(self.host)):
                raise PeerFault("this is not what the host released, in order")
            self._sealed += tokens.sealed
            self._round_hashes += tokens.round_hashes()
            self._signed_digests += tokens.whole_transcript().signed_digests

    @property
    def count(self) -> int:
        return -(-len(self._sealed) // SEALED_TOKEN_BYTES)

    def agrees_with(self, masked_answer: bytes) -> bool:
        return seal_tokens(self._key, 0, masked_answer).startswith(self._sealed)

    def first_wrong_chunk(self, digests: list[bytes]) -> int | None:
        """Among those that the dealer signed. One that the host made up excuses nothing."""
        for each in sorted(self._signed_digests, key=lambda each: each.index):
            is_wrong = each.index >= len(digests) or each.digest != digests[each.index]
            if is_wrong and each.manifest == self._name and each.is_from(self.dealer):
                return each.index
        return None

    def strays_from(self, run: Iterable[Due], sound_chunks: int) -> bool:
        for index, (round_hashes, due) in enumerate(zip(self._round_hashes, run, strict=False)):
            if due.chunk >= sound_chunks:
                break
            if astray := first_astray(due.round_hashes, round_hashes):
                return self._side in astray
            sealed = seal_tokens(self._key, index, bytes([due.masked]))
            if not self._sealed.startswith(sealed, index * SEALED_TOKEN_BYTES):
                return True
        return False
