"""Every `Decoder` in the program is found and fuzzed, so that a new one cannot be forgotten.

Noise rarely gets past a message's first byte, so the inputs start from the decoder's own type.
"""

import contextlib
import importlib
import pkgutil
from typing import Any

import msgspec
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import inspect

import blindpair
from blindpair.base.codec import Decoder, encode
from blindpair.base.errors import BlindpairError

ANYTHING = st.recursive(
    st.none() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.binary() | st.text(),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=2),
    max_leaves=4,
)


def find_decoders() -> dict[str, Decoder[Any]]:
    found: dict[Decoder[Any], str] = {}
    for module in pkgutil.walk_packages(blindpair.__path__, "blindpair."):
        if not module.name.endswith(("__main__", ".tether", "._kernel")):  # none is for importing
            for name, value in vars(importlib.import_module(module.name)).items():
                if isinstance(value, Decoder):
                    found.setdefault(value, f"{module.name}.{name}")
    return {name: decoder for decoder, name in found.items()}


DECODERS = find_decoders()


def shaped_like(kind: inspect.Type) -> st.SearchStrategy[Any]:
    match kind:
        case inspect.StructType(tag=tag, fields=fields):
            head = [st.just(tag)] if tag else []
            return st.tuples(*head, *(shaped_like(field.type) for field in fields))
        case inspect.NamedTupleType(fields=fields):
            return st.tuples(*(shaped_like(field.type) for field in fields))
        case inspect.UnionType(types=kinds):
            return st.one_of(*map(shaped_like, kinds))
        case inspect.TupleType(item_types=kinds):
            return st.tuples(*map(shaped_like, kinds))
        case inspect.CollectionType(item_type=item, min_length=least):
            return st.lists(shaped_like(item), min_size=least or 0, max_size=max(2, least or 0))
        case inspect.DictType(key_type=key, value_type=value):
            return st.dictionaries(shaped_like(key), shaped_like(value), max_size=2)
        case _:
            return scalar_like(kind)


def scalar_like(kind: inspect.Type) -> st.SearchStrategy[Any]:
    match kind:
        case inspect.BytesType(min_length=least):
            return st.binary(max_size=8).map(lambda start: start.ljust(least or 0, b"\0"))
        case inspect.EnumType(cls=members):
            return st.sampled_from([member.value for member in members])
        case inspect.IntType(ge=least, le=most, lt=below):
            largest = min(most or 2**32 - 1, (below or 2**32) - 1, 2**32 - 1)
            return st.sampled_from([max(1, least or 0), least or 0, largest])
        case inspect.StrType():
            return st.sampled_from(["a", "a/b"])
    simple = {inspect.BoolType: st.booleans(), inspect.FloatType: st.floats()}
    return simple.get(type(kind), st.none())


def test_the_search_finds_the_decoders() -> None:
    assert len(DECODERS) >= 35


# Chance seldom makes a lawful configuration. tests/ops/test_bundle.py damages real ones instead.
HOLDING_A_CONFIG = (
    "decode_amendment",
    "decode_config",
    "_decode_bundle",
    "_decode_invitation",
    "_decode_card",
)


@pytest.mark.parametrize("name", DECODERS)
def test_a_decoder_gives_a_message_or_a_typed_error(name: str) -> None:
    decode, decoded = DECODERS[name], []
    kind = inspect.type_info(decode._decoder.type)

    @settings(max_examples=40, deadline=None, suppress_health_check=list(HealthCheck))
    @given(shaped_like(kind), st.floats(0, 1), st.integers(0, 4), ANYTHING)
    def check(value: object, place: float, cut: int, stray: object) -> None:
        sound, patch = encode(value), encode(stray)
        at = int(place * len(sound))
        for data in (sound, sound[:at], sound[:at] + patch + sound[at + cut :], patch):
            with contextlib.suppress(BlindpairError):
                decoded.append(decode(data))

    check()
    assert decoded or name.endswith(HOLDING_A_CONFIG), "no input had the decoder's shape"
    for hostile in (b"\x91" * 10**5, b"\xdd\xff\xff\xff\xff", encode(msgspec.msgpack.Ext(-1, b""))):
        with pytest.raises(BlindpairError):
            decode(hostile)
