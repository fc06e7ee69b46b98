"""A group's own codes. It hands the issuers a signed list, and keeps the labels to itself."""

import contextlib
import fcntl
import random
import time
import unicodedata
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from blindpair.base.errors import BadInput, BlindpairError, Unavailable
from blindpair.base.signing import Signer
from blindpair.issuer.members import code_hash, is_of_short_code, new_code, open_half
from blindpair.ledger.codes import list_in
from blindpair.net.calls import Caller
from blindpair.net.folder import Folder, read_file, write_atomically, write_if_room
from blindpair.ops.group import GroupFolder
from blindpair.protocol import affairs
from blindpair.protocol.affairs import Standing, Visit
from blindpair.protocol.code_lists import MOST_CODES, CodeList
from blindpair.protocol.config import Role
from blindpair.protocol.drawing import HASHED, plain_code
from blindpair.protocol.roster import Machine, Roster

LABELS_FILE = "code-labels.json"
LIST_FILE = "code-list"  # A restore that no issuer outlives gets the list back from this copy.
_TIMEOUT_S = 14.0
_MOST_REPLY_BYTES = 16 << 20
_ID_DIGITS = 8
_LONGEST_LABEL = 60
_JOINERS = dict.fromkeys((0x200C, 0x200D))  # Persian and Indic names are spelt with them.
_DIRECTION_MARKS = dict.fromkeys((0x061C, 0x200E, 0x200F))  # They come along with pasted text.
NO_COUNTS = (
    "A group that runs a gateway or a ledger replica has no caps, and sees no code's draws, since "
    "it could tell from them which question is a member's"
)


class Line(NamedTuple):
    id: str
    label: str
    is_revoked: bool
    is_short: bool
    cap: int | None
    drawn: int  # this month, at the least


