"""One reader's copy of the log of notices: what is in it, and in which order. There is no I/O here.

An entry gets in if the reader has checked it and it is not void, or else on the word of two of four
registries, of whom an honest one has done so. Nothing takes it out but the listing with which it
lapses. So one liar can neither erase the log nor flood it, and a reader that starts late needs none
of the hour's listings.

The ledger gives each entry a *place* (`registry/ordering.py`), so that all readers come to agree on
which of two quarrels was first. Until then an entry counts as last, in the order of its arrival.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Container

from blindpair.base.codec import Message
from blindpair.protocol.config import Config
from blindpair.protocol.notices import Denial
from blindpair.protocol.standing import Entry, Standing

# Of one registry's words. Every volunteer of the largest roster could rest, and as many stall.
MAX_WORDS = 2**15


class Word(Message):
    """A registry's word that it holds this entry, and at which place, once it has one."""

    entry: Entry
    place: int | None = None


def witnesses(config: Config) -> int:
    """More registries than a majority could leave out, and one alone only if there is no other."""
    count = len(config.registries)
    return min(count, max(2, count - config.majority + 1))


class Log:
    def __init__(self, convicts: Container[bytes]) -> None:
        self.words: dict[bytes, Word] = {}  # our own, by the entry's name, in the order of arrival
        self.changes = 0  # It rises whenever the words or the standing may have changed.
        self._convicts = convicts
        self._heard: dict[bytes, dict[bytes, int | None]] = defaultdict(dict)  # by registry
        self._epoch, self._date_s, self._cap = 0, 0, sys.maxsize  # until there is a listing
        self._standing: Standing | None = None

    def __contains__(self, entry: Entry) -> bool:
        return entry.name in self.words

    @property
    def standing(self) -> Standing:
        if self._standing is None:
            entries = (word.entry for word in self.in_order())
            self._standing = Standing(entries, self._cap, self._convicts)
        return self._standing

    def in_order(self) -> list[Word]:
        placed = [word for word in self.words.values() if word.place is not None]
        placed.sort(key=lambda word: (word.place, word.entry.name))
        return placed + [word for word in self.words.values() if word.place is None]

    def unplaced(self) -> list[Entry]:
        return [word.entry for word in self.words.values() if word.place is None]

    def unshared(self, config: Config) -> list[Entry]:
        """Those that too few registries have told us for every other reader to take them too."""
        told = [self._heard[each.key] for each in config.registries]
        unplaced = self.unplaced()
        return [it for it in unplaced if sum(it.name in each for each in told) < config.majority]

    def is_disowned(self, entry: Entry, config: Config) -> bool:
        """Whether two of four have told us logs without it. They may have heard a rival first."""
        told = (self._heard[each.key] for each in config.registries)
        return sum(bool(each) and entry.name not in each for each in told) >= witnesses(config)

    def turn_to(self, epoch: int, date_s: int, cap: int) -> None:
        """The newest listing, and the epoch of its draw. Listings are the log's only clock.

        A rest goes by their signed dates. An amendment skips a million epochs' numbers, and a
        reader that was away cannot tell how many listings it has missed.
        """
        self._epoch, self._date_s, self._cap = epoch, date_s, cap
        for name in [name for name, word in self.words.items() if self._has_lapsed(word.entry)]:
            del self.words[name]
            for heard in self._heard.values():
                heard.pop(name, None)
        self.reconsider()

    def reconsider(self) -> None:
        """Call it when there is a new convict."""
        self._standing = None
        self.changes += 1

    def append(self, entry: Entry) -> bool:
        """One that we have checked ourselves. Returns whether it was news, and not void."""
        if entry in self or self._has_lapsed(entry) or not self.standing.counts(entry):
            return False
        self.keep(Word(entry))
        return True

    def hear(self, word: Word, registry: bytes, config: Config) -> None:
        """Take the entry, and then its place, once enough of the registries have told the same."""
        heard, name = self._heard[registry], word.entry.name
        heard[name] = word.place
        if len(heard) > MAX_WORDS:
            del heard[next(iter(heard))]
        told = (self._heard[each.key] for each in config.registries)
        places = Counter(each[name] for each in told if name in each)
        if places.total() >= witnesses(config):
            self.keep(word if places[word.place] >= witnesses(config) else Word(word.entry))

    def keep(self, word: Word) -> None:
        """For one that the caller knows to hold. An entry's first place is its last."""
        known = self.words.get(word.entry.name)
        is_news = known is None or (known.place is None and word.place is not None)
        if not is_news or self._has_lapsed(word.entry):
            return
        self.words[word.entry.name] = word
        self.changes += 1
        if self._standing and word.place is None and not isinstance(word.entry.notice, Denial):
            self._standing.read(word.entry)
        else:
            self._standing = None

    def _has_lapsed(self, entry: Entry) -> bool:
        is_past = entry.is_stall and entry.notice.epoch < self._epoch
        return is_past or entry.until_s <= self._date_s
