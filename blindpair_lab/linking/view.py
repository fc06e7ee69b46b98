"""What the attacker is shown. Times are seconds on any one clock."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from blindpair.protocol.config import Rules

Floats = NDArray[np.float64]
Indices = NDArray[np.intp]


class Packet(NamedTuple):
    at_s: float
    size: int


class Call(NamedTuple):
    """A message to or from a gateway, other than the one at which a request began."""

    gateway: bytes
    at_s: float


@dataclass(eq=False)
class Visit:
    """One client's link. `habit` is its `max_tokens`, if the attacker is to know that as well."""

    gateway: bytes
    sent: list[Packet] = field(default_factory=list)
    received: list[Packet] = field(default_factory=list)
    habit: int | None = None
    kind: str = ""  # of client, which its headers tell the relay
    draws_s: list[float] = field(default_factory=list)  # when it called an issuer
    loads_s: list[float] = field(default_factory=list)  # when it fetched the page from a mirror
    passed_s: list[float] = field(default_factory=list)  # when a relay let each poll go on
    moved: list[Call] = field(default_factory=list)  # its answered polls, once it has moved


@dataclass(eq=False)
class Stint:
    """One attempt on a pair's links, from the question's arrival. `tokens` are sized in tokens.

    A pair's attempts share its links, so an observer would first have to tell them apart, and to
    find each one's retries. We do both for it: it sees as well as if it ran a host in every pair.
    """

    pair: bytes
    gateway: bytes
    question: Packet
    epoch: int = 0
    tokens: list[Packet] = field(default_factory=list)
    retry: "Stint | None" = None  # the attempt on the next ticket, which may be a next part
    claimed: Call | None = None  # when another gateway first asked to adopt it
    holder: bytes = b""  # its token's key
    writes: list[Packet] = field(default_factory=list)  # of its token's record, sized by order
    heard_s: list[float] = field(default_factory=list)  # when a dealer or a judge heard of it
    is_ruled_out: bool = False  # as cover
    is_pasted: bool = False  # as its text would show, to whoever read it

    @property
    def ended_at_s(self) -> float:
        return (self.tokens[-1] if self.tokens else self.question).at_s


@dataclass(frozen=True)
class View:
    """`stints` are first attempts, cover's too. `truth` has the position of each visit's."""

    visits: list[Visit]
    stints: list[Stint]
    truth: list[int]
    batch_s: float = Rules("", bytes(32)).batch_s
