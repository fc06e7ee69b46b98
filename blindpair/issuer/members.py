"""Members' codes. A code says which group pays, and is all that an issuer knows of a person."""

import secrets
import textwrap

from blindpair.base.hashing import digest
from blindpair.protocol.drawing import HALF_LETTERS, HASHED, letters_of, shown_of

# Crockford's base 32: read aloud or copied by hand, no two letters are confused.
_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
_WORD_LENGTH = 4


def new_code() -> str:
    """A member's own half: 100 random bits, too many to guess even from a stolen list of hashes."""
    return _spelt(secrets.token_bytes(HALF_LETTERS))


def groups_half(office_secret: bytes, group: str) -> str:
    return _spelt(digest("group's half", office_secret, group.encode())[:HALF_LETTERS])


def code_hash(code: str) -> str:
    """What is stored in place of a code."""
    return shown_hash(shown_of(code))


def shown_hash(shown: str) -> str:
    """The same, from what an issuer is shown."""
    hashed = digest("member code", letters_of(shown).encode(errors="replace")).hex()
    return HASHED + hashed if shown.startswith(HASHED) else hashed


def is_of_short_code(hashed: str) -> bool:
    return not hashed.startswith(HASHED)


def _spelt(drawn: bytes) -> str:
    letters = "".join(_ALPHABET[each % len(_ALPHABET)] for each in drawn)
    return "-".join(textwrap.wrap(letters, _WORD_LENGTH))
