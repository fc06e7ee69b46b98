"""The Python client's core against scripted gateways, with every poll and its effect on record."""

import hashlib
import os
from collections.abc import Callable, Iterator, Mapping
from random import Random
from typing import Any
from unittest import mock

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.client.attempt import Query
from blindpair.client.events import Attempting, Event
from blindpair.client.question import Question
from blindpair.client.session import Session
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.protocol import envelopes, polls
from blindpair.protocol.assignment import Committee
from blindpair.protocol.draw import draw
from blindpair.protocol.polls import Ask, Offer, PackedRemovals, Reason, Refusal, Reply, Submit
from blindpair.protocol.roster import Removal, Roster, SignedRoster
from blindpair_lab.cheating.fisher import OFFER
from tests.support.amending import amended, roster_under
from tests.support.stand_ins import stream_of
from tests.support.tokens import mint
from tests.web.world import World

PROMPT, SEED, ANSWER = "¿Puede mi casero cambiar la cerradura? 🔑", 2**64 - 3, "No.\nCall us~"
PADDED = ANSWER + "pad!"

Alter = Callable[[bytes, bytes], tuple[bytes, bytes]]
Play = Callable[["Scene"], object]


def failure(error: Exception | None) -> str | None:
    return f"{type(error).__name__}: {error}" if error else None


class Scene:
    """Each step of the record is a try that `begins`, a roster that it `follows`, or a poll."""

    def __init__(self, world: World, opinions: int = 1) -> None:
        self._world, self._source, self._roster = world, os.urandom, world.roster
        self.record: dict[str, Any] = {"entropy": b"", "steps": []}
        self._shortlist = Shortlist(world.roster, self._entropy(32))
        self.question = self._new_question(opinions, SEED)
        self.gateway, self.opinion, self.now_s = 0, 0, 0.0
        self._named: list[Committee] = []
        self._sealed: dict[int, envelopes.Question] = {}  # each opinion's latest
        self._earlier: dict[int, envelopes.Question] = {}  # and the one before that
        self.ask(opinions)

    def ask(self, opinions: int = 1, seed: int = SEED, is_afresh: bool = False) -> None:
        returned = len(self.question.stop())
        is_same = (self.question.opinions, self.question.query.seed) == (opinions, seed)
        continues = is_same and self.question.can_continue
        if not continues:
            self.question = self._new_question(opinions, seed)
        elif is_afresh:
            self.question.change_model(self.question.query, self._shortlist)
        taken = [mint(self._world.issuer_key) for _ in range(self.question.credits_needed)]
        self.question.begin(taken, self.now_s)
        begins = {"opinions": opinions, "seed": str(seed), "returned": returned}
        begins |= {"continues": continues, "isAfresh": is_afresh}
        self._note(begins={**begins, "credits": [*map(encode, taken)]})

    def follow(self, signed: SignedRoster) -> None:
        self._roster = Roster(self._world.config, signed)
        self._note(follows=encode(signed))

    def turn(self, reply: Callable[[], Reply] | None = None, is_stale: bool = False) -> None:
        """One poll, and the gateway's reply to it. A stale reply is one to the first poll."""
        self.now_s += 1
        gateway, request = self._world.gateways[self.gateway], self.question.requests[self.opinion]
        with mock.patch("os.urandom", self._entropy):
            poll = request.poll(gateway, self._roster, self.now_s)
        step = poll.open(gateway).step if poll else None
        if isinstance(step, Submit):
            if (latest := self._sealed.get(self.opinion)) and latest != step.question:
                self._earlier[self.opinion] = latest
            self._sealed[self.opinion] = step.question
        elif isinstance(step, Ask):
            self._named.append(step.committee)
        if said := reply() if reply else None:
            with mock.patch("os.urandom", self._entropy):
                request.hear(0 if is_stale else request.turn, said, self.now_s)
        outcome = {
            "pollSha256": hashlib.sha256(polls.pack_poll(self._world.config.rules, poll)).digest(),
            "state": request.state.name.lower(),
            "events": [_name(event) for event in request.take_events()],
            "read": self._read(),
        }
        given = {"gateway": gateway, "opinion": self.opinion, "isStale": is_stale}
        self._note(polls={**given, "reply": said and encode(said), "outcome": outcome})

    def decide(self, decision: Offer | Refusal, is_stale: bool = False) -> None:
        self.turn(lambda: Reply(None, decision), is_stale)

    def stream(
        self,
        first: int,
        last: int,
        alter: Alter = lambda a, b: (a, b),
        text: str = PADDED,
        decision: Offer | Refusal | None = None,
        is_kept: bool = False,
    ) -> None:
        """Output that `is_kept` is of the attempt before the latest."""

        def reply() -> Reply:
            secrets = self._world.sealing_secrets
            question = (self._earlier if is_kept else self._sealed)[self.opinion]
            stream = stream_of(question, secrets, text, first, last)
            endorsement = b"" if first else b"endorsed"
            return Reply(replace(stream, sealed=alter(*stream.sealed)), decision, b"", endorsement)

        self.turn(reply)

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
        self.stream(0, len(PADDED))
        self.turn()

    def _new_question(self, opinions: int, seed: int) -> Question:
        query = Query(self._world.model, PROMPT, seed, len(ANSWER))
        return Question(query, opinions, self._shortlist, self._entropy)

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


