"""From gateways' passages the attacker does as well as from whole links."""

from collections import defaultdict
from dataclasses import replace

import pytest

from blindpair_lab.linking import large
from blindpair_lab.linking.attacker import attack, best
from blindpair_lab.linking.passages import Passage
from blindpair_lab.linking.view import View
from blindpair_lab.trial.history import Attempt, Record
from tests.anonymity.study import PEAK
from tests.anonymity.town import Town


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
    linking = large.link(passages_of(view), records)
    assert linking
    assert linking.request.askers == len(view.visits)
    assert linking.pair_chance == pytest.approx(1 / 20)
    assert linking.request.rate > 0.9 * best(attack(view), len(view.visits)).rate > 0.5
