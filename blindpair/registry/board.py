"""The registries' corner of the ledger. Nothing read here is believed without its signatures."""

import contextlib
from collections.abc import Collection
from dataclasses import dataclass
from typing import TypeVar

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.store import ABSENT, Entry, Store
from blindpair.protocol.config import Config
from blindpair.registry.agenda import Agenda, Statement, decode_agenda, decode_statement

T = TypeVar("T")

_PAGE_BYTES = 2**18  # etcd takes no value over 1.5 MB


@dataclass(frozen=True)
class Table:
    """The small entries, as of one moment."""

    agenda: Agenda | None
    statements: list[Statement]
    versions: dict[str, int]


class Board:
    """Every call raises `Unavailable` while the ledger has no majority."""

    def __init__(self, store: Store, config: Config, position: int) -> None:
        self._store, self._position = store, position
        # Each configuration has a table of its own, since registries change over one by one.
        table = f"registry/table/{config.version}"
        self._agenda_key = f"{table}/agenda"
        self._statement_keys = [f"{table}/statement/{at}" for at in range(len(config.registries))]
        self._names = [registry.operator for registry in config.registries]

    async def read(self) -> Table:
        keys = [self._agenda_key, *self._statement_keys]
        found = zip(keys, await self._store.get_together(keys), strict=True)
        entries = {key: entry for key, entry in found if entry}
        statements = (_parse(decode_statement, entries.get(key)) for key in self._statement_keys)
        return Table(
            _parse(decode_agenda, entries.get(self._agenda_key)),
            [statement or Statement() for statement in statements],
            {key: entry.version for key, entry in entries.items()},
        )

    async def say(self, table: Table, statement: Statement) -> None:
        """Does nothing if our statement has changed since `table` was read."""
        await self._replace(table, self._statement_keys[self._position], encode(statement))

    async def move(self, table: Table, agenda: Agenda) -> None:
        """Does nothing if another registry moved first."""
        await self._replace(table, self._agenda_key, encode(agenda))

    async def get_roll(self, registry: int, digest: bytes) -> bytes:
        pages = await self._store.list(_roll_prefix(self._names[registry], digest))
        return b"".join(pages[key].value for key in sorted(pages))

    async def put_roll(self, digest: bytes, roll: bytes, keep: Collection[bytes]) -> None:
        """Also deletes our earlier rolls, but for those in `keep`."""
        name = self._names[self._position]
        stored = await self._store.list(f"registry/roll/{name}/")
        kept = tuple(_roll_prefix(name, each) for each in (digest, *keep))
        for key, entry in stored.items():
            if not key.startswith(kept):
                await self._store.compare_and_set(key, entry.version, None)
        for start in range(0, len(roll), _PAGE_BYTES):
            key = f"{_roll_prefix(name, digest)}{start:010}"
            await self._store.compare_and_set(key, ABSENT, roll[start : start + _PAGE_BYTES])

    async def _replace(self, table: Table, key: str, value: bytes) -> None:
        await self._store.compare_and_set(key, table.versions.get(key, ABSENT), value)


def _roll_prefix(registry: str, digest: bytes) -> str:
    return f"registry/roll/{registry}/{digest.hex()}/"


def _parse(decode: Decoder[T], entry: Entry | None) -> T | None:
    with contextlib.suppress(PeerFault):
        return decode(entry.value) if entry else None
    return None
