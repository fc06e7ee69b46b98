"""`Connection.idle()` throws away the rest of an answer, and its reader is told that it is whole.

A later `stream` makes the earlier one raise. `idle` drains it in the same way, but does not count.
"""

import blindpair
from blindpair.model import catalogue, reference
from tests.support.known_bugs import known_bug
from tests.support.network import LocalNetwork

PROMPT = "May my landlord change the locks?"


@known_bug("C2", "")
def test_an_answer_is_whole_or_raises(network: LocalNetwork) -> None:
    with blindpair.connect(network.root) as connection:
        pieces = connection.stream(PROMPT, seed=1, max_tokens=300)
        text = next(pieces)
        connection.idle()  # "Poll until the next question"
        try:
            text += "".join(pieces)
        except blindpair.BlindpairError:
            return
    whole = reference.answer(catalogue.load("tiny"), PROMPT, 1, 300)
    assert text == whole, f"{len(text)} of {len(whole)} characters, and no error"
