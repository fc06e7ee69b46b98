"""The Python client's core against scripted gateways, with every poll and its effect on record."""

import functools
import hashlib
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from random import Random
from typing import Any
from unittest import mock

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.client.events import Event
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.replay import Replay
from blindpair.client.request import Sent
from blindpair.client.session import Session
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.protocol import polls, tickets
from blindpair.protocol.assignment import Committee
from blindpair.protocol.draw import draw
from blindpair.protocol.polls import Ask, Decision, PackedRemovals, Reason, Refusal, Reply, Submit
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Publication, Removal, Roster, SignedRoster
from blindpair.protocol.tickets import NotNow, Ticket
from blindpair_lab.cheating.fisher import OFFER
from tests.support.amending import amended, roster_under
from tests.support.fragments import Assembly, with_signed_offer
from tests.support.paper_gateway import stream_of
from tests.support.tokens import mint
from tests.web.world import World

PROMPT, SEED, ANSWER = "¿Puede mi casero cambiar la cerradura? 🔑", 2**64 - 3, "No.\nCall us~"
PADDED = ANSWER + "pad!"
LONG = (PADDED * 25)[:400]

Alter = Callable[[bytes, bytes], tuple[bytes, bytes]]
Play = Callable[["Scene"], object]


def failure(error: Exception | None) -> str | None:
    return f"{type(error).__name__}: {error}" if error else None


