"""The public shape of one attempt."""

import enum

from blindpair.base.codec import Count, Message
from blindpair.base.errors import ClientFault
from blindpair.model.model import Model
from blindpair.model.tokenizer import CONTEXT_TOKENS, PAD_MULTIPLE

ENGINE_VERSION = 16
"""Raise it with any change to the preprocessing, or to a host's shares, round hashes, sealed
tokens or signatures. Across versions, a replay differs from what an honest host signed.
"""

EXCHANGES_PER_TOKEN = 9
"""Of `tiny`. Each takes half a round trip, so gateways reckon by it what can finish in time."""

MAX_POSITIONS = CONTEXT_TOKENS + 2 * PAD_MULTIPLE
"""Room for the prompt's padding, and for a client that rounds its answer's length up."""

MAX_STEPS = 2 * MAX_POSITIONS
"""A position of the prompt is in two steps at most, and any other in one."""

MAX_LOT_TOKENS = 9
"""The most output tokens that share one check. None of them leaves a host before the last."""

DRAW_BYTES = 3  # each holds one piece of a draw, under a mask of its own


class Side(enum.IntEnum):
    A = 0
    B = 1

    @property
    def other(self) -> "Side":
        return Side.A if self else Side.B


class Job(Message):
    """`input_length` counts the padded prompt and the tokens that the client already has."""

    input_length: Count
    answer_length: Count


def exchanges_per_token(model: Model) -> int:
    """Two for the first layer, four for each later one, and three to sample."""
    return 2 + 4 * len(model.later) + 3


def check_job(job: Job) -> None:
    if min(job.input_length, job.answer_length) < 1:
        raise ClientFault("a job needs an input and an answer")
    if job.input_length + job.answer_length > MAX_POSITIONS:
        raise ClientFault("the job is longer than the model's context")


def masked_input_bytes(job: Job) -> int:
    return job.input_length + DRAW_BYTES * job.answer_length
