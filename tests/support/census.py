"""Every type of message in the program, so that the fuzzer cannot leave one out unnoticed."""

import contextlib
import importlib
import pkgutil
from collections.abc import Iterator, Mapping
from typing import Any, get_origin

import msgspec
from msgspec import inspect

import blindpair
from blindpair.base.codec import Decoder, Message
from blindpair.base.errors import BlindpairError
from blindpair.mpc import host
from blindpair.protocol import committee_messages

FOR_SEATS = "is for the seats, and tests/seats/test_fuzz.py fuzzes it"

# By the reason, names under `blindpair`: a type, or a module with all that is in it.
NOT_FUZZED = {
    "never leaves the processes or the disk of one machine": (
        "client",
        "gateway.messages",
        "issuer.lists",
        "ledger.agreement.messages.Certified",
        "ledger.agreement.messages.Saved",
        "ledger.books",
        "ledger.etcd",
        "mpc.replay.Evidence",
        "mpc.sizes._Ending",
        "mpc.sizes._LongJob",
        "protocol.enrolment.Credential",
        "protocol.envelopes.HostSecrets",
        "protocol.evidence.Secrets",
        "protocol.privacy_pass.Credit",
        "protocol.privacy_pass.Draw",
        "protocol.tickets.Use",
        "registry.agreement.Memory",
        "registry.attendance.Finding",
    ),
    "is a file that people carry": ("ledger.credentials.Admission", "ops"),
    "is read only under the signatures of a majority": (
        *(f"ledger.calls.{each}" for each in ("Noted", "Outcome", "Outcomes", "Page", "Refusal")),
        *(f"ledger.calls.{each}" for each in ("Drawn", "Reentered", "Row", "Watched")),
        "model.tokenizer.Alphabet",
        "protocol.config",
        "protocol.receipts.Stamp",
        "protocol.roster.Listing",
        "protocol.tickets.Rival",
    ),
    "is read only by a client or a browser": (
        "protocol.affairs.Credit",
        "protocol.affairs.Standing",
        "protocol.bhttp.Response",
        "protocol.launching.Federation",
        "protocol.polls.Offer",
        "protocol.polls.PackedRemovals",
        "protocol.polls.Refusal",
        "protocol.polls.Reply",
        "protocol.polls.Stream",
        "protocol.tickets.NotNow",
    ),
    "has an encoding of its own, which tests/protocol fuzzes": (
        "protocol.bhttp.Request",
        "protocol.ohttp.KeyConfig",
    ),
    "is what 0.4.0 stored, and is read only to take that over": ("protocol5",),
    "is sealed to a partner, so tests/volunteer/test_quiet_cheaters.py fuzzes it": (
        "mpc.check.Result",
        "volunteer.openings",
    ),
    "is read only for a vote that was taken back; test_shelf.py fuzzes it": ("registry.shelf",),
    "is for a partner on a lossy line; tests/net/test_bypass.py fuzzes it": ("net.bypass",),
    "is asked for only after an amendment": ("ledger.calls.Versions",),
    FOR_SEATS: (
        *(f"ledger.agreement.messages.{each}" for each in ("Certificate", "Packet", "Progress")),
        *(f"ledger.agreement.messages.{each}" for each in ("Proposal", "Status", "Vote")),
        *(f"ledger.calls.{each}" for each in ("Amend", "Batch", "Block", "Call", "Head")),
        *(
            f"ledger.calls.{each}"
            for each in ("Glance", "Listing", "Part", "Seats", "WantCheckpoint", "Watch")
        ),
        *(f"ledger.calls.{each}" for each in ("Draw", "Draws", "Proved", "Reenter")),
        "protocol.receipts.Voucher",
        "ledger.succession",
        "ledger.wire",
    ),
}


def name_of(kind: type) -> str:
    return f"{kind.__module__.removeprefix('blindpair.')}.{kind.__qualname__}"


def every_message() -> set[type]:
    for module in pkgutil.walk_packages(blindpair.__path__, "blindpair."):
        if not module.name.endswith(("__main__", ".tether", "._kernel")):  # none is for importing
            importlib.import_module(module.name)
    return {kind for kind in _subclasses(Message) if kind.__module__.startswith("blindpair.")}


def _subclasses(kind: type[Message]) -> Iterator[type]:
    for each in kind.__subclasses__():
        yield each
        yield from _subclasses(each)


def is_under(kind: type, name: str) -> bool:
    return f"{name_of(kind)}.".startswith(f"{name}.")


def to_be_fuzzed() -> set[type]:
    excused = [name for names in NOT_FUZZED.values() for name in names]
    return {kind for kind in every_message() if not any(is_under(kind, n) for n in excused)}


def declared_in(kind: inspect.Type) -> set[type]:
    """The types of message that a value of this type can hold."""
    match kind:
        case inspect.StructType(cls=cls, fields=fields):
            inner = {host.Frame} if cls is committee_messages.Frame else set()
            return {get_origin(cls) or cls}.union(inner, *(declared_in(f.type) for f in fields))
        case inspect.UnionType(types=parts) | inspect.TupleType(item_types=parts):
            return set[type]().union(*map(declared_in, parts))
        case inspect.CollectionType(item_type=part) | inspect.DictType(value_type=part):
            return declared_in(part)
    return set()


def found_in(kind: Any, data: bytes) -> set[type]:
    """The types that a reader of `kind` finds there: none, if it is malformed."""
    with contextlib.suppress(BlindpairError):
        return set(_types_of(Decoder[Any](kind)(data)))
    return set()


def _types_of(value: object) -> Iterator[type]:
    if isinstance(value, committee_messages.Frame):
        yield from found_in(host.Frame, value.data)
    if isinstance(value, msgspec.Struct):
        yield type(value)
        value = msgspec.structs.astuple(value)
    if isinstance(value, Mapping):
        value = list(value.values())
    if isinstance(value, tuple | list):
        for part in value:
            yield from _types_of(part)
