"""What the peak's mix of calls costs the ledger's seats, and how long its callers wait.

Each question is a draw at the real issuers, and a charge in a gateway's batch. The gateways
are played here, and hold back only when their own `Writer` says so. `wallets.py` plays the members.
Strangers only shake hands with the first seat.
"""

import asyncio
import contextlib
import multiprocessing
import random
import ssl
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple, cast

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
from blindpair.net.bursts import collect_seldom
from blindpair.net.calls import Caller
from blindpair.net.links import split_address
from blindpair.net.member import background
from blindpair.protocol import drawing, privacy_pass
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Use
from blindpair_lab.bench.books import Book, mint
from blindpair_lab.bench.front import CODES_COPIED_S
from blindpair_lab.bench.gateway_core import gateways_store, token_key
from blindpair_lab.bench.metered import Row
from blindpair_lab.bench.starving import crowd, set_apart
from blindpair_lab.bench.wallets import TRY_S, Outcome, Stage, Wallets, arrivals
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.plan import GROUP_NAMES, Plan, cores
from blindpair_lab.trial.service import percentile

_START_S, _SETTLING_S = 5, 6
_MINTED_AT_ONCE = 500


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
        count = sum(load.rates) * (_SETTLING_S + load.seconds + 1) + _MINTED_AT_ONCE
        uses = await asyncio.to_thread(_mint_all, token_key(network, roster), roster, count)
        gateways = _Gateways(roster.config.rules.batch_s, uses)
        wallets = Wallets.of(roster, await _enrol(network, count))
        collect_seldom()
        stages, used, drawn = await _offer(network, load, gateways, wallets)
        outcomes = [*drawn, *gateways.outcomes]
        async with network.office.store() as office:
            held = await office.list(records.ROOT)
        lost = sum(it.key not in held for it in outcomes if it.key)
        rows = zip(stages, used, strict=True)
        return [_figures(stage, outcomes) | its | {"lost_in_all": lost} for stage, its in rows]


async def _offer(
    network: Network, load: Load, gateways: "_Gateways", wallets: Wallets
) -> tuple[list[Stage], list[Row], list[Outcome]]:
    seats, issuers = (
        [psutil.Process(it.process.pid) for it in network.of_role(role)]
        for role in ("ledger", "issuer")
    )
    metered = {"first_seat_cores": seats[:1], "other_seats_cores": seats[1:]}
    metered |= {"issuers_cores": issuers, "gateways_cores": [psutil.Process()]}
    async with contextlib.AsyncExitStack() as stack:
        settings = (gateways_store(network, at) for at in range(len(network.of_role("gateway"))))
        stores = [await stack.enter_async_context(Store(it)) for it in settings]
        if load.stolen:
            stack.enter_context(set_apart(seats[0], load.stolen))
        elif load.seat_cores:
            stack.enter_context(crowd(seats, load.seat_cores))
        address = network.of_role("ledger")[0].site.ports["client"].listen
        await stack.enter_async_context(
            background(*(_pester(address) for _ in range(load.strangers)))
        )
        start_s, each_s = time.monotonic() + _START_S, _SETTLING_S + load.seconds
        stages = [
            Stage(rate, start_s + at * each_s, start_s + (at + 1) * each_s)
            for at, rate in enumerate(load.rates)
        ]
        line = cast(Quorum, stores[0].line)
        used = asyncio.gather(*(_meter(each, line, metered) for each in stages))
        drawn, _ = await asyncio.gather(wallets.run(stages), gateways.run(stores, stages))
        return stages, await used, drawn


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


class _Gateways:
    def __init__(self, batch_s: float, uses: list[tuple[TokenId, Use]]) -> None:
        self._batch_s, self._uses = batch_s, uses
        self.outcomes: list[Outcome] = []

    async def run(self, stores: list[Store], stages: Sequence[Stage]) -> None:
        writers = [Writer() for _ in stores]
        async with (
            asyncio.TaskGroup() as calls,
            background(*map(partial(self._keep_saving, calls), stores, writers)),
        ):
            async for at_s in arrivals(stages):
                self._charge(random.choice(writers), at_s)

    def _charge(self, writer: Writer, at_s: float) -> None:
        if writer.is_overdue or not writer.has_room(0):
            self.outcomes.append(Outcome("charges_refused", at_s, at_s))
        else:
            token, use = self._uses.pop()
            attempt = SimpleNamespace(token=token, use=use, state=State.WRITING, due_at_s=at_s)
            writer.add(cast(Submitted, attempt))

    async def _keep_saving(self, calls: asyncio.TaskGroup, store: Store, writer: Writer) -> None:
        while True:
            await asyncio.sleep(-time.time() % self._batch_s)
            if save := writer.next_batch(self._batch_s, int(time.time()), time.monotonic()):
                calls.create_task(self._save(store, writer, save))
            await asyncio.sleep(self._batch_s / 2)

    async def _save(self, store: Store, writer: Writer, save: Save) -> None:
        began_s, found = time.monotonic(), None

        def note(kind: str, since_s: float = began_s, key: str = "") -> None:
            self.outcomes.append(Outcome(kind, since_s, time.monotonic(), key))

        with store.lane() as lane, contextlib.suppress(BlindpairError):
            found = await write_batch(lane, save.uses, save.at_s, lambda _: note("reading"))
            note("batch")
        for attempt in writer.take_back(save, time.monotonic(), is_answered=found is not None):
            if found and found[attempt.token]:
                attempt.state = State.ENDED
                note("charged", attempt.due_at_s, records.token_key(attempt.token))
            else:
                writer.add(attempt)


async def _meter(stage: Stage, line: Quorum, processes: dict[str, list[psutil.Process]]) -> Row:
    """The cores are for each process of that name."""

    def used_s() -> dict[str, float]:
        return {
            name: statistics.mean(sum(it.cpu_times()[:2]) for it in its)
            for name, its in processes.items()
        }

    await asyncio.sleep(stage.begins_s + _SETTLING_S - time.monotonic())
    before_s, height = used_s(), line._height
    await asyncio.sleep(seconds := stage.ends_s - time.monotonic())
    row: Row = {"blocks_per_s": round((line._height - height) / seconds, 1)}
    return row | {it: round((now - before_s[it]) / seconds, 3) for it, now in used_s().items()}


def _figures(stage: Stage, outcomes: Sequence[Outcome]) -> Row:
    """It is in full from when no question is refused, or waits longer than a wallet's one try."""
    times_s, from_s = defaultdict[str, list[float]](list), stage.begins_s + _SETTLING_S
    short_at_s = stage.begins_s
    for it in outcomes:
        if from_s <= it.ended_s < stage.ends_s:
            times_s[it.kind].append(it.ended_s - it.began_s)
        is_short = it.kind.endswith("refused") or it.ended_s - it.began_s > TRY_S
        if is_short and it.began_s < stage.ends_s:
            short_at_s = max(short_at_s, it.began_s)
    counted = ("charged", "drawn", "charges_refused", "draws_refused")
    timed = ((it, at) for it in ("reading", "batch", "drawn", "draws_refused") for at in (50, 99))
    return {
        "offered_per_s": stage.rate,
        **{f"{it}_per_s": round(len(times_s[it]) / (stage.ends_s - from_s)) for it in counted},
        "in_full_after_s": round(short_at_s - stage.begins_s, 1),
        **{f"{it}_p{at}_s": percentile(times_s[it], at) for it, at in timed if times_s[it]},
    }
