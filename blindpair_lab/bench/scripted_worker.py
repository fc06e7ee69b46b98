"""In place of a gateway's worker: it tells the core what its clients and volunteers would have.

Tokens, tickets and questions are real. No poll is sealed and no output is signed, since only a
worker would look at that. Clients poll once a second, and repeat what was not answered in time.
"""

import asyncio
import gc
import os
import random
import socket
import time
from collections import Counter, deque
from collections.abc import Generator
from dataclasses import dataclass, field
from functools import partial

import uvloop
from msgspec.structs import replace

from blindpair.base.codec import Decoder
from blindpair.gateway import messages, workers
from blindpair.gateway.pulse import Pulse
from blindpair.gateway.server import REPLY_AFTER_S
from blindpair.model.model import KEY_BYTES
from blindpair.mpc.job import EXCHANGES_PER_TOKEN, LONG_LOT_TOKENS, Job, masked_input_bytes
from blindpair.mpc.kernel.script import ROUND_HASH_BYTES
from blindpair.mpc.transcript import FINGERPRINT_BYTES
from blindpair.net.member import background
from blindpair.protocol import dispatch, polls
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.config import Config
from blindpair.protocol.envelopes import (
    SEALED_TOKEN_BYTES,
    Manifest,
    Seat,
    Terms,
    seal_input,
    seal_question,
    sealed_input_bytes,
)
from blindpair.protocol.needs import Means
from blindpair.protocol.polls import (
    Ask,
    Claim,
    Fetch,
    Fragment,
    Offer,
    Poll,
    Refusal,
    Reply,
    Rest,
    Submit,
)
from blindpair.protocol.privacy_pass import Credit, IssuerKey, Token
from blindpair.protocol.receipts import DEPTH, LedgerReceipt, nonce_for
from blindpair.protocol.roster import Roster, SignedRoster
from blindpair.protocol.tickets import Ticket
from blindpair_lab.bench.books import mint

ANSWER_S = 25.0  # what a real committee takes at 20 ms

_JOB = Job(608, 300)
_SEATS = 1000  # so that the core is what gives way
_COMMITTEES = 2000  # drawn ahead, since a refusal must cost us little too
_PATIENCE_S = 25.0  # a client's, while its question is free
_TRANSCRIPT_BYTES = 2 * EXCHANGES_PER_TOKEN * ROUND_HASH_BYTES  # for each token
_INPUT = bytes(sealed_input_bytes(_JOB))
_decode_reply: Decoder[Reply] = Decoder(Reply)

# It yields each poll, or `None` to idle, is sent the reply, and returns how the question ended.
_Asking = Generator[Poll | None, Reply, str]


@dataclass(frozen=True)
class Script:
    """Times are `time.monotonic`'s. Only what happens from `count_from_s` on is counted."""

    config: Config
    roster: SignedRoster
    token_key: bytes  # private
    volunteers: list[bytes]  # whose links end here
    means: tuple[Means, ...]  # of each
    stages: list[tuple[float, float, float]]  # each has its rate, `count_from_s` and its end
    # A dead gateway's answers, whose askers come as each stage begins to count. Ours are `claimed`.
    orphans: list[list[tuple[Token, Manifest]]]
    claimed: slice


@dataclass
class Tally:
    counts: Counter[str] = field(default_factory=Counter)
    last_refusal_s: float = 0.0  # into its stage: the last refusal
    acceptances_s: list[float] = field(default_factory=list)  # from a question's first poll
    longest_answer_s: float = 0.0  # likewise
    pauses_s: list[float] = field(default_factory=list)  # from a first claim, until output
    longest_lag_s: float = 0.0  # of a ping
    own_delays_s: list[float] = field(default_factory=list)  # If long, we lack a processor.


def make_orphan(roster: Roster, key: IssuerKey) -> tuple[Token, Manifest]:
    credit, committee = mint(key), draw_committee(roster, os.urandom(32))
    terms = Terms(roster.config.rules.model_digest, roster.epoch, _JOB, committee, (bytes(8),) * 4)
    return credit.token, Manifest(terms, credit.holder.public, (bytes(32),) * 2, bytes(32))