def _name(event: Event) -> str:
    is_retry = isinstance(event, Attempting) and event.number > 1
    return "retrying" if is_retry else type(event).__name__.lower()


def _flip(sealed: bytes, at: int) -> bytes:
    return sealed[:at] + bytes([sealed[at] ^ 1]) + sealed[at + 1 :]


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
    scene.decide(Refusal(Reason.TOKEN_SPENT), is_stale=True)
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


def _restart(scene: Scene) -> None:
    scene.turn(lambda: Reply(None, Refusal(Reason.BUSY, 5), b"another"))


def _wait(scene: Scene) -> None:
    scene.now_s += 25


def _silence(scene: Scene) -> None:
    while not scene.question.requests[scene.opinion].is_over:
        scene.now_s += 11
        scene.turn()


def _lose_committees(scene: Scene) -> None:
    for _ in range(5):
        scene.stream(0, 1, decision=OFFER)
        scene.stream(0, 0)


def _forget(scene: Scene) -> None:
    scene.now_s += MEMORY_S


def _second_opinion(text: str) -> Play:
    def play(scene: Scene) -> None:
        scene.ask(opinions=2)
        for scene.opinion in (0, 1):
            scene.decide(OFFER)
        for scene.opinion, said in enumerate((PADDED, text)):
            scene.stream(0, 9, text=said)
            scene.stream(9, 16, text=said)

    return play


def _both_offers(scene: Scene) -> None:
    scene.ask(opinions=2)
    for scene.opinion in (0, 0, 1):
        scene.decide(OFFER)


def _one_offer(scene: Scene) -> None:
    scene.ask(opinions=2)
    scene.decide(OFFER)
    scene.opinion = 1
    scene.decide(Refusal(Reason.BUSY, 5))


def _refuse_both(scene: Scene) -> None:
    for scene.opinion in (0, 1):
        scene.decide(Refusal(Reason.BUSY, 5))


def _admit_the_second_late(scene: Scene) -> None:
    scene.opinion = 0
    scene.stream(0, 4)
    scene.opinion = 1
    scene.decide(Refusal(Reason.BUSY, 5))
    scene.now_s += 30
    scene.begin()
    scene.opinion = 0


