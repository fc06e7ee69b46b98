"""Rate and processor time of small batched compare-and-sets: plain etcd, and the gate of 0.4.0.

From the repository's root, with PYTHONPATH=. and this folder: roofline.py etcd3|etcd5|gate|meter
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

from aetcd import rpc
from plain_etcd import Cluster, cpu_s

from blindpair.ledger import meter
from blindpair.ledger.connection import through_log
from blindpair.ledger.metering import write_batch
from blindpair.ledger.records import TokenId, token_key
from blindpair.ledger.store import ABSENT, Change, Store, _transaction
from blindpair_lab.local.processes import Process
from tests.support.ledger import LocalLedger

WRITES, BATCH, IN_FLIGHT, VALUE_BYTES = 60_000, 100, 4, 200


def fresh() -> TokenId:
    return TokenId(0, os.urandom(32))


def change() -> Change:
    key = token_key(fresh())
    return Change({key: ABSENT}, {key: os.urandom(VALUE_BYTES)})


async def measure(name: str, send, batches: list, groups: dict[str, list[int]]) -> None:
    async def lane(number: int) -> None:
        while batches:
            await send(number, batches.pop())

    groups = groups | {"caller": [os.getpid()]}
    before, began = {k: sum(map(cpu_s, v)) for k, v in groups.items()}, time.monotonic()
    await asyncio.gather(*map(lane, range(IN_FLIGHT)))
    took = time.monotonic() - began
    costs = (f"{k} {(sum(map(cpu_s, v)) - before[k]) / WRITES * 1e6:.0f}" for k, v in groups.items())
    print(f"{name}: {WRITES / took:,.0f} writes/s; us a write, summed: {', '.join(costs)}")


async def plain(folder: str, size: int) -> None:
    with Cluster(folder, size) as cluster:
        await cluster.put(0, b"up", b"1")
        batches = [
            through_log([_transaction(change(), bytes(8)) for _ in range(BATCH)]).SerializeToString()
            for _ in range(WRITES // BATCH)
        ]
        calls = [cluster.channel(i % size).unary_unary("/etcdserverpb.KV/Txn") for i in range(IN_FLIGHT)]

        async def send(lane: int, batch: bytes) -> None:
            reply = rpc.TxnResponse.FromString(await calls[lane](batch, timeout=20))
            assert reply.responses[-1].response_txn.succeeded

        await measure(f"etcd x{size}", send, batches, {"etcds": [p.pid for p in cluster.running.values()]})
        await asyncio.sleep(0.5)
        print(f"  database: {(cluster.data(0) / 'member/snap/db').stat().st_size / WRITES:.0f} bytes a record")


async def gated(folder: str, is_metered: bool) -> None:
    with LocalLedger(Path(folder)) as ledger:
        ledger.start(0, 1, 2)
        await ledger.serving(0, 1, 2)
        gates = [ledger.pid(i) for i in range(3)]
        groups = {"etcds": [c.pid for g in gates for c in Process.of(g).descendants()], "gates": gates}
        if is_metered:  # a gateway's first debit: a read, and then a write that the gate checks
            stores = [Store(ledger.settings_of("gateway", str(i))) for i in range(IN_FLIGHT)]
            committee = tuple(os.urandom(32) for _ in range(4))

            async def send(lane: int, tokens: list[TokenId]) -> None:
                nonce = meter.mark_of(stores[lane].name).ljust(meter.NONCE_BYTES, b"1")
                debits = [meter.Debit(t, meter.Attempt(1, nonce, committee), 300, 48) for t in tokens]
                assert all(isinstance(r, meter.Meter) for r in await write_batch(stores[lane], debits))

            batches = [[fresh() for _ in range(BATCH)] for _ in range(WRITES // BATCH)]
        else:  # the plain load, with a replica's rights: witnessed, but not checked
            stores = [Store(ledger.settings) for _ in range(IN_FLIGHT)]

            async def send(lane: int, changes: list[Change]) -> None:
                assert all(await asyncio.gather(*map(stores[lane].commit, changes)))

            batches = [[change() for _ in range(BATCH)] for _ in range(WRITES // BATCH)]
        await asyncio.gather(*(store.revision() for store in stores))
        await measure("meter" if is_metered else "gate", send, batches, groups)
        for store in stores:
            await store.__aexit__()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        kind = sys.argv[1]
        asyncio.run(plain(scratch, int(kind[-1])) if kind.startswith("etcd") else gated(scratch, kind == "meter"))
