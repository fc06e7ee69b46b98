"""What a member's code shows an issuer, and how it signs a draw.

A *long* code has twenty letters of the member's own, and then twenty that all its group share.
Those make the key without which the ledger debits the group nothing. It is one key for the group,
or the ledger would learn who draws. An issuer sees only a hash of such a code.

A *short* code is shown whole, and signs nothing. Releases up to 0.5.0 made those.

A cover node's code is a short one, which alone is shown, and then a key of its own with its group's
*warrant* for that key. So its group's public key is all that the office and the ledger must know.
"""

import base64
import re
import unicodedata
from typing import Annotated

from msgspec import Meta

from blindpair.base.errors import BadInput
from blindpair.base.hashing import digest
from blindpair.base.signing import KEY_BYTES, SIGNATURE_BYTES, Signer, is_signed

HALF_LETTERS = 20
HASHED = "_"  # It begins what is shown of a long code.

_AS_MEANT = str.maketrans("OIL", "011", "- ")
# Any other is taken for long, so that a slip in typing does not show the group's half.
_SHORT = re.compile(f"(?s:.{{0,{HALF_LETTERS}}})|[0-9A-F]{{64}}")
_WARRANTED = re.compile("([0-9a-f]{64})([A-Z2-7]{128})")
_SIGNED = re.compile(f"({HASHED}?[0-9a-f]{{64}})[.]([0-9a-f]{{128}}|[0-9a-f]{{320}})")
_AMONG_WORDS = re.compile(
    "(?<![^ ])([0-9A-Za-z]{4}(?:- *[0-9A-Za-z]{4}){9}|[0-9A-Za-z]{40})(?![^ ])"
)
_LABEL = re.compile("(?s)^.*:(?=.*[0-9A-Za-z])")
# One word, a few groups of letters, or as many letters as a code has, however they are spaced.
_ALONE = re.compile(
    "[0-9A-Za-z]{1,200}|[0-9A-Za-z]{1,8}(-[0-9A-Za-z]{1,8}){1,9}"
    "|(?=.*[0-9])([0-9A-Za-z]{4}( +|$)){1,10}|([0-9A-Za-z][ -]*){20}|([0-9A-Za-z][ -]*){40}"
)
_SEED_BYTES = 16
_PURPOSE, _WARRANT = "draw", "drawer"

# Of a draw. A cover node's is followed by its key and the warrant.
Signature = Annotated[
    bytes, Meta(min_length=SIGNATURE_BYTES, max_length=2 * SIGNATURE_BYTES + KEY_BYTES)
]


def plain_code(pasted: str) -> str:
    """The code in a text that a person typed or pasted. Whatever takes a code reads it with this.

    A long code is found among other words. Any other must stand alone, or after a label such as
    "Code:", since a piece of a mistyped long code must never be shown as a short one.
    """
    text = unicodedata.normalize("NFKC", pasted)
    found = [each.replace(" ", "") for each in _AMONG_WORDS.findall(_words(text))]
    if len(set(map(letters_of, found))) > 1:
        raise BadInput("that is more than one code; paste only one")
    if found:
        return str(found[0])
    if not _ALONE.fullmatch(alone := _words(_LABEL.sub("", text)).strip(" -")):
        raise BadInput("that is not a member's code; paste only the code, with no other words")
    return alone.replace(" ", "")


def _words(text: str) -> str:
    """Any dash becomes a hyphen, and any other sign a space. Unseen marks are dropped."""
    kinds = ((it, unicodedata.category(it)) for it in text)
    seen = ((it, kind) for it, kind in kinds if kind not in ("Cf", "Mn"))
    return "".join("-" if kind == "Pd" else it if kind[0] in "LN" else " " for it, kind in seen)


def letters_of(code: str) -> str:
    """Case, hyphens and spaces do not matter."""
    return code.upper().translate(_AS_MEANT)


def warranted(short_code: str, group: Signer) -> str:
    """A cover node's code. The node thus never holds its group's key, which signs amendments."""
    seed = digest("drawer's seed", group.secret(), short_code.encode())[:_SEED_BYTES]
    return short_code + base64.b32encode(seed + group.sign(_WARRANT, _drawer(seed).public)).decode()


def shown_of(code: str) -> str:
    if of_cover := _WARRANTED.fullmatch(code):
        return of_cover[1]
    if _SHORT.fullmatch(letters := letters_of(code)):
        return code
    return HASHED + digest("shown code", letters.encode(errors="replace")).hex()


def signer_of(code: str) -> Signer:
    """The group's half alone gives the same."""
    return Signer(digest("drawing key", letters_of(code)[-HALF_LETTERS:].encode()))


def authorization(code: str, key_epoch: int, count: int, draw_id: bytes) -> str:
    if (shown := shown_of(code)) == code:
        return f"Bearer {code}"
    terms = (*_terms(key_epoch, count), draw_id)
    if of_cover := _WARRANTED.fullmatch(code):
        secrets = base64.b32decode(of_cover[2])
        drawer = _drawer(secrets[:_SEED_BYTES])
        signature = drawer.sign(_PURPOSE, *terms) + drawer.public + secrets[_SEED_BYTES:]
    else:
        signature = signer_of(code).sign(_PURPOSE, *terms)
    return f"Bearer {shown}.{signature.hex()}"


def read_authorization(header: str) -> tuple[str, bytes]:
    """What is shown of the code, and the signature if there is one."""
    signed = _SIGNED.fullmatch(bearer := header.removeprefix("Bearer "))
    return (signed[1], bytes.fromhex(signed[2])) if signed else (bearer, b"")


def is_draw_signed(
    key: bytes, signature: bytes, key_epoch: int, count: int, draw_id: bytes
) -> bool:
    """By `key`, or under its warrant."""
    signature, rest = signature[:SIGNATURE_BYTES], signature[SIGNATURE_BYTES:]
    drawer, warrant = rest[:KEY_BYTES] or key, rest[KEY_BYTES:]
    may_draw = not rest or is_signed(key, warrant, _WARRANT, drawer)
    return may_draw and is_signed(drawer, signature, _PURPOSE, *_terms(key_epoch, count), draw_id)


def _drawer(seed: bytes) -> Signer:
    return Signer(digest("drawer's key", seed))


def _terms(key_epoch: int, count: int) -> list[bytes]:
    return [each.to_bytes(8, "little") for each in (key_epoch, count)]
