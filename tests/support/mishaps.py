"""What can befall an ask in a `Rehearsal`, and what its asker or a liar can do about it."""

import os
from collections.abc import Callable

from msgspec.structs import replace

from blindpair.client.attempt import Attempt
from blindpair.client.events import Paused
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.replay import Replay
from blindpair.client.session import Route, Session
from blindpair.client.shortlist import Choice, Shortlist
from blindpair.gateway.core import Core
from blindpair.model import catalogue, tokenizer
from blindpair.protocol.assignment import Committee
from blindpair.protocol.dispatch import Ended, Outcome, Tokens
from blindpair.protocol.draw import draw
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import Ask, Offer, Poll, Reason, Refusal, Reply, Submit
from blindpair.protocol.privacy_pass import Credit
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Record, Ticket
from blindpair_lab.cheating.cheaters import flipped
from blindpair_lab.simulation.sketch import continuation
from tests.support.amending import amended, roster_under
from tests.support.rehearsal import Person, Rehearsal, issuer_key
from tests.support.stand_ins import Volunteer
from tests.support.tokens import mint

# The network


def record_of(world: Rehearsal) -> Record:
    """Of the only token that has been charged."""
    [record] = world.ledger.records.values()
    return record


def restart(world: Rehearsal) -> None:
    """Every gateway is killed, and is back at once."""
    world.cores = {key: world.new_core(key) for key in world.cores}


def cut_the_power(world: Rehearsal) -> None:
    """Likewise, and the committees lose their work. So each answer needs another ticket."""
    restart(world)
    world.lose_work()


def close_to_newcomers(core: Core) -> None:
    close_to(core, None)


def close_to(core: Core, is_refused: Callable[[Ask], bool] | None) -> None:
    def refusal(ask: Ask, now_s: float, goes_first: bool) -> Refusal | None:
        usual = Core._refusal_for_any_committee(core, ask, now_s, goes_first)
        is_closed = is_refused(ask) if is_refused else not goes_first
        return usual or (core._refusal(Reason.BUSY) if is_closed else None)

    core._refusal_for_any_committee = refusal  # type: ignore[method-assign]


def reopen(core: Core) -> None:
    del core._refusal_for_any_committee


def wrong_tags(_: Rehearsal, host: Volunteer) -> None:
    host.alter = lambda it: Tokens.signed(host.signer, it.manifest, it.index, flipped(it.sealed, 1))


def sign_junk_and_quit(world: Rehearsal, manifest: bytes) -> None:
    """Host A does so before its partner has signed anything that could contradict it."""
    work = world.work[world.core].pop(manifest)
    host, length = work.committee[0], world.core.attempts[manifest].length
    junk = Tokens.signed(host.signer, manifest, 0, bytes(SEALED_TOKEN_BYTES * length))
    world.tell(world.core, host, junk)
    world.tell(world.core, host, Ended(manifest, Outcome.FULL))


def amend(world: Rehearsal, without: frozenset[bytes] = frozenset(), **rules: object) -> None:
    """An amendment comes into force. If it leaves machines out, the pairs are drawn again."""
    federation, listing = world.federation, world.listing
    config, chain = amended(
        federation.config, federation.groups.values(), rules=replace(world.rules, **rules)
    )
    if without:
        machines = [each for each in federation.machines if each.key not in without]
        pairs, dealers = draw(config.rules, machines, bytes(32))
        listing = replace(listing, machines=tuple(machines), pairs=pairs, dealers=dealers)
    signed = roster_under(config, chain, listing, federation.registries)
    world.directory.add_roster(signed)
    world.roster = Roster(federation.config, signed)


def change_the_model(world: Rehearsal) -> None:
    world.model = catalogue.load("small")
    amend(world, model_name="small", model_digest=world.model.digest)


# An honest asker


def go_on_until(world: Rehearsal, person: Person, holds: Callable[[], object]) -> None:
    """Whenever its request pauses, it waits for as long as it is told, and asks again."""
    for _ in range(20):
        world.run_until(lambda: holds() or person.request.is_over)
        if holds() or not isinstance(error := person.request.error, Paused):
            return
        world.run(error.retry_after_s)
        world.ask_again(person)


def persist(world: Rehearsal, person: Person) -> None:
    go_on_until(world, person, lambda: False)


def afresh(world: Rehearsal, tokens: int = 300) -> tuple[Query, Shortlist, Replay]:
    """For `Question.change_model`."""
    query = Query(world.model, "why", 1, tokens)
    return query, Shortlist(world.roster, world.random.randbytes(32)), Replay(_answer_to(query))


def question_of(world: Rehearsal, tokens: int = 300) -> Question:
    query, shortlist, replay = afresh(world, tokens)
    return Question(query, shortlist, os.urandom, replay)


def begin(world: Rehearsal, question: Question, gateway: int) -> Person:
    """A try at that question. Nobody else is left in the world."""
    question.begin(mint(issuer_key()) if question.needs_credit else None, world.now_s)
    expected = _answer_to(question.query)[: question.query.max_tokens]
    session = Session(world.roster, world.random, world.now_s)
    session.route = Route(session.route.relay, world.gateways[gateway])
    world.people = [Person(question.request, session, expected, world.now_s)]
    return world.people[0]


def _answer_to(query: Query) -> str:
    return continuation(tokenizer.encode(query.prompt, query.max_tokens), query.length).decode()


# A changed client


def submission(
    world: Rehearsal,
    credit: Credit,
    number: int,
    committee: Committee | None = None,
    *,
    tokens: int = 16,
) -> Submit:
    """A new question on any ticket. `send` gets it a booking."""
    choice = Choice(
        0, committee or world.draw_committee(), world.roster, world.now_s, world.roster.epoch
    )
    query = Query(world.model, world.random.randbytes(4).hex(), 1, tokens)
    offer = Offer((bytes(8),) * 4, bytes(8))
    question = Attempt(query, "", tokens, choice, offer, credit.holder, os.urandom(32)).question
    ticket = Ticket.signed(credit.holder, number, tokens, choice.committee.members)
    return Submit(credit.token, ticket, question, 88, offer.booking)


def ask_for(submit: Submit) -> Ask:
    terms, number = submit.question.manifest.terms, submit.ticket.number
    length, given = terms.job.answer_length, terms.job.input_length
    return Ask(
        terms.epoch, 0, terms.committee, length, submit.left_s, number, given, token=submit.token
    )


def send(world: Rehearsal, submit: Submit, core: Core | None = None) -> Reply:
    """It asks, and unless it is refused, submits in the same instant."""
    holder, core = submit.question.manifest.holder, core or world.core
    booking = core.bookings.by_holder.get(holder)
    if booking and booking.manifest == submit.question.manifest.id():  # It only repeats itself.
        return core.poll(
            holder, Poll(step=replace(submit, booking=booking.offer.booking)), world.now_s
        )
    reply = core.poll(holder, Poll(step=ask_for(submit)), world.now_s)
    if isinstance(reply.decision, Refusal):
        return reply
    if isinstance(reply.decision, Offer):
        submit = replace(submit, booking=reply.decision.booking)
    return core.poll(holder, Poll(step=submit), world.now_s)
