"""What the next agent needs of a question, should this one be killed: its tokens and committees.

No words and no answer are among them. But a hash of the words can test a guess, so they are kept
in `vault.py`, which shows them to nobody who could not read the agent's memory.
"""

import contextlib
from collections.abc import Hashable, Iterator
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from blindpair.base.codec import Decoder, Message, encode
from blindpair.base.errors import BadInput, Refused
from blindpair.base.hashing import digest
from blindpair.client.book import Book
from blindpair.client.events import Paused
from blindpair.client.kept import KeptBook, Named
from blindpair.client.query import Query
from blindpair.client.question import Question
from blindpair.client.shortlist import MEMORY_S
from blindpair.client.unanswered import PAID_KEPT_S
from blindpair.client.vault import Vault
from blindpair.client.wallet import Wallet
from blindpair.net import clock
from blindpair.protocol.privacy_pass import Credit

_ROOM_BYTES = 16_000  # of the 20,000 that the kernel usually allows a user, for all programs
_AROUND_ENTRY_BYTES = 128
_RENEW_EVERY_S = 60


class _Words(Message, tag="words"):
    until_s: float
    named: tuple[Named, ...]


class Paid(Message, tag="book"):
    until_s: float
    sent: bytes
    seed: str  # It may have any number of digits.
    book: KeptBook
    model: bytes
    max_tokens: int
    part_exchanges: int = 0  # as in `Question`
    words: bytes = b""  # by `_mark_of`, since another request may come to the same question
    temperature: float = 1
    parts: int = 1  # as in `Request`

    @property
    def name(self) -> str:
        return _name(self.book.credit.token.id)

    def has(self, seed: int | None) -> bool:
        return seed in (None, int(self.seed, 16))

    def is_for(self, query: Query) -> bool:
        """Another model may have another usual length, and other temperatures."""
        is_alike = (self.max_tokens, self.temperature) == (query.max_tokens, query.temperature)
        return (is_alike or self.model != query.model.digest) and self.words == _mark_of(
            query.prompt
        )


class _PaidUnder060(Message, tag="paid"):
    """As release 0.6.0 kept it. A second opinion has two books, and each now buys one answer."""

    until_s: float
    sent: bytes
    seed: str
    opinions: int
    books: tuple[tuple[KeptBook, frozenset[str]], ...]
    model: bytes = b""
    max_tokens: int = 0

    def entries(self) -> Iterator[Paid]:
        for book, _ in self.books:
            yield Paid(self.until_s, self.sent, self.seed, book, self.model, self.max_tokens)


class _Unused(Message, tag="unused"):
    """A token that has left the wallet, and has yet to sign."""

    until_s: float
    credit: Credit


_Entry = _Words | Paid | _Unused
_decode: Decoder[_Entry | _PaidUnder060] = Decoder(_Entry | _PaidUnder060, BadInput)


