"""Members who each draw one token, in processes of their own. Like a wallet, each tries every
issuer in turn, and checks what it gets. A few groups are far busier than the rest."""

import asyncio
import contextlib
import multiprocessing
import random
import time
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple, Self

import gmpy2
import uvloop

from blindpair.base.errors import BlindpairError
from blindpair.ledger import records
from blindpair.net.bursts import collect_seldom
from blindpair.net.calls import Caller
from blindpair.protocol import drawing, privacy_pass
from blindpair.protocol.blind_rsa import EXPONENT
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import TokenKey
from blindpair.protocol.roster import Roster
from blindpair_lab.bench.front import blinded

TRY_S = 8.0  # a wallet's patience with one issuer
_PROCESSES = 2


class Stage(NamedTuple):
    rate: float  # a second
    begins_s: float  # by the steady clock, which all processes share
    ends_s: float


class Outcome(NamedTuple):
    kind: str
    began_s: float
    ended_s: float
    key: str = ""  # of the row that the ledger has confirmed


async def arrivals(stages: Sequence[Stage]) -> AsyncIterator[float]:
    """Each is given the time at which it was due, so that our own lateness shows."""
    for rate, at_s, ends_s in stages:
        while (at_s := at_s + random.expovariate(rate)) < ends_s:
            if at_s > time.monotonic():
                await asyncio.sleep(at_s - time.monotonic())
            yield at_s


class Wallets(NamedTuple):
    urls: list[str]
    key: bytes
    epoch: int
    group_by_code: dict[str, str]

    @classmethod
    def of(cls, roster: Roster, group_by_code: dict[str, str]) -> Self:
        ring = privacy_pass.keyring(roster.listing.publication)
        path = privacy_pass.BATCH_PREFIX + ring.current.id.hex()
        urls = [each.url + path for each in roster.listed(Role.ISSUER)]
        return cls(urls, ring.current.encoded, ring.key_epoch(ring.current), group_by_code)

    async def run(self, stages: Sequence[Stage]) -> list[Outcome]:
        share = [each._replace(rate=each.rate / _PROCESSES) for each in stages]
        with ProcessPoolExecutor(_PROCESSES, multiprocessing.get_context("spawn")) as pool:
            jobs = (asyncio.wrap_future(pool.submit(self._play, share)) for _ in range(_PROCESSES))
            return [each for its in await asyncio.gather(*jobs) for each in its]

    def _play(self, stages: Sequence[Stage]) -> list[Outcome]:
        async def play() -> list[Outcome]:
            collect_seldom()
            key, outcomes = TokenKey(self.key), list[Outcome]()

            async def draw(at_s: float) -> None:
                paid = await self._draw(caller, key)
                kind = "drawn" if paid else "draws_refused"
                outcomes.append(Outcome(kind, at_s, time.monotonic(), paid))

            async with Caller() as caller, asyncio.TaskGroup() as calls:
                async for at_s in arrivals(stages):
                    calls.create_task(draw(at_s))
            return outcomes

        return uvloop.run(play())

    async def _draw(self, caller: Caller, key: TokenKey) -> str:
        """Its key in the ledger, unless no issuer gave the token."""
        codes = [*self.group_by_code]
        (code,) = random.choices(codes, [1 / rank for rank in range(1, len(codes) + 1)])
        (message,) = key.blinded_messages(request := blinded(key.request_header()))
        draw_id = privacy_pass.draw_id(key, [message])
        bearer = drawing.authorization(code, self.epoch, 1, draw_id)
        for url in random.sample(self.urls, len(self.urls)):
            with contextlib.suppress(BlindpairError):
                kind = privacy_pass.BATCH_REQUEST_TYPE
                signed = await caller.post(
                    url, kind, request, timeout_s=TRY_S, max_bytes=1024, authorization=bearer
                )
                opened = gmpy2.powmod(int.from_bytes(signed), EXPONENT, key.rsa.modulus)
                assert opened == int.from_bytes(message), "an issuer's signature is wrong"
                return records.draw_key(self.group_by_code[code], draw_id, self.epoch)
        return ""
