"""Members' codes. A code says which group pays, and is all that an issuer knows of a person."""

import secrets
import textwrap

from nacl.public import SealedBox
from nacl.signing import SigningKey, VerifyKey

from blindpair.base.hashing import digest
from blindpair.base.signing import KEY_BYTES, SIGNATURE_BYTES, Signer, is_signed
from blindpair.protocol.drawing import HALF_LETTERS, HASHED, letters_of, shown_of

# Crockford's base 32: read aloud or copied by hand, no two letters are confused.
_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
_WORD_LENGTH = 4
_HALF = "group's half"


def new_code() -> str:
    """A member's own half: 100 random bits, too many to guess even from a stolen list of hashes."""
    return _spelt(secrets.token_bytes(HALF_LETTERS))


def groups_half(office_secret: bytes, group: str) -> str:
    return _spelt(digest("group's half", office_secret, group.encode())[:HALF_LETTERS])


def seal_half(office: Signer, group_key: bytes, half: str) -> bytes:
    """For the ledger. A group's own codes must end as the office's do: if they signed with another
    key, the seats could tell their draws from the rest."""
    sealed = SealedBox(VerifyKey(group_key).to_curve25519_public_key()).encrypt(half.encode())
    return group_key + office.sign(_HALF, group_key, sealed) + sealed


def open_half(office_key: bytes, group: Signer, stored: bytes) -> str | None:
    signature, sealed = stored[KEY_BYTES:][:SIGNATURE_BYTES], stored[KEY_BYTES + SIGNATURE_BYTES :]
    if not sealed or not is_signed(office_key, signature, _HALF, group.public, sealed):
        return None
    box = SealedBox(SigningKey(group.secret()).to_curve25519_private_key())
    return box.decrypt(sealed).decode()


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
