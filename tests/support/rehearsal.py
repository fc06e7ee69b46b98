"""The real cores of clients and gateways, on a made-up clock, among stand-ins.

A test of one decision steps the clock with `run`, and looks inside. A study of thousands of
requests brings its own clients and committees, and schedules them with `at`. `rig.py` has the
volunteers' cores. The lab's simulation runs whole nodes, and judges only the promises.
"""

import functools
import heapq
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain, count
from random import Random
from typing import Any
from unittest import mock

from blindpair.base.errors import ClientFault, Refused
from blindpair.base.signing import Signer
from blindpair.client.book import Book
from blindpair.client.events import Accepted, Attempting, Event, PartEnded, Paused
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.request import Request
from blindpair.client.session import Route, Session
from blindpair.client.shortlist import Choice, Shortlist
from blindpair.gateway.batch import READING_S, Save
from blindpair.gateway.core import Core, Send
from blindpair.gateway.disputes import Prosecute, Publish
from blindpair.gateway.fragments import Fragments
from blindpair.gateway.messages import verified
from blindpair.gateway.submissions import objection_to_token
from blindpair.model import catalogue, tokenizer
from blindpair.protocol import polls
from blindpair.protocol.assignment import Committee, draw_committee
from blindpair.protocol.config import Role, Rules
from blindpair.protocol.counts import sign_count
from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import (
    Adopt,
    Adopted,
    Cancel,
    Counted,
    Ended,
    Forgone,
    FromGateway,
    FromVolunteer,
    Outcome,
    Paid,
    Payment,
    Run,
    Voucher,
)
from blindpair.protocol.envelopes import Manifest, Seat
from blindpair.protocol.notices import Verdict, attest, convict
from blindpair.protocol.polls import Poll, Reason, Refusal, Reply, SignedPoll
from blindpair.protocol.privacy_pass import Credit, IssuerKey
from blindpair.protocol.receipts import nonce_for
from blindpair.protocol.roster import Publication, Removal, Roster
from blindpair.volunteer.pace import Promise
from blindpair_lab.simulation.sketch import continuation
from tests.support.asking import paid_run, receipt_for, with_seats
from tests.support.federation import Federation, operator_of
from tests.support.stand_ins import Ledger, Volunteer, Work
from tests.support.tokens import mint

STEP_S = 0.25
MOST_PARTS = 7
_RECEIPT = receipt_for((bytes(32),) * 4, 1, bytes(8))  # No stand-in checks one.
RECEIPTS = mock.MagicMock(__getitem__=lambda *_: _RECEIPT)


@functools.cache
def issuer_key() -> IssuerKey:
    return IssuerKey.generate()


@dataclass(eq=False)
class Person:
    request: Request
    session: Session
    expected: str
    asked_at_s: float
    accepted_at_s: float | None = None
    ended_at_s: float | None = None
    longest_part_s: float = 0.0  # from its acceptance to its end, or to that of the request
    part_accepted_at_s: float | None = None
    is_present: bool = True
    is_cut_off: bool = False
    events: list[Event] = field(default_factory=list)
    said: list[tuple[bytes, SignedPoll]] = field(default_factory=list)
    replies: list[Reply] = field(default_factory=list)
    alter_poll: Callable[[Poll], Poll] = lambda poll: poll
    alter_reply: Callable[[Reply], Reply] = lambda reply: reply

    @property
    def text(self) -> str:
        return self.request.text

    @property
    def holder(self) -> bytes:
        return self.request.book.holder.public

    @property
    def credit(self) -> Credit:
        return self.request.book.credit

    @property
    def is_accepted(self) -> bool:
        return any(isinstance(event, Accepted) for event in self.events)

    @property
    def is_paused(self) -> bool:
        """It keeps its credit, and goes on if it is asked again."""
        return isinstance(self.request.error, Paused)

    @property
    def is_refused(self) -> bool:
        return isinstance(self.request.error, Refused)

    @property
    def attempts(self) -> list[Attempting]:
        return [event for event in self.events if isinstance(event, Attempting)]

    @property
    def is_answered(self) -> bool:
        return self.text == self.expected and self.request.error is None

    @property
    def took_s(self) -> float:
        assert self.ended_at_s is not None
        return self.ended_at_s - self.asked_at_s

    def is_punctual(self, rules: Rules) -> bool:
        """It was accepted, or ended, in the time for that. Each part met its deadline."""
        assert self.ended_at_s is not None
        decided_at_s = self.accepted_at_s or self.ended_at_s
        is_decided = decided_at_s - self.asked_at_s <= rules.acceptance_s + rules.poll_period_s
        return is_decided and self.longest_part_s < rules.deadline_s

    def note_events(self, now_s: float) -> None:
        if self.part_accepted_at_s is not None:
            self.longest_part_s = max(self.longest_part_s, now_s - self.part_accepted_at_s)
        for event in self.request.take_events():
            self.events.append(event)
            if isinstance(event, Accepted):
                self.accepted_at_s, self.part_accepted_at_s = self.accepted_at_s or now_s, now_s
            elif isinstance(event, PartEnded):
                self.part_accepted_at_s = None
        if self.request.is_over:
            self.ended_at_s, self.part_accepted_at_s = now_s, None


