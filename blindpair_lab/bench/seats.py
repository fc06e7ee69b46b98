"""What the peak's mix of calls costs the ledger's seats, and how long its callers wait.

Each question is a draw at the real issuers, and a charge in a gateway's batch. Wallets and gateways
are played here, and hold back only as the real ones do: a wallet tries each issuer, and a gateway's
own `Writer` says when it takes no newcomer. Strangers only shake hands with the first seat.
"""

import asyncio
import contextlib
import multiprocessing
import random
import ssl
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple, cast

import gmpy2
import psutil

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.client.mirror import Mirror
from blindpair.gateway.attempt import State, Submitted
from blindpair.gateway.batch import Save, Writer
from blindpair.issuer.members import new_code
from blindpair.ledger import records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.charging import write_batch
from blindpair.ledger.quorum import Quorum
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Store
from blindpair.net import tls
from blindpair.net.calls import Caller
from blindpair.net.links import split_address
from blindpair.net.member import background
from blindpair.protocol import drawing, privacy_pass
from blindpair.protocol.blind_rsa import EXPONENT
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Use
from blindpair_lab.bench.books import Book, mint
from blindpair_lab.bench.front import CODES_COPIED_S, blinded
from blindpair_lab.bench.gateway_core import gateways_store, token_key
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.starving import crowd, set_apart
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.plan import GROUP_NAMES, Plan, cores
from blindpair_lab.trial.service import percentile

_SETTLING_S = 6
_DRAW_S = 8.0  # a wallet's patience with one issuer
_MINTED_AT_ONCE = 500
_GROUPS_SIZES = [1 / rank for rank in range(1, len(GROUP_NAMES) + 1)]


class Load(NamedTuple):
    rates: Sequence[int]
    seconds: int  # that are counted, of each rate
    strangers: int
    stolen: float  # of the first seat's time, which then has a core to itself
    seat_cores: int  # that all the seats share, with nothing else; 0 to leave them as they are


async def measure(folder: Path, load: Load) -> list[Row]:
    """The rates follow each other without a break, so a low one after a high shows recovery."""
    async with launch(folder, Plan(4, cover_floor=0)) as network, Caller() as caller:
        roster = await Mirror(network.office.config, caller).refresh()
        for each in network.nodes:
            if each.role not in ("ledger", "registry", "issuer"):
                await each.power_off()
        count = sum(load.rates) * (_SETTLING_S + load.seconds + 1)
        uses = await asyncio.to_thread(_mint_all, token_key(network, roster), roster, count)
        callers = _Callers(roster, caller, await _enrol(network, count), uses)
        seats = [psutil.Process(it.process.pid) for it in network.of_role("ledger")]
        async with contextlib.AsyncExitStack() as stack:
            settings = (
                gateways_store(network, at) for at in range(len(network.of_role("gateway")))
            )
            stores = [await stack.enter_async_context(Store(it)) for it in settings]
            if load.stolen:
                stack.enter_context(set_apart(seats[0], load.stolen))
            elif load.seat_cores:
                stack.enter_context(crowd(seats, load.seat_cores))
            address = network.of_role("ledger")[0].site.ports["client"].listen
            strangers = (_pester(address) for _ in range(load.strangers))
            async with asyncio.TaskGroup() as calls, background(*strangers):
                rows = await callers.offer(load, calls, stores, seats)
        async with network.office.store() as office:
            lost = await callers.lost_by(office)
        return [row | {"lost_in_all": lost} for row in rows]