class Keepsakes:
    """With no `vault` it keeps nothing. `sent` is as in `Unanswered`."""

    def __init__(self, vault: Vault | None = None) -> None:
        self._vault = vault
        self._kept: dict[str, _Entry] = {}
        self._prompts: dict[str, str] = {}  # of inherited entries, once they are asked again
        found = vault.read() if vault else {}
        for name, data in found.items():
            with contextlib.suppress(BadInput):  # It is of another release.
                if isinstance(entry := _decode(data), _PaidUnder060):
                    self._kept = {it.name: it for it in entry.entries()} | self._kept
                else:
                    self._kept[name] = entry
        self._inherited = set(self._kept)  # which no question of ours has yet
        self._stored = self._kept.keys() & found  # The others have lost their room in the vault.
        self._refused = set[str]()  # The vault lacks these, or has an earlier form of them.
        self._claimed = set[str]()
        self._awaited: list[str] = []

    @classmethod
    def of_folder(cls, home: Path) -> Self:
        try:
            return cls(Vault.make(home))
        except OSError:
            return cls()

    def hold(self, credit: Credit) -> None:
        """It is free, and not in the wallet's file."""
        if self._vault:
            self._put(_name(credit), _Unused(clock.now_s() + PAID_KEPT_S, credit))

    async def give_back(self, wallet: Wallet, credit: Credit) -> None:
        self._erase(_name(credit))  # first, since another question may take it at once
        await wallet.give_back(credit)
        if credit in wallet.unsaved:
            self.hold(credit)

    async def refill(self, wallet: Wallet) -> None:
        """With the tokens that an earlier agent had taken, and not used. Call it before any ask."""
        for entry in [it for it in self._kept.values() if isinstance(it, _Unused)]:
            await self.give_back(wallet, entry.credit)

    def keep(self, question: Question, sent: Hashable) -> None:
        """Call it before each of its polls leaves. It touches no disk, and so makes none late."""
        if not self._vault or question.is_answered:
            return
        book, query = question.request.book, question.query
        if not book.is_free:
            self._erase(_name(book.credit))
        now_s = clock.now_s()
        if named := question.shortlist.counted_names(now_s):
            until_s = max(each.named_at_s for each in named) + MEMORY_S
            self._put(_name(query.prompt), _Words(until_s, named))
        if book.is_void:
            self._erase(_name(book.credit.token.id))
        elif book.has_signed:
            until_s = now_s + book.wait_s(now_s) + PAID_KEPT_S + _RENEW_EVERY_S
            asked = query.model.digest, query.max_tokens, question.part_exchanges
            paid = _digest(sent), hex(query.seed), _brief(book)
            rest = _mark_of(query.prompt), query.temperature, question.request.parts
            entry = Paid(until_s, *paid, *asked, *rest)
            self._put(entry.name, entry)

    def named(self, prompt: str) -> tuple[Named, ...]:
        """The committees that an earlier agent has named for these words."""
        entry = self._kept.get(name := _name(prompt))
        return entry.named if isinstance(entry, _Words) and name in self._inherited else ()

    def paid(self, sent: Hashable, seed: int | None) -> Paid | None:
        """An earlier agent's try at just what was `sent`."""
        found = self._unclaimed(seed).values()
        return next((it for it in found if it.sent == _digest(sent)), None)

    def has_paid_for(self, prompt: str, seed: int) -> bool:
        return any(it.words == _mark_of(prompt) for it in self._unclaimed(seed).values())

    def inherited(self) -> frozenset[bytes]:
        """What was sent for each of an earlier agent's paid questions, by `name_of_sent`."""
        return frozenset(it.sent for it in self._unclaimed(None).values())

    @contextlib.contextmanager
    def claim(self, query: Query, sent: Hashable, seed: int | None) -> Iterator[Paid | None]:
        """That, or one of the same words, or one that was refused and is now cut to fit.

        No like question is given the same, while this one gets ready for `hand_over`.
        """
        fitted = (
            it
            for name, it in self._unclaimed(seed).items()
            if it.is_for(query)
            or (
                name in self._prompts
                and it.model != query.model.digest
                and query.is_fitted_from(self._prompts[name], it.max_tokens)
            )
        )
        paid = self.paid(sent, seed) or next(fitted, None)
        self._claimed |= (names := {paid.name} if paid else set())
        try:
            yield paid
        finally:
            self._claimed -= names

    def _unclaimed(self, seed: int | None) -> dict[str, Paid]:
        self.forget_old()
        free = self._inherited - self._claimed
        return {
            name: it
            for name, it in self._kept.items()
            if name in free and isinstance(it, Paid) and it.has(seed)
        }

    @contextlib.contextmanager
    def awaiting(self, prompt: str, sent: Hashable, seed: int | None) -> Iterator[None]:
        """It is asked again, so its hour begins only when this try ends, however long it waits."""
        names = list(self._tries_at(sent, seed))
        self._prompts |= dict.fromkeys(self._inherited.intersection(names), prompt)
        self._awaited += names
        try:
            self.forget_old()
            yield
        finally:
            self.forget_old()
            for name in names:
                self._awaited.remove(name)

    def hand_over(self, paid: Paid | None, question: Question) -> None:
        """Raises if no committee may be named yet."""
        if paid:
            self._inherited.discard(paid.name)
            question.inherit(Book.of(paid.book), paid.part_exchanges, paid.parts)
        if wait_s := question.shortlist.wait_for_a_place_s(clock.now_s()):
            kind = Paused if question.can_continue else Refused
            raise kind("these words have been offered to enough volunteers for now", wait_s)

    def forget(self, prompt: str, sent: Hashable, seed: int) -> None:
        """Its answer has been read."""
        for name in (_name(prompt), *self._tries_at(sent, seed).keys() - self._inherited):
            self._erase(name)

    def forget_old(self) -> None:
        """Call it often. It also renews what is awaited, and repeats each write that failed."""
        now_s = clock.now_s()
        for name in self._kept.keys() & self._awaited:
            if (entry := self._kept[name]).until_s < now_s + PAID_KEPT_S:
                self._kept[name] = replace(entry, until_s=now_s + PAID_KEPT_S + _RENEW_EVERY_S)
                self._share_room(changed=name)
        for name in [name for name, it in self._kept.items() if it.until_s <= now_s]:
            self._erase(name)
        if self._refused:
            self._share_room()

    def _tries_at(self, sent: Hashable, seed: int | None) -> dict[str, Paid]:
        self.forget_old()
        return {
            name: it
            for name, it in self._kept.items()
            if isinstance(it, Paid) and it.sent == _digest(sent) and it.has(seed)
        }

    def _put(self, name: str, entry: _Entry) -> None:
        self._inherited.discard(name)
        old = self._kept.get(name)
        is_recent = old and entry.until_s - old.until_s < _RENEW_EVERY_S
        if old and is_recent and replace(entry, until_s=old.until_s) == old:
            return
        self._kept[name] = entry
        self._share_room(changed=name)

    def _share_room(self, changed: str = "") -> None:
        """It goes first to the latest tokens, which are kept for longest. Others wait in memory."""
        used_bytes = 0
        for name, entry in sorted(self._kept.items(), key=lambda it: -it[1].until_s):
            used_bytes += len(data := encode(entry)) + _AROUND_ENTRY_BYTES
            if used_bytes > _ROOM_BYTES:
                self._unstore(name)
            elif self._vault and (name in {changed, *self._refused} or name not in self._stored):
                self._stored.add(name)
                self._refused.add(name)
                with contextlib.suppress(OSError):
                    self._vault.put(name, data, entry.until_s - clock.now_s())
                    self._refused.remove(name)

    def _erase(self, name: str) -> None:
        self._prompts.pop(name, None)
        if self._kept.pop(name, None):
            self._unstore(name)
            self._share_room()

    def _unstore(self, name: str) -> None:
        if self._vault and name in self._stored:
            self._stored.remove(name)
            self._refused.discard(name)
            with contextlib.suppress(OSError):
                self._vault.erase(name)


def _brief(book: Book) -> KeptBook:
    """Only ticket 0 shows an acceptance, and room is short."""
    return replace(book.kept(), acceptance=None if book.is_charged else book.acceptance)


def name_of_sent(sent: Hashable) -> bytes:
    return _digest(sent)


def _digest(value: Hashable) -> bytes:
    return digest("a keepsake", encode(value))


def _mark_of(prompt: str) -> bytes:
    return _digest(prompt)[:8]


def _name(value: Hashable) -> str:
    return _digest(value)[:16].hex()
