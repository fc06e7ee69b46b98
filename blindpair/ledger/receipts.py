"""A receipt: how much of an attempt's output can have left its gateway, sealed in the record.

That count follows the client's polls. If the ledger could read it, a relay could mark a record by
delaying one link. So it is sealed under the credit token's signature, which only the client and the
gateways that it chose have seen, and which not even an issuer can work out. Every write has a new
receipt of one size, whether or not the count has changed.

An *opening* lets anyone read one receipt, and none of the attempt's earlier ones.
"""

from blindpair.base.hashing import expand

_SERIAL_BYTES = 4
_SEALED_BYTES = 12  # two for the count, and zeros that a wrong opening does not give
_COUNT_BELOW = 2**16
RECEIPT_BYTES = _SERIAL_BYTES + _SEALED_BYTES
OPENING_BYTES = 16


def seal(secret: bytes, nonce: bytes, serial: int, count: int) -> bytes:
    """`nonce` is the attempt's, which must not use a `serial` twice."""
    prefix = serial.to_bytes(_SERIAL_BYTES)
    return prefix + (count ^ _pad(opening(secret, nonce, prefix))).to_bytes(_SEALED_BYTES)


def opening(secret: bytes, nonce: bytes, receipt: bytes) -> bytes:
    return expand("receipt opening", secret, nonce, receipt[:_SERIAL_BYTES], size=OPENING_BYTES)


def read(receipt: bytes, opened_by: bytes) -> int | None:
    """None if that is not its opening."""
    count = int.from_bytes(receipt[_SERIAL_BYTES:]) ^ _pad(opened_by)
    return count if len(receipt) == RECEIPT_BYTES and count < _COUNT_BELOW else None


def _pad(opened_by: bytes) -> int:
    return int.from_bytes(expand("receipt pad", opened_by, size=_SEALED_BYTES))