class OwnCodes:
    """Call `refresh` first. A code is *named* by its label, its id, or itself."""

    def __init__(
        self, group: str, signer: Signer, folder: Path, office_key: bytes, roster: Roster
    ) -> None:
        self._signer, self._folder, self._office_key = signer, folder, office_key
        self._issuers = roster.listed(Role.ISSUER)
        self._list, self._labels = CodeList(group, signer.public), _read_labels(folder)
        self.has_counts = affairs.counts_by_code(roster.config, group)
        self._standings: list[Standing] = []
        self.unheard: list[str] = []  # the groups whose issuers did not answer

    async def refresh(self) -> None:
        with contextlib.suppress(OSError):
            self._join((self._folder / LIST_FILE).read_bytes())
        await self._visit(b"")
        if self._list.serial and not self._is_held(self._list):
            await self._enter(self._list)

    @property
    def takes_short_codes(self) -> bool:
        return any(each.takes_short_codes for each in self._standings)

    def lines(self) -> list[Line]:
        """The heaviest first, and the revoked last."""
        drawn, good = sum((Counter(it.drawn) for it in self._standings), Counter[str]()), self._good
        lines = (
            Line(
                _id_of(code),
                self._labels.get(code, ""),
                code not in good,
                is_of_short_code(code),
                self._list.caps.get(code) if self.has_counts else None,
                drawn[code],
            )
            for code in self._known
        )
        return sorted(lines, key=lambda it: (it.is_revoked, -it.drawn, it.label, it.id))

    async def make(self, labels: Sequence[str], cap: int | None = None) -> list[str]:
        """One for each label, which may be empty. Only their hashes are kept."""
        self._require_free(labels := list(map(_tidied, labels)))
        self._require_counts(cap)
        halves = (open_half(self._office_key, self._signer, s.sealed_half) for s in self._standings)
        if not (half := next(filter(None, halves), None)):
            raise BadInput(
                "this group can make codes once the office has granted it credit, under its "
                "present key and this release. One credit will do"
            )
        made = [f"{new_code()}-{half}" for _ in labels]
        hashes = list(map(code_hash, made))
        caps = self._list.caps | ({} if cap is None else dict.fromkeys(hashes, cap))
        await self._enter(replace(self._list, made=self._list.made.union(hashes), caps=caps))
        if not self._most_say(lambda standing: standing.codes.issuperset(hashes)):
            raise Unavailable("the issuers did not take those codes; try again")
        self._save_labels({code: it for code, it in zip(hashes, labels, strict=True) if it})
        return made

    def label(self, name: str, label: str) -> None:
        code, label = self._find(name), _tidied(label)
        self._require_free([label], but_for=code)
        self._save_labels({code: label})

    async def cap(self, name: str, credits_a_month: int | None) -> None:
        self._require_counts(credits_a_month)
        if (code := self._find(name)) not in self._good:
            raise BadInput("that code is revoked")
        caps = {other: cap for other, cap in self._list.caps.items() if other != code}
        wanted = {} if credits_a_month is None else {code: credits_a_month}
        await self._enter(replace(self._list, caps=caps | wanted))

    async def revoke(self, names: Sequence[str]) -> int:
        """Returns how many were still good."""
        codes = set(map(self._find, names))
        count = len(codes & self._good)
        await self._enter(replace(self._list, revoked=self._list.revoked | codes))
        return count

    async def end_short_codes(self) -> int:
        """Returns how many there were. From then on no issuer can debit the group by itself."""
        count = sum(map(is_of_short_code, self._good))
        await self._enter(replace(self._list, ends_short_codes=True))
        return count

    @property
    def _good(self) -> set[str]:
        """A code works while any one issuer takes it. Only a liar takes one that we revoked."""
        return set[str]().union(*(each.codes for each in self._standings)) - self._list.revoked

    @property
    def _known(self) -> set[str]:
        return self._good | self._list.made | self._list.revoked | self._labels.keys()

    def _find(self, name: str) -> str:
        """A label that was used again names the good code."""
        known, name = self._known, name.strip()
        labelled = {code for code, it in self._labels.items() if _looks(it) == _looks(name)}
        found = (
            labelled & self._good
            or set(sorted(labelled)[:1])
            or {code for code in known if _id_of(code) == _looks(name)}
            or _as_a_code(name) & known
        )
        if len(found) != 1:
            raise BadInput(
                "no one code of this group has that label or id, or is spelt so; nothing was "
                "changed. `blindpair group codes list` shows them"
            )
        return found.pop()

    def _require_free(self, labels: Sequence[str], but_for: str = "") -> None:
        taken = {_looks(self._labels.get(code, "")) for code in self._good - {but_for}}
        taken |= set(map(_id_of, self._known))
        for label in filter(None, labels):
            is_one_line = label == label.strip() and label.translate(_JOINERS).isprintable()
            if not (is_one_line and _looks(label)) or len(label) > _LONGEST_LABEL:
                raise BadInput(f"a label is one line of up to {_LONGEST_LABEL} letters")
            if _looks(label) in taken:
                raise BadInput(f"the label {label} is taken; revoke that code, or choose another")
            taken.add(_looks(label))

    def _require_counts(self, cap: int | None) -> None:
        if cap is not None and not self.has_counts:
            raise BadInput(f"{NO_COUNTS[0].lower()}{NO_COUNTS[1:]}; nothing was changed")

    def _save_labels(self, new: dict[str, str]) -> None:
        self._labels = {code: label for code, label in (self._labels | new).items() if label}
        write_atomically(self._folder / LABELS_FILE, msgspec.json.encode(self._labels))

    async def _enter(self, wanted: CodeList) -> None:
        new = replace(wanted.joined(wanted), serial=self._list.serial + 1)
        if new.is_too_long:
            raise BadInput(f"a group's list names {MOST_CODES:,} codes at most; ask the office")
        await self._visit(signed := new.signed_by(self._signer))
        if not self._is_held(new):
            raise Unavailable("the issuers did not confirm that, though it may be saved; try again")
        self._list = new
        write_if_room(self._folder / LIST_FILE, signed)

    def _is_held(self, wanted: CodeList) -> bool:
        return self._most_say(lambda standing: list_in(standing.signed_list) == wanted)

    def _most_say(self, holds: Callable[[Standing], bool]) -> bool:
        """Half will do, so that one of two cannot stop us. An honest one has told the ledger."""
        return 2 * sum(map(holds, self._standings)) >= len(self._standings)

    async def _visit(self, new_list: bytes) -> None:
        """Every issuer, since one could say that it had entered the list, and not do so. In turns,
        since one that saw it first could enter its new codes as its own group's."""
        self._standings, self.unheard, failures = [], [], list[BlindpairError]()
        async with Caller() as caller:
            for issuer in random.SystemRandom().sample(self._issuers, len(self._issuers)):
                try:
                    self._standings.append(await self._call(caller, issuer, new_list))
                except BlindpairError as failure:
                    self.unheard.append(issuer.group)
                    failures.append(failure)
        if not self._standings:
            raise Unavailable(f"no issuer did that: {failures[0] if failures else 'none serves'}")
        for standing in self._standings:
            self._join(standing.signed_list)

    async def _call(self, caller: Caller, issuer: Machine, new_list: bytes) -> Standing:
        visit = Visit(self._list.group, issuer.key, int(time.time()), new_list)
        reply = await caller.post(
            issuer.url + affairs.CODES_PATH,
            affairs.CONTENT_TYPE,
            visit.signed_by(self._signer),
            timeout_s=_TIMEOUT_S,
            max_bytes=_MOST_REPLY_BYTES,
        )
        return affairs.decode_standing(reply)

    def _join(self, signed: bytes) -> None:
        """Only what we signed ourselves, or an issuer could have us revoke whatever it liked."""
        found = list_in(signed)
        if found and (found.group, found.key) == (self._list.group, self._list.key):
            self._list = self._list.joined(found)


@contextlib.asynccontextmanager
async def own_codes(ours: GroupFolder) -> AsyncIterator[OwnCodes]:
    roster, name = await ours.roster(), ours.application.name
    if not (entry := roster.config.group(name)) or entry.key != ours.application.key:
        raise BadInput("this group can keep its own codes once an amendment has made it a member")
    with (ours.path / f"{LIST_FILE}.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Two commands may run at once.
        signer = Folder(ours.path).signer()
        await (
            codes := OwnCodes(name, signer, ours.path, ours.bundle().office_key, roster)
        ).refresh()
        yield codes


def _tidied(label: str) -> str:
    return unicodedata.normalize("NFC", label.translate(_DIRECTION_MARKS))


def _looks(label: str) -> str:
    """The same for labels that differ only in case, in Unicode form, or in what cannot be seen."""
    seen = label.translate(_JOINERS | _DIRECTION_MARKS)
    return unicodedata.normalize("NFKC", unicodedata.normalize("NFKD", seen).casefold())


def _as_a_code(text: str) -> set[str]:
    """Its hash, if the text has one."""
    with contextlib.suppress(BadInput):
        return {code_hash(plain_code(text))}
    return set()


def _id_of(code: str) -> str:
    return code.removeprefix(HASHED)[:_ID_DIGITS]


def _read_labels(folder: Path) -> dict[str, str]:
    if not (path := folder / LABELS_FILE).exists():
        return {}
    try:
        return msgspec.json.decode(read_file(path), type=dict[str, str])
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise BadInput(f"{path} is damaged: put back a copy of it, or delete it") from None
