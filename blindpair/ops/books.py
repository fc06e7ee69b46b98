"""What the office does in a running ledger: groups, codes, credit, verdicts and backups."""

import contextlib
import os
import time
from collections.abc import AsyncIterator, Mapping

from blindpair.base.codec import Bytes32, Count, Decoder, Message, encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.issuer.members import code_hash, new_code
from blindpair.ledger import backup, codes, records
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.codes import Codes
from blindpair.ledger.store import Store
from blindpair.ops.office import COVER_ACCOUNT, Office
from blindpair.ops.papers import check_name
from blindpair.protocol.notices import Verdict, check_notice
from blindpair.registry import archive


class Backup(Message):
    taken_at_s: Count  # Unix time
    values: dict[str, bytes]
    digest: Bytes32  # of the two fields before it, so that damage shows


_decode_backup: Decoder[Backup] = Decoder(Backup, BadInput)


class Books:
    def __init__(self, office: Office, store: Store) -> None:
        self._office, self.store = office, store
        self._accounts, self._codes = Accounts(store), Codes(store)

    async def add_group(self, name: str) -> None:
        if await self._is_group(check_name(name)):
            raise BadInput(f"{name} is already a group")
        await self._accounts.open(name)

    async def grant(self, group: str, count: int, reference: str) -> int:
        """Returns the new balance. A `reference` that was used before grants nothing more."""
        await self._require_group(group)
        await self._accounts.grant(group, count, reference.encode() or os.urandom(16))
        return await self._accounts.balance(group)

    async def make_codes(self, group: str, count: int) -> list[str]:
        """Only their hashes are kept."""
        await self._require_group(group)
        made = [new_code() for _ in range(count)]
        await self._codes.put({code_hash(code): group for code in made})
        return made

    async def revoke(self, code: str) -> bool:
        """Whether it was known here. One made since a restored backup is known only to issuers."""
        known = {*await self._codes.list(), *map(code_hash, self._office.code_by_group.values())}
        await self._codes.put({code_hash(code): codes.REVOKED})
        return code_hash(code) in known

    async def balances(self) -> dict[str, records.Group]:
        stored = {
            key.removeprefix(records.GROUPS): records.decode_group(entry.value)
            for key, entry in (await self.store.list(records.GROUPS)).items()
        }
        return {group.name: records.Group() for group in self._office.config.groups} | stored

    async def verdicts(self) -> list[Verdict]:
        """Those that two judges really signed: anyone who can write to the ledger might add one."""
        found = {}
        for entry in (await self.store.list(archive.PREFIX)).values():
            with contextlib.suppress(PeerFault):
                if isinstance(notice := archive.decode_notice(entry.value), Verdict):
                    check_notice(self._office.config, notice)
                    found[notice.conviction.key] = notice
        return list(found.values())

    async def back_up(self) -> bytes:
        values, now_s = await backup.copy_accounts(self.store), int(time.time())
        for prefix in (codes.ROOT, archive.PREFIX):
            values |= {key: entry.value for key, entry in (await self.store.list(prefix)).items()}
        return encode(Backup(now_s, values, _digest(now_s, values)))

    async def _is_group(self, name: str) -> bool:
        is_founding = name == COVER_ACCOUNT or self._office.config.group(name) is not None
        return is_founding or await self._accounts.exists(name)

    async def _require_group(self, name: str) -> None:
        if not await self._is_group(name):
            raise BadInput(f"there is no group named {name}; `office add-group` makes one")


@contextlib.asynccontextmanager
async def open_books(office: Office) -> AsyncIterator[Books]:
    async with office.store() as store:
        try:
            await store.revision()
        except Unavailable:
            raise Unavailable("the ledger does not answer: two replicas must be up") from None
        yield Books(office, store)


def read_backup(data: bytes) -> Backup:
    with contextlib.suppress(BadInput):
        found = _decode_backup(data)
        if found.digest == _digest(found.taken_at_s, found.values):
            return found
    raise BadInput("that is not a backup, or it is damaged")


def _digest(taken_at_s: int, values: Mapping[str, bytes]) -> bytes:
    return digest("backup", encode((taken_at_s, values)))