class Scene:
    """Each step of the record is a try that `begins`, a roster that it `follows`, or a poll."""

    def __init__(self, world: World) -> None:
        self._world, self._source, self._roster = world, os.urandom, world.roster
        self.record: dict[str, Any] = {"entropy": b"", "steps": []}
        self._shortlist = Shortlist(world.roster, self._entropy(32))
        self.gateway, self.now_s, self.due = 0, 0.0, PADDED
        self._named: list[Committee] = []
        self._submitted: list[Submit] = []
        self._unanswered: list[tuple[int, Sent]] = []  # this try's polls, and their steps' places
        self._assembly, self._held = Assembly(), dict[int, int | None]()  # by a poll's place
        self._returned: list[Credit] = []
        self.question = Question(self._query(SEED), self._shortlist, self._entropy, Replay(""))
        self.ask()

    def ask(
        self,
        seed: int = SEED,
        *,
        is_afresh: bool = False,
        in_parts: bool = True,
    ) -> None:
        """The tokens that the last try gave back are used first."""
        self._returned += (returned := [*filter(None, [self.question.stop()])])
        query = self._query(seed)
        replay = Replay(self.due)
        continues = self.question.query == query and self.question.can_continue
        if not continues:
            self.question = Question(query, self._shortlist, self._entropy, replay)
        elif is_afresh:
            self.question.change_model(query, self._shortlist, replay)
        taken = [
            self._returned.pop() if self._returned else mint(self._world.issuer_key)
            for _ in range(self.question.needs_credit)
        ]
        self.question.begin(next(iter(taken), None), self.now_s, in_parts)
        self._unanswered = []
        begins = {"seed": str(seed), "maxTokens": query.max_tokens}
        begins |= {"due": self.due, "returned": len(returned), "continues": continues}
        begins |= {"isAfresh": is_afresh, "inParts": in_parts}
        self._note(begins={**begins, "credits": [*map(encode, taken)]})

    def follow(self, signed: SignedRoster) -> None:
        self._roster = Roster(self._world.config, signed)
        self._note(follows=encode(signed))

    def turn(self, reply: Callable[[], Reply] | None = None, is_stale: bool = False) -> None:
        """One poll, and the gateway's reply to it. A stale reply is to the oldest that has none."""
        self.now_s += 1
        gateway, request = self._world.gateways[self.gateway], self.question.request
        with mock.patch("os.urandom", self._entropy):
            sent = request.poll(gateway, self._roster, self.now_s)
        if sent:
            self._unanswered.append((len(self.record["steps"]), sent))
            whole, self._held[len(self.record["steps"])] = self._assembly.take(sent.poll, gateway)
            step, submitted = whole.step, self._submitted
            if isinstance(step, Submit) and step.question not in [it.question for it in submitted]:
                submitted.append(step)
            elif isinstance(step, Ask):
                self._named.append(step.committee)
        said, place = None, None
        if reply and sent:
            said, (place, answered) = reply(), self._unanswered.pop(0 if is_stale else -1)
            said = replace(
                with_signed_offer(said, gateway, answered.poll.holder), held=self._held[place]
            )
            with mock.patch("os.urandom", self._entropy):
                request.hear(answered, said, self.now_s)
        plaintext = polls.pack_poll(self._world.config.rules, sent.poll if sent else None)
        outcome = {
            "pollSha256": hashlib.sha256(plaintext).digest(),
            "state": request.state.name.lower(),
            "events": [_told(event) for event in request.take_events()],
            "read": self._read(),
        }
        given = {"gateway": gateway, "answers": place}
        self._note(polls={**given, "reply": said and encode(said), "outcome": outcome})

    def decide(self, decision: Decision, is_stale: bool = False) -> None:
        self.turn(lambda: Reply(None, decision), is_stale)

    def stream(
        self,
        first: int,
        last: int,
        alter: Alter = lambda a, b: (a, b),
        text: str = "",
        decision: Decision | None = None,
        attempt: int = -1,
    ) -> None:
        """Of one of the attempts, if there have been so many."""

        def reply() -> Reply:
            if len(submitted := self._submitted) < -attempt:
                return Reply(None, decision)
            ticket, question = submitted[attempt].ticket, submitted[attempt].question
            later = ticket.length - question.manifest.terms.job.answer_length
            part = (text or self.due)[: len(self.due) - later]
            stream = stream_of(question, self._world.sealing_secrets, part, first, last)
            return Reply(replace(stream, sealed=alter(*stream.sealed)), decision)

        self.turn(reply)

    def find_charged(self, by: str) -> None:
        """The ledger has a ticket 0: "ours", "a copy's" with the same key, or "a forged" one."""
        holder = self.question.request.book.holder
        other = Ticket.signed(holder, 0, 77, self._named[0].members)
        ours = [each.ticket for each in self._submitted] or [other]
        first = {"ours": ours[0], "a copy's": other, "a forged": replace(other, length=78)}[by]
        self.decide(NotNow(1, 0, first))

    def retire_key(self, *token_keys: bytes) -> None:
        later = replace(self._world.listing, epoch=5, publication=Publication(token_keys))
        self.follow(self._world.federation.sign(later))

    def next_key(self) -> None:
        key = self._world.issuer_key.public.encoded
        self.retire_key(key[:-9] + bytes([key[-9] ^ 1]) + key[-8:])

    def remove(self, registries: tuple[int, ...] = (0, 1)) -> None:
        """The committee is unavailable, since a dealer of each one so far has been removed."""

        def reply() -> Reply:
            removals = {committee.dealers[0]: Removal.SUSPENDED for committee in self._named}
            federation, listing = self._world.federation, self._world.listing
            roster = Roster(self._world.config, federation.sign(listing, removals))
            signatures = federation.sign(listing, removals, registries).certificate.signatures
            packed = replace(PackedRemovals.of(roster), signatures=signatures)
            return Reply(None, Refusal(Reason.UNAVAILABLE, 5, 0, packed))

        self.turn(reply)

    def next_epoch(self) -> None:
        later = replace(self._world.listing, epoch=4, randomness=bytes(32))
        self.follow(self._world.federation.sign(later))

    def shrink(self) -> None:
        """Only one committee's members are left."""
        listing = self._world.listing
        pairs = listing.pairs[:1]
        later = replace(listing, epoch=4, pairs=pairs, dealers=listing.pairs[1])
        self.follow(self._world.federation.sign(later))

    def next_model(self) -> None:
        """Its roster lacks a host of each committee so far, and the dealers of the first."""
        federation, listing = self._world.federation, self._world.listing
        rules = replace(self._world.config.rules, model_digest=bytes(32))
        config, chain = amended(self._world.config, federation.groups.values(), rules=rules)
        gone = {*self._named[0].dealers, *(committee.hosts[0] for committee in self._named)}
        left = tuple(machine for machine in listing.machines if machine.key not in gone)
        later = replace(listing, machines=left, pairs=(), dealers=())
        self.follow(roster_under(config, chain, later, federation.registries))

    def next_model_after_restarts(self) -> None:
        """The old model's last roster has no volunteers. All but one host are back in the next."""
        federation, listing = self._world.federation, self._world.listing
        others = tuple(each for each in listing.machines if each not in self._world.volunteers)
        self.follow(
            federation.sign(replace(listing, epoch=4, machines=others, pairs=(), dealers=()))
        )
        self.turn()
        rules = replace(self._world.config.rules, model_digest=bytes(32))
        config, chain = amended(self._world.config, federation.groups.values(), rules=rules)
        left = tuple(each for each in listing.machines if each.key != self._named[0].hosts[0])
        pairs, dealers = draw(rules, left, bytes(32))
        later = replace(listing, machines=left, pairs=pairs, dealers=dealers)
        self.follow(roster_under(config, chain, later, federation.registries))

    def begin(self) -> None:
        self.decide(OFFER)
        self.stream(0, 4)

    def finish(self) -> None:
        self.decide(OFFER)
        self.stream(0, len(self.due))
        self.turn()

    def _query(self, seed: int) -> Query:
        return Query(self._world.model, PROMPT, seed, len(self.due) - len("pad!"))

    def _read(self) -> str | None:
        try:
            piece = None if self.question.is_answered else self.question.next_piece()
        except BlindpairError as error:
            return failure(error)
        return piece.text if piece else ""

    def _entropy(self, size: int) -> bytes:
        self.record["entropy"] += (drawn := self._source(size))
        return drawn

    def _note(self, **step: object) -> None:
        self.record["steps"].append({"nowS": self.now_s, **step})


