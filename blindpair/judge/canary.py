"""Who spoilt a canary. Each member is judged on nothing but what it signed itself.

A host is guilty if, by its own transcript, it was the first to send something that an honest run
would not have. After its partner or the preprocessing went astray, nothing that it did can be held
against it.
"""

from collections.abc import Iterable
from itertools import tee

from blindpair.base.errors import PeerFault
from blindpair.model import reference
from blindpair.model.model import Model
from blindpair.mpc import seeds
from blindpair.mpc.dealer import due_digests
from blindpair.mpc.job import Side
from blindpair.mpc.rerun import Due, rerun
from blindpair.mpc.transcript import first_astray
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Manifest, reply_key, seal_tokens
from blindpair.protocol.evidence import Deposition, Secrets


def rule_on_canary(
    model: Model, manifest: Manifest, secrets: Secrets, depositions: tuple[Deposition, Deposition]
) -> list[bytes]:
    """The culprits' keys. Raises `PeerFault` unless the depositions are the hosts' own."""
    terms, name = manifest.terms, manifest.id()
    words = [_Word(manifest, secrets, side, depositions[side]) for side in Side]
    # The plain model is far cheaper than a rerun, so that a false alarm costs little.
    answer = _masked_answer(model, manifest, secrets)
    if all(word.agrees_with(answer) for word in words):
        return []
    digests = list(due_digests(model, terms.job, secrets.master, name))
    runs = tee(
        rerun(model, terms.job, name, secrets.master, secrets.masked_input, secrets.input_key)
    )
    culprits = []
    for word, run in zip(words, runs, strict=True):
        wrong_chunk = word.first_wrong_chunk(digests)
        culprits += [word.dealer] if wrong_chunk is not None else []
        sound_chunks = len(digests) if wrong_chunk is None else wrong_chunk
        culprits += [word.host] if word.strays_from(run, sound_chunks) else []
    return culprits


class _Word:
    """One host's deposition, verified."""

    def __init__(
        self, manifest: Manifest, secrets: Secrets, side: Side, deposition: Deposition
    ) -> None:
        committee, self._side, self._name = manifest.terms.committee, side, manifest.id()
        self.host, self.dealer = committee.hosts[side], committee.dealers[side]
        self._key = reply_key(self._name, seeds.host_seed(secrets.master, side), secrets.input_key)
        self._sealed = b""
        for tokens in deposition:
            is_next = tokens.index * SEALED_TOKEN_BYTES == len(self._sealed)
            if not (is_next and tokens.manifest == self._name and tokens.is_from(self.host)):
                raise PeerFault("this is not what the host released, in order")
            self._sealed += tokens.sealed
        self._round_hashes = [
            round_hashes for tokens in deposition for round_hashes in tokens.round_hashes()
        ]
        self._signed_digests = [
            each for tokens in deposition for each in tokens.whole_transcript().signed_digests
        ]

    def agrees_with(self, masked_answer: bytes) -> bool:
        return seal_tokens(self._key, 0, masked_answer).startswith(self._sealed)

    def first_wrong_chunk(self, digests: list[bytes]) -> int | None:
        """Among those that the dealer signed. A signed digest that the host made up excuses
        nothing.
        """
        wrong = (
            each for each in self._signed_digests if digests[each.index :][:1] != [each.digest]
        )
        signed = (v.index for v in wrong if v.manifest == self._name and v.is_from(self.dealer))
        return min(signed, default=None)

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


def _masked_answer(model: Model, manifest: Manifest, secrets: Secrets) -> bytes:
    job = manifest.terms.job
    tokens, draws = seeds.unmask_input(secrets.masked_input, secrets.master, job)
    answer = reference.continuation(model, tokens, draws)
    return seeds.mask_output(model.alphabet, answer, secrets.master, job)
