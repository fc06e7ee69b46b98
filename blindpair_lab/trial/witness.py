"""What a trial learns from the federation: the ledger's books, batch waits, evictions and bugs."""

import asyncio
import contextlib
import dataclasses
import json
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from blindpair.base.errors import Unavailable
from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair.ledger.audit import Audit, take_audit
from blindpair.ledger.store import Store
from blindpair.protocol import tickets
from blindpair_lab import clock
from blindpair_lab.cheating.colluders import Ring
from blindpair_lab.linking.passages import Passage, read_passages
from blindpair_lab.local.network import Network, Node
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.timing import Timings
from blindpair_lab.trial.history import (
    Attempt,
    Blow,
    Books,
    Charge,
    Conduct,
    Corruption,
    Removal,
    Ticket,
    Wait,
)
from blindpair_lab.trial.rests import Line, Rests

_LOOK_EVERY_S = 2.0
_TOKENS_READ_PER_S = 500  # We read the books less often as they grow, since that costs the ledger.
_SETTLE_EVERY_S = 0.5
_LAST_WRITE_S = 10.0  # several batches, in which a gateway might charge an asker that has gone


class Witness:
    """Without a `store` it cannot read the books."""

    def __init__(self, network: Network, store: Store | None, origin_unix_s: float) -> None:
        self._network, self._store, self._origin_unix_s = network, store, origin_unix_s
        self._reading = asyncio.Lock()
        self.books: list[Books] = []

    async def keep_reading_books(self) -> None:
        """A charge that is later lost or made again shows only if somebody saw it before."""
        while True:
            books = await self._read_books()
            await asyncio.sleep(max(_LOOK_EVERY_S, _reading_s(books)))

    async def settle(self, within_s: float) -> bool:
        """Wait for late charges, which an outage puts off. False without a ledger."""
        deadline_at, missed_at = self._now() + within_s, self._now()
        while self._now() <= deadline_at:
            began_at = self._now()
            if (books := await self._read_books()) is None:
                missed_at = self._now()
            elif began_at - missed_at >= _LAST_WRITE_S:
                return True
            # At the target's size, the usual wait between readings would be over four minutes.
            await asyncio.sleep(max(_SETTLE_EVERY_S, min(_reading_s(books), _LAST_WRITE_S)))
        return await self._read_books() is not None

    async def _read_books(self) -> Books | None:
        assert self._store
        async with self._reading:
            with contextlib.suppress(Unavailable):
                from_at = self._now()
                audit = await take_audit(self._store)
                books = books_of(audit, from_at, self._now(), self._origin_unix_s)
                return add_reading(self.books, books)
        return None

    def _now(self) -> float:
        return clock.unix_s() - self._origin_unix_s

    def removals(self) -> list[Removal]:
        lines = (line for node in self._network.of_role("registry") for line in self._log(node))
        found = (removal_in(line["at"] - self._origin_unix_s, line) for line in lines)
        return [removal for removal in found if removal]

    def evictions(self) -> list[tuple[float, str]]:
        """Each one's time, and the start of the machine's key."""
        return [
            (line["at"] - self._origin_unix_s, line["machine"])
            for registry in self._network.of_role("registry")
            for line in self._log(registry)
            if "evicted" in (line.get("removal"), line.get("event", "").lower())
        ]

    def registries_lines(self) -> list[Line]:
        return [
            (line["at"] - self._origin_unix_s, registry.name, line)
            for registry in self._network.of_role("registry")
            for line in self._log(registry)
        ]

    def timings(self) -> Timings:
        notes = {node.name: Notes(self._network.layout, node.name) for node in self._network.nodes}
        return Timings.of(notes, self._origin_unix_s)

    def conduct(self, stopped_at: Mapping[str, float], blows: Sequence[Blow] = ()) -> list[Conduct]:
        evictions, rests = self.evictions(), Rests(self.registries_lines(), blows)
        return [
            self._conduct(node, evictions, rests, stopped_at.get(node.name))
            for node in self._network.of_role("volunteer")
        ]

    def _conduct(
        self,
        node: Node,
        evictions: list[tuple[float, str]],
        rests: Rests,
        stopped_at: float | None,
    ) -> Conduct:
        notes = Notes(self._network.layout, node.name)
        keys = notes.known_keys()
        origin_s, outputs = self._origin_unix_s, notes.false_outputs()
        withheld, deserted = notes.withholdings(), notes.desertions()
        lies = [
            Corruption(at - origin_s, lie, lie in outputs, lie in withheld, lie in deserted)
            for at, lie in notes.corruptions()
        ]
        return Conduct(
            node.name,
            keys,
            lies,
            first_eviction(keys, evictions),
            stopped_at,
            rests.of(keys),
            notes.orders.signs_its_lies,
            notes.orders.only_drops,
            rests.suspended_at(keys),
            operator=node.site.operator,
            forgeries=[Corruption(at - origin_s, lie) for at, lie in notes.forgeries()],
            colludes=any(key.hex() in keys for key in Ring(self._network.layout.ring).members()),
            dealings=[(at - origin_s, manifest) for at, manifest in notes.dealings()],
            receipts=[(at - origin_s, manifest) for at, manifest in notes.receipts()],
            failed_checks=notes.failed_checks(),
            computed=notes.computed() or None,  # A stand-in notes none.
            router=notes.router,
            forwarded_bytes=notes.forwarded_bytes,
        )

    def cover_tokens(self) -> frozenset[str]:
        notes = (Notes(self._network.layout, node.name) for node in self._network.of_role("cover"))
        return frozenset(token for each in notes for token in each.cover_tokens())

    def cover_attempts(self) -> list[Attempt]:
        notes = (Notes(self._network.layout, node.name) for node in self._network.of_role("cover"))
        noted = (attempt for each in notes for attempt in each.cover_attempts())
        return [
            Attempt(at - self._origin_unix_s, manifest, committee)
            for at, manifest, committee in noted
        ]

    def passages(self) -> dict[str, list[Passage]]:
        names = (node.name for node in self._network.of_role("gateway"))
        return {name: read_passages(Notes(self._network.layout, name)) for name in names}

    def waits(self) -> list[Wait]:
        return [
            Wait(node.name, queued_at - self._origin_unix_s, batch_s, ledger_s, receipt_s, unread)
            for node in self._network.of_role("gateway")
            for (queued_at, batch_s, ledger_s, receipt_s), unread in Notes(
                self._network.layout, node.name
            ).waits()
        ]

    def misreported(self) -> frozenset[str]:
        gateways = (Notes(self._network.layout, it.name) for it in self._network.of_role("gateway"))
        return frozenset(manifest for notes in gateways for manifest in notes.swindles())

    def tamperings(self) -> int:
        nodes = self._network.of_role("relay") + self._network.of_role("gateway")
        return sum(len(Notes(self._network.layout, node.name).corruptions()) for node in nodes)

    def bugs(self, node: Node) -> set[str]:
        lines = (line for line in self._log(node) if line.get("event") == "Bug")
        return {f"{line['kind']} at {' '.join(line['frames'][-1:])}" for line in lines}

    def _log(self, node: Node) -> Iterator[dict[str, Any]]:
        for line in self._network.layout.log(node.name).read_bytes().splitlines():
            with contextlib.suppress(ValueError):
                if line.startswith(b"{"):
                    yield json.loads(line)