def _told(event: Event) -> dict[str, object]:
    name = type(event).__name__
    fields = {"attempting": ["number"], "stopped": ["index"]}.get(name.lower())
    told = {field: getattr(event, field) for field in fields or event.__struct_fields__}
    return {"tag": name[0].lower() + name[1:], **told}


def _flip(sealed: bytes, at: int) -> bytes:
    return bytes(byte ^ (place == at) for place, byte in enumerate(sealed))


_LIES: Mapping[str, Alter] = {
    "alters one host's token": lambda a, b: (a, _flip(b, 6)),
    "alters both alike": lambda a, b: (_flip(a, 6), _flip(b, 6)),
    "alters the last byte of a tag": lambda a, b: (_flip(a, 11), b),
    "drops a token": lambda a, b: (a[6:], b[6:]),
    "passes one host off as both": lambda a, _: (a, a),
    "leaves one host out": lambda a, _: (a, b""),
    "cuts a token short": lambda a, b: (a[:-1], b),
}


def _honest(scene: Scene) -> None:
    scene.turn()
    scene.decide(OFFER)
    scene.decide(OFFER)
    scene.stream(0, 0)
    scene.stream(0, 4)
    scene.stream(2, 7)
    scene.stream(9, 12)
    scene.decide(Refusal(Reason.BUSY), is_stale=True)
    scene.stream(7, 14)
    scene.stream(14, 16)
    scene.turn()


def _unprintable(scene: Scene) -> None:
    scene.decide(OFFER)
    scene.stream(0, 12, text=PADDED.replace("C", "\x1b"))


def _reach_padding(scene: Scene) -> None:
    scene.decide(OFFER)
    scene.stream(0, len(ANSWER) + 1)


def _move(scene: Scene) -> None:
    scene.gateway = 1 - scene.gateway
    scene.turn()


def _wait(scene: Scene) -> None:
    scene.now_s += 25


def _silence(scene: Scene) -> None:
    while not scene.question.request.is_over:
        scene.now_s += 11
        scene.turn()


def _lose_committees(scene: Scene) -> None:
    for _ in range(5):
        scene.stream(0, 1, decision=OFFER)
        scene.stream(0, 0)


def _forge(scene: Scene, at: int = 5) -> None:
    scene.decide(OFFER)
    scene.stream(0, len(PADDED), text=PADDED[:at] + "?" + PADDED[at + 1 :])


def _use_tickets(scene: Scene) -> None:
    for _ in range(12):
        scene.decide(OFFER)
        scene.decide(NotNow(tickets.TICKETS - 1, 5))
        scene.now_s += 1


def _long(in_parts: bool = True) -> Play:
    def play(scene: Scene) -> None:
        scene.due = LONG
        scene.ask(in_parts=in_parts)

    return play


def _fits(tokens: int) -> Play:
    return lambda scene: scene.decide(Refusal(Reason.TOO_LONG, 5, tokens))


def _forget(scene: Scene) -> None:
    scene.now_s += MEMORY_S


def _refuses(reason: Reason, times: int = 1) -> Play:
    def play(scene: Scene) -> None:
        for _ in range(times):
            scene.decide(Refusal(reason, 5000, 40))

    return play


def _lied_to(lie: Alter) -> list[Play]:
    return [Scene.begin, lambda s: s.stream(4, 8, lie), lambda s: s.stream(4, 8), Scene.finish]


