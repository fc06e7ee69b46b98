"""The steady figures count only the window's answers, and keep the lab's own cost apart."""

import json
from pathlib import Path

import pytest

from blindpair.base.errors import BadInput, BlindpairError
from blindpair_lab.bench import real_federation
from blindpair_lab.workloads.traffic import Traffic


def _ask(outcome: str, *times_s: float) -> str:
    pieces = [{"at": at_s, "text": "word"} for at_s in times_s]
    return json.dumps({"outcome": outcome, "pieces": pieces}) + "\n"


def test_an_answer_counts_for_the_share_of_it_that_came_within_the_window(tmp_path: Path) -> None:
    (tmp_path / "report.json").write_text(json.dumps(dict.fromkeys(real_federation._FIGURES, 0)))
    asks = [_ask("finished", 51, 59), _ask("finished", 45, 55), _ask("finished", 55, 60)]
    (tmp_path / "history.jsonl").write_text("".join([*asks, _ask("failed", 55), _ask("refused")]))
    core_s = {"volunteer": 3.0, "ledger": 1.0, "wire": 5.0}
    figures = real_federation.summarise(tmp_path, core_s, 50, 60)
    assert (figures["steady_answers_per_s"], figures["steady_core_s_per_answer"]) == (0.2, 2)
    assert figures["by_role"] == {"ledger": 0.5, "volunteer": 1.5}
    assert figures["labs_own"] == {"wire": 2.5, "crowd": 0}
    with pytest.raises(BlindpairError, match="nothing was answered"):
        real_federation.summarise(tmp_path, core_s, 70, 80)


async def test_a_load_that_ends_before_it_is_steady_is_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="must last longer"):
        await real_federation.measure(tmp_path, Traffic(1, real_federation.FILLING_S), 0, [], [])