def first_eviction(keys: frozenset[str], evictions: list[tuple[float, str]]) -> float | None:
    times = (at for at, prefix in evictions if any(key.startswith(prefix) for key in keys))
    return min(times, default=None)


def removal_in(at: float, line: dict[str, Any]) -> Removal | None:
    """If this line of a registry's log tells of one."""
    if line.get("event") in ("Removed", "Unlisted"):
        return Removal(at, (line["machine"],))
    if line.get("event") == "Separated":
        return Removal(at, (line["machine"], line["partner"]))
    return None


def _reading_s(books: Books | None) -> float:
    return len(books.charges) / _TOKENS_READ_PER_S if books else 0


def add_reading(readings: list[Books], books: Books) -> Books:
    if readings and readings[-1] == books:
        books = dataclasses.replace(books, until_at=readings.pop().until_at)
    readings.append(books)
    return books


def _charge(record: tickets.Record, origin_unix_s: float) -> Charge:
    def ticket(entry: tickets.Entry) -> Ticket:
        signed, counts = entry.ticket, tuple(tokens for _, tokens, _ in entry.counts or ())
        committee = tuple(key.hex() for key in signed.members)
        return Ticket(signed.number, signed.length, committee, entry.nonce.hex(), counts)

    return Charge(record.charged_at_s - origin_unix_s, tuple(map(ticket, record.entries)))


def books_of(audit: Audit, from_at: float, until_at: float, origin_unix_s: float) -> Books:
    charges = {name.digest.hex(): _charge(it, origin_unix_s) for name, it in audit.tokens.items()}
    payouts = {key.hex(): shares for key, shares in audit.payouts.items()}
    for_cover = audit.groups[COVER_ACCOUNT].drawn
    drawn = audit.drawn - for_cover
    return Books(from_at, until_at, drawn, charges, payouts, audit.violations(), for_cover)
