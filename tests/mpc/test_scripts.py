"""What must hold of the scripts of each kind of shipped model, whatever their words are."""

from dataclasses import replace
from itertools import chain
from typing import Any

import numpy as np
import pytest

from blindpair.model import catalogue
from blindpair.model.model import Model
from blindpair.model.tree import levels
from blindpair.mpc import dearer
from blindpair.mpc.circuit import Circuit, Form
from blindpair.mpc.dealer_gates import DealerGates
from blindpair.mpc.job import Job
from blindpair.mpc.kernel.plain import Kernel
from blindpair.mpc.kernel.script import Region, Script, Words
from blindpair.mpc.recording import Cells
from blindpair.mpc.schedule import Engine
from blindpair.mpc.wires import RANDOM, CircuitError, Masked, Party
from tests.mpc.fuzz_kernel import junk_rows, real_scripts
from tests.support.engine import FLAT_TINY, TINY
from tests.support.gates import watching_addresses

each_kind = pytest.mark.parametrize("name", ["tiny", "tiny-0.6", "dictionary"])

_GIVEN, _OUTPUT_PAD = (*RANDOM, Region.INPUT), 5


def _addresses(script: Script, seed: int) -> list[bytes]:
    run = Kernel().start(script, [junk_rows(script, 1, seed)])
    with watching_addresses() as watched:
        for _ in script.stages:
            run.advance()
    return watched


def _has_only_public_addresses(model: Model) -> bool:
    return all(_addresses(it, 1) == _addresses(it, 2) for it in real_scripts(model))


@each_kind
def test_no_address_follows_a_secret(name: str) -> None:
    """The taint test has time for only two models, and neither has a temperature."""
    assert _has_only_public_addresses(catalogue.load(name))


def test_one_that_did_would_show(monkeypatch: pytest.MonkeyPatch) -> None:
    def leaking(party: Party, model: Model, draw: Masked, *rest: Any) -> Any:
        entry = party.recorder.cells(np.arange(256)).gather(draw.planes[0].low(8))
        return sample_flat(party, model, Masked(entry[None]), *rest)

    sample_flat = dearer.sample_flat
    monkeypatch.setattr(dearer, "sample_flat", leaking)
    assert not _has_only_public_addresses(replace(FLAT_TINY))


class _NotingPads(DealerGates):
    def _log(self, columns: Cells, bits: int) -> None:
        self.recorder.take(Region.PATH, *columns.shape)[...] = columns


def _rank(columns: Words) -> int:
    """Modulo 2."""
    basis: dict[int, int] = {}
    for packed in np.packbits(columns.T.astype(np.uint8) & 1, axis=1):
        vector = int.from_bytes(packed.tobytes())
        while vector and (known := basis.setdefault(vector.bit_length(), vector)):
            vector ^= known
    return len(basis)


def _has_uniform_pads(model: Model) -> bool:
    """A row's pads are linear in either host's random words. So they are uniform in all their bits,
    and independent, if that map is onto modulo 2.
    """
    engine = Engine(model)
    for form in {step.form for step in chain(*engine.chunks(Job(128, 2)))}:
        script = engine._record(_NotingPads, form)
        for own in RANDOM:
            rows = script.words[own] + 1  # for each random word, and for the output's pad
            given = {it: np.zeros((rows, script.words[it]), np.uint64) for it in _GIVEN}
            np.fill_diagonal(given[own], 1)
            given[Region.INPUT][-1, _OUTPUT_PAD] = 1
            run = engine.kernel.start(script, [given])
            run.advance()
            if _rank(pads := run.made[Region.PATH]) < pads.shape[1]:
                return False
    return True


@each_kind
def test_either_hosts_seed_alone_makes_all_pads_uniform(name: str) -> None:
    assert _has_uniform_pads(catalogue.load(name))


@pytest.mark.parametrize("flaw", ["the sum of two others", "even"])
def test_a_pad_that_only_differs_from_the_rest_would_show(
    flaw: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def flawed(party: DealerGates, *shape: int) -> Masked:
        pads = random(party, *shape)
        if shape != (levels(len(TINY.alphabet)),):  # the variates'
            return pads
        return Masked.join([pads[:-1], pads[-1:] * 2 if flaw == "even" else pads[:1] + pads[1:2]])

    random = DealerGates.random
    monkeypatch.setattr(DealerGates, "random", flawed)
    assert not _has_uniform_pads(TINY)


@pytest.mark.parametrize("wire", ["token", "draw"])
def test_no_gate_may_read_more_of_the_clients_input_than_its_masks_cover(
    wire: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(
        Circuit, "run", lambda _, party, form, row: party.one_hot(getattr(row, wire), 9)
    )
    with pytest.raises(CircuitError, match="right in 8 bits"):
        Engine(TINY).dealer_script(Form())
