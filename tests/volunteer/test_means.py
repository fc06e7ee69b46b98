"""A volunteer tells the gateways what it can run, and then runs that, on however slow a line."""

from unittest import mock

import pytest

from blindpair.base.errors import BadInput
from blindpair.gateway.health import Health
from blindpair.model import catalogue
from blindpair.model.model import parse
from blindpair.mpc import histories
from blindpair.mpc.engines import engine_for
from blindpair.mpc.job import Job
from blindpair.mpc.schedule import Engine
from blindpair.mpc.sizes import sizes_of
from blindpair.protocol.config import Rules
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer.capacity import Capacity
from blindpair.volunteer.channels import PARTNERS, TICK_S
from blindpair.volunteer.host import PREPROCESSING_S, PROGRESS_S
from blindpair.volunteer.means import means_for
from blindpair.volunteer.memory import Lent
from blindpair.volunteer.node import Node, Settings
from tests.support.asking import MODEL
from tests.support.rig import Rig
from tests.volunteer.test_limits import MINUTE_S, Machine


@pytest.fixture
def dear_prompts(monkeypatch):
    """As in a model whose first layer keeps no running sums, so that a long prompt is large."""
    monkeypatch.setattr(histories, "_is_tallied", lambda *_: False)
    for kept in (caches := (engine_for, sizes_of)):
        kept.cache_clear()
    yield
    for kept in caches:
        kept.cache_clear()


def lend(rig, seat, memory_mb, monkeypatch):
    """Returns the gateway's view. Other tests share the engine, so its sizes are spelt out."""
    key, lent = rig.member(seat).key, Lent(memory_mb * 10**6, dealing_threads=1)
    monkeypatch.setattr(Engine, "size_bytes", 31 * 10**6)
    with mock.patch("blindpair.volunteer.means.warm_up_for_long_jobs") as warm_up:
        warm_up.side_effect = lambda _: monkeypatch.setattr(Engine, "size_bytes", 56 * 10**6)
        means = means_for.__wrapped__(MODEL, lent, 10**6, 10**6)
    rig.restart(key, lent=lent)
    rig.member(seat).core.limit_to(MODEL.digest, Capacity(1, 1, means=means))
    health = Health()
    for _ in range(6):
        rig.wait(TICK_S)
        health.hear(key, rig.adverts[rig.gateways[0], key], rig.now_s)
    assert health.volunteers[key].heartbeat.means is None, "they are sent again and again"
    return health.volunteers[key]


@pytest.mark.parametrize(
    ("seat", "memory_mb", "is_able"),
    [
        (Seat.HOST_A, 300, True),
        (Seat.HOST_A, 230, False),
        (Seat.DEALER_A, 230, True),
        (Seat.DEALER_A, 200, False),
    ],
)
def test_it_runs_a_long_job_if_and_only_if_the_gateway_expects_it_to(
    seat, memory_mb, is_able, monkeypatch, dear_prompts
):
    rig = Rig()
    known = lend(rig, seat, memory_mb, monkeypatch)
    need = known.need(MODEL.digest, Job(6144, 300), seat)
    assert known.has_room(seat)
    assert bool(need and known.has_memory(need)) == is_able
    rig.release(asking := rig.seal(length=300, prompt="x" * 6144), seat)
    rig.wait(TICK_S)
    assert [each.outcome for each in asking.ended.values()] == [Outcome.FULL] * (not is_able)


def test_each_gateway_is_told_what_the_others_have_left(monkeypatch, dear_prompts):
    rig = Rig()
    idle = lend(rig, Seat.HOST_A, 300, monkeypatch).heartbeat
    rig.release(rig.seal(length=300, prompt="x" * 6144), Seat.HOST_A)
    rig.wait(1)
    its, other = (rig.adverts[each, rig.member(Seat.HOST_A).key] for each in rig.gateways)
    assert (its.memory_kb, its.owed_s) == (idle.memory_kb, (0, 0))
    assert other.memory_kb < idle.memory_kb - 100_000
    assert other.owed_s[0] == 5


def test_a_partner_that_rests_after_a_long_prompts_frame_stalls_no_other_answer(dear_prompts):
    rig = Rig()
    earlier, slow = rig.ask(length=50), rig.member(Seat.HOST_B)
    rig.until(earlier.text)
    receive, held = slow.core.receive, []

    def hold_large_frames(channel, data):
        if channel.peer in PARTNERS and (held or len(data) > 10**6):
            held.append((channel, data))
            slow.core.note_rest(channel, 1)
        else:
            receive(channel, data)

    with mock.patch.object(slow.core, "receive", hold_large_frames):
        rig.release(long := rig.seal(length=1, prompt="x" * 2048), *Seat)
        rig.until(lambda: held)
        rig.wait(PROGRESS_S + 2)
    for each in held:
        receive(*each)
    rig.until(lambda: earlier.has_ended() and long.has_ended())
    assert earlier.is_answered()
    assert long.is_answered()


def test_a_long_prompts_frames_starve_no_host_that_we_deal_for_and_the_limit_holds():
    machine, sent_bytes = Machine(up=2), 3 * 10**6
    machine.throttle.note_sent(sent_bytes)
    while machine.now_s < MINUTE_S:
        machine.rest(rest_s := machine.throttle.rest_before_dealing())
        assert rest_s < PREPROCESSING_S / 2
        machine.throttle.note_dealt(235_000)
        sent_bytes += 235_000
    assert 8 * sent_bytes / machine.now_s <= 2e6


async def test_it_gives_up_a_model_as_soon_as_its_scripts_pass_the_memory():
    model, node = (
        parse(catalogue.load("dictionary-0.6").file),
        object.__new__(Node),
    )  # its own engine
    node._settings, node._models = Settings(dir="", config="", credential="", memory_mb=180), {}
    node.core = mock.MagicMock(open_requests=0)
    node.member = mock.Mock(config=mock.Mock(version=1, rules=Rules("", bytes(32))))
    node.member.files.model = mock.AsyncMock(return_value=model)
    with pytest.raises(BadInput, match="--memory-mb"):
        await node._prepare(node.member.config)
    assert Lent(180 * 10**6, 1).beside(model) > 0
