"""A record that an earlier ledger confirmed goes into this one, with that ledger's receipt.

The receipt shows that the token was charged while its key was good, and that each committee was
told to work. So the record is entered though the key has retired since, and though the token has
been used again. An entry whose number another has taken is kept as a `Rival`, which pays its
committee and charges nobody.

`enter` is the rule, for the books and for a merge. The rest is the gateway's side.
"""

import contextlib
from collections.abc import Mapping

from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import PeerFault, Unavailable
from blindpair.base.hashing import digest
from blindpair.ledger import charging, records, stubs
from blindpair.ledger.calls import CALL_TIMEOUT_S, Proved, Reenter, Reentered
from blindpair.ledger.records import TokenId
from blindpair.ledger.returning import Values
from blindpair.ledger.store import Store
from blindpair.protocol.counts import counts_in, filed
from blindpair.protocol.receipts import LedgerReceipt
from blindpair.protocol.tickets import Entry, Record, Rival, Stub, decode_record

_decode_kept = Decoder[tuple[bytes, LedgerReceipt | None]](tuple[bytes, LedgerReceipt | None])


def rival_id(token: TokenId, nonce: bytes) -> TokenId:
    """It is filed like a token, so that folds, stubs and merges treat it as any record."""
    return TokenId(token.epoch, digest("rival entry", token.digest, nonce))


def are_rivals(one: Record, other: Record) -> bool:
    """Whether they have used one ticket's number for different attempts."""
    nonces = {each.ticket.number: each.nonce for each in one.entries}
    return any(nonces.get(each.ticket.number, each.nonce) != each.nonce for each in other.entries)


def enter(epoch: int, kept: Record, rows: Values) -> bool:
    """A repeat changes nothing. False if an entry must wait for the ones before it.

    A record takes only the entries of its own charge, which its mark and its date tell from any
    other. So a stub, which keeps those two, still shows which entries it can stand for.
    """
    token = TokenId(epoch, kept.token.id)
    for entry in kept.entries:
        number, rival = entry.ticket.number, rival_id(token, entry.nonce)
        own, aside = _held(token, rows), _held(rival, rows)
        if _is_held(token, own, entry, kept, rows) or _is_held(rival, aside, entry, kept, rows):
            continue
        earlier = own.entries if isinstance(own, Record) else ()
        stub = own.stub if isinstance(own, Record) else own or kept.stub._replace(number=0)
        is_same_charge = stub[1:] == kept.stub[1:]
        if aside or (is_same_charge and number < stub.number - len(earlier)):
            continue
        if is_same_charge and number > stub.number:
            return False
        is_next = is_same_charge and number == stub.number
        entries = (*earlier, entry.uncounted) if is_next else (entry.uncounted,)
        new = (Record if is_next else Rival)(kept.token, kept.holder, kept.charged_at_s, entries)
        key = records.token_key(token if is_next else rival)
        rows.put({key: encode(filed(new, counts_in(kept)))})  # Only signed counts are kept.
    return True


def _is_held(token: TokenId, held: object, entry: Entry, kept: Record, rows: Values) -> bool:
    """If it is, it also takes the counts that it lacks."""
    if not (isinstance(held, Record) and entry.uncounted in held.uncounted.entries):
        return False
    if (counted := filed(held, counts_in(kept))) != held:
        rows.put({records.token_key(token): encode(counted)})
    return True


def _held(token: TokenId, rows: Values) -> Record | Stub | None:
    if (stored := rows.value(records.token_key(token))) is not None:
        return decode_record(stored)
    return stubs.find(rows.value(stubs.sheet_key(token)), token)


def to_keep(store: Store, found: Mapping[TokenId, charging.Found]) -> dict[str, bytes]:
    """For the copybook. A key begins with the token's, and ends with the first entry's nonce, so
    that a record replaces none but its own earlier state."""
    kept = {}
    for token, record in found.items():
        if isinstance(record, Record):
            key = records.token_key(token) + record.entries[0].nonce.hex()
            kept[key] = encode((encode(record), store.receipt(record.entries[-1])))
    return kept


async def resend(store: Store, rows: Mapping[str, bytes]) -> list[str]:
    """Rows of `to_keep`. Returns those that need no further try.

    Without a receipt that the books accept, a record can only go by the ordinary writes.
    """
    kept = dict[str, tuple[int, bytes, LedgerReceipt | None]]()
    for key, value in rows.items():
        with contextlib.suppress(PeerFault, ValueError):
            kept[key] = TokenId.from_key(key).epoch, *_decode_kept(value)
    proved = {key: Proved(at, stored, it) for key, (at, stored, it) in kept.items() if it}
    if proved:
        reply, _ = await store.line.call(Reenter(list(proved.values())), CALL_TIMEOUT_S)
        if not isinstance(reply, Reentered):
            raise Unavailable("the ledger's reply does not fit the request")
        for key, is_in in zip(proved, reply.are_in, strict=True):
            if is_in:
                del kept[key]
    own = {
        key: records.token_key(TokenId(epoch, decode_record(stored).token.id))
        for key, (epoch, stored, _) in kept.items()
    }
    tried = {place: key for key, place in own.items()}  # one record of each token at a time
    plain = {place: kept[key][1] for place, key in tried.items()}
    settled = {tried[place] for place in await charging.resend(store, plain)}
    return [key for key in rows if key not in kept or key in settled]
