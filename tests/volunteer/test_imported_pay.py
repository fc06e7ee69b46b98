"""An imported model's token has two bytes, and earns one share."""

from functools import partial
from unittest import mock

import pytest

from blindpair.protocol.config import Rules, with_model
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer import tabs
from tests.support import asking, rig
from tests.support.checkpoints import checkpoint, imported
from tests.support.federation import Federation

TOKENS = 4


def test_all_four_count_a_whole_answer_alike_and_none_asks_for_a_second_write(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    model = imported(checkpoint("llama"))
    for module in (asking, rig):
        monkeypatch.setattr(module, "MODEL", model)
    rules = with_model(Rules("", bytes(32)), model)
    monkeypatch.setattr(rig, "Federation", partial(Federation, imported=rules.imported))
    monkeypatch.setattr(asking, "paid_run", partial(asking.paid_run, length=TOKENS))
    monkeypatch.setattr(tabs, "COUNT_AFTER_S", 10)
    counted = mock.create_autospec(tabs.Tabs.note_end, side_effect=tabs.Tabs.note_end)
    monkeypatch.setattr(tabs.Tabs, "note_end", counted)
    world = rig.Rig()
    question = world.seal(length=TOKENS, prompt="w7")
    world.release(question, *Seat)
    world.until(lambda: len(question.ended) == len(Seat))
    assert {it.outcome for it in question.ended.values()} == {Outcome.FINISHED}
    world.wait(11)
    assert not world.counts
    assert [call.args[2] for call in counted.call_args_list] == [TOKENS] * len(Seat)
    assert {world.member(seat).core.earned() for seat in Seat} == {TOKENS}
