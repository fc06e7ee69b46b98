"""Whatever the operators do, the accounts are the confirmed history that their copies hold."""

import os
import random

import pytest

from blindpair.ledger import copybook
from blindpair.ops import daily_backups
from tests.support.operators import Model, Paper
from tests.support.resending import OnBooks, OnPaper, Resending
from tests.support.waiting import PATIENCE_S

HARD_SEEDS = (66, 85, 95, 121, 227, 266, 365, 425)  # Each once found a wrong merge.


def seed_the_names(monkeypatch, seed):
    """They decide ties between copies."""
    monkeypatch.setattr(os, "urandom", names := random.Random(f"names {seed}").randbytes)
    monkeypatch.setattr(random, "_urandom", names)


@pytest.mark.parametrize("is_crowded", [False, True])
@pytest.mark.parametrize("first_seed", range(0, 40, 10))
async def test_any_history_on_paper(tmp_path, monkeypatch, first_seed, is_crowded):
    monkeypatch.setattr(daily_backups, "DAYS_KEPT", 2)
    merges = refusals = 0
    for seed in range(first_seed, first_seed + 10):
        seed_the_names(monkeypatch, seed)
        model = Model(Paper(tmp_path / str(seed), is_crowded=is_crowded), seed)
        await model.run(80)
        await model.check_the_returns()
        merges, refusals = merges + model.merges, refusals + model.refusals
    assert refusals <= merges // 10


@pytest.mark.parametrize("is_crowded", [False, True])
@pytest.mark.parametrize("first_seed", range(0, 40, 10))
async def test_any_history_with_copybooks(tmp_path, monkeypatch, first_seed, is_crowded):
    merges = refusals = 0
    for seed in (*range(first_seed, first_seed + 10), *HARD_SEEDS[first_seed // 10 :: 4]):
        seed_the_names(monkeypatch, seed)
        model = Resending(OnPaper(tmp_path / str(seed), is_crowded=is_crowded), seed)
        await model.run(60)
        await model.check_the_returns()
        merges, refusals = merges + model.merges, refusals + model.refusals
    assert refusals <= merges // 10


@pytest.mark.parametrize("seed", range(12))
async def test_any_history_on_the_books(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(copybook, "_PAUSE_S", 0)
    monkeypatch.setattr(copybook, "_DISK_PATIENCE_S", PATIENCE_S)
    await (world := OnBooks(tmp_path)).start()
    await (model := Resending(world, seed)).run(50)
    await model.check_the_returns()
