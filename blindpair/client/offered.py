"""The shortlists of a member's unanswered questions, so that asking again names no more committees.

Each run of `blindpair ask` is a new process, so they are kept on disk too, for as long as they
count. A file holds committees and times. Its name is two bytes of a hash of the question: too few
to find the words from, though whoever has the folder in those minutes could test a guess.
"""

import asyncio
import contextlib
import os
import time
from pathlib import Path

from blindpair.base.codec import Count, Decoder, Message, encode
from blindpair.base.errors import BlindpairError
from blindpair.base.hashing import digest
from blindpair.client.attempt import Query
from blindpair.client.shortlist import MEMORY_S, Choice, Shortlist
from blindpair.net.folder import write_atomically
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Config
from blindpair.protocol.roster import Roster, SignedRoster

_TAG_BYTES = 2
_IN_MEMORY_MAX = 4096


class _Named(Message):
    committee: Committee
    roster: str  # the name of its file, which all questions share
    at_s: Count  # Unix time


class _Record(Message):
    secret: bytes
    named: tuple[_Named, ...]


class _SavedRoster(Message):
    config: Config
    signed: SignedRoster


_decode_record: Decoder[_Record] = Decoder(_Record)
_decode_roster: Decoder[_SavedRoster] = Decoder(_SavedRoster)


class Offered:
    """By prompt and model: another seed or length is the same question. `salt` is the member's."""

    def __init__(self, folder: Path | None, salt: bytes) -> None:
        self._folder, self._salt = folder, salt
        self._shortlists: dict[bytes, Shortlist] = {}  # oldest first

    def shortlist(self, query: Query, roster: Roster) -> Shortlist:
        """The one that these words have, or else a new one."""
        self._sweep()
        name = self._name(query)
        found = self._load(name) or self._shortlists.get(name) or Shortlist(roster, os.urandom(32))
        self._hold(name, found)
        return found

    def keep(self, query: Query, shortlist: Shortlist) -> None:
        """After a try that gave no answer. Raises `OSError` if the folder cannot be written."""
        self._hold(name := self._name(query), shortlist)
        if self._folder and shortlist.named:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            named = tuple(_saved(choice, self._folder) for choice in shortlist.named)
            record = encode(_Record(shortlist.secret, named))
            write_atomically(self._folder / _tag(name), record, durable=False)

    def forget(self, query: Query) -> None:
        self._shortlists.pop(name := self._name(query), None)
        if self._folder:
            (self._folder / _tag(name)).unlink(missing_ok=True)

    async def erase_in_time(self) -> None:
        """Wait until what is on disk now has ceased to count, and erase it."""
        await asyncio.sleep(self._sweep())
        self._sweep()

    def _name(self, query: Query) -> bytes:
        return digest("offered", self._salt, query.model.digest, query.prompt.encode())

    def _hold(self, name: bytes, shortlist: Shortlist) -> None:
        self._shortlists.pop(name, None)
        self._shortlists[name] = shortlist
        if len(self._shortlists) > _IN_MEMORY_MAX:
            del self._shortlists[next(iter(self._shortlists))]

    def _load(self, name: bytes) -> Shortlist | None:
        """Unless this process knows as much. A file that a power cut has damaged is passed over."""
        if not self._folder:
            return None
        with contextlib.suppress(FileNotFoundError, BlindpairError):
            record = _decode_record((self._folder / _tag(name)).read_bytes())
            known = self._shortlists.get(name)
            if not known or (
                record.secret == known.secret and len(record.named) > len(known.named)
            ):
                return _restored(record, self._folder)
        return None

    def _sweep(self) -> float:
        """Erase the files that no longer count. Returns for how long the newest still does."""
        longest_s = 0.0
        for path in self._folder.glob("*") if self._folder else ():
            with contextlib.suppress(FileNotFoundError):  # another process was quicker
                left_s = path.stat().st_mtime + MEMORY_S - time.time()
                if left_s <= 0:
                    path.unlink()
                longest_s = max(longest_s, left_s)
        return min(longest_s, MEMORY_S) + 1 if longest_s else 0


def _tag(name: bytes) -> str:
    return name[:_TAG_BYTES].hex()


def _saved(choice: Choice, folder: Path) -> _Named:
    """A committee is of use only with its roster, which the relays may no longer have."""
    roster = choice.roster
    path = folder / f"roster-{roster.epoch}-{roster.version}"
    try:
        os.utime(path)
    except FileNotFoundError:
        write_atomically(path, encode(_SavedRoster(roster.config, roster.signed)))
    age_s = time.monotonic() - choice.named_at_s
    return _Named(choice.committee, path.name, int(time.time() - age_s) + 1)


def _restored(record: _Record, folder: Path) -> Shortlist:
    rosters, choices = dict[str, Roster](), list[Choice]()
    for place, named in enumerate(record.named):
        if named.roster not in rosters:
            saved = _decode_roster((folder / named.roster).read_bytes())
            rosters[named.roster] = Roster(saved.config, saved.signed)
        named_at_s = time.monotonic() - max(0, time.time() - named.at_s)
        choices.append(Choice(place, named.committee, rosters[named.roster], named_at_s))
    return Shortlist(choices[-1].roster, record.secret, choices)
