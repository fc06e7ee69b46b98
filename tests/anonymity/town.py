"""A federation at full size on a made-up clock, and what its relays, hosts and ledger see of it.

Clients, gateways and the pacing of cover are the real cores. Committees are stand-ins that keep to
recorded timings. The observer stands beside the gateways, so no client's distance blurs its view.
"""

import bisect
import itertools
import math
import os
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from unittest import mock

from blindpair.base.codec import encode
from blindpair.client.book import Book
from blindpair.client.query import Query
from blindpair.client.request import Request, Sent
from blindpair.client.session import Session
from blindpair.client.shortlist import Shortlist
from blindpair.cover.pacing import Pacer, next_window_s, quotas
from blindpair.cover.questions import Composer
from blindpair.gateway.admission import Objection
from blindpair.gateway.core import Core
from blindpair.gateway.health import Volunteer
from blindpair.gateway.server import REPLY_AFTER_S
from blindpair.protocol import polls
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import ADVERTISE_EVERY_S
from blindpair.protocol.polls import Reason, Refusal, Reply, SignedPoll, Submit
from blindpair.protocol.privacy_pass import Credit
from blindpair_lab.cheating.trusting import Trusting
from blindpair_lab.linking.curious import FIRST_MARK_AFTER_S, rest_of_mark_s
from blindpair_lab.linking.view import Packet, View, Visit
from blindpair_lab.workloads.traffic import Traffic, generate
from blindpair_lab.workloads.workload import Ask
from tests.anonymity.committees import Committees, blank_tokens
from tests.support.fragments import Assembly
from tests.support.rehearsal import Rehearsal, issuer_key
from tests.support.tokens import mint

# Assumed, and not measured. Each one helps the defence, so they are small.
_SET_UP_S = (0.02, 0.12)  # a first poll waits for its connection
_JITTER_S = 0.002  # the mean of what the observer cannot account for, on each hop
_SAVE_S = 0.01
_UNBATCHED_S = 0.25  # from a question until it leaves, where there is no tick
_TYPING_S = (5, 60)

_RULES = Rules("", bytes(32))
_SKEW_S = 0.5  # between the first gateway's clock and the last's
_MARGIN_S = 1.5  # of unwatched askers at each end, since a tick that is cut short hides less
_OPENS_AT_S = 102.5  # so that the first watched asker is the first to share a boundary of polls
_QUESTIONS_COMPOSED = 300
_SKIPPED_POLLS = 4
_LONGEST_PART = 400  # so that no usual answer is split
_LONG_PROMPT_BYTES = 200


@dataclass(frozen=True)
class Scenario:
    rate: float
    seconds: float
    pairs: int = 200
    reserve: int = 0  # pairs more
    gateways: int = 3
    batch_s: float = _RULES.batch_s
    poll_period_s: float = _RULES.poll_period_s
    strike_every_s: float = 0.0  # for each pair; half of the strikes pause it, and half cut it
    slow_share: float = 0.0  # of the pairs
    is_typed: bool = False  # the client polls for a while before it asks, as a page does
    tick: bool = True
    equal_polls: bool = True
    rounding: bool = True
    cover: bool = True
    cover_floor: float = _RULES.cover_floor
    knows_cover: bool = True  # the attacker can tell it from people's questions
    shuffled: bool = True  # or each batch leaves in the order of its arrival
    steady_writes: bool = True  # or a record is also written after each fetch, as a meter would
    long_share: float = 0.0  # of the askers, who want more tokens than fit, and so get parts
    long_tokens: int = 750
    stays_s: float = 0.0  # online after asking, as an agent does; or only for as long as it must
    marks: bool = True  # whether the relays hold polls up, or only watch


class _InOrder(Random):
    _draws = itertools.count()

    def shuffle(self, _: object) -> None:
        pass

    def random(self) -> float:
        return 1 - 1 / (2 + next(self._draws))


class _Lenient(Core):
    """The recorded pace is the same at any load, and so is the length of a part."""

    def _objection(
        self, ask: polls.Ask, members: list[Volunteer], now_s: float, goes_first: bool
    ) -> Objection | None:
        if not ask.number and ask.answer_length > _LONGEST_PART:
            return Objection(Reason.TOO_LONG, _LONGEST_PART)
        return super()._objection(ask, members, now_s, goes_first) if ask.number else None


class _Unrounded(Query):
    @property
    def length(self) -> int:
        return self.max_tokens


@dataclass(eq=False)
class _Caller:
    query: Query
    session: Session
    visit: Visit | None  # if it is watched
    request: Request = field(init=False)
    marked_from_s: float = math.inf

    def passed_at_s(self, sent_at_s: float) -> float:
        """When the relay lets that poll go on."""
        is_marked = sent_at_s > self.marked_from_s
        return sent_at_s + (rest_of_mark_s(self.marked_from_s, sent_at_s) if is_marked else 0)

    @property
    def gateway(self) -> bytes:
        return self.session.route.gateway.key


