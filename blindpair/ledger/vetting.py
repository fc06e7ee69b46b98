"""The check of tokens' records, so that a gateway can write only what a holder has signed.

An honest gateway can send a record that fails, as when its token key has just left the roster. It
repeats a batch that is refused, so that one token would hold up all the others for good. Instead,
the transaction with that record fails as if a comparison had, and the rest go ahead.
"""

import contextlib
from collections.abc import Mapping

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault, PeerFault
from blindpair.ledger import records, stubs
from blindpair.ledger.calls import Part, payload
from blindpair.ledger.records import TokenId
from blindpair.protocol import counts
from blindpair.protocol.privacy_pass import TokenKey, keyring
from blindpair.protocol.roster import Publication
from blindpair.protocol.tickets import Record, Stub, decode_record, follows

Keys = Mapping[tuple[int, bytes], TokenKey]
"""The token keys that the registries have published, by their numbers and ids."""


class UnknownKey(ClientFault):
    """A later roster may have it."""


def keys_in(publication: Publication) -> Keys:
    ring = keyring(publication)
    numbered = (*((ring.key_epoch(key), key) for key in ring.keys), *ring.retired.items())
    return {(epoch, key.id): key for epoch, key in numbered}


def vet(part: Part, keys: Keys, now_s: float) -> bool:
    """Whether a transaction that `rights.check_batch` has passed may write.

    False if a ticket has not opened, which a gateway leaves to us. A bad record raises
    `ClientFault`. A misdated charge raises `PeerFault`, which refuses the whole batch: that is no
    token's fault.
    """
    for token, old, new in _steps(part):
        if isinstance(old, Record) and counts.follows(old, new):
            continue
        if old is None and not new.is_dated(now_s):
            raise PeerFault("a charge is not dated by the ledger's clock")
        if old and _is_early(old, now_s):
            return False
        if old is None:
            _check_floor(token, part)
        _check(token, old, new, keys, now_s)
    return True


def _is_early(old: Record | Stub, now_s: float) -> bool:
    return (old.stub if isinstance(old, Record) else old).wait_s(now_s) > 0


def _steps(part: Part) -> list[tuple[TokenId, Record | Stub | None, Record]]:
    """Each record before and after."""
    return [
        (token := TokenId.from_key(key), _before(part, token), _read_new(new))
        for key, new in part.writes.items()
        if key.startswith(records.TOKENS) and new is not None
    ]


def _before(part: Part, token: TokenId) -> Record | Stub | None:
    """A record or a sheet that was not compared by value must be absent."""
    if (key := records.token_key(token)) in part.values:
        return _read(part.values[key])
    return stubs.find(payload(part.values.get(stubs.sheet_key(token), b"")), token)


def _read(stored: bytes) -> Record:
    with contextlib.suppress(PeerFault):
        return decode_record(payload(stored))
    raise ClientFault("a token's record cannot be read")


def _read_new(stored: bytes) -> Record:
    """MessagePack can spell one value at several lengths, and a longer one would waste room."""
    if encode(record := _read(stored)) != payload(stored):
        raise ClientFault("a token's record cannot be read")
    return record


def _check_floor(token: TokenId, part: Part) -> None:
    """Below the floor, records are folded away, so a spent token looks unused."""
    floor = part.values.get(records.FLOOR)
    if floor is not None and token.epoch < records.number(payload(floor)):
        raise ClientFault("a token's key has been retired")


def _check(
    token: TokenId, old: Record | Stub | None, new: Record, keys: Keys, now_s: float
) -> None:
    if not follows(old, new, now_s):
        raise ClientFault("a record does not add the next ticket, as its holder signed it")
    members = new.entries[-1].ticket.members
    if len(set(members)) < len(members):
        raise ClientFault("a ticket names one machine twice")
    if not isinstance(old, Record):
        # Under any other name, or another key's number, a spent token would look unused.
        key = keys.get((token.epoch, new.token.key_id))
        if key is None or token.digest != new.token.id:
            raise UnknownKey("a charge is not filed under its token and a published key")
        key.verify(new.token, new.holder)
