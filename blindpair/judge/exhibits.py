"""One view of a request, as it comes in over links.

It is replayed as it arrives, and none of it is kept. So a view of any size takes little memory,
and a hearing needs no disk.
"""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import Protocol, TypeVar

from blindpair.base.codec import encode
from blindpair.judge import rulings
from blindpair.model.forms import AnyModel
from blindpair.mpc.replay import CHECK_BYTES, step_sizes
from blindpair.net.links import Link
from blindpair.protocol import evidence
from blindpair.protocol.committee_messages import most_chunk_bytes
from blindpair.protocol.evidence import Charge, DealerCharge, HostCharge

T = TypeVar("T")

_SILENCE_S = 30.0
_SEED_BYTES = 64
_INPUT_BYTES = 2**13


class Compute(Protocol):
    """Runs the work on another thread."""

    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


class Exhibits:
    def __init__(self, model: AnyModel, charge: Charge, compute: Compute) -> None:
        self._model, self._charge, self._compute = model, charge, compute
        self._culprit: bytes | None = None

    async def gather(self, accuser: Link, witness: Link) -> None:
        """Raises `PeerFault` if they are not the view. A dealer is its own witness."""
        charge, sizes = self._charge, []
        if isinstance(charge, HostCharge):
            job = charge.manifest.terms.job
            sizes = await self._compute(partial(step_sizes, self._model, job, charge.signed))
        for link in {accuser, witness}:
            await link.send(encode(evidence.Proceed(len(sizes))))
        seed = evidence.decode_seed(await witness.receive(_SILENCE_S, _SEED_BYTES)).seed
        if isinstance(charge, DealerCharge):
            rule = partial(rulings.rule_on_dealers, self._model, charge, seed)
            self._culprit = await self._compute(rule)
            return
        viewed = evidence.decode_viewed_input(await accuser.receive(_SILENCE_S, _INPUT_BYTES))
        view = rulings.view_of(charge, viewed, seed)
        is_guilty = rulings.has_wrong_tag(charge, view)
        if isinstance(charge, HostCharge) and not is_guilty:
            replay = await self._compute(partial(rulings.begin_replay, self._model, charge, view))
            for of_chunk in sizes:
                chunk = await witness.receive(_SILENCE_S, most_chunk_bytes([self._model]))
                steps = [await accuser.receive(_SILENCE_S, size) for size in of_chunk]
                await self._compute(partial(replay.run, chunk, steps))
            check = await accuser.receive(_SILENCE_S, CHECK_BYTES)
            is_guilty = await self._compute(partial(replay.deviated, check))
        if is_guilty:
            self._culprit = charge.manifest.terms.committee.hosts[charge.view]

    def rule(self) -> bytes | None:
        """The culprit's key, once all has been gathered."""
        return self._culprit
