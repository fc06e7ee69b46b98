"""A founder's changes to the rules."""

import pytest
from msgspec.structs import asdict

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput
from blindpair.ops.rules import make_rules
from blindpair.protocol.config import Rules

USUAL = make_rules("tiny", {})
NUMBERS = {name: value for name, value in asdict(USUAL).items() if isinstance(value, int | float)}


def test_every_usual_value_may_be_given() -> None:
    rules = make_rules("tiny", {name: f"{value:g}" for name, value in NUMBERS.items()})
    assert Decoder(Rules)(encode(rules)) == USUAL


@pytest.mark.parametrize("text", ["-1", "nan", "inf", "1e30", str(2**64), "", "many"])
def test_no_rule_takes_what_is_no_quantity(text: str) -> None:
    for name in NUMBERS:
        with pytest.raises(BadInput, match=name):
            make_rules("tiny", {name: text})


@pytest.mark.parametrize(
    "change",
    [
        *(
            "max_pairs=0",
            "epoch_s=0",
            "batch_s=3",
        ),
        *("poll_request_bytes=1024", "min_operators=3", "plain_http=2", "operator_share=5"),
        *("silence_s=1", "deadline_s=5", "roster_grace_s=1", "aim_s=100", "model_name=1"),
    ],
)
def test_a_rule_that_would_break_the_federation_is_refused(change: str) -> None:
    name, _, text = change.partition("=")
    with pytest.raises(BadInput, match=name):
        make_rules("tiny", {name: text})
