"""Faults of the lab and the recorder, for which a checker once blamed the system."""

import asyncio
import gzip
import os
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest

from blindpair.base.codec import encode
from blindpair.protocol.envelopes import Seat
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.orders import Orders, Trick
from tests.support.federation import Federation
from tests.support.rig import Rig
from tests.support.web import raw_reply, recorder
from tools import record


@pytest.mark.parametrize("keys", range(4))
def test_a_cheater_notes_the_lie_that_fell_on_another_attempt_than_it_plotted(keys, monkeypatch):
    """T-trial-1: the trick flips a frame's first word, and the keys decide whose that is."""
    monkeypatch.setattr(os, "urandom", Random(keys).randbytes)
    rig, lies = Rig(), []
    cheater = Cheater(lambda: Orders(1, (Trick.UNSIGNED,)), lies.append, Random(2))
    rig.restart(rig.member(Seat.HOST_A).key, cheater.engine)
    plotted = rig.ask(length=32)
    cheater.dares = lambda manifest: manifest == plotted.id
    rig.wait(0.25)
    rig.ask(length=8)
    rig.until(lambda: rig.member(Seat.HOST_B).complaints)
    assert lies, "its partner has complained, and a checker would call both honest"


async def test_the_recorder_of_rosters_outlives_a_packed_reply(monkeypatch):
    """T-trial-2: a lying relay replays what it had packed for a client."""
    packed, noted = gzip.compress(encode(Federation().populate(4).roster().signed)), []
    monkeypatch.setattr(record, "time", SimpleNamespace(monotonic=count().__next__, sleep=float))
    monkeypatch.setattr(record, "note", lambda kind, **_: noted.append(kind))
    async with recorder(raw_reply(200, packed, "Content-Encoding: gzip")) as (port, _):
        await asyncio.to_thread(record.roster, [f"http://127.0.0.1:{port}"], 10)
    assert noted.count("roster") > 1
