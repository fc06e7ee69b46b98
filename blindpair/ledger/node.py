"""The ledger role: a supervisor with etcd as its child. The replica that leads also folds."""

import asyncio
import contextlib
import time
from pathlib import Path

import grpc

from blindpair.base.errors import PeerFault, Unavailable
from blindpair.ledger.connection import REDIAL_OPTIONS, Services
from blindpair.ledger.folding import CROWDED_SHARE, fold_retired_epoch, fold_settled_records
from blindpair.ledger.membership import Membership
from blindpair.ledger.payroll import Payroll
from blindpair.ledger.replica.disk import Disk, alone_in
from blindpair.ledger.replica.etcd import quota_bytes
from blindpair.ledger.replica.gate import guarding
from blindpair.ledger.replica.pace import lead_only_if_quick
from blindpair.ledger.replica.peer_gate import guarding_peers
from blindpair.ledger.replica.peers import Peers
from blindpair.ledger.replica.settings import Addresses, Settings
from blindpair.ledger.replica.supervisor import Supervisor
from blindpair.ledger.store import Store, StoreSettings
from blindpair.net.logs import Event, log

__all__ = ["Addresses", "Settings", "run"]

_FOLD_EVERY_S = 2.0
_MAKE_ROOM_EVERY_S = 120.0  # It reads every record, so it must not run without a pause.


class FoldBlocked(Event):
    reason: str


async def run(settings: Settings) -> None:
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(alone_in(Path(settings.folder)))
        disk, membership = Disk(settings.folder), Membership(Path(settings.folder))
        path = stack.enter_context(disk.short_socket_path())
        own = Services(etcd := grpc.aio.insecure_channel(f"unix:{path}", REDIAL_OPTIONS))
        stack.push_async_callback(own.close)
        peers = Peers(settings, membership)
        stack.push_async_callback(peers.close)
        supervisor = Supervisor(settings, disk, peers, own)
        ours = StoreSettings((settings.listen.client,), settings.folder)
        store = await stack.enter_async_context(Store(ours, [settings.advertised.client]))
        payroll = Payroll(stack.enter_context(store.lane()), lambda: membership.latest)
        for service in (
            guarding(settings, etcd, membership, supervisor.standing, peers.witnesses, payroll),
            guarding_peers(settings, membership, supervisor.standing),
            peers.publishing(lambda: supervisor.report),
        ):
            await stack.enter_async_context(service)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(supervisor.run())
            tasks.create_task(lead_only_if_quick(disk, own, peers.witnesses))
            tasks.create_task(_fold_while_leading(store, own, membership))


async def _fold_while_leading(store: Store, own: Services, membership: Membership) -> None:
    """Two replicas may fold at once without harm. Leaving it to the leader only saves work."""
    due_at_s, young = 0.0, ""
    while True:
        if await own.leads():
            try:
                life_s = membership.latest.rules.token_key_s
                young = await fold_retired_epoch(store, life_s, young)
                is_crowded = await store.size_bytes() > CROWDED_SHARE * quota_bytes()
                if is_crowded and time.monotonic() >= due_at_s:
                    await fold_settled_records(store, time.time())
                    due_at_s = time.monotonic() + _MAKE_ROOM_EVERY_S
            except Unavailable:
                pass
            except PeerFault:
                log(FoldBlocked("the floor, the totals, a payout or a stub cannot be read"))
        await asyncio.sleep(_FOLD_EVERY_S)
