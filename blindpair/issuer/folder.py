"""An issuer's files: the token keys, and the hashes of members' codes with their groups.

Every issuer holds the same. Any may be changed while the issuer runs.
"""

import asyncio
import contextlib
import threading
from collections.abc import Iterable, Mapping
from functools import cached_property
from pathlib import Path

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.issuer.lists import HeldLists
from blindpair.issuer.members import code_hash, shown_hash
from blindpair.issuer.saving import NotSaved
from blindpair.issuer.tallies import Tallies
from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair.ledger.codes import REVOKED, awaiting_cover, is_barred, merged, revoked_by
from blindpair.net.folder import write_atomically, write_if_room
from blindpair.net.logs import log
from blindpair.protocol.privacy_pass import IssuerKey, TokenKey

_MEMBERS = "members"
_UNSIGNED = "revoked-unsigned"
_decode_members: Decoder[dict[str, str]] = Decoder(dict[str, str], BadInput)


def add_key(folder: Path, key: IssuerKey) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(_key_path(folder, key.public), key.pem())


def add_members(folder: Path, group_by_code: Mapping[str, str]) -> None:
    amend_members(folder, {code_hash(code): group for code, group in group_by_code.items()})


def amend_members(folder: Path, group_by_hash: Mapping[str, str]) -> None:
    """A code that was revoked stays so, even if the ledger is later restored from before that."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    members = merged(before := read_members(folder), group_by_hash)
    if members and members == before:
        return
    # Sorted, so that the file does not tell in what order people joined.
    write_atomically(folder / _MEMBERS, encode(dict(sorted(members.items()))))


def copy_members(folder: Path, in_the_ledger: Mapping[str, str]) -> None:
    """An issuer's file is only a copy, so a damaged one is set aside."""
    try:
        _revoked_unsigned(folder)
        amend_members(folder, in_the_ledger)
    except BadInput:
        (folder / _MEMBERS).replace(folder / f"{_MEMBERS}.damaged")
        _revoked_unsigned(folder)
        amend_members(folder, in_the_ledger)


def forget_good_codes(folder: Path, office_key: bytes) -> None:
    """After a restore they are copied anew, since it may have left out what a thief did.

    Only the office's own revocations stay, which the restore may have lost.
    """
    if (folder / _MEMBERS).exists():
        with contextlib.suppress(BadInput):  # A damaged file is copied anew as well.
            revoked = revoked_by(office_key, read_members(folder)) | _revoked_unsigned(folder)
            write_atomically(folder / _MEMBERS, encode(dict.fromkeys(sorted(revoked), REVOKED)))


def _revoked_unsigned(folder: Path) -> set[str]:
    """Offices up to 0.6.0 signed none. So those that we held before our first copy under a later
    release count as signed. If that list is lost, all that we hold now do."""
    with contextlib.suppress(OSError, BadInput):
        return set(_decode_members((folder / _UNSIGNED).read_bytes()))
    revoked = {key: group for key, group in read_members(folder).items() if group == REVOKED}
    write_if_room(folder / _UNSIGNED, encode(revoked))
    return set(revoked)


def read_key(path: Path) -> IssuerKey | None:
    """A damaged one counts as missing, since the ballots in the ledger hold it too."""
    with contextlib.suppress(FileNotFoundError, BadInput):
        return IssuerKey(path.read_bytes())
    return None


def read_members(folder: Path) -> dict[str, str]:
    path = folder / _MEMBERS
    try:
        return _decode_members(path.read_bytes()) if path.exists() else {}
    except BadInput:
        raise BadInput(f"{path} is damaged: put back a copy of it, or delete it") from None


class IssuerFolder:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._keys: dict[bytes, IssuerKey] = {}
        self._members: dict[str, str] = {}
        self._members_version: object = None
        self._unsaved: Mapping[str, str] = {}  # the ledger's codes, while the file may lack some
        self._saving = threading.Lock()

    @cached_property
    def lists(self) -> HeldLists:
        return HeldLists(self._folder / "lists")

    @cached_property
    def tallies(self) -> Tallies:
        return Tallies(self._folder / "tallies")

    def take_members(self, in_the_ledger: Mapping[str, str] | None = None) -> None:
        """They count even if they cannot be saved. With none, it saves those that could not be."""
        with self._saving:
            codes = self._unsaved if in_the_ledger is None else in_the_ledger
            try:
                copy_members(self._folder, codes)
                self._unsaved = {}
            except OSError:
                log(NotSaved(_MEMBERS))
                self._unsaved = codes

    async def save(self) -> None:
        """Whatever only memory holds."""
        await self.tallies.save()
        await asyncio.to_thread(self.lists.save)
        if self._unsaved:
            await asyncio.to_thread(self.take_members)

    def key(self, public: TokenKey) -> IssuerKey:
        if not self.holds(public):
            raise Unavailable("this issuer has not yet received that token key")
        return self._keys[public.id]

    def holds(self, public: TokenKey) -> bool:
        if public.id not in self._keys:
            key = read_key(_key_path(self._folder, public))
            if key and key.public.id == public.id:
                self._keys[public.id] = key
        return public.id in self._keys

    def has_saved(self, public: TokenKey) -> bool:
        return _key_path(self._folder, public).exists() and self.holds(public)

    def group_of(self, shown: str, covering: Iterable[bytes] = ()) -> str | None:
        """By what is `shown` of a code. `covering` are the keys of the groups that run cover."""
        self._refresh_members()
        group = self._members.get(hashed := shown_hash(shown))
        if group and is_barred(group) and group in map(awaiting_cover, covering):
            return COVER_ACCOUNT
        is_good = group and not is_barred(group) and hashed not in self.lists.of(group).revoked
        return group if is_good else None

    def codes_of(self, group: str) -> set[str]:
        """The hashes of those that are good."""
        self._refresh_members()
        named = {hashed for hashed, payer in self._members.items() if payer == group}
        return named - self.lists.of(group).revoked

    def _refresh_members(self) -> None:
        path, unsaved = self._folder / _MEMBERS, self._unsaved
        if not (unsaved or path.exists()):
            raise Unavailable("this issuer has not been given the members' codes")
        status = path.stat() if path.exists() else None
        version = (status and (status.st_ino, status.st_mtime_ns, status.st_size), unsaved)
        if version != self._members_version:
            try:
                self._members = merged(read_members(self._folder), unsaved)
            except BadInput:
                raise Unavailable("this issuer's copy of the codes is damaged") from None
        self._members_version = version  # The same object is then compared at no cost.


def _key_path(folder: Path, public: TokenKey) -> Path:
    return folder / f"token-key-{public.id.hex()[:16]}.pem"
