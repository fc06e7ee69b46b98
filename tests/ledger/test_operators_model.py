"""Whatever the operators do, the accounts are the confirmed history that their copies hold."""

import os
import random

import pytest

from blindpair.ops import daily_backups
from tests.support.operators import Model, Paper


@pytest.mark.parametrize("is_crowded", [False, True])
@pytest.mark.parametrize("first_seed", range(0, 40, 10))
async def test_any_history_on_paper(tmp_path, monkeypatch, first_seed, is_crowded):
    monkeypatch.setattr(daily_backups, "DAYS_KEPT", 2)
    merges = refusals = 0
    for seed in range(first_seed, first_seed + 10):
        # Names decide ties between copies.
        monkeypatch.setattr(os, "urandom", names := random.Random(f"names {seed}").randbytes)
        monkeypatch.setattr(random, "_urandom", names)
        model = Model(Paper(tmp_path / str(seed), is_crowded=is_crowded), seed)
        await model.run(80)
        await model.check_the_returns()
        merges, refusals = merges + model.merges, refusals + model.refusals
    assert refusals <= merges // 10
