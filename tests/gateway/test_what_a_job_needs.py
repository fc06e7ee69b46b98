"""A job goes to a committee that has the time, memory and lines for it, or is refused for free."""

import pytest
from msgspec.structs import replace

from blindpair.client.events import TooLong
from blindpair.gateway import admission
from blindpair.gateway.health import Health, take_seats
from blindpair.model import catalogue
from blindpair.mpc.job import Job
from blindpair.mpc.sizes import sizes_of
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Rules, with_model
from blindpair.protocol.dispatch import AdvertisedCapacity
from blindpair.protocol.lengths import ANSWER_LENGTHS, round_down
from blindpair.protocol.needs import Means, first_need
from blindpair.protocol.polls import Ask, Reason
from tests.support import models
from tests.support.rehearsal import Rehearsal

SLOW = {"upload_bytes_per_s": 232_500, "download_bytes_per_s": 232_500}  # 2 Mbit/s
SLOW_UP = {"upload_bytes_per_s": 232_500}
SMALL = {"memory_kb": 80_000}  # about what 230 MB leave
MIDDLING = {"memory_kb": 153_000}


def means(name="tiny", **limits):
    model = catalogue.load(name)
    kinds = [False, True] if model.longest_prompt else [False]
    sized = models.untallied() if name == "tiny" else model  # whose long prompts are dear
    return tuple(Means(model.digest, it, sizes_of(sized, is_long=it), **limits) for it in kinds)


def committee(hosts, dealers=None, token_us=(15_000, 2400), **advert):
    health = Health()
    for seat, its in enumerate([hosts, hosts, dealers or hosts, dealers or hosts]):
        said = AdvertisedCapacity(bytes(8), 30, 30, spare=(8, 8), token_us=token_us, **advert)
        health.hear(bytes([seat]), replace(said, means=its), 0)
        health.hear(bytes([seat]), said, 1)
    return list(health.volunteers.values())


def objection(members, prompt, answer, name="tiny", is_retry=False, model=None):
    rules = with_model(Rules("", bytes(32)), catalogue.load(name))
    ask = Ask(1, 0, Committee((b"", b""), (b"", b""), ()), answer, 88, is_retry, prompt, model)
    if is_retry:
        return admission.objection_to_retry(members, ask, rules)
    return admission.objection_to_newcomer(members, ask, rules, now_s=1)


def lending(**limits):
    world = Rehearsal(volunteers=8)
    for volunteer in world.volunteers.values():
        volunteer.means = means(**limits)
    world.run(1)
    return world


def test_a_question_that_no_host_has_the_memory_for_is_refused_for_free():
    world = lending(**SMALL)
    person = world.ask(50, prompt="x" * 1500)
    world.finish()
    assert isinstance(person.request.error, TooLong)
    assert "a prompt of up to 1024 bytes" in str(person.request.error)
    assert not world.ledger.records


def test_with_running_sums_the_smallest_machines_host_the_longest_job():
    tiny = catalogue.load("tiny")
    small = (Means(tiny.digest, True, sizes_of(tiny, is_long=True), **SMALL),)
    assert not objection(committee(small), 6144, 300)


def test_no_first_part_is_paid_for_if_the_last_could_never_run():
    world = lending(**SMALL)
    person = world.ask(1000, prompt="x" * 600)
    world.finish()
    assert isinstance(error := person.request.error, TooLong)
    assert (error.fits, error.parts) == (500, 0)
    assert not world.ledger.records


@pytest.mark.parametrize("is_retry", [False, True])
def test_the_smallest_machines_deal_for_the_longest_job_but_do_not_host_it(is_retry):
    large, small = means(**MIDDLING), means(**SMALL)
    assert not objection(committee(large, small), 6144, 300, is_retry=is_retry)
    assert objection(committee(small, large), 6144, 300, is_retry=is_retry)[0] is Reason.TOO_LONG


