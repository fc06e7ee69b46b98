from pathlib import Path

from blindpair.model import catalogue, reference
from blindpair_lab.demo import MAX_TOKENS, PROMPT, SEED, holders_of
from blindpair_lab.local.layout import Layout
from tests.support.network import blindpair


def test_the_demo_streams_the_answer_and_shows_every_party() -> None:
    result = blindpair("demo")
    assert result.returncode == 0, result.stderr
    assert reference.answer(catalogue.load("tiny"), PROMPT, SEED, MAX_TOKENS) in result.stdout
    for seen in ("member's code", "sealed polls", "committee:", "(host)", "(dealer)", "is charged"):
        assert seen in result.stdout
    assert "tickets used: 1 of 16" in result.stdout


def test_a_planted_piece_of_the_question_is_found(tmp_path: Path) -> None:
    layout = Layout(tmp_path)
    for node, text in {"relay-0": PROMPT[101:125], "relay-1": "nothing of the kind"}.items():
        layout.log(node).parent.mkdir(parents=True)
        layout.log(node).write_text(text)
    assert list(holders_of(layout, [PROMPT])) == ["relay-0"]
