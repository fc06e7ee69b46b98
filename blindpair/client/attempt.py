"""A question as sealed for one committee: fresh seeds, and the reading of its output."""

from functools import partial

from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.shortlist import Choice
from blindpair.mpc.job import Side
from blindpair.protocol.dispatch import TagMismatch
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Terms,
    is_authentic,
    open_tokens,
    seal_question,
)
from blindpair.protocol.evidence import Expose, expose
from blindpair.protocol.polls import Claim, Fetch, Offer, Stream
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Ticket


class Attempt:
    """An attempt at the tokens that follow `given`, up to `stop`.

    No other attempt has had `master` or `input_key`. Raises `PeerFault` if a member has published a
    key that nothing can be sealed to. The keys are the `newest` roster's, since a machine may have
    lost those of the committee's own epoch.
    """

    ticket: Ticket  # once it has been sealed, and signed for

    def __init__(
        self,
        query: Query,
        given: str,
        stop: int,
        choice: Choice,
        offer: Offer,
        holder: Signer,
        master: bytes,
        *,
        input_key: bytes = b"",
        newest: Roster | None = None,
    ) -> None:
        roster, committee = choice.roster, choice.committee
        self._asker = asker = query.asker(given, stop, master)
        terms = Terms(query.model.digest, choice.epoch, asker.job, committee, offer.nonces)

        def keys_of(machines: tuple[bytes, ...]) -> list[bytes]:
            return [((newest or roster).machine(it) or roster[it]).sealing_key for it in machines]

        keys, judges = keys_of(committee.members), keys_of(committee.judges)
        sealed = seal_question(terms, holder, keys, master, asker.masked_input, input_key=input_key)
        self.start, self.stop, self.choice = len(given), stop, choice
        self.question, self.manifest = sealed.question, sealed.question.manifest.id()
        self._reply_keys, self._holder = sealed.reply_keys, holder
        self._tag_openings, self._token_bytes = sealed.tag_openings, query.token_bytes
        exposure = partial(expose, self.manifest, holder, master, sealed.input_key, judges)
        self._expose = exposure if query.is_canary else lambda: None
        self.is_spoilt = False  # by a wrong token, after which nothing more is read
        self.is_forged = False  # Both hosts vouched for that token.
        self.objection: TagMismatch | Expose | None = None
        self.is_saved = False  # its ticket, as a gateway has said
        self.moves = 0  # to another gateway, since it was sealed

    def fetch(self, have: int) -> Fetch:
        return Fetch(self.manifest, have - self.start)

    def claim(self, gateway: bytes) -> Claim:
        """It lets that gateway adopt the attempt, until we next move."""
        return Claim.signed(self._holder, gateway, self.question, self.ticket, self.moves)

    def read(self, stream: Stream, have: int, replay: Replay) -> str:
        """What `stream` adds to an answer of `have` tokens, up to the first token that is wrong.

        After a wrong one it reads no more, so a forger gets a single guess.
        """
        text = ""
        first = have - self.start
        if self.is_spoilt or first < stream.index:
            return text
        for index in range(first, min(stream.index + stream.count, self.stop - self.start)):
            try:
                [masked] = open_tokens(self._reply_keys, index, *_sealed_at(stream, index))
            except PeerFault:
                self.is_spoilt, self.objection = True, self._mismatch(stream, index)
                break
            token = self._unmask(index, masked)
            if not token or not replay.accepts(self.start + index, token):
                self.is_spoilt, self.is_forged, self.objection = True, True, self._expose()
                break
            text += token
        return text[: len(text) - len(text) % self._token_bytes]  # A retry begins at a whole one.

    def _unmask(self, index: int, masked: int) -> str | None:
        try:
            return self._asker.unmask(index, masked)
        except PeerFault:
            return None

    def _mismatch(self, stream: Stream, index: int) -> TagMismatch | None:
        """Our signature can open a host's view, so it goes only on a tag that is really wrong."""
        for side, sealed in zip(Side, _sealed_at(stream, index), strict=True):
            if not is_authentic(self._reply_keys[side], index, sealed):
                opening = self._tag_openings[side]
                return TagMismatch.signed(self._holder, self.manifest, side, index, sealed, opening)
        return None


def _sealed_at(stream: Stream, index: int) -> tuple[bytes, bytes]:
    start = (index - stream.index) * SEALED_TOKEN_BYTES
    from_a, from_b = (sealed[start : start + SEALED_TOKEN_BYTES] for sealed in stream.sealed)
    return from_a, from_b