@pytest.mark.parametrize("is_retry", [False, True])
def test_long_prompts_fill_the_memory_before_they_fill_the_seats(is_retry):
    each = first_need(means(), Job(6144, 50), is_host=True)
    members = committee(means(), memory_kb=each.passing_kb + 25 * each.held_kb // 2)
    for number in range(12):
        assert not objection(members, 6144, 50, is_retry=is_retry)
        take_seats(members, bytes([number]), Job(6144, 50), None)
    assert objection(members, 6144, 50, is_retry=is_retry) == admission.NO_ROOM


@pytest.mark.parametrize("slow", ["hosts", "dealers"])
def test_an_answer_that_a_line_cannot_carry_in_time_is_split(slow):
    lines = [means(**SLOW), means()][:: 1 if slow == "hosts" else -1]
    members = committee(*lines, token_us=(15_000, 100))
    assert not objection(members, 640, 300)
    assert 300 <= objection(members, 64, 700).fits < 600


def test_a_line_that_is_owed_to_another_gateway_takes_no_newcomer():
    assert objection(committee(means(**SLOW), owed_s=(60, 0)), 640, 300) == admission.NO_ROOM


def test_a_deep_model_is_given_time_for_each_byte_of_the_prompt():
    """At a round trip of 20 ms, 600 bytes take `small` 90 s."""
    members = committee(means("small"), token_us=(185_000, 20_000), round_trip_ms=20)
    assert not objection(members, 64, 50, "small")
    for is_retry in (False, True):
        assert objection(members, 640, 16, "small", is_retry).reason is Reason.TOO_LONG


def test_a_retry_may_be_of_a_model_that_is_no_longer_in_force():
    members = committee(means("dictionary") + means())
    assert objection(members, 6144, 50, "dictionary")
    assert not objection(members, 6144, 50, "dictionary", True, catalogue.load("tiny").digest)


@pytest.mark.parametrize("limits", [{}, SLOW, SLOW_UP, SMALL, MIDDLING | SLOW_UP])
def test_the_length_that_a_refusal_names_fits_and_would_as_a_retry(limits):
    members = committee(means(**limits))
    for prompt in (64, 640, 1024, 2048, 6144):
        for answer in ANSWER_LENGTHS:
            refusal = objection(members, prompt, answer)
            if fits := round_down(refusal.fits) if refusal else answer:
                assert not objection(members, prompt, fits)
                assert not objection(members, prompt, fits, is_retry=True)


@pytest.mark.parametrize(("prompt_bytes", "is_left"), [(6144, False), (600, True)])
def test_only_a_prompt_that_needs_the_time_excuses_a_slow_start(prompt_bytes, is_left):
    world = lending()
    for host in world.roster.pairs[0]:
        world.volunteers[host].means = means(**SLOW_UP)
        world.volunteers[host].first_token_s = 22
    others = [it for it in world.volunteers.values() if not it.first_token_s]
    world.run(1)
    for each in others:  # so that it begins on the slow pair
        each.pace_s = 100
    world.run(1)
    person = world.ask(16, prompt="x" * prompt_bytes)
    world.run_until(lambda: person.is_accepted)
    world.set_pace(0.02)
    world.finish()
    assert person.is_answered
    assert len(person.attempts) == 1 + is_left


@pytest.mark.parametrize("lost", ["host", "gateway"])
@pytest.mark.usefixtures("adopted_or_retried")
def test_newcomers_leave_a_long_questions_retry_its_memory(lost):
    world = lending(**MIDDLING)
    for volunteer in world.volunteers.values():
        volunteer.memory_kb, volunteer.pace_s = MIDDLING["memory_kb"], 0.2
    world.run(1)
    person = world.ask(100, prompt="x" * 6000)
    for second in range(90):
        if second == 10 and lost == "host":
            world.kill(world.committee_of(person)[0])
        elif second == 10:  # It starts again, and newcomers get there first.
            world.cores = {key: world.new_core(key) for key in world.cores}
        person.is_present = lost == "host" or not 10 <= second < 22
        if person.request.is_over:
            break
        for length in [50] if lost == "host" else [50, 100] * (second >= 10):
            world.ask(length)
        world.run(1)
    assert person.is_answered, person.request.error
