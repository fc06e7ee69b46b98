"""The groups' credit: what the federation grants, and what issuers draw as tokens."""

import contextlib
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BadInput, PeerFault
from blindpair.ledger import records
from blindpair.ledger.calls import Draw, Full, Verdict
from blindpair.ledger.copybook import Copybook
from blindpair.ledger.draw_queue import DrawQueue
from blindpair.ledger.records import Group, Mandate, NoConsent, NoCredit, TokenExpired, Transfer
from blindpair.ledger.store import ABSENT, Store, Transaction
from blindpair.protocol.receipts import Voucher

COVER_ACCOUNT = "federation/cover"  # no group's name has a slash


class OldCodes(Exception):
    """The member's code may have been revoked since that version of the codes."""


_REFUSALS: dict[Verdict, Callable[[], Exception]] = {
    Verdict.NO_CREDIT: partial(NoCredit, "the group has too little credit left"),
    Verdict.NO_CONSENT: partial(NoConsent, "the group's key has not signed that draw"),
    Verdict.EXPIRED: partial(TokenExpired, "the token's key has been retired"),
    Verdict.NO_ROOM: Full,
    Verdict.OLD_CODES: OldCodes,
    Verdict.UNSOUND: partial(BadInput, "that id was used for another amount, or a row is spoilt"),
}
_FOR_GOOD = (Verdict.PAID, Verdict.PAID_BEFORE, Verdict.EXPIRED)

_decode_kept: Decoder[tuple[Transfer, Voucher | None]] = Decoder(tuple[Transfer, Voucher | None])


class Accounts:
    """After `Unavailable`, repeat a grant or a draw under the same id: it counts once.

    A little is kept of each group, so its name must come from a member's code or from the office.
    """

    def __init__(self, store: Store, copybook: Copybook | None = None) -> None:
        self._store, self._copybook = store, copybook
        self._mandates: dict[str, Mandate] = {}
        self.queue = DrawQueue(store)

    async def balance(self, group: str) -> int:
        entry = await self._store.get(records.GROUPS + group)
        return records.decode_group(entry.value).balance if entry else 0

    async def open(self, group: str) -> None:
        """An empty account, unless there is one."""
        await self._store.compare_and_set(records.GROUPS + group, ABSENT, encode(Group()))

    async def exists(self, group: str) -> bool:
        return await self._store.get(records.GROUPS + group) is not None

    async def grant(self, group: str, count: int, grant_id: bytes) -> tuple[str, bytes]:
        """For a local network's opening credit; the office's commands are in `grants.py`.

        Returns its name under `records.GRANTS`, and what is stored there.
        """
        name, transfer = records.transfer_name(group, grant_id), _transfer(group, count)
        await self._store.transact(partial(_grant, records.GRANTS + name, transfer))
        return name, encode(transfer)

    async def draw(
        self,
        group: str,
        count: int,
        draw_id: bytes,
        epoch: int,
        signature: bytes = b"",
        *,
        is_sparing: bool = False,
        codes: int | None = None,
        on_new: Callable[[], object] = lambda: None,
    ) -> None:
        """Pay for `count` tokens under key number `epoch`, with the member's `signature` if any.

        See `Draw` for `is_sparing` and `codes`, and `DrawQueue.pay` for `on_new`.
        Raises `NoCredit`, `NoConsent`, `TokenExpired` or `OldCodes`.
        """
        consent = (draw_id, signature) if signature else None
        signed = replace(_transfer(group, count), consent=consent)
        key = records.draw_key(group, draw_id, epoch)
        # We check the mandate too, so that a forged draw costs no block, and counts against no cap.
        for is_stale in (group not in self._mandates, True):
            mandate = await self._read_mandate(group) if is_stale else self._mandates[group]
            # Among short codes, a signature would tell the ledger that one of a few has drawn.
            kept = replace(signed, consent=None) if mandate.has_short_codes else signed
            verdict, voucher = Verdict.NO_CONSENT, None
            if mandate.allows(signed, epoch):
                verdict, voucher = await self.queue.pay(Draw(key, kept, is_sparing, codes), on_new)
            if is_stale or verdict is not Verdict.NO_CONSENT:
                break
        if not verdict.is_paid:
            raise _REFUSALS[verdict]()
        if self._copybook:
            await self._copybook.keep({key: encode((kept, voucher))})

    async def is_paid(self, group: str, draw_id: bytes, epoch: int) -> bool:
        """The ledger hears only a hash, which names no group."""
        return await self._store.get(records.draw_key(group, draw_id, epoch)) is not None

    async def resend(self, rows: Mapping[str, bytes]) -> list[str]:
        """Draws that an earlier ledger confirmed. Returns those that need no further try.

        Their tokens have been given out. So one with a voucher may put its group in debt, and any
        other waits until the group can pay.
        """
        draws = [draw for row in rows.items() if (draw := kept_draw(*row))]
        verdicts = (verdict for verdict, _ in await self._store.draw(draws))
        owed = {
            it.key for it, verdict in zip(draws, verdicts, strict=True) if verdict not in _FOR_GOOD
        }
        return [key for key in rows if key not in owed]

    async def _read_mandate(self, group: str) -> Mandate:
        entry = await self._store.get(records.MANDATES + group)
        self._mandates[group] = mandate = records.mandate(entry.value if entry else None)
        return mandate


def kept_draw(key: str, kept: bytes) -> Draw | None:
    """From a row of an issuer's copybook. Earlier ones have the bare transfer."""
    with contextlib.suppress(PeerFault):
        transfer, voucher = _decode_kept(kept)
        return Draw(key, transfer, voucher=voucher)
    with contextlib.suppress(PeerFault):
        return Draw(key, records.decode_transfer(kept))
    return None


async def _grant(key: str, transfer: Transfer, transaction: Transaction) -> None:
    """The transfer is kept under `key`, which is how a repeat is known."""
    earlier, stored = await transaction.read(key, account := records.GROUPS + transfer.group)
    if earlier is None:
        group = records.decode_group(stored) if stored else Group()
        transaction.write |= {account: encode(group.more(transfer.count)), key: encode(transfer)}
    elif records.decode_transfer(earlier).count != transfer.count:
        raise BadInput("that id was already used for another amount")


def _transfer(group: str, count: int) -> Transfer:
    if not 0 < count <= records.MAX_TRANSFER:
        raise BadInput("a number of credits must be positive, and within reason")
    return Transfer(group, count)
