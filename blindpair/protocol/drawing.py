"""What a member's code shows an issuer, and how it signs a draw.

A *long* code has twenty letters of the member's own, and then twenty that all its group share.
Those make the key without which the ledger debits the group nothing. It is one key for the group,
or the ledger would learn who draws. An issuer sees only a hash of such a code.

A *short* code is shown whole, and signs nothing. Releases up to 0.5.0 made those, as cover does.
"""

import re

from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed

HALF_LETTERS = 20
HASHED = "_"  # It begins what is shown of a long code.

_AS_MEANT = str.maketrans("OIL", "011", "- ")
# Any other is taken for long, so that a slip in typing does not show the group's half.
_SHORT = re.compile(f"(?s:.{{0,{HALF_LETTERS}}})|[0-9A-F]{{64}}")
_SIGNED = re.compile(f"({HASHED}[0-9a-f]{{64}})[.]([0-9a-f]{{128}})")
_PURPOSE = "draw"


def letters_of(code: str) -> str:
    """Case, hyphens and spaces do not matter."""
    return code.upper().translate(_AS_MEANT)


def shown_of(code: str) -> str:
    if _SHORT.fullmatch(letters := letters_of(code)):
        return code
    return HASHED + digest("shown code", letters.encode(errors="replace")).hex()


def signer_of(code: str) -> Signer:
    """The group's half alone gives the same."""
    return Signer(digest("drawing key", letters_of(code)[-HALF_LETTERS:].encode()))


def authorization(code: str, key_epoch: int, count: int, draw_id: bytes) -> str:
    if (shown := shown_of(code)) == code:
        return f"Bearer {code}"
    signature = signer_of(code).sign(_PURPOSE, *_terms(key_epoch, count), draw_id)
    return f"Bearer {shown}.{signature.hex()}"


def read_authorization(header: str) -> tuple[str, bytes]:
    """What is shown of the code, and the signature if there is one."""
    signed = _SIGNED.fullmatch(bearer := header.removeprefix("Bearer "))
    return (signed[1], bytes.fromhex(signed[2])) if signed else (bearer, b"")


def is_draw_signed(
    key: bytes, signature: bytes, key_epoch: int, count: int, draw_id: bytes
) -> bool:
    return is_signed(key, signature, _PURPOSE, *_terms(key_epoch, count), draw_id)


def _terms(key_epoch: int, count: int) -> list[bytes]:
    return [each.to_bytes(8, "little") for each in (key_epoch, count)]
