"""The pause between a program's questions. The real client, on a made-up clock."""

import asyncio
from itertools import combinations, cycle, pairwise
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused
from blindpair.client.agent import Agent
from blindpair.client.answer import LINGERS_S
from blindpair.client.departure import pause_polls
from blindpair.client.messages import RECEIPT, Order, Wish, as_line
from blindpair.client.session import Session
from blindpair.protocol.assignment import in_order
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from blindpair_lab.cheating.fisher import TRICKS
from tests.anonymity import follow_ups
from tests.client.test_leaving import WAIT_S, Line, ask_at
from tests.support.paper import now_s
from tests.web.world import fixed_randomness

PEAK = 96  # in a batch


@pytest.fixture(autouse=True)
def _sessions_take_the_gateways_in_turn(monkeypatch):
    """By chance, all three might stay with the first group."""
    turns = cycle(range(3))
    monkeypatch.setattr(Session, "_pick_gateway", lambda _, roster, *__: pick(roster, next(turns)))


def pick(roster, turn):
    return (gateways := in_order(roster))[turn % len(gateways)]


def line_with(sizes=(0, 0, 0, 0), groups=("other", "third"), **options):
    """Four open gateways, of which the first two are one group's. An answer takes about 30 s."""
    with fixed_randomness():
        line = Line(tokens=6, pace=11, **options)
        world, federation = line.world, line.world.federation
        keys = [*world.gateways, *(federation.add(Role.GATEWAY, it).key for it in groups)]
        rules = replace(federation.config.rules, seats_per_gateway=1)
        world.config = federation.config = replace(federation.config, rules=rules)
        times = {name: getattr(world.listing, name) for name in ("starts_at_s", "expires_at_s")}
        listing = replace(federation.listing(epoch=3), **times)
        world.roster = Roster(world.config, federation.sign(listing))
    line.world.roster.seats = len(keys)
    line.sizes = dict(zip(keys, sizes, strict=True))
    return line


def five(line, *, at_once, widens):
    """For how long they took."""

    async def scene(client):
        if widens:
            client.widen()
        asks = [ask_at(client, 200, f"why {n}") for n in range(5)]
        for some in [asks] if at_once else ([ask] for ask in asks):
            await asyncio.gather(*some)
        ended_at_s.append(now_s())

    ended_at_s = []
    line.play(scene)
    return ended_at_s[0] - 200


@pytest.mark.parametrize("first_is_hurried", [False, True])
def test_a_question_that_is_asked_as_the_last_ends_pauses_too(first_is_hurried):
    async def scene(client):
        await ask_at(client, 50, now=first_is_hurried)
        await ask_at(client, now_s(), "why not")

    first, second = Line(pace=20).play(scene).seen_at_s.values()
    assert 40 <= second[0] - first[-1] <= 102


def test_a_second_try_does_not_pause():
    async def scene(client):
        with mock.patch.object(line.gateway, "say", TRICKS["says BUSY"]), pytest.raises(Refused):
            await ask_at(client, 50)
        await ask_at(client, 60)

    line = Line(pace=20)
    assert line.play(scene).asked_at_s[-1] < 85


@pytest.mark.parametrize("size", [0, PEAK])
@pytest.mark.parametrize("at_once", [False, True])
def test_no_session_shows_a_gateway_two_questions_within_a_whole_stretch(size, at_once):
    five(line := line_with((size,) * 4), at_once=at_once, widens=True)
    assert len(line.tokens_by_session) > 1
    for tokens in line.tokens_by_session.values():
        seen_at_s = [line.seen_at_s[token] for token in tokens]
        assert all(later[0] - earlier[-1] >= 40 for earlier, later in pairwise(seen_at_s))


def test_on_a_quiet_day_questions_that_come_together_do_not_leave_together():
    five(line := line_with(), at_once=True, widens=True)
    left_at_s = [times_s[0] for times_s in line.seen_at_s.values()]
    assert max(abs(one - other) for one, other in combinations(left_at_s[:3], 2)) > 5


def test_at_the_peak_five_at_once_take_less_than_five_answers_and_in_a_row_a_batch_more_each():
    answer_s = 30
    assert five(line_with((PEAK,) * 4), at_once=True, widens=True) < 4 * answer_s
    assert five(line_with((PEAK,) * 4), at_once=False, widens=True) < 5 * answer_s + 4 * 3


@pytest.mark.parametrize(
    ("sizes", "groups", "crowd"),
    [
        ((PEAK,) * 4, ("other", "third"), PEAK),
        ((PEAK, PEAK, 1, 1), ("other", "third"), 1),
        ((PEAK,) * 4, ("gate", "gate"), 0),
    ],
)
def test_no_one_groups_gateways_can_shorten_the_pause(sizes, groups, crowd):
    async def scene(client):
        client.widen()
        await asyncio.sleep(10)
        assert client._sessions.crowd == crowd

    line_with(sizes, groups).play(scene)


def test_the_span_of_a_pause_always_holds_as_many_others_as_on_a_quiet_day():
    rules = follow_ups.RULES
    for crowd in (1, 2, 12, PEAK):
        least, most = pause_polls(rules, crowd)
        assert (least, crowd * (most - least) / rules.batch_s >= 18) == (40, True)
    assert pause_polls(rules, 0) == (40, 100)


def test_the_beat_ties_questions_even_at_the_peak_unless_the_least_pause_is_kept():
    def by_beat(rule):
        return follow_ups.tied(follow_ups.RULES_TRIED[rule], 75, 0.002, trials=200)[1]

    assert by_beat("now") < 0.03 < 0.3 < by_beat("no least pause")


def test_questions_change_no_poll_of_any_lane():
    async def idle(client):
        client.widen()

    five(asking := line_with(), at_once=True, widens=True)
    assert asking.polled_at_s == line_with().play(idle).polled_at_s


def test_no_question_follows_the_opening_of_the_lanes():
    async def scene(client):
        await asyncio.sleep(100)
        client.widen()
        await ask_at(client, 100)

    assert Line().play(scene).asked_at_s[0] >= 100 + WAIT_S


@pytest.mark.parametrize(
    ("leaves_at_s", "last_word", "charges"), [(150, b"", 1), (90, RECEIPT, 2), (700, b"", 2)]
)
def test_a_like_request_with_no_seed_waits_to_see_whether_it_is_a_retry(
    leaves_at_s, last_word, charges
):
    async def call(agent, at_s, leaves_at_s, last_word=b""):
        await asyncio.sleep(at_s)
        reader, writer = asyncio.StreamReader(), mock.Mock(is_closing=bool)
        reader.feed_data(as_line(Order(Wish("why", None, 300, now=False))))
        asyncio.get_running_loop().call_at(leaves_at_s - 1, reader.feed_data, last_word)
        asyncio.get_running_loop().call_at(leaves_at_s, reader.feed_eof)
        await agent._obey(reader, writer)

    async def scene(client):
        client.widen()
        agent = Agent(client)
        await asyncio.gather(call(agent, 50, leaves_at_s, last_word), call(agent, 55, 750))

    line = line_with().play(scene)
    assert line.gateway.charges == charges
    first, *second = line.seen_at_s.values()
    assert all(0 < it[0] - first[-1] < LINGERS_S + 2 for it in second)
