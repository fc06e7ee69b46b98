"""What the peak's mix of calls costs the ledger's seats, and how long its callers wait.

Each question is a draw at one of the real issuers, and a charge in a gateway's batch. The gateways
are played here, and so are the strangers who only shake hands with the first seat.
"""

import asyncio
import contextlib
import random
import ssl
import time
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

import psutil

from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.client.mirror import Mirror
from blindpair.issuer.members import new_code
from blindpair.ledger.charging import write_batch
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.store import Store
from blindpair.net import tls
from blindpair.net.calls import Caller
from blindpair.net.links import split_address
from blindpair.net.member import background
from blindpair.protocol import privacy_pass
from blindpair.protocol.config import Role
from blindpair.protocol.roster import Roster
from blindpair_lab.bench.books import Book, mint
from blindpair_lab.bench.front import CODES_COPIED_S, blinded
from blindpair_lab.bench.gateway_core import gateways_store, token_key
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.starving import set_apart
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.plan import GROUP_NAMES, Plan
from blindpair_lab.trial.service import percentile

_GATEWAYS = 3
_SETTLING_S, _COUNTED_S = 6, 15
_DRAW_S = 8.0  # a wallet's patience
_GROUPS_SIZES = [1 / rank for rank in range(1, len(GROUP_NAMES) + 1)]


async def measure(folder: Path, rates: Sequence[int], strangers: int, stolen: float) -> list[Row]:
    """Each rate in turn. The first seat has a core to itself, less what is `stolen`."""
    async with launch(folder, Plan(4, cover_floor=0)) as network, Caller() as caller:
        roster = await Mirror(network.office.config, caller).refresh()
        for each in network.nodes:
            if each.role not in ("ledger", "registry", "issuer"):
                await each.power_off()
        load = _Load(network, roster, caller, sum(rates) * (_SETTLING_S + _COUNTED_S + 2))
        network.enrol(dict(zip(load.codes, GROUP_NAMES, strict=True)))
        await asyncio.sleep(CODES_COPIED_S)
        seats = [psutil.Process(it.process.pid) for it in network.of_role("ledger")]
        async with contextlib.AsyncExitStack() as stack:
            settings = gateways_store(network)
            stores = [await stack.enter_async_context(Store(settings)) for _ in range(_GATEWAYS)]
            if stolen:
                stack.enter_context(set_apart(seats[0], stolen))
            address = network.of_role("ledger")[0].site.ports["client"].listen
            await stack.enter_async_context(
                background(*(_pester(address) for _ in range(strangers)))
            )
            return [await load.offer(rate, stores, seats) for rate in rates]


async def _pester(address: str) -> None:
    context = tls.make_context(Signer.generate(), server=False)
    while True:
        with contextlib.suppress(OSError, ssl.SSLError):
            _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
            writer.transport.abort()
        await asyncio.sleep(0.01)


class _Load:
    def __init__(self, network: Network, roster: Roster, caller: Caller, tokens: int) -> None:
        self._roster, self._caller = roster, caller
        ring = privacy_pass.keyring(roster.listing.publication)
        self._key, key = ring.current, token_key(network, roster)
        books = (Book(mint(key), ring.key_epoch(ring.current)) for _ in range(tokens))
        self._uses = iter([(book.id, book.use()) for book in books])
        self.codes = [new_code() for _ in GROUP_NAMES]
        self._times_s: defaultdict[str, list[float]] = defaultdict(list)
        self._random, self._charged = random.Random(0), 0

    async def offer(self, rate: int, stores: list[Store], seats: list[psutil.Process]) -> Row:
        def used_s() -> list[float]:
            return [sum(each.cpu_times()[:2]) for each in seats]

        line = stores[0].line
        assert isinstance(line, Quorum)
        async with asyncio.TaskGroup() as calls:
            batches = (self._keep_charging(calls, it, rate / len(stores)) for it in stores)
            async with background(self._keep_drawing(calls, rate), *batches):
                await asyncio.sleep(_SETTLING_S)
                self._times_s.clear()
                before_s, height, self._charged = used_s(), line._height, 0
                await asyncio.sleep(_COUNTED_S)
                used = [
                    (now - then) / _COUNTED_S for now, then in zip(used_s(), before_s, strict=True)
                ]
                times_s, blocks, charged = dict(self._times_s), line._height - height, self._charged
                self._times_s = defaultdict(list)
        row: Row = {
            "offered_per_s": rate,
            "charged_per_s": round(charged / _COUNTED_S),
            "drawn_per_s": round(len(times_s.get("draw", ())) / _COUNTED_S),
            "draws_refused_per_s": round(len(times_s.pop("refusal", ())) / _COUNTED_S),
            "blocks_per_s": round(blocks / _COUNTED_S, 1),
            "first_seat_cores": round(used[0], 3),
            "other_seats_cores": round(sum(used[1:]) / len(used[1:]), 3),
        }
        shares = [(name, its, at) for name, its in sorted(times_s.items()) for at in (50, 99)]
        return row | {f"{name}_p{at}_s": percentile(its, at) for name, its, at in shares}

    async def _keep_drawing(self, calls: asyncio.TaskGroup, rate: float) -> None:
        at_s = time.monotonic()
        while True:
            await asyncio.sleep((at_s := at_s + self._random.expovariate(rate)) - time.monotonic())
            calls.create_task(self._draw())

    async def _draw(self) -> None:
        issuer, began_s = self._random.choice(self._roster.listed(Role.ISSUER)), time.monotonic()
        (code,), outcome = self._random.choices(self.codes, _GROUPS_SIZES), "refusal"
        with contextlib.suppress(BlindpairError):
            await self._caller.post(
                issuer.url + privacy_pass.BATCH_PREFIX + self._key.id.hex(),
                privacy_pass.BATCH_REQUEST_TYPE,
                blinded(self._key.request_header()),
                timeout_s=_DRAW_S,
                max_bytes=1024,
                authorization=f"Bearer {code}",
            )
            outcome = "draw"
        self._times_s[outcome].append(time.monotonic() - began_s)

    async def _keep_charging(self, calls: asyncio.TaskGroup, store: Store, rate: float) -> None:
        batch_s = self._roster.config.rules.batch_s
        while True:
            await asyncio.sleep(-time.time() % batch_s)
            calls.create_task(self._charge(store, round(rate * batch_s)))
            await asyncio.sleep(batch_s / 2)

    async def _charge(self, store: Store, count: int) -> None:
        uses, began_s = dict(islice(self._uses, count)), time.monotonic()

        def read(_: object) -> None:
            self._times_s["reading"].append(time.monotonic() - began_s)

        with store.lane() as lane, contextlib.suppress(BlindpairError):
            found = await write_batch(lane, uses, int(time.time()), read)
            self._charged += sum(map(bool, found.values()))
            self._times_s["batch"].append(time.monotonic() - began_s)