def _mint_all(key: IssuerKey, roster: Roster, count: int) -> list[tuple[TokenId, Use]]:
    epoch = (ring := privacy_pass.keyring(roster.listing.publication)).key_epoch(ring.current)
    with ProcessPoolExecutor(cores(), multiprocessing.get_context("spawn")) as pool:
        parts = pool.map(partial(_mint, key.pem()), [epoch] * (1 + count // _MINTED_AT_ONCE))
        return [each for part in parts for each in part]


def _mint(pem: bytes, epoch: int) -> list[tuple[TokenId, Use]]:
    key = IssuerKey(pem)
    books = (Book(mint(key), epoch) for _ in range(_MINTED_AT_ONCE))
    return [(book.id, book.use()) for book in books]


async def _enrol(network: Network, credit: int) -> dict[str, str]:
    """A long code for each group, so that the books check a signature for each draw."""
    codes = {f"{new_code()}-{new_code()}": group for group in GROUP_NAMES}
    async with network.office.store() as office:
        for code, group in codes.items():
            mandate = records.Mandate((drawing.signer_of(code).public,), has_short_codes=False)
            await office.put(records.MANDATES + group, encode(mandate))
            await Accounts(office).grant(group, 2 * credit, b"for the benchmark")
    network.enrol(codes)
    await asyncio.sleep(CODES_COPIED_S)
    return codes


async def _pester(address: str) -> None:
    context = tls.make_context(Signer.generate(), server=False)
    while True:
        with contextlib.suppress(OSError, ssl.SSLError):
            _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
            writer.transport.abort()
        await asyncio.sleep(0.01)


class _Callers:
    def __init__(
        self, roster: Roster, caller: Caller, codes: dict[str, str], uses: list[tuple[TokenId, Use]]
    ) -> None:
        self._roster, self._caller, self._codes, self._uses = roster, caller, codes, uses
        ring = privacy_pass.keyring(roster.listing.publication)
        self._key, self._epoch = ring.current, ring.key_epoch(ring.current)
        self._times_s: defaultdict[str, list[float]] = defaultdict(list)
        self._counts, self._random = Counter[str](), random.Random()
        self._confirmed: set[str] = set()  # keys in the ledger
        self._rate, self._last_refused_at_s = 1, 0.0

    async def lost_by(self, office: Store) -> int:
        return len(self._confirmed - (await office.list(records.ROOT)).keys())

    async def offer(
        self, load: Load, calls: asyncio.TaskGroup, stores: list[Store], seats: list[psutil.Process]
    ) -> list[Row]:
        self._rate, writers = load.rates[0], [Writer() for _ in stores]

        def ask() -> None:
            calls.create_task(self._draw())
            self._charge(self._random.choice(writers))

        batches = map(partial(self._keep_saving, calls), stores, writers)
        async with background(self._keep_asking(ask), *batches):
            line = cast(Quorum, stores[0].line)
            return [await self._stage(rate, load.seconds, line, seats) for rate in load.rates]

    async def _stage(
        self, rate: int, seconds: int, line: Quorum, seats: list[psutil.Process]
    ) -> Row:
        def used_s() -> list[float]:
            return [sum(each.cpu_times()[:2]) for each in seats] + [time.process_time()]

        self._rate, began_s = rate, time.monotonic()
        await asyncio.sleep(_SETTLING_S)
        self._times_s.clear()
        self._counts.clear()
        before_s, height = used_s(), line._height
        await asyncio.sleep(seconds)
        first, *others, ours = (
            (now - then) / seconds for now, then in zip(used_s(), before_s, strict=True)
        )
        names = ("charged", "drawn", "charges_refused", "draws_refused")
        row: Row = {
            "offered_per_s": rate,
            **{f"{name}_per_s": round(self._counts[name] / seconds) for name in names},
            "in_full_after_s": round(max(0, self._last_refused_at_s - began_s), 1),
            "blocks_per_s": round((line._height - height) / seconds, 1),
            "first_seat_cores": round(first, 3),
            "other_seats_cores": round(sum(others) / len(others), 3),
            "callers_cores": round(ours, 2),
        }
        shares = [(name, its, at) for name, its in sorted(self._times_s.items()) for at in (50, 99)]
        return row | {f"{name}_p{at}_s": percentile(its, at) for name, its, at in shares}

    async def _keep_asking(self, ask: Callable[[], None]) -> None:
        at_s = time.monotonic()
        while True:
            at_s += self._random.expovariate(self._rate)
            if at_s > time.monotonic():
                await asyncio.sleep(at_s - time.monotonic())
            ask()

    def _refuse(self, name: str, asked_at_s: float) -> None:
        self._counts[f"{name}_refused"] += 1
        self._last_refused_at_s = max(self._last_refused_at_s, asked_at_s)

    async def _draw(self) -> None:
        (code,), began_s = self._random.choices([*self._codes], _GROUPS_SIZES), time.monotonic()
        request = blinded(self._key.request_header())
        (message,) = self._key.blinded_messages(request)
        draw_id = privacy_pass.draw_id(self._key, [message])
        post: Callable[[str], Awaitable[bytes]] = partial(
            self._caller.post,
            content_type=privacy_pass.BATCH_REQUEST_TYPE,
            body=request,
            timeout_s=_DRAW_S,
            max_bytes=1024,
            authorization=drawing.authorization(code, self._epoch, 1, draw_id),
        )
        issuers = self._roster.listed(Role.ISSUER)
        for issuer in self._random.sample(issuers, len(issuers)):
            with contextlib.suppress(BlindpairError):
                signed = await post(issuer.url + privacy_pass.BATCH_PREFIX + self._key.id.hex())
                opened = gmpy2.powmod(int.from_bytes(signed), EXPONENT, self._key.rsa.modulus)
                assert opened == int.from_bytes(message), "an issuer's signature is wrong"
                self._confirmed.add(records.draw_key(self._codes[code], draw_id, self._epoch))
                self._counts["drawn"] += 1
                self._times_s["draw"].append(time.monotonic() - began_s)
                return
        self._refuse("draws", began_s)
        self._times_s["refusal"].append(time.monotonic() - began_s)

    def _charge(self, writer: Writer) -> None:
        if writer.is_overdue or not self._uses:
            self._refuse("charges", time.monotonic())
            return
        token, use = self._uses.pop()
        writer.add(cast(Submitted, SimpleNamespace(token=token, use=use, state=State.WRITING)))

    async def _keep_saving(self, calls: asyncio.TaskGroup, store: Store, writer: Writer) -> None:
        batch_s = self._roster.config.rules.batch_s
        while True:
            await asyncio.sleep(-time.time() % batch_s)
            if save := writer.next_batch(batch_s, int(time.time())):
                calls.create_task(self._save(store, writer, save))
            await asyncio.sleep(batch_s / 2)

    async def _save(self, store: Store, writer: Writer, save: Save) -> None:
        began_s, found = time.monotonic(), None

        def read(_: object) -> None:
            self._times_s["reading"].append(time.monotonic() - began_s)

        with store.lane() as lane, contextlib.suppress(BlindpairError):
            found = await write_batch(lane, save.uses, save.at_s, read)
            self._times_s["batch"].append(time.monotonic() - began_s)
        for attempt in writer.take_back(save, is_answered=found is not None):
            if found and found[attempt.token]:
                attempt.state = State.ENDED
                self._counts["charged"] += 1
                self._confirmed.add(records.token_key(attempt.token))
            else:
                writer.add(attempt)
