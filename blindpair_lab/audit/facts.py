"""What the audit looks for."""

import enum
from collections.abc import Iterator
from typing import NamedTuple

from blindpair.issuer.members import code_hash
from blindpair.model.tokenizer import PRINTABLE
from blindpair_lab.audit.search import WINDOW_BYTES
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.people import Person

_AS_INDICES = bytes.maketrans(PRINTABLE, bytes(range(len(PRINTABLE))))


class Secret(enum.Enum):
    ADDRESS = "address"
    CODE = "member code"

    PROMPT = "prompt"
    ANSWER = "answer"

    TOKEN = "token"
    MANIFEST = "manifest"

    MASTER = "master seed"
    SEED_A = "seed A"
    SEED_B = "seed B"

    INPUT_KEY = "input key"
    REPLY_KEY = "reply key"
    MASKED_INPUT = "masked input"
    MASKED_ANSWER = "masked answer"
    OPENING = "opened values"

    PRIVATE_KEY = "private key"


IDENTITY = frozenset({Secret.ADDRESS, Secret.CODE})
CONTENT = frozenset({Secret.PROMPT, Secret.ANSWER})
NAMES = frozenset({Secret.TOKEN, Secret.MANIFEST})
SEEDS = frozenset({Secret.MASTER, Secret.SEED_A, Secret.SEED_B})
# A key counts as what it opens, whether or not its holder was seen with the ciphertext.
MASKED = frozenset(Secret) - IDENTITY - CONTENT - NAMES - SEEDS - {Secret.PRIVATE_KEY}


class Fact(NamedTuple):
    secret: Secret
    whose: str  # an ask, as `ask_name` gives it; or for a private key, a node
    attempt: bytes = b""  # its manifest


Needle = tuple[Fact, bytes]


def ask_name(number: int) -> str:
    return f"ask {number}"


def needles_of(record: Record, prompt: str, person: Person) -> Iterator[Needle]:
    """All but those of its attempts, which only the client's own process knows."""
    answer, code = record.text.encode(), person.code
    codes = (code, code.replace("-", ""), code.lower())
    forms = {
        Secret.ADDRESS: [person.address[-WINDOW_BYTES:].encode()],  # All start alike.
        Secret.CODE: [*map(str.encode, codes), bytes.fromhex(code_hash(code))],
        Secret.PROMPT: [
            prompt.encode(name, "surrogatepass") for name in ("utf-8", "utf-16-le", "utf-16-be")
        ],
        Secret.ANSWER: [answer, answer.translate(_AS_INDICES)],
        Secret.TOKEN: [bytes.fromhex(record.token or "")],
    }
    for secret, each in forms.items():
        yield from ((Fact(secret, ask_name(record.ask)), form) for form in each)