class Rehearsal:
    hands_over = True  # Otherwise committees deny every adoption, and an answer must be retried.

    def __init__(self, volunteers: int = 12, seats: int = 4, gateways: int = 1, **rules: Any):
        self.random, self.now_s = Random(1), 0.0
        self.model = catalogue.load("tiny")
        self.federation = Federation(model_digest=self.model.digest, **rules).populate(0)
        self.federation.config = with_seats(self.federation.config)
        self.federation.publication = Publication((issuer_key().public.encoded,))
        self.rules = self.federation.config.rules
        # The draw of pairs follows from the keys, and a rehearsal must be the same at every run.
        signers = (Signer(number.to_bytes(32)) for number in range(volunteers))
        self.volunteers = {signer.public: Volunteer(seats, signer) for signer in signers}
        self._enrol(gateways)
        self.listing = self.federation.listing()
        self.roster = Roster(self.federation.config, self.federation.sign(self.listing))
        self.directory = Directory(self.federation.config)
        self.directory.add_roster(self.roster.signed)
        self._fragments: dict[Core, Fragments] = {}  # They die together.
        self.cores = {gateway.key: self.new_core(gateway.key) for gateway in self.gateways}
        self.ledger, self.people = Ledger(), list[Person]()
        self.down: set[object] = set()  # cores, and relays' keys
        self.unreachable: set[Core] = set()  # by clients alone
        self.without_ledger: set[Core] = set()
        self.sent: list[tuple[float, Send]] = []
        self.prosecutions: list[Prosecute] = []
        self.work: dict[Core, dict[bytes, Work]] = defaultdict(dict)
        self.deliver: Callable[[Core, FromGateway], None] = self._deliver  # to the volunteers
        self._unpaid: dict[bytes, list[Run]] = defaultdict(list)
        self._tabs: dict[tuple[bytes, Manifest], Voucher] = {}  # by gateway, not yet counted
        self._begun: dict[bytes, Work] = {}
        self._kept: dict[bytes, Work] = {}  # those that have finished
        self._unread = defaultdict[Core, list[tuple[Volunteer, FromVolunteer]]](list)  # while down
        self._agenda: list[tuple[float, int, Callable[[], object]]] = []
        self._order = count()
        self.run(1.0)

    @property
    def core(self) -> Core:
        [core] = self.cores.values()
        return core

    def new_core(self, key: bytes, directory: Directory | None = None) -> Core:
        signer, unix_s = self.federation.signers[key], self.listing.starts_at_s + int(self.now_s)
        return Core(directory or self.directory, self.random, signer, unix_s)

    def ask(
        self,
        max_tokens: int = 300,
        credit: Credit | None = None,
        canary: bool = False,
        committee: Committee | None = None,
        in_parts: bool = True,
        prompt: str = "",
    ) -> Person:
        """With `committee`, a dishonest client that names only that one."""
        prompt = prompt or f"question {len(self.people)}"
        query = Query(self.model, prompt, 1, max_tokens, is_canary=canary)
        tokens = tokenizer.encode(prompt, max_tokens, self.model.longest_prompt)
        padded = continuation(tokens, query.length).decode()
        shortlist = Shortlist(self.roster, self.random.randbytes(32))
        if committee:
            choice = Choice(0, committee, self.roster, self.now_s, self.roster.epoch)
            shortlist.choose = lambda *_: choice  # type: ignore[method-assign]
        # A token that is passed in may be a copy. Tests sign further tickets with the plain mark.
        book = Book(credit, os.urandom(8)) if credit else Book(mint(issuer_key()), bytes(8))
        request = Request(query, book, shortlist, os.urandom, Replay(padded))
        request.begin(self.now_s, in_parts)
        session = Session(self.roster, self.random, self.now_s)
        self.people.append(Person(request, session, padded[:max_tokens], self.now_s))
        return self.people[-1]

    def ask_again(self, person: Person) -> None:
        """The same words, on the same credit."""
        person.request.begin(self.now_s)
        person.session = Session(self.roster, self.random, self.now_s)
        person.asked_at_s, person.accepted_at_s, person.ended_at_s = self.now_s, None, None

    def core_of(self, person: Person) -> Core:
        return self.cores[person.session.route.gateway.key]

    def committee_of(self, person: Person) -> list[Volunteer]:
        return [self.volunteers[key] for key in person.attempts[-1].committee.members]

    def draw_committee(self) -> Committee:
        return draw_committee(self.roster, self.random.randbytes(32))

    def set_pace(self, pace_s: float, round_trip_ms: int = 0, promised_s: float = 0) -> None:
        """With `promised_s`, they all lie."""
        for volunteer in self.volunteers.values():
            volunteer.promise = Promise(promised_s) if promised_s else None
            volunteer.pace_s, volunteer.round_trip_ms = pace_s, round_trip_ms
        self.run(3 if round_trip_ms else 0)  # for the gateways to hear of it

    def slow_down(self, person: Person, pace_s: float) -> None:
        """Its present attempt alone, which slowing a host that also deals would not do."""
        work = self.work[self.core_of(person)][person.attempts[-1].manifest]
        work.committee[0] = replace(work.committee[0], pace_s=pace_s)

    def kill(self, volunteer: Volunteer) -> None:
        volunteer.is_awake = False
        for core in self.cores.values():
            core.lose(volunteer.key, self.now_s)

    def lose_work(self) -> None:
        """Every committee forgets its attempts, so that no gateway can adopt one."""
        self.work.clear()
        self._kept.clear()

    def restart_volunteers(self) -> None:
        """They lose their work, and their nonces show that."""
        self.lose_work()
        for volunteer in self.volunteers.values():
            volunteer.nonce = self.random.randbytes(len(volunteer.nonce))

    def remove(self, *volunteers: Volunteer) -> None:
        """Only the gateways hear of it."""
        removals = self.directory.newest.removals | {each.key: Removal.GONE for each in volunteers}
        self.directory.add_roster(self.federation.sign(self.listing, removals))

    def evict(self, volunteer: Volunteer) -> None:
        conviction, signers = (
            convict(self.roster, volunteer.key, bytes(32)),
            self.federation.signers,
        )
        first, second = (
            attest(signers[judge.key], self.federation.enrolment(judge), conviction)
            for judge in self.roster.listed(Role.JUDGE)[:2]
        )
        self.directory.add_notice(Verdict(conviction, (first, second)), self.now_s)

    def run(self, time_s: float) -> None:
        for _ in range(round(time_s / STEP_S)):
            self._step()

    def run_until(self, holds: Callable[[], object]) -> None:
        limit_s = self.now_s + 2 * self.rules.deadline_s
        while not holds():
            assert self.now_s < limit_s
            self._step()

    def finish(self) -> None:
        """Until nobody has anything left to say or to compute."""
        for _ in range(MOST_PARTS):
            until_s = self.now_s + self.rules.deadline_s
            self.run_until(lambda: self._are_all_over() or self.now_s >= until_s)  # noqa: B023
        self.run_until(self._are_all_over)
        self.run_until(lambda: not any(core.in_flight for core in self._live()))

    def close(self) -> None:
        """Wait until the gateways have forgotten everything."""
        self.finish()
        self.run_until(lambda: not any(each.attempts for each in self._live()))

    def count_up(self) -> None:
        """Until the ledger has the final counts of all attempts."""
        self.finish()
        bearer = self.hand_in_counts()
        self.run_until(lambda: not bearer.postbag)

    def hand_in_counts(self) -> Core:
        """As members do two minutes after each start. `tests/volunteer/test_tabs.py` has theirs."""
        bearer = next(it for it in self._live() if it not in self.without_ledger)
        tabs, self._tabs = self._tabs, {}
        for (gateway, manifest), voucher in tabs.items():
            name, tokens = (
                nonce_for(gateway, manifest.id(), voucher.salt),
                self.given(manifest.id()),
            )
            members = [self.volunteers[key] for key in manifest.terms.committee.members]
            for seat, member in enumerate(members if tokens < voucher.length else ()):
                count = sign_count(member.signer, seat, name, tokens)
                self.tell(bearer, member, Counted(voucher.token, count))
        return bearer

    def given(self, manifest: bytes) -> int:
        """The output tokens that its hosts signed."""
        work = self._begun.get(manifest)
        return min(work.sent, len(work.sealed[0]) // 6) if work and work.sealed else 0

    def at(self, at_s: float, act: Callable[[], object]) -> None:
        heapq.heappush(self._agenda, (at_s, next(self._order), act))

    def play_next(self) -> bool:
        """Jump to the earliest act that `at` was given, if any is left. Nothing else moves."""
        if not self._agenda:
            return False
        self.now_s, _, act = heapq.heappop(self._agenda)
        act()
        return True

    def _enrol(self, gateways: int) -> None:
        add = self.federation.add
        for index, each in enumerate(self.volunteers.values()):
            entry = {"address": "x:1", "sealing_key": each.sealing_key, "capacity": each.seats}
            add(Role.VOLUNTEER, operator_of(index), each.signer, **entry)
        self.gateways = [add(Role.GATEWAY, "gate") for _ in range(gateways)]
        self.relays = [add(Role.RELAY, "front") for _ in range(2)]

    def _present(self) -> list[Person]:
        return [person for person in self.people if person.is_present]

    def _are_all_over(self) -> bool:
        return all(person.request.is_over for person in self._present())

    def _live(self) -> list[Core]:
        return [core for core in self.cores.values() if core not in self.down]

    def _step(self) -> None:
        self.now_s += STEP_S
        for core in self._lost():
            if not self.hands_over:
                self.work[core].clear()
            self._unread[core] += self._compute(core)
        for core in self._live():
            self._step_core(core)
            self.carry_out(core)
        for person in self._present():
            if person.session.next_at_s <= self.now_s and not person.request.is_over:
                self._poll(person)
        for core in self._live():
            self.carry_out(core)

    def _step_core(self, core: Core) -> None:
        orphans = [work.committee for lost in self._lost() for work in self.work[lost].values()]
        hosted = Counter(member for each in orphans for member in each[:2])
        dealt = Counter(member for each in orphans for member in each[2:])
        for it in self.volunteers.values():
            known = core.health.volunteers.get(it.key)
            if self.now_s % 1 == 0 or (known and known.heartbeat.is_belied_by(it.token_us)):
                self.tell(
                    core, it, it.advertise(hosted[it], dealt[it]) if orphans else it.advertise()
                )
        for member, said in chain(self._unread.pop(core, ()), self._compute(core)):
            self.tell(core, member, said)
        if self.now_s % self.rules.batch_s == 0:
            core.tick(self.now_s, int(self.now_s))
        elif self.now_s % self.rules.batch_s == READING_S:
            core.start_unread(self.now_s)

    def _lost(self) -> list[Core]:
        live = self._live()
        return [core for core, work in self.work.items() if work and core not in live]

    def _compute(self, core: Core) -> Iterator[tuple[Volunteer, FromVolunteer]]:
        for work in list(self.work[core].values()):
            yield from work.run(STEP_S)
            if work.is_done:
                self._kept[work.manifest] = self.work[core].pop(work.manifest)

    def _payment_for(self, work: Work) -> Payment:
        if not work.payment:
            receipt = paid_run(work.parts[Seat.HOST_A], bytes(32)).receipt
            assert receipt
            work.payment = Payment(bytes(32), b"", receipt)
        return work.payment

    def _hand_over(self, core: Core, member: Volunteer, adopt: Adopt) -> None:
        """`tests/volunteer/test_custody.py` has the real rules. A host speaks for its committee."""
        former = next((it for it, work in self.work.items() if adopt.manifest in work), None)
        work = self.work[former][adopt.manifest] if former else self._kept.get(adopt.manifest)
        is_alive = (
            work and work.sealed and (not former or all(it.is_awake for it in work.committee))
        )
        is_due = work and self.now_s < work.began_at_s + self.rules.deadline_s
        is_asked = self.hands_over and adopt.is_for(core._signer.public)
        if not (work and is_alive and is_due and is_asked):
            self.tell(core, member, Adopted(adopt.manifest, adopt.name, None))
            return
        seat = Seat([each.key for each in work.committee].index(member.key))
        if former and former is not core and seat.is_host:
            self.work[core][work.manifest] = self.work[former].pop(work.manifest)
            moved = Ended(work.manifest, Outcome.ADOPTED)
            self._unread[former] += [(each, moved) for each in work.committee]
        for said in work.hand_over(seat, adopt, self._payment_for(work)):
            self.tell(core, member, said)

    def tell(self, core: Core, volunteer: Volunteer, message: FromVolunteer) -> None:
        if volunteer.is_awake:
            core.hear(volunteer.key, verified(volunteer.key, message), self.now_s)

    def _poll(self, person: Person) -> None:
        request, session = person.request, person.session
        route, probe = session.depart(self.roster, self.now_s)
        if session.is_over:
            session.prolong(self.now_s)  # for an answer in parts
        sent = request.poll(route.gateway.key, self.roster, self.now_s)
        if sent and self._reaches(person, route):
            request.hear(sent, self._exchange(person, route.gateway.key, sent.poll), self.now_s)
        if probe:
            self._reaches(person, probe)
        person.note_events(self.now_s)
        assert person.expected.startswith(request.text)

    def _reaches(self, person: Person, route: Route) -> bool:
        core = self.cores[route.gateway.key]
        if person.is_cut_off or core in self.unreachable or {route.relay.key, core} & self.down:
            return False
        if core.status.can_serve(self.roster.epoch):
            person.session.answered(route)
        return True

    def say(
        self, poll: SignedPoll, gateway: bytes = b"", alter: Callable[[Poll], Poll] = lambda it: it
    ) -> Reply:
        """As a server would pass it on. To the first gateway, unless another is named."""
        gateway = gateway or self.gateways[0].key
        try:
            opened = poll.open(gateway)
        except ClientFault:
            return Reply(None, Refusal(Reason.MALFORMED))
        core = self.cores[gateway]
        if core not in self._fragments:
            self._fragments[core] = Fragments(partial(objection_to_token, core._directory))
        return self._fragments[core].answer(
            poll.holder,
            opened,
            self.now_s,
            lambda it: core.poll(poll.holder, alter(it), self.now_s),
        )

    def _exchange(self, person: Person, gateway: bytes, poll: SignedPoll) -> Reply:
        heard = polls.unpack_poll(polls.pack_poll(self.rules, poll))
        assert heard
        person.said.append((gateway, heard))
        said = self.say(heard, gateway, person.alter_poll)
        reply = polls.unpack_reply(polls.pack_reply(self.rules, said))
        assert reply
        person.replies.append(reply)
        return person.alter_reply(reply)

    def carry_out(self, core: Core) -> None:
        """As the gateway's node would, but at once."""
        while effects := core.take_effects():
            for effect in effects:
                if isinstance(effect, Send):
                    self.sent.append((self.now_s, effect))
                    self.deliver(core, effect.message)
                    if isinstance(effect.message, Adopt):
                        self._hand_over(core, self.volunteers[effect.volunteer], effect.message)
                elif isinstance(effect, Save):
                    self._save(core, effect)
                elif isinstance(effect, Prosecute):
                    self.prosecutions.append(effect)
                elif isinstance(effect, Publish):
                    self.directory.add_notice(effect.notice, self.now_s)

    def read(self, core: Core, save: Save) -> None:
        """The first half of a write. Unless a test calls this, both come at once."""
        core.read(save, {token: self.ledger.records.get(token) for token in save.uses}, self.now_s)

    def _save(self, core: Core, save: Save) -> None:
        is_cut = core in self.without_ledger
        found = None if is_cut else self.ledger.save(save, self.now_s)
        core.saved(save, found, RECEIPTS, self.now_s)

    def _deliver(self, core: Core, message: FromGateway) -> None:
        if isinstance(message, Run | Forgone):
            manifest = message.part.manifest if isinstance(message, Run) else message.manifest
            self._tabs[core._signer.public, manifest] = message.voucher
        if isinstance(message, Cancel):
            self.work[core].pop(message.manifest, None)
        elif isinstance(message, Paid):
            for run in self._unpaid.pop(message.manifest, ()):
                self._deliver(core, Run(run.part, run.voucher, message.receipt))
        elif isinstance(message, Run) and not message.receipt:  # Stand-ins trust no gateway.
            self._unpaid[message.part.manifest.id()].append(message)
        elif isinstance(message, Run):
            manifest = message.part.manifest
            committee = [self.volunteers[key] for key in manifest.terms.committee.members]
            work = self.work[core].setdefault(manifest.id(), Work(manifest.id(), committee))
            work.parts[message.part.seat], self._begun[work.manifest] = message.part, work
            work.began_at_s = self.now_s
            for member, said in work.start() if len(work.parts) == len(committee) else ():
                self.tell(core, member, said)


def midway(world: Rehearsal) -> Person:
    person = world.ask()
    world.run_until(lambda: len(person.text) > 50)
    return person


def undisturbed_s() -> float:
    world = Rehearsal()
    person = world.ask()
    world.finish()
    return person.took_s