class Town:
    def __init__(self, scenario: Scenario, seed: int) -> None:
        self.scenario, self._random = scenario, Random(seed)
        # Keys decide the pairs and the committees, so a run repeats only if they follow the seed.
        self._seeded_keys = mock.patch.object(os, "urandom", Random(f"keys {seed}").randbytes)
        issuer_key()  # All towns share it, so it must use up the seed of none.
        hosts = 2 * (scenario.pairs + scenario.reserve)
        with self._seeded_keys:
            self._world = world = Rehearsal(
                hosts,
                10_000,
                scenario.gateways,
                batch_s=scenario.batch_s,
                poll_period_s=scenario.poll_period_s,
                max_pairs=scenario.pairs,
                cover_floor=scenario.cover_floor,
            )
        self._rules, world.now_s = world.rules, _OPENS_AT_S - 2 * world.rules.batch_s
        self._cores: dict[bytes, Core] = {
            key: _Lenient(world.directory, world.random, world.federation.signers[key], 0)
            for key in world.cores
        }
        for core in self._cores.values():
            if not scenario.shuffled:
                core.queue._random = core._random = _InOrder()
        self._committees = Committees(
            world.volunteers, self._cores, self._random, self._jitter_s, world.at
        )
        pairs = world.roster.pairs
        self._committees.slow = set(pairs[: round(scenario.slow_share * len(pairs))])
        self._order = itertools.count()
        self._asks = generate(Traffic(scenario.rate, scenario.seconds), seed).asks
        self._arrivals_s: dict[bytes, list[float]] = defaultdict(list)
        self._watched: list[_Caller] = []
        self._assembly = Assembly()
        self._submitted_at_s: dict[bytes, float] = {}  # by manifest, as the observer first saw it
        self._writes: dict[bytes, list[Packet]] = defaultdict(list)  # by token
        self._fetched: dict[bytes, dict[bytes, None]] = defaultdict(dict)  # tokens, by gateway
        self._credits: list[Credit] = []
        self._covers: set[bytes] = set()  # by holder
        self._unfinished = 0
        self.cover_questions = 0
        self.unanswered = 0
        self.turned_down: set[bytes] = set()  # the watched whose first committee was unavailable

    @property
    def _now_s(self) -> float:
        return self._world.now_s

    @property
    def longest_batch_wait_s(self) -> float:
        return max(core.queue.longest_wait_s for core in self._cores.values())

    @property
    def batch_waits_s(self) -> list[float]:
        """For every attempt, from when its first poll left the relay until its pair had it."""
        started = self._committees.started_at_s.items()
        return [at_s - self._submitted_at_s[manifest] for manifest, at_s in started]

    def run(self) -> View:
        with self._seeded_keys, blank_tokens():
            self._open()
            for at_s, ask in self._asks:
                self._invite(_OPENS_AT_S + at_s, ask)
            while self._unfinished:
                assert self._world.play_next()
        self._committees.finish()
        return self._view()

    def _view(self) -> View:
        firsts = self._committees.firsts
        positions = {holder: position for position, holder in enumerate(firsts)}
        view = View([], list(firsts.values()), [], self._rules.batch_s)
        for credit in self._credits:
            if stint := firsts.get(holder := credit.holder.public):
                stint.writes = self._writes[credit.token.id]
                stint.is_ruled_out = self.scenario.knows_cover and holder in self._covers
        for caller in self._watched:
            if caller.visit and (holder := caller.request.book.holder.public) in positions:
                view.visits.append(caller.visit)
                view.truth.append(positions[holder])
        return view

    def _open(self) -> None:
        scenario, rules = self.scenario, self._rules
        self._every(ADVERTISE_EVERY_S, self._now_s, lambda: self._committees.advertise(self._now_s))
        for number, (key, core) in enumerate(self._cores.items()):
            skew_s = _SKEW_S * (number / max(1, scenario.gateways - 1) - 0.5)
            self._open_gateway(key, core, polls.next_multiple(self._now_s, rules.batch_s) + skew_s)
        if scenario.strike_every_s:
            self._strike()

    def _open_gateway(self, key: bytes, core: Core, ticks_at_s: float) -> None:
        self._every(self._rules.batch_s, ticks_at_s, partial(self._tick, key))
        if self.scenario.cover:
            pacer = Pacer(1, self._random)
            fill = partial(self._fill, key, pacer, self._compose_cover())
            self._every(self._rules.batch_s, next_window_s(self._rules, self._now_s), fill)

    def _compose_cover(self) -> list[Query]:
        """With the lengths of another day's askers."""
        others = generate(Traffic(1, _QUESTIONS_COMPOSED), self._random.getrandbits(32)).asks
        lengths = [(len(ask.prompt.encode()), ask.max_tokens) for _, ask in others]
        composer = Composer(self._world.model, lengths, [], self._random)
        return [composer.compose() for _ in lengths]

    def _fill(self, gateway: bytes, pacer: Pacer, queries: list[Query]) -> None:
        """Cover that could share a tick with no asker is only counted, which saves much time."""
        arrivals_s, reach_s = (
            self._arrivals_s[gateway],
            self._rules.batch_s + self._rules.poll_period_s,
        )
        quota = quotas(self._world.roster, self._cores, math.inf)[gateway]
        for _ in range(pacer.count(self._cores[gateway].status, quota)):
            self.cover_questions += self._now_s < _OPENS_AT_S + self.scenario.seconds
            at_s = self._now_s + self._random.uniform(0, self._rules.batch_s)
            if bisect.bisect(arrivals_s, at_s - reach_s) < bisect.bisect(
                arrivals_s, at_s + reach_s
            ):
                session = Session(self._world.roster, self._random, at_s, gateway)
                caller = _Caller(self._random.choice(queries), session, None)
                self._world.at(at_s, partial(self._ask, caller, is_cover=True))

    def _invite(self, at_s: float, ask: Ask) -> None:
        scenario = self.scenario
        kind = Query if scenario.rounding else _Unrounded
        typing_s = self._random.uniform(*_TYPING_S) if scenario.is_typed else 0
        session = self._open_session(at_s - typing_s)
        session.prolong(at_s + scenario.stays_s)
        prompt, tokens = ask.prompt, ask.max_tokens
        if scenario.long_share and self._random.random() < scenario.long_share:
            prompt, tokens = prompt[:_LONG_PROMPT_BYTES], scenario.long_tokens
        caller = _Caller(kind(self._world.model, prompt, ask.seed, tokens), session, None)
        if _MARGIN_S <= at_s - _OPENS_AT_S < scenario.seconds - _MARGIN_S:
            caller.visit = Visit(caller.gateway, habit=tokens)
            # Without equal polls, its marks would only blur what the link shows anyway.
            if scenario.equal_polls and scenario.marks:
                caller.marked_from_s = at_s + FIRST_MARK_AFTER_S
            self._watched.append(caller)
            self._unfinished += 1
        self._idle(caller, at_s)
        self._arrivals_s[caller.gateway].append(at_s)
        self._world.at(at_s, partial(self._ask, caller))

    def _open_session(self, at_s: float) -> Session:
        return Session(self._world.roster, self._random, at_s)

    def _ask(self, caller: _Caller, is_cover: bool = False) -> None:
        credit, roster = mint(issuer_key()), self._world.roster
        self._credits.append(credit)
        if is_cover:
            self._covers.add(credit.holder.public)
        shortlist = Shortlist(roster, self._random.randbytes(32))
        caller.request = Request(
            caller.query, Book(credit, os.urandom(8)), shortlist, os.urandom, Trusting()
        )
        caller.request.begin(self._now_s)
        set_up_s = 0 if self.scenario.is_typed else self._random.uniform(*_SET_UP_S)
        self._schedule_poll(caller, set_up_s)

    def _schedule_poll(self, caller: _Caller, late_s: float = 0.0) -> None:
        seen_at_s = caller.session.next_at_s + late_s
        at_s = max(self._now_s, seen_at_s + self._jitter_s())
        self._world.at(at_s, partial(self._poll, caller, seen_at_s))

    def _poll(self, caller: _Caller, seen_at_s: float) -> None:
        request = caller.request
        self._depart(caller)
        if self._may_skip(caller) or not (
            sent := request.poll(caller.gateway, self._world.roster, self._now_s)
        ):
            self._note(caller, seen_at_s, None, None)
        elif held_s := caller.passed_at_s(seen_at_s) - seen_at_s:
            self._world.at(self._now_s + held_s, partial(self._exchange, caller, sent, seen_at_s))
        else:
            self._exchange(caller, sent, seen_at_s)
        if not request.is_over:
            if caller.session.is_over:
                caller.session.prolong(self._now_s)  # as a poller does, for an answer in parts
            self._schedule_poll(caller)
        elif caller.visit:
            self._idle(caller, caller.session.ends_at_s)
            self._unfinished -= 1
            self.unanswered += request.error is not None

    def _depart(self, caller: _Caller) -> None:
        route, _ = caller.session.depart(self._world.roster, caller.session.next_at_s)
        caller.session.answered(route)

    def _may_skip(self, caller: _Caller) -> bool:
        """A poll only idles, to save time. Not if that shows, nor where retries are many: they
        would start late."""
        is_hidden = (self.scenario.equal_polls and self.scenario.steady_writes) or not caller.visit
        has_later_tickets = self.scenario.strike_every_s or self.scenario.slow_share
        is_unseen = is_hidden and not has_later_tickets and caller.query.length <= _LONGEST_PART
        is_quiet = is_unseen and self._committees.is_working(caller.request.book.holder.public)
        return is_quiet and int(caller.session.next_at_s) % _SKIPPED_POLLS != 0

    def _exchange(self, caller: _Caller, sent: Sent, seen_at_s: float) -> None:
        signed = sent.poll
        core = self._cores[caller.gateway]
        poll, held = self._assembly.take(signed, caller.gateway)
        if isinstance(poll.step, Submit):
            self._submitted_at_s.setdefault(
                poll.step.question.manifest.id(), caller.passed_at_s(seen_at_s)
            )
        self._committees.catch_up(signed.holder, self._now_s)
        decided = core.poll(signed.holder, poll, self._now_s)
        reply = polls.Reply(decided.stream, decided.decision, held)
        is_first = signed.holder not in self._committees.firsts
        if caller.visit and is_first and isinstance(reply.decision, Refusal):
            self.turned_down.add(signed.holder)
        self._carry_out(caller.gateway)
        caller.request.hear(sent, reply, self._now_s)
        if reply.stream and not self.scenario.steady_writes:
            self._fetched[caller.gateway][caller.request.book.credit.token.id] = None
        if isinstance(poll.step, Submit) and not self.scenario.tick:
            self._leave_at_once(core)
            self._carry_out(caller.gateway, _UNBATCHED_S)
        self._note(caller, seen_at_s, signed, reply)

    def _leave_at_once(self, core: Core) -> None:
        core.queue.gather(self._now_s)
        for attempt in core.queue.release(len(core.health.volunteers)):
            attempt.leave(self._now_s)
            core.writer.add(attempt)
        if save := core.writer.next_batch(0, int(self._now_s), self._now_s):
            core._effects.append(save)

    def _idle(self, caller: _Caller, until_s: float) -> None:
        while (at_s := caller.session.next_at_s) < until_s:
            self._depart(caller)
            self._note(caller, at_s, None, None)

    def _note(
        self, caller: _Caller, at_s: float, poll: SignedPoll | None, reply: Reply | None
    ) -> None:
        """Without equal polls, a link carries just what there is to say, as a stream would."""
        if not (visit := caller.visit):
            return
        bisect.insort(visit.passed_s, caller.passed_at_s(at_s))
        if self.scenario.equal_polls:
            bisect.insort(visit.sent, Packet(at_s, len(polls.pack_poll(self._rules, poll))))
            size = len(polls.pack_reply(self._rules, reply))
            bisect.insort(visit.received, Packet(at_s + REPLY_AFTER_S, size))
            return
        said = polls.decode_poll(poll.poll) if poll else None
        if said and isinstance(rest := said.step, polls.Rest):
            whole = rest.after(caller.request.book.credit.token, bytes(rest.offset))
            visit.sent.append(Packet(at_s, len(encode(whole))))
        elif said and said.step and not said.fetch:
            visit.sent.append(Packet(at_s, len(encode(said.step))))
        if reply and reply.stream and reply.stream.sealed[0]:
            visit.received.append(Packet(at_s, sum(map(len, reply.stream.sealed))))

    def _strike(self) -> None:
        pairs = self._world.roster.pairs
        strike = self._random.choice([self._committees.pause, self._committees.cut])
        strike(self._random.choice(pairs), self._now_s)
        gap_s = self._random.expovariate(len(pairs) / self.scenario.strike_every_s)
        self._world.at(self._now_s + gap_s, self._strike)

    def _tick(self, gateway: bytes) -> None:
        self._committees.catch_up_at(gateway, self._now_s)
        self._cores[gateway].tick(self._now_s, int(self._now_s))
        self._carry_out(gateway, _SAVE_S)
        for token in sorted(self._fetched.pop(gateway, {})):
            self._writes[token].append(Packet(self._now_s + _SAVE_S, next(self._order)))

    def _carry_out(self, gateway: bytes, delay_s: float = 0.0) -> None:
        world, at_s = self._world, self._now_s + delay_s
        world.deliver = lambda _, message: self._committees.deliver(gateway, message, at_s)
        world.carry_out(self._cores[gateway])
        for _, save in world.ledger.batches:
            # `write_batch` sends them in the order of their hashes.
            for token in sorted(save.uses) if self.scenario.shuffled else save.uses:
                self._writes[token.digest].append(Packet(at_s, next(self._order)))
        world.ledger.batches.clear()

    def _jitter_s(self) -> float:
        return self._random.expovariate(1 / _JITTER_S)

    def _every(self, period_s: float, first_s: float, act: Callable[[], object]) -> None:
        def repeat() -> None:
            act()
            self._every(period_s, first_s + period_s, act)

        self._world.at(first_s, repeat)
