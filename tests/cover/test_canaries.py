"""A canary that an honest committee answers must raise no alarm."""

from collections.abc import AsyncIterator
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import Mock

from blindpair.base.codec import encode
from blindpair.client.client import Client
from blindpair.client.events import Piece
from blindpair.cover import node
from blindpair.cover.questions import Composer
from blindpair.model import catalogue, reference
from blindpair_lab.fleet import stand_ins
from blindpair_lab.workloads.workload import Ask
from tests.support.federation import Federation


async def test_a_canary_is_asked_at_the_temperature_of_its_expected_answer(tmp_path: Path) -> None:
    model = catalogue.load("dictionary")
    alarms: list[bool] = []

    async def answer_honestly(
        prompt: str, seed: int, max_tokens: int, expected: str, temperature: float = 1, **_: Any
    ) -> AsyncIterator[Piece]:
        tokens = "".join(reference.generate(model, prompt, seed, max_tokens, temperature))
        alarms.append(tokens != expected)
        yield Piece(0, max_tokens, "")

    (config := tmp_path / "config").write_bytes(encode(Federation().config))
    cover = node.Node(node.Settings(config=str(config), code="1", dir=str(tmp_path)))
    composer = Composer(model, [(20, 16)], [], Random(1))
    canaries = [composer.compose_canary() for _ in range(6)]
    for canary in canaries:
        await cover._ask(Mock(Client, ask=answer_honestly), canary)
    assert any(canary.temperature < 0.8 for canary in canaries)
    assert alarms == [False] * len(canaries)


def test_among_stand_ins_a_canary_expects_what_they_answer() -> None:
    def compose() -> None:
        canary = Composer(catalogue.load("tiny"), [(20, 16)], [], Random(1)).compose_canary()
        ask = Ask(canary.prompt, canary.max_tokens, canary.seed, 0)
        assert canary.expected == stand_ins.reference_answer(ask, canary.max_tokens)

    stand_ins.SketchCover(Mock(side_effect=compose))()
