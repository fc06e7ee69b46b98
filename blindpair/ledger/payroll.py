"""Opens an empty payout for each machine that a signed roster seats. A fold pays no other.

A holder can name anybody in a ticket, so a gateway with credit could otherwise put any number of
made-up machines on the books for good.

A payout is open before its machine can work: a registry gives a roster out only once it has left
it in the ledger, and a gate passes that write on only once this has returned.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from functools import partial

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.ledger import layout, records
from blindpair.ledger.calls import Part
from blindpair.ledger.store import Store, Transaction, payload, slices
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Roster, decode_signed_roster

_SLICE_BYTES = 1 << 12
_SLICES_AT_ONCE = 8


class Payroll:
    def __init__(self, store: Store, config: Callable[[], Config]) -> None:
        self._store, self._config = store, config
        self._opened: set[str] = set()  # So a call that ran out of time is not begun afresh.

    async def open_for(self, parts: Sequence[Part]) -> None:
        """For any rosters among those writes."""
        for key, stored in (each for part in parts for each in part.writes.items()):
            if stored and key.startswith(layout.HANDOVERS):
                await self._open(self._due(payload(stored)))

    def _due(self, signed: bytes) -> dict[str, bytes]:
        with contextlib.suppress(BlindpairError):
            roster = Roster(self._config(), decode_signed_roster(signed))
            if roster.listing.machines:  # Without an issuer or a gateway, nothing is charged.
                payouts = dict.fromkeys(map(records.payout_key, sorted(roster.seated)), encode(0))
                since = records.Unlisted(roster.listing.expires_at_s)
                return payouts | {records.UNLISTED: encode(since)}
        return {}

    async def _open(self, due: dict[str, bytes]) -> None:
        async def fill(keys: list[str], transaction: Transaction) -> None:
            found = zip(keys, await transaction.read(*keys), strict=True)
            transaction.write |= {key: due[key] for key, held in found if held is None}

        self._opened &= due.keys()
        rest = list(slices({key: due[key] for key in due if key not in self._opened}, _SLICE_BYTES))
        while some := rest[:_SLICES_AT_ONCE]:
            await asyncio.gather(*(self._store.transact(partial(fill, keys)) for keys in some))
            self._opened.update(*some)
            del rest[:_SLICES_AT_ONCE]