def _half_an_opinion(scene: Scene) -> None:
    _both_offers(scene)
    scene.opinion = 0
    scene.stream(0, 4)
    scene.opinion = 1
    scene.decide(Refusal(Reason.BUSY, 5))
    _silence(scene)
    scene.ask(opinions=2)
    scene.finish()
    scene.opinion = 0
    scene.stream(4, 16)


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
    yield "committee after committee is lost", [begin, _lose_committees]
    yield "a new gateway before a question has left", [Scene.turn, _move, finish]
    yield "a new gateway while a question is undecided", [offer, Scene.turn, _move, busy, finish]
    yield "a new gateway in mid-answer", [begin, _move, _refuses(Reason.STALE), finish]
    yield "gateway after gateway", [begin, *[_move] * 7, _silence, again, _move, _move, _move]
    yield "a token is spent after that", [offer, Scene.turn, _move, _refuses(Reason.TOKEN_SPENT)]
    yield "a restart while a question is undecided", [offer, _restart, Scene.turn, finish]
    yield "every committee is full, twice", [full, again, full, lambda s: s.ask(seed=1), finish]
    yield "a question that was refused long ago", [full, _forget, again, finish]
    yield "the roster removes committees", [*[Scene.remove] * 4, finish]
    yield "a minority removes committees", [lambda s: s.remove(registries=(2,))] * 4
    yield "a new epoch", [begin, Scene.next_epoch, _refuses(Reason.OLD_EPOCH, 3), finish]
    yield "silence from the start", [_silence, again, finish]
    yield "silence after a question has left", [offer, _silence]
    yield "silence in mid-answer, and another try", [begin, _silence, again, finish]
    spent = _refuses(Reason.TOKEN_SPENT)
    yield "a spent token, and another try", [begin, offer, spent, again, finish]
    yield "a token that was not shown is called spent", [begin, spent, finish]
    yield "another try, afresh", [begin, _silence, lambda s: s.ask(is_afresh=True), finish]
    yield "members leave at a change of model", [begin, full, Scene.next_model, full, finish]
    restarts = Scene.next_model_after_restarts
    yield "the old model's last roster has no committee", [begin, restarts, full, full, finish]
    yield "silence in the padding", [_reach_padding, _silence]
    yield "a new committee for the padding", [_reach_padding, finish]
    yield "a new gateway for the padding", [_reach_padding, _move]
    yield "two opinions agree", [_second_opinion(PADDED)]
    yield "two opinions differ", [_second_opinion(PADDED.replace("C", "D"))]
    yield "only one of two opinions has an offer", [_one_offer, again]
    yield "both opinions are refused after they left", [_both_offers, _refuse_both, again]
    yield "the second opinion is accepted late", [_both_offers, _admit_the_second_late, _silence]
    uncharged = _refuses(Reason.UNCHARGED)
    doubt = [offer, Scene.turn, _move, busy, offer]
    yield "the ledger bars it, and there is no room", [*doubt, uncharged, busy, again, finish]
    yield "the ledger bars it late", [*doubt, _wait, uncharged, offer, _silence, again, finish]
    yield "the ledger bars it, and then silence", [*doubt, uncharged, _silence]
    yield "a bar for what was never submitted", [*doubt[:-1], uncharged, busy, _silence]
    yield "one of two opinions is refused, and another try", [_half_an_opinion]
    wrong_tag = _LIES["alters the last byte of a tag"]
    yield (
        "a wrong tag comes with an offer",
        [
            begin,
            lambda s: s.stream(4, 8, wrong_tag, decision=OFFER),
            finish,
        ],
    )
    owed = [begin, _move, _refuses(Reason.STALE)]

    def kept(last: int, alter: Alter = lambda a, b: (a, b)) -> Play:
        return lambda s: s.stream(2, last, alter, decision=OFFER, is_kept=True)

    yield "kept output comes with an offer", [*owed, kept(9), finish]
    yield "kept output ends the answer", [*owed, kept(len(PADDED)), Scene.turn]
    yield "kept output in another try", [*owed, _silence, again, kept(len(PADDED))]
    yield "kept output has its sides swapped", [*owed, kept(9, lambda a, b: (b, a)), finish]
    for name, lie in _LIES.items():
        yield f"the gateway {name}", _lied_to(lie)
    for reason in Reason:
        yield f"{reason.name} at once", [_refuses(reason), Scene.turn]
        yield f"{reason.name} for a question", [offer, _refuses(reason), Scene.turn]
        yield f"{reason.name} in mid-answer", [begin, _refuses(reason), Scene.turn]


def conversations(world: World) -> Iterator[dict[str, Any]]:
    for name, plays in _plays():
        scene = Scene(world)
        for play in plays:
            play(scene)
        yield {"name": name, **scene.record}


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
