"""When each cover node last drew tokens. Cover is on no roster, so that is the only sign of it."""

import contextlib
from collections.abc import Iterable

from blindpair.base.codec import Count, Decoder, encode
from blindpair.base.errors import PeerFault
from blindpair.ledger.layout import COVER_DREW_AT
from blindpair.ledger.store import Store, Transaction

ANY_NODE = ""  # An earlier release did not say which had drawn.
_NAME_LETTERS, _MOST_NODES = 8, 64  # So the row stays within its kilobyte.

_decode: Decoder[dict[str, int] | int] = Decoder(dict[str, Count] | Count)


def name_of(code_hash: str) -> str:
    return code_hash[-_NAME_LETTERS:]


def times_in(value: bytes | None) -> dict[str, int]:
    """By each node's name. Any issuer may have written it."""
    with contextlib.suppress(PeerFault):
        return found if isinstance(found := _decode(value or b""), dict) else {ANY_NODE: found}
    return {}


async def note(store: Store, code_hashes: Iterable[str], now_s: int) -> None:
    drawn = dict.fromkeys(map(name_of, code_hashes), now_s)

    async def add(transaction: Transaction) -> None:
        known = times_in(*await transaction.read(COVER_DREW_AT))
        others = (it for it in known.items() if len(it[0]) == _NAME_LETTERS and it[0] not in drawn)
        transaction.write[COVER_DREW_AT] = encode(dict([*drawn.items(), *others][:_MOST_NODES]))

    await store.transact(add)
