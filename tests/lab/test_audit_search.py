"""The audit's search and its rules, without a network."""

import base64
import bz2
import gzip
import json
import lzma
import os
import zlib
from collections.abc import Callable
from urllib.parse import quote

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.mpc.dealer import SignedDigest, sign_chunk
from blindpair.protocol.assignment import draw_committee
from blindpair.protocol.committee_messages import Preprocessing
from blindpair.protocol.evidence import DealerCharge
from blindpair_lab.audit.exhibits import Place
from blindpair_lab.audit.facts import Fact, Secret
from blindpair_lab.audit.memory import written_pages
from blindpair_lab.audit.rules import Machine, check
from blindpair_lab.audit.search import WINDOW_BYTES, Index, windows
from blindpair_lab.audit.wiretaps import is_chunk
from blindpair_lab.local.processes import Process
from tests.support.asking import Asking
from tests.support.federation import Federation

TEXT = 'Mi casero cortó el agua, and said "leave by Friday".\nWho will be told?'
FORMS = [TEXT.encode(name) for name in ("utf-8", "utf-16-le", "utf-16-be")]
INDEX = Index(FORMS)
ENCODINGS: dict[str, Callable[[bytes], bytes]] = {
    "raw": bytes,
    "hex": lambda data: data.hex().encode(),
    "upper hex with colons": lambda data: data.hex(":").upper().encode(),
    "C array": lambda data: ", ".join(f"0x{byte:02x}" for byte in data).encode(),
    "base64": base64.b64encode,
    "URL-safe base64, off its grid": lambda data: base64.urlsafe_b64encode(b"?" + data),
    "base32": base64.b32encode,
    "decimal list": lambda data: str(list(data)).encode(),
    "percent": lambda data: quote(data).encode(),
    "repr": lambda data: repr(data).encode(),
    "JSON": lambda data: json.dumps(data.decode()).encode(),
    "UTF-16": lambda data: data.decode().encode("utf-16"),
    "UTF-32": lambda data: data.decode().encode("utf-32-be"),
    "64-bit integers": lambda data: np.frombuffer(data, np.uint8).astype(">i8").tobytes(),
    "zlib": lambda data: zlib.compress(data * 9),
    "gzip": lambda data: gzip.compress(data * 9),
    "bzip2": bz2.compress,
    "xz": lambda data: lzma.compress(data * 9),
    "base64 of gzip of hex": lambda data: base64.b64encode(gzip.compress(data.hex().encode() * 9)),
}


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_a_fragment_is_found_in_noise_however_it_is_encoded(encoding: str) -> None:
    fragment = "cortó el agua".encode()  # Too short to have a window that escapes leave alone.
    for offset in range(8):
        haystack = os.urandom(5000 + offset) + ENCODINGS[encoding](fragment) + os.urandom(5000)
        assert INDEX.search(haystack)


def test_every_window_is_found_at_every_place_even_across_blocks() -> None:
    needle = bytes(range(1, 41))
    index, wanted = Index([needle]), windows(needle, varied_only=False).tolist()
    for start, window in enumerate(wanted):
        for offset in (0, 1, 2, 3, *range(2**18 - 13, 2**18 + 2)):
            assert index.search(b"\xff" * offset + needle[start:][:WINDOW_BYTES]) == {window}


def test_noise_and_near_misses_are_not_found() -> None:
    pieces = b"|".join(FORMS[0][at:][: WINDOW_BYTES - 1] for at in range(len(FORMS[0])))
    assert not INDEX.search(os.urandom(4_000_000) + b"|" + pieces)


@given(st.binary(max_size=200) | st.from_regex(rb"[0-9a-fA-Z%\\xu, :]{0,200}", fullmatch=True))
def test_any_bytes_can_be_searched(data: bytes) -> None:
    INDEX.search(data)


@pytest.mark.parametrize("prompt", ["hi", "a" * 100, "ab" * 50, "abcdefghijklmnopqrstuvwxyz"])
def test_what_any_table_might_hold_is_not_sought(prompt: str) -> None:
    assert not len(windows(prompt.encode(), varied_only=True))


def test_memory_is_read() -> None:
    secret = os.urandom(32)
    assert any(secret in pages for pages in written_pages(Process.this()))


def machine(name: str, operator: str, *secrets: Secret, attempt: bytes = b"first") -> Machine:
    holdings = {Fact(secret, "ask 0", attempt): {Place.MEMORY} for secret in secrets}
    return Machine(name, name.partition("-")[0], operator, holdings)


COMMITTEE = frozenset({"volunteer-0", "volunteer-1", "judge-0"})
HOST_A = (Secret.SEED_A, Secret.INPUT_KEY, Secret.OPENING)
UNMASKS = "holds both the masks and masked values of ask 0 (memory)"


def violations(*machines: Machine) -> list[str]:
    found = check(machines, {b"first": COMMITTEE, b"second": COMMITTEE})
    return [f"{each.subject} {each.detail}" for each in found]


def test_each_may_hold_what_its_part_needs() -> None:
    assert not violations(
        machine("volunteer-0", "a", *HOST_A),
        machine("volunteer-1", "a", Secret.MASTER, attempt=b"second"),
        machine("judge-0", "b", Secret.MASTER),
        machine("gateway-0", "c", Secret.TOKEN, Secret.MANIFEST),
        machine("issuer-0", "d", Secret.ADDRESS, Secret.CODE),
    )


@pytest.mark.parametrize(
    ("name", "secrets"),
    [
        ("volunteer-0", (*HOST_A, Secret.SEED_B)),
        ("judge-0", (Secret.MASTER, Secret.MASKED_ANSWER)),
        ("volunteer-0", (Secret.ANSWER,)),
        ("volunteer-0", (Secret.PRIVATE_KEY,)),
        ("volunteer-7", (Secret.SEED_A,)),
        ("gateway-0", (Secret.MASKED_INPUT,)),
        ("ledger-0", (Secret.CODE,)),
        ("relay-0", (Secret.TOKEN,)),
    ],
)
def test_one_machine_that_holds_too_much_is_named(name: str, secrets: tuple[Secret, ...]) -> None:
    [violation] = violations(machine(name, "a", *secrets))
    assert violation.startswith(name)


def test_an_operator_is_named_for_what_its_machines_hold_together() -> None:
    host, dealer = machine("volunteer-0", "a", *HOST_A), machine("volunteer-1", "a", Secret.MASTER)
    assert violations(host, dealer) == [f"operator a {UNMASKS}"]
    sides = machine("relay-0", "b", Secret.ADDRESS), machine("gateway-0", "b", Secret.TOKEN)
    assert len(violations(*sides)) == 2


def test_the_taps_do_not_take_a_charge_over_preprocessing_for_preprocessing() -> None:
    roster = Federation().populate(4).roster()
    committee = draw_committee(roster, bytes(32))
    asking = Asking(roster, committee, dict.fromkeys(committee.members, bytes(8)))
    chunk = sign_chunk(Signer.generate(), asking.id, 0, b"words")
    signed_digest = SignedDigest.of(asking.id, chunk)
    assert is_chunk(encode(Preprocessing(asking.id, chunk)))
    assert not is_chunk(
        encode(DealerCharge(asking.sealed.question.manifest, (signed_digest, signed_digest)))
    )
