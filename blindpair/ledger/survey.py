"""How each seat says that it is doing, for the status and the lab. Any of them may lie."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from blindpair.ledger import wire
from blindpair.ledger.dialling import Dialler
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.wire import Standing, State

PATIENCE_S = 3.0


async def survey(
    folder: Path, seats: Sequence[tuple[str, bytes]], patience_s: float = PATIENCE_S
) -> list[Standing | None]:
    """Of those at these addresses, with these keys, under the certificate in `folder`.

    None for one that takes no calls.
    """
    line = Quorum(folder)
    try:
        line.seats.follow(seats)
        return await standings(line, [key for _, key in seats], patience_s)
    finally:
        await line.close()


async def standings(
    line: Quorum, keys: Sequence[bytes], patience_s: float = PATIENCE_S
) -> list[Standing | None]:
    async def ask(seat: Dialler) -> Standing | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                return await seat.ask(wire.AskStanding(), wire.decode_standing)
        return None

    return await asyncio.gather(*(ask(line.seats.by_key[key]) for key in keys))


def serves(standing: Standing | None) -> bool:
    return standing is not None and standing.state is State.SERVING


def next_proposer(standings: Sequence[Standing | None]) -> int | None:
    """Its place. There is no leader: the seats take turns, and pass over one that is away."""
    height = max((each.height for each in standings if each), default=0)
    turns = (turn % len(standings) for turn in range(height + 1, height + 1 + len(standings)))
    return next((place for place in turns if serves(standings[place])), None)
