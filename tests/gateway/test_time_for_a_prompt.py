"""Admission allows every prompt the same few seconds, whatever the model."""

from itertools import chain

import pytest

from blindpair.gateway.admission import START_S
from blindpair.model import catalogue
from blindpair.mpc.job import Job, Side
from blindpair.mpc.schedule import engine_for
from tests.support.known_bugs import known_bug

ROUND_TRIP_S = 0.02
SMALL = pytest.param("small", 64, marks=known_bug("N-small-1", "the prompt alone takes"))


@pytest.mark.parametrize(("name", "prompt_bytes"), [("tiny", 6144), ("dictionary", 1024), SMALL])
def test_a_prompts_exchanges_fit_the_time_that_is_allowed(name: str, prompt_bytes: int) -> None:
    engine = engine_for(catalogue.load(name))
    steps = chain(*engine.chunks(Job(prompt_bytes, 1)))
    exchanges = sum(len(engine.host_script(Side.A, step.form).openings) for step in steps)
    took_s = exchanges * ROUND_TRIP_S / 2
    assert took_s < START_S, f"the prompt alone takes {took_s:.1f} s"
