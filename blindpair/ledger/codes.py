"""The hashes of members' codes, each with the group that pays for it. Issuers keep a copy."""

import contextlib
from collections.abc import Iterable, Mapping

from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer, is_signed
from blindpair.ledger import layout
from blindpair.ledger.calls import CALL_TIMEOUT_S
from blindpair.ledger.store import ABSENT, Change, Entry, Store
from blindpair.protocol.code_lists import CodeList, open_list

ROOT = layout.CODES
# These stand in place of a group. Only the first is for good.
REVOKED = ""
FORMER_COVER = "/former cover"  # An amendment may give its group that role again.

_HASHES = layout.CODE_HASHES
_CHANGED = layout.CODES_CHANGED
_LISTS_IN_A_PAGE = 2  # Every seat sends each page, and a list may have 800 KB.
_SIGNED, _PURPOSE = " signed ", "revocation of a code"


def awaiting_cover(group_key: bytes) -> str:
    """Barred until the configuration gives that group cover. The other cover nodes then lower
    their shares at once, and the office may run no command for a day."""
    return f"/awaiting cover/{group_key.hex()}"


def is_barred(group: str) -> bool:
    return group == REVOKED or group.startswith("/")


def signed_revocation(office: Signer, hashed: str) -> str:
    """It is filed as one more revoked code. So it is copied as they are, and never replaced."""
    return hashed + _SIGNED + office.sign(_PURPOSE, hashed.encode()).hex()


def revoked_by(office_key: bytes, known: Iterable[str]) -> set[str]:
    """The signed revocations among those that are genuine, and the codes that they name."""
    found = set()
    for key in known:
        hashed, _, signature = key.partition(_SIGNED)
        with contextlib.suppress(ValueError):
            if signature and is_signed(
                office_key, bytes.fromhex(signature), _PURPOSE, hashed.encode()
            ):
                found |= {hashed, key}
    return found


def merged(older: Mapping[str, str], newer: Mapping[str, str]) -> dict[str, str]:
    """A code that either has as revoked stays so."""
    return {**older, **{key: group for key, group in newer.items() if older.get(key) != REVOKED}}


def restored(backup: Mapping[str, bytes], known: Mapping[str, str]) -> dict[str, bytes]:
    """A backup's values, with the `known` codes that were made or barred since it was taken."""
    values = {**backup, _CHANGED: b""}
    for key, group in known.items():
        saved = backup.get(_HASHES + key)
        if saved is None or (is_barred(group) and saved != REVOKED.encode()):
            values[_HASHES + key] = group.encode()
    return values


def list_in(value: bytes | None) -> CodeList | None:
    with contextlib.suppress(PeerFault):
        return open_list(value or b"")
    return None


def later_lists(ours: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    """The groups' lists that another copy of the ledger is ahead in, and the halves we lack."""

    def is_wanted(key: str) -> bool:
        old, new = list_in(ours.get(key)), list_in(other[key])
        return key not in ours or bool(new and (not old or new.succeeds(old)))

    keys = (key for key in other if key.startswith((layout.CODE_LISTS, layout.HALVES)))
    return {key: other[key] for key in keys if is_wanted(key)}


def among(values: Mapping[str, bytes]) -> dict[str, str]:
    """The codes among those keys and values of a ledger."""
    found = (each for each in values.items() if each[0].startswith(_HASHES))
    return {key.removeprefix(_HASHES): value.decode(errors="replace") for key, value in found}


class Codes:
    """An issuer's copy must be `with_signatures`, which are those of the revocations."""

    def __init__(self, store: Store, *, with_signatures: bool = False) -> None:
        self.store, self._with_signatures = store, with_signatures

    async def put(self, group_by_hash: Mapping[str, str]) -> None:
        writes = {_HASHES + key: group.encode() for key, group in group_by_hash.items()}
        await self.store.overwrite(writes, also=_CHANGED)

    async def offer_list(self, group: str, signed: bytes) -> bool:
        """The books take it only if it is that group's, and follows the last."""
        return await self.store.commit(Change({}, {layout.CODE_LISTS + group: signed}))

    async def lists_since(self, version: int, try_s: float = CALL_TIMEOUT_S) -> dict[str, bytes]:
        least = version + 1 if version else ABSENT  # A filter would lift the limit on a page.
        entries = await self.store.list(layout.CODE_LISTS, None, try_s, least, _LISTS_IN_A_PAGE)
        return {key.removeprefix(layout.CODE_LISTS): it.value for key, it in entries.items()}

    async def version(self) -> int:
        """It changes whenever `list` would."""
        entry = await self.store.get(_CHANGED)
        return entry.version if entry else ABSENT

    async def list(self, try_s: float = CALL_TIMEOUT_S) -> dict[str, str]:
        return self._among(await self.store.list(_HASHES, None, try_s))

    async def changed_since(self, version: int, try_s: float = CALL_TIMEOUT_S) -> dict[str, str]:
        return self._among(await self.store.list(_HASHES, None, try_s, version + 1))

    def _among(self, entries: Mapping[str, Entry]) -> dict[str, str]:
        shown = (key for key in entries if self._with_signatures or _SIGNED not in key)
        return among({key: entries[key].value for key in shown})
