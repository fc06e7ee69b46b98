"""Running sums of tokens, of which only a prompt's last few are opened."""

import random
from dataclasses import replace
from itertools import chain
from typing import Any

import numpy as np
import pytest

from blindpair.model import reference
from blindpair.model.model import Model
from blindpair.mpc import dealer, histories, mac_check
from blindpair.mpc.engines import engine_for
from blindpair.mpc.host import Disputed
from blindpair.mpc.host_gates import HostGates
from blindpair.mpc.job import USUAL_POSITIONS, Job, Side
from blindpair.mpc.kernel import native, plain
from blindpair.mpc.kernel.script import Words
from blindpair.mpc.wires import CircuitError, Masked, Party, Shared
from blindpair_lab.bench.committee import Committee
from tests.support import engine
from tests.support.engine import FLAT_TINY, TINY, random_text
from tests.support.gates import Trial, shared

both_models = pytest.mark.parametrize("model", [TINY, FLAT_TINY], ids=["tiny", "tiny-0.6"])
PROMPT = random_text(random.Random(1), 190)


def _is_exact(model: Model, prompt: str, tokens: int) -> bool:
    committee = Committee(model, 1)
    request = committee.ask(prompt, 1, tokens)
    committee.run()
    return request.answer() == reference.answer(model, prompt, 1, tokens)


@both_models
@pytest.mark.parametrize("length", [64, 65, 66, 640, 6144])
def test_only_the_last_65_sums_are_opened(model: Model, length: int) -> None:
    intake = [it for it in chain(*engine_for(model).chunks(Job(length, 1))) if not it.form.slots]
    assert sum(step.rows for step in intake) == length
    assert sum(step.rows for step in intake if step.form.is_opened) == min(length, 65)


@pytest.mark.parametrize("path", [*native.supported_paths(), "plain"])
def test_every_kernel_is_exact_as_the_rings_wrap(
    path: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The shares' ring wraps at 32 and the sums' at 128: within a turn, and then within a lot."""
    kernel = plain.Kernel() if path == "plain" else native.NativeKernel(path)
    monkeypatch.setattr(engine_for(TINY), "kernel", kernel)
    whole, committee = reference.answer(TINY, PROMPT, 1, 68), Committee(TINY, 1)
    request = committee.ask(PROMPT, 1, 68, whole[:60])
    committee.run()
    assert request.answer() == whole[60:]


def test_no_fewer_would_do(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(histories, "opened_last", lambda model, positions: 64)
    assert not _is_exact(replace(TINY), PROMPT, 8)


def test_a_sum_that_was_not_opened_cannot_pose_as_one_that_was() -> None:
    def gate(party: Party, x: Masked) -> Masked:
        tokens, position = (
            histories.tokens_for(party, TINY, USUAL_POSITIONS),
            party.recorder.cells(0),
        )
        total = tokens.take_in(position, shared(party, x))
        assert type(total) is Shared
        tokens.opened.write(position, total)  # type: ignore[arg-type]
        return x

    with pytest.raises(CircuitError, match="opened"):
        Trial(gate, np.zeros((1, 256)), 0)


class Miscounter(HostGates):
    """Moves 1 from one of a token's shares to another, so that their sum is still 1."""

    def one_hot(self, x: Masked, bits: int, keys: int = 1) -> Shared:
        wire = super().one_hot(x, bits, keys)
        if wire.shape != (1, 256):
            return wire
        error = np.zeros(wire.planes.shape, np.int64)
        error[0, 0, :2] = 1, -1
        return Shared(wire.planes + (x.planes[0] >> 32) * error)


@both_models
@pytest.mark.parametrize("position", [0, 45, 126])
@pytest.mark.parametrize("side", Side)
def test_a_lie_in_a_row_that_opens_no_sum_is_caught_before_any_token(
    side: Side, position: int, model: Model
) -> None:
    committee = Committee(model, 1)
    committee.hosts[side]._engine_for = lambda _: engine.engine_with(model, Miscounter)
    request = committee.ask(PROMPT, 1, 2)
    records = engine.records(committee, request)
    committee.hosts[side]._attempts[request.manifest]._inputs[position, 1] += 1 << 32
    committee.run()
    assert isinstance(request.endings[side.other], Disputed)
    assert request.released[side.other] == []
    assert engine.convicted(committee, request, records) == {side}


@both_models
def test_no_pad_serves_two_openings(model: Model, monkeypatch: pytest.MonkeyPatch) -> None:
    """A dealer's log has every pad, in every row. Keys and values now share their query's mask."""
    pads, deal = [], mac_check.deal

    def noting(kernel: plain.Kernel, ring: int, keys: Words, logs: list[Words], *rest: Any) -> Any:
        pads.append(np.concatenate([log.ravel() for log in logs]))
        return deal(kernel, ring, keys, logs, *rest)

    monkeypatch.setattr(mac_check, "deal", noting)
    list(dealer.deal(model, Job(192, 4), bytes(32), bytes(32)))
    every = np.concatenate(pads)
    assert len(np.unique(every)) == len(every) > 65 * 256
