"""The longest prompt, and one byte more, by each way of asking but the page."""

import json

import pytest

from blindpair.client.completions import Completion
from blindpair.client.parameters import TooMuchText
from tests.support.front import expected
from tests.support.network import LocalNetwork, blindpair

PROMPT = ("The heating has been off since March. " * 200)[:6144]


def test_the_command_takes_the_longest_prompt_and_says_how_much_to_cut(
    network: LocalNetwork,
) -> None:
    ask = ("ask", "--dir", network.root, "--seed", "1", "--max-tokens", "16")
    result = blindpair(*ask, PROMPT)
    assert (result.returncode, result.stdout) == (0, expected(PROMPT, 1, 16)), result.stderr
    result = blindpair(*ask, PROMPT + "abc")
    assert (result.returncode, result.stdout) == (2, "")
    assert "cut at least 3" in " ".join(result.stderr.split())


def test_the_endpoint_does_likewise(network: LocalNetwork) -> None:
    def read(prompt: str) -> Completion:
        body = json.dumps({"prompt": prompt}).encode()
        return Completion(body, network.config().rules, 0)

    assert (read(PROMPT).prompt, read(PROMPT).max_tokens) == (PROMPT, 300)
    with pytest.raises(TooMuchText, match="cut at least 3"):
        read(PROMPT + "abc")
