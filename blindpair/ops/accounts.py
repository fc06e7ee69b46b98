"""What the office does with the ledger: credit, members' codes, verdicts, backups and restores."""

import asyncio
import contextlib
import dataclasses
import fcntl
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from nacl.exceptions import CryptoError

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.issuer.folder import amend_members, read_members
from blindpair.issuer.members import code_hash, groups_half, is_of_short_code, new_code, seal_half
from blindpair.ledger import backup, codes, grants, layout, records
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.audit import Audit, read_audit
from blindpair.ledger.calls import Full, payload
from blindpair.ledger.codes import Codes
from blindpair.ledger.copies import Copy
from blindpair.ledger.restoring import Restore
from blindpair.ledger.store import Store, Transaction
from blindpair.net.folder import Folder, read_file, scratch_folder, write_if_room
from blindpair.net.lasting import decode_notice
from blindpair.ops import new_ledger
from blindpair.ops.backups import Backup, Draft, writing
from blindpair.ops.founding import Application, Enclosure, check_name, cover_nodes, running
from blindpair.ops.office import Office
from blindpair.ops.one_at_a_time import alone_with
from blindpair.protocol.affairs import PAY_KEY_BYTES, PAY_STEP, PaySheet, owner_tag
from blindpair.protocol.amendments import decode_chain
from blindpair.protocol.config import Config, Role
from blindpair.protocol.drawing import signer_of
from blindpair.protocol.notices import Verdict, check_notice
from blindpair.protocol.progress import Proofs
from blindpair.protocol.roster import decode_signed_roster
from blindpair.registry import archive, pages, upholding

_MEMBERS_LOCK = "members.lock"
_ENCLOSURE = "enclosure"
_CHANGES = "between restores"
_GRANTS, _ENDED = "grants", "ended-short-codes"
_ORDER = ".order"
_MOST_PAID = 45_000  # machines, which fit one row
_UNUSED = (encode(records.Group()), encode((0, 0)))  # Releases up to 0.6.0 kept no returns.
_decode_changes: Decoder[list[dict[str, bytes]]] = Decoder(list[dict[str, bytes]], BadInput)
_decode_rows: Decoder[dict[str, bytes]] = Decoder(dict[str, bytes])
_decode_enclosure: Decoder[Enclosure] = Decoder(Enclosure)


