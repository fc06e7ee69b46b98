"""On a quiet day, a reader with every relay seldom names whoever used the page or `serve`."""

from dataclasses import replace
from statistics import fmean

from tests.anonymity.days import ASK, BEFORE, DAYS, KINDS, NOW, PAGE, SERVE, TYPED, Story


def test_at_most_one_in_ten_is_linked_but_for_those_who_ask_at_once() -> None:
    story = Story(NOW, seed=0)
    assert all(story.linked(kind).rate <= 0.1 for kind in (PAGE, SERVE, TYPED))
    assert story.linked(SERVE, among_servers=True).rate <= 0.1
    assert story.linked(ASK).rate > 0.75
    assert story.linked_in_a_week(PAGE, questions=2).rate > 0.9  # which nothing here prevents


def test_an_agent_hides_a_question_that_begins_its_session() -> None:
    story = Story(DAYS["agent"], seed=0)
    assert all(story.linked(kind).rate <= 0.1 for kind in (PAGE, SERVE, TYPED, ASK))


def test_the_same_attacker_links_far_more_of_the_first_designs_sessions() -> None:
    story = Story(replace(BEFORE, cover_floor=0, seconds=3600), seed=0)
    assert story.linked(PAGE).rate > 0.25
    assert story.linked(SERVE).rate > 0.9


def test_a_tag_that_a_client_puts_up_with_links_more() -> None:
    assert Story(replace(DAYS["now-tagged"], seconds=5400), seed=0).linked(PAGE).interval[0] > 0.1


def test_the_page_links_fewer_than_0_6_0_did_and_only_those_who_paste_wait() -> None:
    now, then = (Story(DAYS[name], seed=0) for name in ("agent", "0.6.0"))
    for pasted in (True, False):
        assert (
            now.linked_by_reader(PAGE, pasted=pasted).rate
            < then.linked_by_reader(PAGE, pasted=pasted).rate
        )
    assert now.linked_by_reader(*KINDS).rate < then.linked_by_reader(*KINDS).rate
    assert then.linked(PAGE).rate < then.linked_by_reader(PAGE).rate  # so it is the better attacker
    assert fmean(each <= 10 for each in now.first_words_s[PAGE]) > 0.75