def play(script: Script, end: socket.socket) -> list[Tally]:
    gc.disable()  # Its pauses would be held against the core.

    async def run() -> list[Tally]:
        pipe = await workers.Pipe[messages.ToServer].over(end, messages.ToServer, workers.GATHER_S)
        return await _Worker(script, pipe).run()

    return uvloop.run(run())


class _Worker:
    def __init__(self, script: Script, pipe: workers.Pipe[messages.ToServer]) -> None:
        self._script, self._pipe, self._later = script, pipe, asyncio.get_running_loop().call_later
        self._roster, self._key = Roster(script.config, script.roster), IssuerKey(script.token_key)
        self._rules = script.config.rules
        self._polled_at_s: dict[int, float] = {}
        self._replies: dict[int, Reply] = {}
        self._polls, self._refused_at_s = 0, 0.0
        self._asks = [self._name_committee() for _ in range(_COMMITTEES)]
        self._unspent: list[Credit] = []
        self._seats: dict[tuple[int, bytes], Seat] = {}  # of those that await a receipt
        self._orphans = {it.id(): it for each in script.orphans for _, it in each}
        self._pulse, self._pinged_at_s = Pulse(self._ping), deque[float]()
        self._tally = Tally()

    async def run(self) -> list[Tally]:
        for link, volunteer in enumerate(self._script.volunteers):
            self._pipe.post(messages.Linked(link, volunteer))
            self._later(random.random(), self._advertise, link, self._script.means)
        tallies = []
        async with background(self._listen(), self._pulse.keep_pinging()):
            await asyncio.sleep(2 * self._rules.batch_s)
            stages = zip(self._script.stages, self._script.orphans, strict=True)
            for (rate, count_from_s, until_s), orphans in stages:
                began_s = self._refused_at_s = time.monotonic()
                await self._arrive(rate, count_from_s)
                tallies.append(tally := Tally())
                self._tally = tally
                for token, manifest in orphans[self._script.claimed]:
                    asking = self._claim(token, manifest)
                    self._later(random.random(), self._poll, manifest.holder, asking, next(asking))
                await self._arrive(rate, until_s)
                self._tally, tally.last_refusal_s = Tally(), self._refused_at_s - began_s
        return tallies

    def _ping(self, ping: messages.ToCore) -> None:
        self._pipe.post(ping)
        self._pinged_at_s.append(time.monotonic())

    async def _listen(self) -> None:
        while True:
            waited_s, batch = await self._pipe.receive()
            oldest_s = time.monotonic() - waited_s - REPLY_AFTER_S
            for message in batch:
                self._pulse.hear(message)
                if isinstance(message, messages.Post):
                    self._work(message.link, dispatch.decode_from_gateway(message.frame))
                elif isinstance(message, messages.Pong):
                    lag_s = time.monotonic() - self._pinged_at_s.popleft()
                    self._tally.longest_lag_s = max(self._tally.longest_lag_s, lag_s)
                elif (
                    isinstance(message, messages.Answer)
                    and self._polled_at_s.get(message.number, 0) > oldest_s
                ):
                    self._replies[message.number] = _decode_reply(message.reply)

    # The volunteers

    def _advertise(self, link: int, means: tuple[Means, ...] | None = None) -> None:
        advert = dispatch.AdvertisedCapacity(
            bytes(8), _SEATS, _SEATS, 20, token_us=(90_000, 10), means=means
        )
        self._pipe.post(messages.Heard(link, [advert]))
        self._later(dispatch.ADVERTISE_EVERY_S, self._advertise, link)

    def _work(self, link: int, order: dispatch.FromGateway) -> None:
        if isinstance(order, dispatch.Run):
            manifest = order.part.manifest.id()
            self._seats[link, manifest] = order.part.seat
            if order.receipt:
                self._begin(link, manifest)
        elif isinstance(order, dispatch.Paid):
            self._begin(link, order.manifest)
        elif isinstance(order, dispatch.Adopt):
            self._hand_over(link, order)

    def _hand_over(self, link: int, adopt: dispatch.Adopt) -> None:
        """The roster on paper has no seats, so a receipt needs no signatures."""
        manifest, key = adopt.manifest, self._script.volunteers[link]
        seat = Seat(self._orphans[manifest].terms.committee.members.index(key))
        nonce, path = nonce_for(key, manifest, b""), (key,) * DEPTH
        receipt = LedgerReceipt(key, nonce, _JOB.answer_length, int(time.time()), path, key, {})
        paid = (_INPUT, dispatch.Payment(key, b"", receipt)) if seat.is_host else (b"", None)
        self._pipe.post(messages.Heard(link, [dispatch.Adopted(manifest, adopt.name, *paid)]))
        self._seats[link, manifest] = seat
        self._begin(link, manifest, 1 + manifest[1])

    def _begin(self, link: int, manifest: bytes, done: int = 1) -> None:
        # Both hosts keep one pace, and pairs differ, or a batch's output would all come at once.
        token_s = (0.9 + 0.2 * manifest[0] / 255) * ANSWER_S / _JOB.answer_length
        ended = messages.Heard(link, [dispatch.Ended(manifest, dispatch.Outcome.FINISHED)])
        self._later((_JOB.answer_length + LONG_LOT_TOKENS - done) * token_s, self._pipe.post, ended)
        if self._seats.pop((link, manifest)).is_host:
            self._later(token_s, self._deliver, link, manifest, token_s, 0, done)

    def _deliver(self, link: int, manifest: bytes, token_s: float, index: int, count: int) -> None:
        sizes = (SEALED_TOKEN_BYTES, FINGERPRINT_BYTES, _TRANSCRIPT_BYTES)
        sealed, fingerprints, encoded = (bytes(count * size) for size in sizes)
        delivery = messages.Delivery(manifest, index, sealed, fingerprints, encoded)
        self._pipe.post(messages.Heard(link, [delivery]))
        if lot := min(LONG_LOT_TOKENS, _JOB.answer_length - index - count):
            self._later(lot * token_s, self._deliver, link, manifest, token_s, index + count, lot)

    # The clients

    async def _arrive(self, rate: float, until_s: float) -> None:
        at_s = time.monotonic()
        while (at_s := at_s + random.expovariate(rate)) < until_s:
            await asyncio.sleep(at_s - time.monotonic())
            credit = self._unspent.pop() if self._unspent else mint(self._key)
            self._tally.counts["offered"] += 1
            self._poll(credit.holder.public, asking := self._ask(credit), next(asking))
        await asyncio.sleep(until_s - time.monotonic())

    def _poll(self, holder: bytes, asking: _Asking, poll: Poll | None) -> None:
        if poll is None:
            self._later(self._rules.poll_period_s, self._resume, holder, asking, Reply())
            return
        self._polls += 1
        self._polled_at_s[self._polls] = time.monotonic()
        if refusal := self._pulse.refusal(poll):
            self._replies[self._polls] = refusal
        else:
            self._pipe.post(messages.Polled(self._polls, holder, poll))
        self._later(self._rules.poll_period_s, self._go_on, holder, asking, self._polls)

    def _go_on(self, holder: bytes, asking: _Asking, number: int) -> None:
        due_s = self._polled_at_s.pop(number) + self._rules.poll_period_s
        self._tally.own_delays_s.append(time.monotonic() - due_s)
        self._tally.counts["answered" if number in self._replies else "unanswered"] += 1
        self._resume(holder, asking, self._replies.pop(number, Reply()))

    def _resume(self, holder: bytes, asking: _Asking, reply: Reply) -> None:
        try:
            self._poll(holder, asking, asking.send(reply))
        except StopIteration as ending:
            self._tally.counts[ending.value] += 1

    def _ask(self, credit: Credit) -> _Asking:
        began_s, input_key = time.monotonic(), os.urandom(32)
        sealed = seal_input(input_key, masked := bytes(masked_input_bytes(_JOB)))
        size = self._rules.poll_request_bytes
        room = size - polls.AROUND_EARLY_FRAGMENT_BYTES
        start, ask = (
            Fragment(os.urandom(8), 0, sealed[:room], credit.token),
            random.choice(self._asks),
        )
        if not (offer := (yield from _offer_for(Poll(None, ask, None, start)))):
            self._unspent.append(credit)
            self._refused_at_s = began_s
            return "refused"
        while len(sealed) - room > size - polls.AROUND_REST_BYTES:
            data = sealed[room : room + size - polls.AROUND_FRAGMENT_BYTES]
            room = (yield Poll(fragment=Fragment(start.name, room, data, None))).held or room
            if time.monotonic() > began_s + self._rules.deadline_s:
                return "failed"
        members, holder = ask.committee.members, credit.holder
        terms = Terms(self._rules.model_digest, ask.epoch, _JOB, ask.committee, offer.nonces)
        seal = partial(
            seal_question, terms, holder, [self._roster[it].sealing_key for it in members]
        )
        question = seal(os.urandom(32), masked, input_key=input_key).question
        ticket = Ticket.signed(holder, 0, _JOB.answer_length, members)
        submit = Submit(credit.token, ticket, question, ask.left_s, offer.booking)
        poll = Poll(step=Rest.of(submit, start.name, room))
        while not (reply := (yield poll)).stream:
            if reply.decision:  # The offer had lapsed, and a real client would get another.
                return "lapsed"
            if time.monotonic() > began_s + self._rules.deadline_s:
                return "failed"
        self._tally.acceptances_s.append(time.monotonic() - began_s)
        ending = yield from self._read(reply.stream.manifest, credit.token)
        self._tally.longest_answer_s = max(self._tally.longest_answer_s, time.monotonic() - began_s)
        return ending

    def _claim(self, token: Token, manifest: Manifest) -> _Asking:
        claim = Claim(manifest, Claim.hash_of(_INPUT), 0, _JOB.answer_length, 1, bytes(64))
        return self._read(manifest.id(), token, claim)

    def _read(self, manifest: bytes, token: Token, claim: Claim | None = None) -> _Asking:
        """Each poll also names a fallback. The input of a retry goes ahead, and goes again with any
        poll that follows an unanswered one."""
        began_s, have, reply = time.monotonic(), 0, Reply()
        fallback = replace(random.choice(self._asks), number=1)
        ahead = Fragment(os.urandom(8), 0, bytes(KEY_BYTES + _JOB.input_length), token)
        while have < _JOB.answer_length:
            again = (None, None) if reply.stream else (ahead, claim)
            reply = yield Poll(Fetch(manifest, have), fallback, None, *again)
            if time.monotonic() > began_s + self._rules.deadline_s:
                return "failed"
            if claim and isinstance(reply.decision, Offer):
                return "restarted"
            if claim and not have and reply.stream and reply.stream.count:
                self._tally.pauses_s.append(time.monotonic() - began_s - self._rules.poll_period_s)
            have += reply.stream.count if reply.stream else 0
        return "finished"

    def _name_committee(self) -> Ask:
        roster = self._roster
        named = roster.epoch, roster.version, draw_committee(roster, os.urandom(32))
        sizes = _JOB.answer_length, int(self._rules.deadline_s), 0, _JOB.input_length
        return Ask(*named, *sizes, self._rules.model_digest)


def _offer_for(poll: Poll) -> Generator[Poll | None, Reply, Offer | None]:
    until_s = time.monotonic() + _PATIENCE_S
    while time.monotonic() < until_s:
        decision = (yield poll).decision
        if isinstance(decision, Refusal) and decision.may_pass:
            if time.monotonic() + decision.retry_after_s >= until_s:
                break
            for _ in range(decision.retry_after_s - 1):
                yield None
        elif decision:
            return decision if isinstance(decision, Offer) else None
    return None