class Treasurer:
    def __init__(self, office: Office, store: Store) -> None:
        self.office, self.store = office, store
        self._accounts, self._codes = Accounts(store), Codes(store)

    async def add_group(self, name: str) -> None:
        if await self._is_group(check_name(name)):
            raise BadInput(f"{name} is already a group")
        await self._accounts.open(name)

    async def grant(self, group: str, count: int, reference: str) -> int:
        """Returns the new balance. A `reference` that was used before grants nothing more."""
        await self._require_group(group)
        if group in self.office.departed():
            raise BadInput(f"an amendment has removed {group}, so it gets no more credit")
        if group == COVER_ACCOUNT:
            await self._accounts.open(group)
            await self.follow_cover()
        await self._try_to_renew_mandate(group)
        self._keep(await grants.grant(self.store, group, count, reference.encode()))
        return await self._accounts.balance(group)

    async def grant_each(self, count: int, reference: str) -> int:
        """To every group but cover, and those that were removed. Returns how many they are."""
        for name in (names := sorted(await self._each() - set(self.office.departed()))):
            await self._try_to_renew_mandate(name)
        return self._keep(await grants.grant(self.store, names, count, reference.encode())).groups

    async def take_back_each(self, most: int, reference: str) -> tuple[int, int]:
        """From all but cover. Returns how many credits it took, and from how many groups."""
        names = sorted(await self._each())
        order = self._keep(await grants.take_back(self.store, names, most, reference.encode()))
        return order.moved, order.groups

    async def _each(self) -> set[str]:
        return (await self.balances()).keys() - {COVER_ACCOUNT}

    async def take_back(self, group: str, most: int, reference: str) -> tuple[int, int]:
        """Returns how many it took, and the new balance."""
        await self._require_group(group)
        order = self._keep(await grants.take_back(self.store, group, most, reference.encode()))
        return order.moved, await self._accounts.balance(group)

    def _keep(self, done: grants.Done) -> grants.Order:
        """A backup lacks the latest. It is one file, so that a restore too repeats all or none."""
        if not (file := self.office.path / _GRANTS / f"{done.name}{_ORDER}").exists():
            write_if_room(file, encode(done.rows))
        return done.order

    async def follow_cover(self) -> None:
        """Have the cover nodes' codes follow the configuration, from the first grant for cover on.

        They make their own codes, so one that has left must be barred by its hash. That stops its
        cover, so it waits while we lack the application of a group that runs cover.
        """
        if not await self._accounts.exists(COVER_ACCOUNT):
            return
        nodes, known, wanted = self._cover_nodes(), await self._codes.list(), dict[str, str]()
        if len(nodes) == cover_nodes(self.office.config):
            wanted = {key: codes.FORMER_COVER for key in known if known[key] == COVER_ACCOUNT}
        for each in running(self.office.applications(), "cover"):
            waiting = codes.awaiting_cover(each.key)
            wanted[each.cover_code_hash] = COVER_ACCOUNT if each in nodes else waiting
        due = (key for key in wanted if known.get(key) not in (wanted[key], codes.REVOKED))
        await self._put_codes({key: wanted[key] for key in due})
        with contextlib.suppress(Full):  # It must not hold up a revocation.
            await self.store.transact(self._renew_covers_mandate)

    async def _renew_covers_mandate(self, transaction: Transaction) -> None:
        """It names the applicants too, who may draw as soon as their amendment is in force."""
        keys = {each.key for each in running(self.office.applications(), "cover")}
        keys |= {each.key for each in self.office.config.groups if Role.COVER in each.roles}
        mandate = encode(records.Mandate(tuple(sorted(keys)), has_short_codes=False))
        if await transaction.read(key := records.MANDATES + COVER_ACCOUNT) != [mandate]:
            transaction.write[key] = mandate

    async def make_codes(self, group: str, count: int) -> list[str]:
        """Only their hashes are kept."""
        if group == COVER_ACCOUNT:
            raise BadInput("a cover node makes its own code, as its group applies")
        await self._require_group(group)
        shared = await self._renew_mandate(group)
        made = [f"{new_code()}-{shared}" for _ in range(count)]
        await self._put_codes({code_hash(code): group for code in made})
        return made

    async def revoke(self, code: str) -> str | None:
        """What the ledger had for it. Issuers may know a code that a restore has lost."""
        known = await self._codes.list()
        await self._revoke([code_hash(code)])
        return known.get(code_hash(code))

    async def revoke_short_codes(self, group: str) -> int:
        """Returns how many there were. From then on no issuer can debit the group by itself."""
        if group == COVER_ACCOUNT:
            raise BadInput("a cover node has no other kind of code")
        await self._require_group(group)
        short = await self._short_codes(group)
        await self._revoke(short)
        await self._renew_mandate(group, ends_short_codes=True)
        return len(short)

    async def balances(self) -> dict[str, records.Group]:
        stored = {
            key.removeprefix(records.GROUPS): records.decode_group(entry.value)
            for key, entry in (await self.store.list(records.GROUPS)).items()
        }
        return {group.name: records.Group() for group in self.office.config.groups} | stored

    async def sums(self) -> backup.Sums:
        with tempfile.TemporaryDirectory() as folder:
            sums = backup.add_up(await backup.fetch_rows(self.store, Path(folder, "rows")))
        await self._publish_pay(sums)
        return sums

    async def _publish_pay(self, sums: backup.Sums) -> None:
        """For groups and volunteers. A running figure would show its readers the committees."""
        paid = (it for it in sums.payouts.most_common(_MOST_PAID) if it[1] >= PAY_STEP)
        by_start = dict(sorted((machine[:PAY_KEY_BYTES], machine) for machine, _ in paid))
        shares = {key: sums.payouts[it] // PAY_STEP * PAY_STEP for key, it in by_start.items()}
        owners = b"".join(owner_tag(sums.owners[each]) for each in by_start.values())
        with contextlib.suppress(Unavailable):  # It must not fail a backup.
            sheet = PaySheet(int(time.time()), shares, owners)
            await self.store.put(layout.PAY, encode(sheet))

    async def back_up(self, draft: Draft) -> None:
        with scratch_folder(draft.scratch) as folder:
            backup.copy_rows(rows := await backup.fetch_rows(self.store, folder / "rows"), draft)
            chains = {key: payload(it) for key, _, it in rows() if key.startswith(layout.CHAINS)}
            await self._publish_pay(await asyncio.to_thread(backup.add_up, rows))
        with contextlib.suppress(OSError):  # A full disk here must not stop a backup to another.
            _take(self.office, chains)
            await self.office.gather()
        draft.update(enclosed(self.office.enclosure()))

    async def _short_codes(self, group: str) -> list[str]:
        known = codes.merged(read_members(self.office.path), await self._codes.list())
        return [key for key in known if known[key] == group and is_of_short_code(key)]

    async def _try_to_renew_mandate(self, group: str) -> None:
        """A bad disk here, a full ledger or a malformed key must not fail a grant."""
        if group != COVER_ACCOUNT:
            with contextlib.suppress(BadInput, OSError, Full, CryptoError):
                await self._hand_over_half(group, await self._renew_mandate(group))

    async def _hand_over_half(self, name: str, half: str) -> None:
        """With it, a group that the configuration names can make its own codes."""
        if not (group := self.office.config.group(name)):
            return
        held = await self.store.get(key := layout.HALVES + name)
        if not (held and held.value.startswith(group.key)):
            await self.store.put(key, seal_half(Folder(self.office.path).signer(), group.key, half))

    async def _renew_mandate(self, group: str, *, ends_short_codes: bool = False) -> str:
        """Returns the half that the group's long codes share."""

        async def renew(transaction: Transaction) -> bool:
            old, account = await transaction.read(key, records.GROUPS + group)
            del transaction.expect[records.GROUPS + group]  # Draws keep changing it.
            has_short = not ends_short_codes and (
                _may_have_unknown_codes(old, account) or bool(await self._short_codes(group))
            )
            if (new := _renewed_mandate(old, shared, has_short)) != old:
                transaction.write[key] = new
            return records.mandate(new).has_short_codes

        key, shared = records.MANDATES + group, _shared_half(self.office, group)
        has_short, note = await self.store.transact(renew), _ended_file(self.office, group)
        if not (has_short or note.exists()):  # A backup may be from before the mandate.
            write_if_room(note, b"")
        return shared

    async def _revoke(self, hashes: Sequence[str]) -> None:
        signed = []
        with contextlib.suppress(BadInput, OSError):  # A bad disk here must not hold it up.
            office = Folder(self.office.path).signer()
            signed = [codes.signed_revocation(office, each) for each in hashes]
        await self._put_codes(dict.fromkeys([*signed, *hashes], codes.REVOKED))

    async def _put_codes(self, group_by_hash: Mapping[str, str]) -> None:
        """The office keeps a copy as an issuer does, since a backup lacks the latest changes.

        The ledger comes first, so that a full disk here does not hold up a revocation.
        """
        if not group_by_hash:
            return
        await self._codes.put(group_by_hash)
        with (self.office.path / _MEMBERS_LOCK).open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # Two commands may run at once.
            amend_members(self.office.path, group_by_hash)

    def _cover_nodes(self) -> list[Application]:
        nodes = running(self.office.applications(), "cover")
        groups = self.office.config.groups
        given = {(group.name, group.key) for group in groups if Role.COVER in group.roles}
        return [each for each in nodes if (each.name, each.key) in given]

    async def _is_group(self, name: str) -> bool:
        known = [COVER_ACCOUNT, *(each.name for each in self.office.applications())]
        return bool(
            name in known or self.office.config.group(name) or await self._accounts.exists(name)
        )

    async def _require_group(self, name: str) -> None:
        if not await self._is_group(name):
            raise BadInput(f"there is no group named {name}; `office add-group` makes one")


async def restore(office: Office, copies: Sequence[Backup]) -> Audit | None:
    """Makes a new ledger, which no seat has yet, and returns its accounts without the tokens.

    Their `spoilt` rows are those that had to be estimated.
    None if it was made from these very copies already.
    """
    began = office.bundle()
    sent = (copy.enclosed[_CHANGES] for copy in copies if _CHANGES in copy.enclosed)
    changes = [each for stored in sent for each in _decode_changes(stored)]
    every: list[Copy] = [*copies, kept_grants(office.path), *changes]
    merged = Restore(every, read_members(office.path), *new_ledger.starts(office.path))
    if began.is_ledger_closed:
        _take(office, *(copy.enclosed for copy in copies))
        await office.gather()
    file = office.path / new_ledger.FOLDER / new_ledger.RESTORED_FILE
    with alone_with(office.path):
        if office.bundle().ledger_number != began.ledger_number:
            raise BadInput("`office new-ledger` was run since this began, so nothing was changed")
        if not office.is_ledger_closed:
            rows = Backup(file).items() if file.exists() else ()
            if any(key == layout.RESTORED_FROM and it.startswith(merged.name) for key, it in rows):
                return None
            raise BadInput(
                "nothing was changed: a backup goes only into a new ledger. If the present one "
                "is lost, begin with `office new-ledger`"
            )
        known_floor = max(office.bundle().token_key_floor, office.keeper().progress.extent.floor)
        _renew_mandates(office, merged.values)
        _hand_over_halves(office, merged.values)
        _note_former_seats(office, merged.values)
        new_ledger.emptied(office.path)
        with writing(file) as draft:
            merged.write(draft, known_floor)
        office.open_ledger(merged.floor(known_floor))
    return dataclasses.replace(
        read_audit(0, merged.values), spoilt=dict.fromkeys(merged.estimated, b"")
    )


def kept_grants(office: Path) -> dict[str, bytes]:
    """As rows of the ledger. Releases up to 0.7.0 kept each grant in a file of its own."""
    single = sorted((office / _GRANTS).glob("[0-9a-f]" * 64))
    rows = {records.GRANTS + file.name: read_file(file) for file in single}
    for file in sorted((office / _GRANTS).glob(f"*{_ORDER}")):
        try:
            rows |= _decode_rows(read_file(file))
        except PeerFault:
            raise BadInput(f"{file} is damaged: put back a copy of it, or move it aside") from None
    return rows


def _renew_mandates(office: Office, values: dict[str, bytes]) -> None:
    known = codes.among(values).items()
    with_short = {group for hashed, group in known if is_of_short_code(hashed)}
    for account in [key for key in values if key.startswith(records.GROUPS)]:
        if (group := account.removeprefix(records.GROUPS)) != COVER_ACCOUNT:
            old = values.get(key := records.MANDATES + group)
            has_short = _may_have_unknown_codes(old, values[account]) or group in with_short
            has_short &= not _ended_file(office, group).exists()
            values[key] = _renewed_mandate(old, _shared_half(office, group), has_short)


def _note_former_seats(office: Office, values: dict[str, bytes]) -> None:
    """The new ledger may have too few of them to check the lost one's receipts."""
    lost, former = sorted(each.key for each in office.config.replicas), []
    with contextlib.suppress(PeerFault):
        former = records.former_seats(values.get(records.FORMER_SEATS))
    if lost and lost not in former:
        values[records.FORMER_SEATS] = encode([*former, lost])


def _ended_file(office: Office, group: str) -> Path:
    return office.path / _ENDED / group.encode().hex()


def _hand_over_halves(office: Office, values: dict[str, bytes]) -> None:
    """A group's first grant, which gave it its half, may have come after every copy."""
    for group in office.config.groups:
        held = values.get(key := layout.HALVES + group.name, b"")
        if records.GROUPS + group.name in values and not held.startswith(group.key):
            with contextlib.suppress(CryptoError):
                half = _shared_half(office, group.name)
                values[key] = seal_half(Folder(office.path).signer(), group.key, half)


def _shared_half(office: Office, group: str) -> str:
    """Every copy of the office has that secret, even one from an earlier release."""
    return groups_half(Folder(office.path).secret("signing"), group)


def _may_have_unknown_codes(mandate: bytes | None, account: bytes | None) -> bool:
    """A group that had credit before it had a mandate may have codes that only issuers know."""
    return mandate is not None or account not in (None, *_UNUSED)


def _renewed_mandate(old: bytes | None, shared: str, has_short_codes: bool) -> bytes:
    """With our key. Short codes that have ended stay so."""
    ours = records.Mandate((signer_of(shared).public,), has_short_codes)
    return encode(records.joined_mandate(old, encode(ours)))


def _take(office: Office, *copies: Mapping[str, bytes]) -> None:
    found = [each for values in copies for each in _enclosures(values)]
    office.take((it.proofs for it in found), (file for it in found for file in it.files))


async def verdicts(store: Store, config: Config) -> list[Verdict]:
    """Those that two judges really signed: anyone who can write to the ledger might add one."""
    words = await pages.read_all(store, upholding.PREFIX)
    found = {verdict.conviction.key: verdict for verdict in upholding.upheld(config, words)}
    for item in await pages.read_all(store, archive.PREFIX):
        with contextlib.suppress(PeerFault):
            if isinstance(notice := decode_notice(item), Verdict):
                check_notice(config, notice)
                found[notice.conviction.key] = notice
    return list(found.values())


def enclosed(enclosure: Enclosure) -> dict[str, bytes]:
    """As a backup holds it."""
    return {_ENCLOSURE: encode(enclosure)}


def enclosed_changes(changes: list[dict[str, bytes]]) -> dict[str, bytes]:
    """The office's grants and codes in each ledger that was restored, and given up unused."""
    return {_CHANGES: encode(changes)} if changes else {}


def _enclosures(values: Mapping[str, bytes]) -> Iterator[Enclosure]:
    """The office's own, and whatever the registries had left in the ledger."""
    for key, value in values.items():
        with contextlib.suppress(PeerFault):
            if key == _ENCLOSURE:
                yield _decode_enclosure(value)
            elif key.startswith(layout.CHAINS):
                yield Enclosure(Proofs(decode_chain(value)))
            elif key.startswith(layout.HANDOVERS):
                yield Enclosure(Proofs(rosters=(decode_signed_roster(value),)))
