"""Finds a model: one that ships with Blindpair, pinned by its hash, or one in a file."""

import hashlib
from functools import cache, lru_cache
from importlib import resources
from pathlib import Path

from blindpair.base.errors import BadInput, ModelFault
from blindpair.model.model import Model, parse, save

SUFFIX = ".safetensors"

SHIPPED = {
    "tiny": "1ab43c3043fe175d7d68f7fd36697f6e4b048d552c4ef5ce7c35dd3b5adfd569",
    "small": "223f3cf335a4569d4a7d7ef73cef60fe69d9813168a28828e822200e44eea727",
}

# The engine records its scripts once for each object, so one file should give one object.
_parse = lru_cache(maxsize=4)(parse)


def load(name: str) -> Model:
    """`name` is a shipped model's, or the path of a file."""
    if name in SHIPPED:
        return _shipped(name)
    if not Path(name).is_file():
        raise BadInput(f"there is no model {name}; choose {', '.join(SHIPPED)} or a file")
    try:
        return _parse(Path(name).read_bytes())
    except OSError as error:
        raise BadInput(f"cannot read the model {name}: {error.strerror}") from None
    except ModelFault as fault:
        raise BadInput(f"cannot use the model {name}: {fault}") from None


def read(name: str) -> bytes:
    """The file whose SHA-256 is the model's digest, however the one at `name` was laid out."""
    return save(load(name))


def keep(data: bytes, folder: Path) -> None:
    """Puts a model's file where `find` looks for it."""
    (folder / (hashlib.sha256(data).hexdigest() + SUFFIX)).write_bytes(data)


def find(digest: bytes, folder: Path) -> Model:
    """The model that a federation's configuration names: a shipped one, or one kept in `folder`."""
    names = {pinned: name for name, pinned in SHIPPED.items()}
    if digest.hex() in names:
        return _shipped(names[digest.hex()])
    if not (path := folder / (digest.hex() + SUFFIX)).is_file():
        raise ModelFault(f"the federation's model is not installed: put its file at {path}")
    return _parse_exactly(path.read_bytes(), digest.hex())


@cache
def _shipped(name: str) -> Model:
    data = (resources.files(__package__) / (name + SUFFIX)).read_bytes()
    return _parse_exactly(data, SHIPPED[name])


def _parse_exactly(data: bytes, digest: str) -> Model:
    if hashlib.sha256(data).hexdigest() != digest:
        raise ModelFault(f"a file is not the model {digest}: its hash differs")
    return _parse(data)
