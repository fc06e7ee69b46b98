"""The ledger puts the log in order, and does nothing more for it.

Each registry writes the names of its new entries in a ring of slots, which no other can write, and
which it cannot change for some minutes. An entry's place is the revision at which two of four had
named it, so that one liar can neither choose a place nor move it. A name is only a hash: whoever
forges one, as a replica could, adds nothing to anybody's log.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Mapping

from blindpair.base.errors import Unavailable
from blindpair.ledger import layout
from blindpair.ledger.dated import content_of, date_of, dated
from blindpair.ledger.store import ABSENT, Change, Entry, Store
from blindpair.protocol.config import Config, group_of
from blindpair.protocol.directory import Directory
from blindpair.protocol.log import Word, witnesses
from blindpair.registry.news import News

WRITE_S = layout.ORDER_HELD_S / layout.ORDER_SLOTS  # so that the oldest slot is always free
_NAME_BYTES = 32


async def keep_in_order(store: Store, directory: Directory, registry: bytes, news: News) -> None:
    # A write that the ledger refuses, as it does if our clock is wrong, must hold up no other.
    with store.lane() as lane:
        while True:
            await asyncio.sleep(WRITE_S)
            with contextlib.suppress(Unavailable):
                if await order(lane, directory, registry):
                    news.announce()


async def order(store: Store, directory: Directory, registry: bytes) -> bool:
    """Learn the places that we lack, and name the entries that have none. Whether any was news."""
    log, config = directory.log, directory.config
    own = next((each for each in config.registries if each.key == registry), None)
    if not (own and log.unplaced()):
        return False
    slots = await store.list(layout.ORDER)
    known, changes = places(config, slots), log.changes
    for entry in log.unplaced():
        log.keep(Word(entry, known.get(entry.name)))
    is_news = log.changes != changes
    with contextlib.suppress(Unavailable):
        await _name(store, group_of(own.operator), slots, [each.name for each in log.unplaced()])
    return is_news


def places(config: Config, slots: Mapping[str, Entry]) -> dict[bytes, int]:
    """By the entry's name. Those of one slot keep the order in which it has them."""
    groups = {group_of(registry.operator) for registry in config.registries}
    writers: dict[bytes, set[str]] = defaultdict(set)
    found: dict[bytes, int] = {}
    enough = witnesses(config)
    for key, slot in sorted(slots.items(), key=lambda each: each[1].version):
        if (group := key.removeprefix(layout.ORDER).partition(":")[0]) in groups:
            for position, name in enumerate(_names_in(slot)):
                writers[name].add(group)
                if len(writers[name]) >= enough:
                    found.setdefault(name, slot.version % 2**48 * layout.ORDER_NAMES + position)
    return found


async def _name(store: Store, group: str, slots: Mapping[str, Entry], names: list[bytes]) -> None:
    ring = [f"{layout.ORDER}{group}:{number}" for number in range(layout.ORDER_SLOTS)]
    named = {name for key in ring if key in slots for name in _names_in(slots[key])}
    fresh = [name for name in names if name not in named][: layout.ORDER_NAMES]
    key = min(ring, key=lambda key: date_of(slots[key].value) if key in slots else 0)
    old, value = slots.get(key), dated(time.time(), b"".join(fresh))
    if fresh and old is None:
        await store.compare_and_set(key, ABSENT, value)
    elif fresh and old and date_of(value) >= date_of(old.value) + layout.ORDER_HELD_S:
        await store.commit(Change({key: old.version}, {key: value}, {key: old.stored}))


def _names_in(slot: Entry) -> list[bytes]:
    content = content_of(slot.value)[: layout.ORDER_NAMES * _NAME_BYTES]
    return [content[at : at + _NAME_BYTES] for at in range(0, len(content), _NAME_BYTES)]
