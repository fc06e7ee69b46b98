"""Open bugs by which colluders read, or tell who asked. docs/KNOWN-ISSUES.md has each."""

import copy
from dataclasses import replace
from random import Random

import numpy as np

from blindpair.cover.phrases import FEWEST_QUESTIONS, read_phrases, sentences_of
from blindpair.cover.questions import Composer
from blindpair.mpc import seeds
from blindpair.mpc.job import Side
from blindpair.protocol import ohttp, polls
from blindpair.protocol.dispatch import Run
from blindpair.protocol.envelopes import Seat, open_as_host, open_tokens, reply_key
from blindpair.protocol.evidence import Witness, decode_seed
from blindpair.protocol.lengths import round_up
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.orders import Orders, Trick
from tests.anonymity.days import NOW, PAGE, Story
from tests.registry.test_agreement import Chamber
from tests.relay.test_relay import add_gateway, relay_for
from tests.support.asking import MODEL
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug
from tests.support.rehearsal import Rehearsal
from tests.support.rig import Rig
from tests.support.web import exchange, raw_post, raw_reply, recorder


@known_bug("K-12", "they know whose token it is")
async def test_a_relay_and_a_gateway_together_cannot_tell_who_holds_a_token():
    """The relay notes each address beside the bytes that it sent, and the gateway opens its own."""
    world, key, federation = Rehearsal(), ohttp.GatewayKey(bytes(32)), Federation()
    people = {f"127.0.0.{at}": world.ask(16) for at in (2, 3)}
    world.finish()
    senders = {}
    async with recorder(raw_reply(200, b"")) as (gateway_port, arrived):
        path = ohttp.relay_path(add_gateway(federation, gateway_port))
        async with relay_for(federation.roster()) as port:
            for address, person in people.items():
                plain = polls.pack_poll(world.rules, person.said[0][1])
                sealed, _ = ohttp.seal_request(key.config, plain)
                senders[sealed] = address
                await exchange(port, raw_post(path, ohttp.REQUEST_TYPE, sealed), address)
    assert len(arrived) == len(people)
    for sealed in (request.partition(b"\r\n\r\n")[2] for request in arrived):
        poll = polls.unpack_poll(key.open_request(sealed)[0])
        named = people.get(senders.get(sealed))
        assert not (named and named.holder == poll.holder), "they know whose token it is"


@known_bug("K-14", "of the authors were named")
def test_timing_seldom_names_the_author_of_two_questions_that_were_read():
    """The bound is the one that `test_days.py` sets for one question."""
    named = Story(replace(NOW, seconds=2400), seed=0).linked_in_a_week(PAGE, questions=2)
    assert named.rate <= 0.1, f"{named} of the authors were named"


@known_bug("K-17", "the liar and the judge have read")
def test_a_lie_shows_its_teller_and_its_partners_judge_nothing():
    """They have only the liar's own envelope and output, and what a dealer shows that judge."""
    rig = Rig()
    cheater = Cheater(lambda: Orders(1, (Trick.CHECK,)), lambda _: None, Random(5))
    rig.restart(rig.member(Seat.HOST_A).key, cheater.engine)
    asking = rig.ask(length=32)
    rig.until(lambda: len(asking.ended) >= 3)
    rig.wait(0.5)
    rig.pass_on()
    rig.wait(0.5)
    liar, part = rig.member(Seat.HOST_A), asking.run(Seat.HOST_A).part
    own, job = open_as_host(part, rig.sealing_secrets[liar.key]), part.manifest.terms.job
    key = reply_key(asking.id, own.seed, own.input_key)
    sealed = b"".join(each.sealed for each in asking.tokens[Side.A])
    masked = np.frombuffer(open_tokens((key, key), 0, sealed, sealed), np.uint8)
    assert asking.text()
    for shown in rig.member(Seat.DEALER_A).submissions:
        if isinstance(shown.opening, Witness):
            partners = decode_seed(next(shown.exhibits(0))).seed
            pads = seeds.output_pads(own.seed, job) + seeds.output_pads(partners, job)
            read = list(masked - pads[: len(masked)].astype(np.uint8))
            true = [MODEL.alphabet.tokens.index(it) for it in asking.text().encode()[: len(read)]]
            assert read != true, f"the liar and the judge have read {len(read)} output tokens"


@known_bug("K-18", "it chooses between 2 draws")
def test_the_last_registry_to_reveal_has_no_choice_of_draws():
    chamber, honest = Chamber(4), (1, 2, 3)
    while not chamber.agenda:
        chamber.sit(rounds=1)
    chamber.sit(*honest, rounds=2)
    assert [bool(it.reveal) for it in chamber.statements] == [False, True, True, True]
    draws = set()
    for speakers in ((0, *honest), honest):
        future = copy.deepcopy(chamber)
        future.sit(*speakers)
        assert future.roster().epoch == 1
        draws.add(future.roster().listing.randomness)
    assert len(draws) == 1, f"it chooses between {len(draws)} draws"


@known_bug("K-23", "only one request of the batch fits")
def test_a_known_max_tokens_singles_no_request_out():
    world, habit = Rehearsal(volunteers=40), 120
    people = [world.ask(tokens) for tokens in (habit, *[300] * 7)]
    world.run_until(lambda: all(person.text for person in people))
    runs = [(at_s, it.message) for at_s, it in world.sent if isinstance(it.message, Run)]
    assert len({at_s for at_s, _ in runs}) == 1
    jobs = {run.part.manifest.id(): run.part.manifest.terms.job for _, run in runs}
    fitting = [name for name, job in jobs.items() if job.answer_length == round_up(habit)]
    assert fitting != [people[0].attempts[0].manifest], "only one request of the batch fits"


@known_bug("K-21", "canaries were known by their words")
def test_colluders_who_have_read_some_canaries_cannot_tell_the_next(tmp_path):
    lines = (
        f"I have lived in flat {n} for years. The boiler of flat {n} is out. Who mends number {n}?"
        for n in range(FEWEST_QUESTIONS)
    )
    (path := tmp_path / "phrases").write_text("\n".join(lines))
    composer = Composer(MODEL, [(600, 300)], read_phrases(path), Random(0))
    canaries = [set(sentences_of(composer.compose().prompt)) for _ in range(110)]
    learnt = set().union(*canaries[:10])
    known = sum(not learnt.isdisjoint(each) for each in canaries[10:])
    assert known <= 50, f"{known} of 100 canaries were known by their words"
