"""A question as sealed for one committee: fresh seeds, and the keys to its output."""

from dataclasses import dataclass, field, replace
from functools import partial

from blindpair.base.codec import Bytes32, Count, Message
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.client.shortlist import Choice
from blindpair.model import reference, tokenizer
from blindpair.model.model import Model
from blindpair.mpc.asker import Asker
from blindpair.mpc.job import Side
from blindpair.protocol import lengths
from blindpair.protocol.config import ModelCard
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    ReplyKey,
    Terms,
    is_authentic,
    open_tokens,
    seal_question,
)
from blindpair.protocol.evidence import Expose, expose
from blindpair.protocol.polls import Fetch, Offer, Stream


@dataclass(frozen=True, repr=False)
class Query:
    """Making one raises `BadInput` if the model could not answer it.

    With `expected` tokens it is a canary: a committee that gives others is exposed, and so is
    the question, to the judges. No person's question has one.
    """

    model: Model | ModelCard = field(compare=False)
    prompt: str
    seed: int
    max_tokens: int
    expected: str = ""
    temperature: float = 1

    def __post_init__(self) -> None:
        tokenizer.encode(self.prompt, self.max_tokens)
        reference.check_temperature(self.temperature, self.model.has_temperature)

    def may_follow(self, earlier: "Query") -> bool:
        """Whether the credit token of an unfinished answer to `earlier` pays for this one.

        Under another model the answer starts afresh, and the temperature may have had to change.
        """
        if self.model.digest == earlier.model.digest:
            return self == earlier
        return self.prompt == earlier.prompt and earlier == replace(
            self, model=earlier.model, temperature=earlier.temperature
        )

    @property
    def chosen_temperature(self) -> float | None:
        """None if the model leaves no choice of one."""
        return float(self.temperature) if self.model.has_temperature else None

    @property
    def length(self) -> int:
        """What the network is asked for. Only the client knows how much of it is padding."""
        return lengths.round_up(self.max_tokens)

    def asker(self, given: str, master: bytes) -> Asker:
        alphabet, most = self.model.alphabet, self.max_tokens
        spare = self.length - most
        return Asker(alphabet, self.prompt, self.seed, most, given, master, spare, self.temperature)


class Keys(Message):
    """All that it takes, beside the query and the answer so far, to read an attempt's output."""

    manifest: Bytes32
    start: Count  # in the answer
    master: Bytes32
    replies: tuple[ReplyKey, ReplyKey]


class Reader:
    """It outlasts the attempt's gateway, since the token's record may keep some of the output."""

    def __init__(self, keys: Keys, asker: Asker, holder: Signer) -> None:
        self.keys, self.manifest, self._start = keys, keys.manifest, keys.start
        self._asker, self._holder = asker, holder
        self.is_spoilt = False
        self.objection: TagMismatch | Expose | None = None

    def fetch(self, have: int) -> Fetch:
        return Fetch(self.manifest, have - self._start)

    def read(self, stream: Stream, have: int) -> str:
        """What `stream` adds to an answer of `have` tokens, up to the first token that is wrong.

        After a wrong one it reads no more, so a forger gets a single guess.
        """
        text = ""
        first = have - self._start
        end = stream.index + min(map(len, stream.sealed)) // SEALED_TOKEN_BYTES
        if self.is_spoilt or first < stream.index:
            return text
        for index in range(first, min(end, self._asker.job.answer_length)):
            try:
                token = self._open(stream, index)
            except PeerFault:
                self.is_spoilt, self.objection = True, self._mismatch(stream, index)
                break
            if exposure := self._exposure(index, token):
                self.is_spoilt, self.objection = True, exposure
                break
            text += token
        return text

    def _exposure(self, _index: int, _token: str) -> Expose | None:
        return None

    def _open(self, stream: Stream, index: int) -> str:
        [masked] = open_tokens(self.keys.replies, index, *_sealed_at(stream, index))
        return self._asker.unmask(index, masked)

    def _mismatch(self, stream: Stream, index: int) -> TagMismatch | None:
        """Our signature can open a host's view, so it goes only on a tag that is really wrong."""
        for side, sealed in zip(Side, _sealed_at(stream, index), strict=True):
            if not is_authentic(self.keys.replies[side], index, sealed):
                return TagMismatch.signed(self._holder, self.manifest, side, index, sealed)
        return None


class Attempt(Reader):
    """An attempt at the tokens that follow `given`. `master` is fresh from the operating system."""

    def __init__(
        self,
        query: Query,
        given: str,
        choice: Choice,
        offer: Offer,
        holder: Signer,
        master: bytes,
    ) -> None:
        roster, committee = choice.roster, choice.committee
        asker = query.asker(given, master)
        terms = Terms(query.model.digest, roster.epoch, asker.job, committee, offer.nonces)
        sealing_keys = [roster[member].sealing_key for member in committee.members]
        sealed = seal_question(terms, holder, sealing_keys, master, asker.masked_input)
        keys = Keys(sealed.question.manifest.id(), len(given), master, sealed.reply_keys)
        super().__init__(keys, asker, holder)
        self.choice, self.offer, self.question = choice, offer, sealed.question
        self._expected = query.expected[len(given) :]
        judges = [roster[judge].sealing_key for judge in committee.judges]
        self._expose = partial(expose, self.manifest, holder, master, sealed.input_key, judges)

    def _exposure(self, index: int, token: str) -> Expose | None:
        is_wrong = index < len(self._expected) and token != self._expected[index]
        return self._expose() if is_wrong else None


def _sealed_at(stream: Stream, index: int) -> tuple[bytes, bytes]:
    start = (index - stream.index) * SEALED_TOKEN_BYTES
    from_a, from_b = (sealed[start : start + SEALED_TOKEN_BYTES] for sealed in stream.sealed)
    return from_a, from_b
