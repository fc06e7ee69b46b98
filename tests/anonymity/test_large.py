"""From gateways' passages the attacker does as well as from whole links."""

from collections import defaultdict
from dataclasses import replace
from unittest import mock

import pytest

from blindpair.gateway.attempt import Attempt as AtGateway
from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import Run
from blindpair_lab.linking import large
from blindpair_lab.linking.attacker import attack, best
from blindpair_lab.linking.passages import NAME_DIGITS, Passage, read_passages, watch_gateway
from blindpair_lab.linking.view import View
from blindpair_lab.trial.history import Attempt, Record
from tests.anonymity.study import PEAK
from tests.anonymity.town import Town
from tests.support.rehearsal import Rehearsal


def passages_of(view: View) -> dict[str, list[Passage]]:
    passages = defaultdict(list)
    for visit, own in zip(view.visits, view.truth, strict=True):
        name, stint = f"{own:012x}", view.stints[own]
        times_s = (visit.sent[0].at_s, visit.sent[1].at_s, stint.question.at_s)
        passages[stint.gateway.hex()].append(
            Passage(name, name, stint.pair.hex(), 0, *times_s, stint.question.size)
        )
    return passages


def test_in_spells_it_links_as_many(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(large, "_ASKERS_AT_ONCE", 60)
    monkeypatch.setattr(large, "cores", lambda: 1)
    view = Town(replace(PEAK, rate=30, pairs=20, seconds=9, gateways=2, tick=False), 0).run()
    records = [Record(own, 0, attempts=[Attempt(0, f"{own:012x}", [])]) for own in view.truth]
    linking = large.link(passages_of(view), records, view.batch_s)
    assert linking
    assert linking.request.askers == len(view.visits)
    assert linking.pair_chance == pytest.approx(1 / 20)
    assert linking.request.rate > 0.9 * best(attack(view), len(view.visits)).rate > 0.5


def test_passages_are_timed_in_the_order_in_which_questions_leave(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Timing them in order of arrival once showed the attacker what no observer could see."""
    monkeypatch.setattr(Core, "take_effects", Core.take_effects)  # so that the taps come off
    monkeypatch.setattr(AtGateway, "end", AtGateway.end)
    watch_gateway(notes := mock.Mock())
    world = Rehearsal(seats=20)
    for _ in range(30):
        world.ask(16)
    world.finish()
    noted = _passages(notes)
    runs = (send.message for _, send in world.sent if isinstance(send.message, Run))
    left = dict.fromkeys(run.part.manifest.id().hex()[:NAME_DIGITS] for run in runs)
    assert [it.manifest for it in sorted(noted, key=lambda it: it.started_at_s)] == list(left)
    assert len(left) == 30


def test_an_attempt_has_its_passage_though_its_gateway_dies(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Core, "take_effects", Core.take_effects)  # so that the taps come off
    monkeypatch.setattr(AtGateway, "end", AtGateway.end)
    watch_gateway(notes := mock.Mock())
    world = Rehearsal(seats=20)
    world.ask(16)
    world.finish()
    [ended] = _passages(notes)
    notes.append.mock_calls.pop()
    [begun] = _passages(notes)
    assert (begun.started_at_s, begun.tokens, ended.tokens) == (ended.started_at_s, 0, 16)


def _passages(notes: mock.Mock) -> list[Passage]:
    notes.lines.return_value = [call.args[1] for call in notes.append.mock_calls]
    return read_passages(notes)
