"""The ledger role: a supervisor with etcd as its child. The replica that leads also folds."""

import asyncio
import contextlib
import time
from pathlib import Path

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.connection import Replica
from blindpair.ledger.credentials import Credentials
from blindpair.ledger.folding import fold_retired_epoch
from blindpair.ledger.replica.etcd import alone_in, quota_bytes
from blindpair.ledger.replica.gate import guarding
from blindpair.ledger.replica.settings import Addresses, Settings
from blindpair.ledger.replica.supervisor import Peers, Supervisor
from blindpair.ledger.shedding import Shedder
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.logs import Event, log

__all__ = ["Addresses", "Settings", "run"]

_FOLD_EVERY_S = 2.0


class FoldBlocked(Event):
    reason: str


async def run(settings: Settings) -> None:
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(alone_in(Path(settings.folder)))
        seat = settings.advertised.client
        own = Replica(settings.listen.client, Credentials(settings.folder), seat)
        stack.push_async_callback(own.close)
        peers = Peers(settings)
        stack.push_async_callback(peers.close)
        supervisor = Supervisor(settings, peers, own)
        gate = guarding(settings, supervisor.standing, peers.witnesses)
        membership = await stack.enter_async_context(gate)
        await stack.enter_async_context(peers.publishing(lambda: supervisor.report, membership))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(peers.follow(membership))
            tasks.create_task(supervisor.run())
            tasks.create_task(supervisor.note_commits())
            tasks.create_task(_fold_while_leading(settings, own))


async def _fold_while_leading(settings: Settings, own: Replica) -> None:
    """Two replicas may fold at once without harm. Leaving it to the leader only saves work."""
    ours = StoreSettings((settings.listen.client,), settings.folder)
    async with Store(ours, [settings.advertised.client]) as store:
        shedder = None
        while True:
            if not await own.leads():
                shedder = None
            else:
                shedder = shedder or Shedder(store, quota_bytes(), time.monotonic())
                try:
                    await fold_retired_epoch(store)
                    await shedder.look(time.monotonic())
                except Unavailable:
                    pass
                except PeerFault:
                    log(FoldBlocked("the floor, the totals or a payout cannot be read"))
            await asyncio.sleep(_FOLD_EVERY_S)