def _plays() -> Iterator[tuple[str, list[Play]]]:
    begin, finish, again, offer = Scene.begin, Scene.finish, Scene.ask, lambda s: s.decide(OFFER)
    full, busy = _refuses(Reason.UNAVAILABLE, 3), _refuses(Reason.BUSY)
    yield "an honest gateway on a lossy link", [_honest]
    yield "both hosts seal a token outside the alphabet", [_unprintable, finish]
    forges: list[Play] = [_forge, Scene.turn]
    yield "colluders forge a token", [_forge, finish]
    yield "colluders forge the padding", [lambda s: _forge(s, len(PADDED) - 1), finish]
    yield (
        "three committees forge",
        [*[_forge] * 3, Scene.turn, again, offer, _forget, again, finish],
    )
    yield "a small network draws its forgers again", [Scene.shrink, *forges * 4]
    yield "committee after committee is lost", [begin, _lose_committees, _wait, finish]
    yield "a new gateway before a question has left", [Scene.turn, _move, finish]
    yield "a new gateway while a question is undecided", [offer, Scene.turn, _move, busy, finish]
    yield "a new gateway in mid-answer", [begin, _move, _refuses(Reason.STALE), finish]
    yield "gateway after gateway", [begin, *[_move, begin] * 7, _silence, again, _move, finish]
    yield "a gateway wants the whole book", [_use_tickets, _silence, again, _use_tickets]
    for by in ("ours", "a copy's", "a forged"):
        charged: Play = functools.partial(Scene.find_charged, by=by)
        yield f"the ledger has {by} charge", [offer, charged, finish, again, finish]
    expired = _refuses(Reason.TOKEN_EXPIRED)
    yield "a free token's key is retired", [Scene.next_key, Scene.turn, again]
    yield "a key is retired in mid-answer", [begin, Scene.next_key, finish]
    yield "a retired key is refused", [begin, Scene.next_key, expired, Scene.turn, again]
    yield "a roster has no token keys", [begin, Scene.retire_key, finish]
    yield "every committee is full, twice", [full, again, full, lambda s: s.ask(seed=1), finish]
    yield "a question that was refused long ago", [full, _forget, again, finish]
    yield "a refusal after the offer ends nothing", [offer, busy, _wait, again, finish]
    yield "a refusal of one poll of two", [offer, Scene.turn, busy, _silence, again, finish]
    unsigned: Play = lambda s: s.decide(replace(OFFER, signature=bytes(64)))  # noqa: E731
    yield "an offer has a false signature", [unsigned, offer, _move, unsigned, busy, finish]
    yield "the roster removes committees", [*[Scene.remove] * 4, finish]
    yield "a minority removes committees", [lambda s: s.remove(registries=(2,))] * 4
    yield "a new epoch", [begin, Scene.next_epoch, _refuses(Reason.OLD_EPOCH, 3), finish]
    yield "silence from the start", [_silence, again, finish]
    yield "silence after a question has left", [offer, _silence]
    yield "silence in mid-answer, and another try", [begin, _silence, again, finish]
    yield "another try fetches the rest", [begin, _silence, again, lambda s: s.stream(4, 16)]
    yield "another try, afresh", [begin, _silence, lambda s: s.ask(is_afresh=True), finish]
    yield "members leave at a change of model", [begin, full, Scene.next_model, full, finish]
    restarts = Scene.next_model_after_restarts
    yield "the old model's last roster has no committee", [begin, restarts, full, full, finish]
    yield "silence in the padding", [_reach_padding, _silence]
    yield "a new committee for the padding", [_reach_padding, finish]
    yield "a new gateway for the padding", [_reach_padding, _move]
    yield "an answer in three parts", [_long(), _fits(160), finish, finish, finish]
    yield "later parts must be shorter", [_long(), _fits(200), finish, _fits(120), finish, finish]
    yield "a part is lost", [_long(), _fits(200), begin, _lose_committees, _silence, again, finish]
    yield "parts are not wanted", [_long(in_parts=False), _fits(160), again, _fits(160), finish]
    for name, refusal in {
        "no last part could run": Refusal(Reason.TOO_LONG, 5, 200, part=0),
        "parts must be shorter than what fits": Refusal(Reason.TOO_LONG, 5, 200, part=100),
        "the prompt is too long": Refusal(Reason.TOO_LONG, 5, prompt_fits=32),
    }.items():
        yield name, [_long(), *[functools.partial(Scene.decide, decision=refusal)] * 3]
    passing: Play = lambda s: s.decide(Refusal(Reason.BUSY, 3, may_pass=True))  # noqa: E731
    yield "a burst passes", [passing, Scene.turn, finish]
    yield "a burst is left behind", [passing, _move, finish]
    yield "a burst lasts", [passing] * 26
    yield "too many parts", [_long(), _fits(50)]
    wrong_tag = _LIES["alters the last byte of a tag"]
    with_offer: Play = lambda s: s.stream(4, 8, wrong_tag, decision=OFFER)  # noqa: E731
    yield "a wrong tag comes with an offer", [begin, with_offer, finish]
    for name, lie in _LIES.items():
        yield f"the gateway {name}", _lied_to(lie)
    for reason in Reason:
        yield f"{reason.name} at once", [_refuses(reason), Scene.turn]
        yield f"{reason.name} for a question", [offer, _refuses(reason), Scene.turn]
        yield f"{reason.name} in mid-answer", [begin, _refuses(reason), Scene.turn]


