"""Claim 1: no single party learns anything "beyond their padded lengths".

Here a gateway hands over one token a poll, each with a harmless refusal, and sees when the client
falls silent.
"""

import os

import msgspec
import pytest

from blindpair.client.book import Book
from blindpair.client.completions import Completion
from blindpair.client.query import Query
from blindpair.client.replay import Replay
from blindpair.client.request import Request, State
from blindpair.client.shortlist import Shortlist
from blindpair.model import tokenizer
from blindpair.protocol import lengths
from blindpair.protocol.config import Role, model_card
from blindpair.protocol.polls import Reason, Refusal, Reply, Submit
from tests.support import paper_gateway
from tests.support.fragments import Assembly, with_signed_offer
from tests.support.tokens import mint
from tests.web.world import World


def seen_by_the_gateway(prompt_bytes: int) -> tuple[tuple[int, int], int]:
    """The padded lengths, and how many tokens the client took before it fell silent."""
    world = World(volunteers=40, operators=40)
    roster, body = world.federation.roster(), msgspec.json.encode({"prompt": "x" * prompt_bytes})
    it = Completion(body, roster.config.rules, 0)
    query = Query(model_card(roster.config.rules), it.prompt, 1, it.max_tokens)
    book, replay = Book(mint(world.issuer_key), bytes(8)), Replay("y" * query.length)
    request = Request(query, book, Shortlist(roster, bytes(32)), os.urandom, replay)
    request.begin(0)
    gateway, key = (
        paper_gateway.Gateway(world.sealing_secrets, "y" * query.length),
        roster.listed(Role.GATEWAY)[0].key,
    )
    handed, assembly = 0, Assembly()
    for second in range(88):
        if not (sent := request.poll(key, roster, second)):
            break
        poll, held = assembly.take(sent.poll, key)
        if isinstance(poll.step, Submit):
            job = poll.step.question.manifest.terms.job
        gateway.pace = max(1, min(96, job.answer_length - 50 - handed)) if poll.fetch else 0
        reply = with_signed_offer(gateway.say(poll), key, sent.poll.holder)
        if reply.stream:
            handed = poll.fetch.index + gateway.pace  # type: ignore[union-attr]
            reply = Reply(reply.stream, Refusal(Reason.STALE))
        request.hear(sent, Reply(reply.stream, reply.decision, held), second)
    assert request.state is State.DONE
    return (job.input_length, job.answer_length), handed


@pytest.mark.parametrize("other", [731, 757])
def test_a_gateway_cannot_tell_two_prompts_of_one_padded_length_apart(other: int) -> None:
    (padded, handed), (padded_other, handed_other) = map(seen_by_the_gateway, (730, other))
    assert padded == padded_other
    assert handed == handed_other, f"it reads {1024 - handed} and {1024 - handed_other} bytes"


def test_the_usual_length_of_an_answer_follows_from_the_padded_prompt_alone() -> None:
    rules, seen = World().config.rules, dict[int, int]()
    for size in range(1, tokenizer.CONTEXT_TOKENS):
        it = Completion(msgspec.json.encode({"prompt": "x" * size}), rules, 0)
        padded, length = len(tokenizer.encode(it.prompt, 1)), lengths.round_up(it.max_tokens)
        assert seen.setdefault(padded, length) == length, size
