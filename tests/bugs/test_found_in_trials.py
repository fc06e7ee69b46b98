"""Faults of the lab and the recorder, for which a checker once blamed the system."""

import asyncio
import gzip
import os
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest

from blindpair.base.codec import encode
from blindpair.model import catalogue
from blindpair.mpc.host import Aborted, Round
from blindpair.mpc.job import Side
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.notices import Ground
from blindpair_lab.bench.committee import Committee
from blindpair_lab.cheating.cheaters import Cheater, CheatingHost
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


def test_nor_does_it_forget_that_lie_when_that_attempts_own_falls_on_a_third():
    """The third has joined meanwhile, and is signed for later."""
    rig, lies, dice, moments = Rig(), [], Random(2), iter((9, 1))
    dice.randrange = lambda count: next(moments) if count > 1 else 0
    cheater = Cheater(lambda: Orders(1, (Trick.UNSIGNED,)), lies.append, dice)
    rig.restart(rig.member(Seat.HOST_A).key, cheater.engine)
    cheater.dares = lambda _: False
    rig.until(rig.ask().is_answered)  # so that all are linked
    third, struck, other = sorted((rig.seal(length=16) for _ in range(3)), key=lambda it: it.id)
    cheater.dares = lambda manifest: manifest != third.id
    for asking in (struck, other):
        rig.release(asking, *Seat)
    for _ in range(18):
        for machine in rig.machines.values():
            machine.work()
    rig.release(third, *Seat)
    rig.until(lambda: rig.member(Seat.HOST_B).complaints)
    assert lies == [struck.id]


@pytest.mark.parametrize("moment", range(9, 14))
def test_a_cheater_notes_that_it_left_an_earlier_steps_check_unopened(moment):
    """That check may be under way when the false share leaves, which is then never signed for."""
    committee, lies, dice = Committee(catalogue.load("tiny"), 6), [], Random(0)
    dice.randrange = lambda count: moment if count > 1 else 0
    cheater = Cheater(lambda: Orders(1, (Trick.UNOPENED,)), lies.append, dice)
    own, partners = committee.host_signers
    committee.hosts[Side.A] = CheatingHost(cheater, Side.A, own, partners.public, 6)
    request = committee.ask("Can they do that?", 1, 48, master=bytes(32))
    cheater.dares = lambda _: False
    for number in range(1, 6):  # In a batch, checks wait for later passes.
        committee.ask("And why?", number, 48, master=bytes([number]) * 32)
    committee.run()
    assert isinstance(request.endings[Side.B], Aborted)
    assert lies == [request.manifest]


async def test_the_recorder_of_rosters_outlives_a_packed_reply(monkeypatch):
    """T-trial-2: a lying relay replays what it had packed for a client."""
    packed, noted = gzip.compress(encode(Federation().populate(4).roster().signed)), []
    monkeypatch.setattr(record, "time", SimpleNamespace(monotonic=count().__next__, sleep=float))
    monkeypatch.setattr(record, "note", lambda kind, **_: noted.append(kind))
    async with recorder(raw_reply(200, packed, "Content-Encoding: gzip")) as (port, _):
        await asyncio.to_thread(record.roster, [f"http://127.0.0.1:{port}"], 10)
    assert noted.count("roster") > 1


def test_a_cheater_that_never_opens_a_false_share_does_not_do_so_by_letter(monkeypatch):
    """B-5: its silence, as for another attempt, brings a letter. The answer would convict it."""

    def falls_silent(host):
        is_signed = host._unopened and not host._unsigned
        host._is_mute |= bool(is_signed and host._checking and host._round is Round.OPENINGS)
        return host._is_mute

    monkeypatch.setattr(CheatingHost, "_falls_silent", falls_silent)
    rig, dice = Rig(), Random(2)
    dice.randrange = lambda count: 0
    cheater = Cheater(lambda: Orders(1, (Trick.UNOPENED,)), lambda _: None, dice)
    rig.restart(rig.member(Seat.HOST_A).key, cheater.engine)
    rig.ask(length=16)
    rig.wait(25)
    assert [each for machine in rig.machines.values() for each in machine.conflicts] == []
    assert Ground.BREACH in [it.accusation.ground for it in rig.member(Seat.HOST_B).complaints]