def _recorded(world: World, name: str, plays: Iterable[Play]) -> dict[str, Any]:
    scene = Scene(world)
    for play in plays:
        play(scene)
    return {"name": name, **scene.record}


def conversations(world: World) -> Iterator[dict[str, Any]]:
    return (_recorded(world, name, plays) for name, plays in _plays())


def rambling(world: World, seed: int) -> dict[str, Any]:
    """A conversation in which the gateway says whatever the lot falls on."""
    rng = Random(seed)
    due = rng.choice([PADDED, LONG])

    def ask(scene: Scene) -> None:
        scene.due = due
        scene.ask(is_afresh=rng.random() < 0.1, in_parts=rng.random() < 0.8)

    def decision() -> Decision:
        refusal = Refusal(rng.choice([*Reason]), rng.choice([0, 5]), rng.choice([0, 60, 110, 210]))
        decisions: list[Decision] = [OFFER, OFFER, refusal, NotNow(rng.randrange(8), 3)]
        return rng.choice(decisions)

    def stream(scene: Scene) -> None:
        lie = rng.choice([*_LIES.values()]) if rng.random() < 0.1 else lambda a, b: (a, b)
        text = due.replace("C", "D") if rng.random() < 0.1 else due
        first, last = rng.choice([0, 0, 0, 3]), rng.randrange(len(due) + 5)
        said = decision() if rng.random() < 0.2 else None
        scene.stream(first, last, lie, text, said, rng.choice([-1, -1, -1, -2]))

    def step(scene: Scene) -> None:
        if scene.question.request.error or scene.question.is_answered:
            ask(scene)
        weights: dict[Play, int] = {stream: 6, Scene.turn: 1, _move: 1, _wait: 1}
        weights[lambda s: s.decide(decision(), is_stale=rng.random() < 0.2)] = 8
        rng.choices([*weights], [*weights.values()])[0](scene)

    return _recorded(world, f"rambling {seed}", [ask, *[step] * 60])


def sessions(world: World) -> Iterator[dict[str, Any]]:
    """In each round, each gateway answers ("+"), is silent (".") or gives an error ("x").

    A round that ends in "!" comes between two polls.
    """
    gateways = sorted(world.gateways)
    for name, rounds in {
        "a silent gateway": "++ .+ .+ .+ .+ .+ .+ ++",
        "a dead gateway, rechecked": "++ x+ x+! x+ ++ +x +x! +x",
        "one error, rechecked": "++ x+ ++! ++ ++! x+ .+! ++",
        "a dead gateway": "++ x+ x+ x+ x+ +x +x +x",
        "each move makes the next slower": "++ x+ x+ x+ +x +x +x +x +x x+ x+ x+ x+ x+ x+",
        "our own link is down": "++ .. .. .. xx xx ++ ++",
        "one reply is late after that": "++ xx xx .+ ++ .+ ++",
    }.items():
        session, visited = Session(world.roster, Random(1), 0), []
        for now_s, fates in enumerate(rounds.split()):
            if fates.endswith("!"):
                routes = session.recheck(world.roster)
            else:
                routes = [route for route in session.depart(world.roster, now_s) if route]
            visited.append([gateways.index(route.gateway.key) for route in routes])
            for route, number in zip(routes, visited[-1], strict=True):
                if fates[number] == "+":
                    session.answered(route)
                elif fates[number] == "x":
                    session.failed(route)
        yield {"name": name, "rounds": rounds.split(), "result": visited}
