"""Cover questions have real questions' lengths, and read as whole sentences."""

from collections import Counter
from random import Random

import pytest

from blindpair.client.query import Query
from blindpair.cover.phrases import sentences_of
from blindpair.cover.questions import Composer
from blindpair.model import catalogue, tokenizer
from blindpair.mpc.job import Job
from blindpair.protocol.lengths import round_up
from tests.support.apart import PHRASES

MODEL = catalogue.load("tiny")


def job_of(query: Query) -> Job:
    prompt = tokenizer.encode(query.prompt, query.max_tokens, query.model.longest_prompt)
    return Job(len(prompt), query.length)


def test_no_two_are_alike_and_each_ends_in_a_question() -> None:
    composer = Composer(MODEL, [(600, 300)], [], Random(1))
    queries = [composer.compose() for _ in range(200)]
    assert len({query.prompt for query in queries}) == len(queries)
    assert all(query.prompt.endswith("?") and "{" not in query.prompt for query in queries)
    assert {job_of(query) for query in queries} == {Job(640, 300)}


def test_a_committee_sees_exactly_the_lengths_that_were_given() -> None:
    lengths = [(1, 5), (11, 40), (64, 1), (65, 2), (577, 300), (1023, 1)]
    composer = Composer(MODEL, lengths, [], Random(1))
    jobs = {job_of(composer.compose()) for _ in range(300)}
    assert jobs == {Job(size + -size % 64, round_up(tokens)) for size, tokens in lengths}


def test_without_a_sample_any_length_may_be_cover() -> None:
    composer = Composer(MODEL, [], [], Random(1))
    queries = [composer.compose() for _ in range(1500)]
    assert {job_of(query).input_length for query in queries} >= set(range(64, 897, 64))
    assert 0.3 < sum(query.max_tokens == 300 for query in queries) / len(queries) < 0.6


def test_the_federations_own_texts_replace_the_built_in_ones() -> None:
    composer = Composer(MODEL, [(60, 10)], ["Mi casero cortó el agua. ¿Qué hago?"], Random(1))
    assert composer.compose().prompt == "Mi casero cortó el agua. ¿Qué hago?"


def test_its_seeds_are_as_wide_as_those_that_people_draw() -> None:
    """Whoever reads a question sees what its seed drew, and could try every narrow seed."""
    composer = Composer(MODEL, [(60, 10)], [], Random(1))
    seeds = {composer.compose().seed for _ in range(100)}
    assert len(seeds) == 100
    assert max(seeds) > 2**60


def test_every_length_that_the_stock_clients_offer_is_common_for_any_prompt() -> None:
    composer = Composer(MODEL, [], [], Random(1))
    jobs = Counter(job_of(composer.compose()) for _ in range(3000))
    for input_length in range(64, 705, 64):
        assert min(jobs[Job(input_length, 100)], jobs[Job(input_length, 300)]) >= 3


def test_short_questions_of_the_federations_own_fill_long_prompts_in_whole_sentences() -> None:
    """A prompt that stopped in mid-word would be a canary for certain."""
    own = {sentence for text in PHRASES for sentence in sentences_of(text)}
    composer = Composer(MODEL, [(600, 300)], PHRASES, Random(1))
    queries = [composer.compose() for _ in range(100)]
    assert {job_of(query) for query in queries} == {Job(640, 300)}
    assert len({query.prompt for query in queries}) == len(queries)
    for query in queries:
        assert query.prompt.endswith("?")
        assert own.issuperset(sentences_of(query.prompt))


def test_no_length_of_prompt_is_sure_to_be_a_persons() -> None:
    """Colluders could forge just those answers, and no canary would ever convict them."""
    composer = Composer(MODEL, [], [], Random(1))
    jobs = Counter(job_of(composer.compose()) for _ in range(3000))
    assert [size for size in tokenizer.PROMPT_LENGTHS if jobs[Job(size, 300)] < 3] == []


@pytest.mark.parametrize("texts", [[], PHRASES])
def test_long_prompts_are_whole_sentences_too(texts: list[str]) -> None:
    composer = Composer(MODEL, [(1025, 300), (4096, 16), (6144, 1023)], texts, Random(1))
    queries = [composer.compose() for _ in range(40)]
    assert set(map(job_of, queries)) == {Job(2048, 300), Job(4096, 16), Job(6144, 1023)}
    assert all(query.prompt.endswith("?") for query in queries)


@pytest.mark.parametrize("lengths", [[], [(6144, 300), (900, 300), (5, 1023)]])
def test_a_model_without_long_prompts_is_sent_none(lengths: list[tuple[int, int]]) -> None:
    composer = Composer(catalogue.load("tiny-0.4"), lengths, [], Random(1))
    queries = [composer.compose() for _ in range(300)]
    assert max(len(each.prompt.encode()) + each.max_tokens for each in queries) <= 1024
