"""The audit's taps, put on by the lab inside each process. Honest code has no hook for them."""

import contextlib
import functools
import time
from collections.abc import AsyncIterator
from contextvars import ContextVar
from typing import Any
from unittest import mock

from msgspec.structs import replace

from blindpair.base.codec import Message, encode
from blindpair.base.errors import Unavailable
from blindpair.base.hashing import Buffer
from blindpair.client import attempt as client_attempt
from blindpair.judge.node import Node as Judge
from blindpair.ledger.quorum import Quorum
from blindpair.mpc.asker import Asker
from blindpair.mpc.attempt import Attempt
from blindpair.mpc.host import BARE
from blindpair.net.folder import Folder
from blindpair.net.judges import JudgeCall
from blindpair.net.links import Link
from blindpair.net.sealing_keys import SealingKeys
from blindpair.protocol import committee_messages, envelopes, hpke
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.envelopes import ReplyKey
from blindpair_lab.audit import spool
from blindpair_lab.audit.facts import Secret
from blindpair_lab.audit.spool import (
    Attempted,
    Dealt,
    Known,
    Missed,
    OwnKey,
    Sent,
    Spool,
)
from blindpair_lab.local.layout import Layout
from blindpair_lab.local.taps import after

CLIENTS = "clients"
ASK: ContextVar[int] = ContextVar("ask")  # whose task this is, in a process of many clients

_OPENING_SAMPLE_BYTES = 16
_ASKER_LINGERS_S = 15.0  # longer than a host waits for any step
_HEAD = slice(1, 32)  # long enough for any tag


def tag_of(message: type[Message]) -> bytes:
    """As it is encoded, after the message's first byte."""
    return encode(message.__struct_config__.tag)


_FRAME = tag_of(committee_messages.Frame)
_PREPROCESSING = tag_of(committee_messages.Preprocessing) + encode(bytes(32))[:-32]


def is_chunk(frame: Buffer) -> bool:
    """A charge of a dealer has the same tag, but a whole manifest follows it, and not an id."""
    return bytes(frame[_HEAD]).startswith(_PREPROCESSING)


class _Taps:
    def __init__(self, layout: Layout, name: str) -> None:
        self._traffic = Spool(spool.traffic_folder(layout) / name)
        self._truth = Spool(spool.truth_folder(layout) / name)
        self._askers = spool.askers_folder(layout)
        self._askers.mkdir(exist_ok=True)


class NodeTaps(_Taps):
    """A frame is written once, by its sender, and counts for both ends.

    Two things are too large to keep: the preprocessing, and the frames of a host that has only
    cover.
    """

    def put_on(self) -> None:
        self._had_asker_at_s = -_ASKER_LINGERS_S
        self._is_askers = functools.cache(lambda name: (self._askers / name.hex()).exists())
        after(Folder, "secret", lambda *call: self._truth.write(OwnKey(call[-1])))
        after(SealingKeys, "_hold", self._holds)
        after(Link, "post", self._posted)
        after(Quorum, "__init__", self._calls_ledger)
        after(Attempt, "__init__", self._works_on)
        after(Attempt, "end_step", self._opened)
        after(Judge, "_seconders", self._passed_over)
        self._tap_visits()

    def _holds(self, keys: SealingKeys, *_: object) -> None:
        for secret in keys.secrets.values():
            self._truth.write(OwnKey(secret))

    def _calls_ledger(self, line: Quorum, *_: object) -> None:
        self._truth.write(OwnKey(line._links.signer.secret()))

    def _tap_visits(self) -> None:
        dial = JudgeCall.dial

        @contextlib.asynccontextmanager
        async def tapped(call: JudgeCall) -> AsyncIterator[Link]:
            try:
                async with dial(call) as link:
                    yield link
            except Unavailable:
                self._truth.write(Missed(call._judge))
                raise

        mock.patch.object(JudgeCall, "dial", tapped).start()

    def _passed_over(self, judge: Judge, _: object, seconders: list[bytes]) -> None:
        for key in seconders:
            if not judge.member.follower.directory.is_serving(key):
                self._truth.write(Missed(key))

    def _posted(self, link: Link, frame: Buffer, *_: object) -> None:
        head = bytes(frame[_HEAD])
        if is_chunk(frame):
            frame = self._without_words(link, frame)
        has_asker = time.monotonic() < self._had_asker_at_s + _ASKER_LINGERS_S
        if has_asker or not (head.startswith(_FRAME) or frame[: len(BARE)] == BARE):
            self._traffic.write(Sent(link.peer, bytes(frame)))

    def _without_words(self, link: Link, frame: Buffer) -> bytes:
        preprocessing = committee_messages.decode_from_dealer(frame)
        assert isinstance(preprocessing, committee_messages.Preprocessing)
        if self._is_askers(preprocessing.manifest):
            self._truth.write(
                Dealt(link.peer, preprocessing.manifest, preprocessing.chunk.digest())
            )
        return encode(
            replace(
                preprocessing,
                chunk=replace(preprocessing.chunk, preprocessing=b"", corrections=b""),
            )
        )

    def _works_on(self, attempt: Attempt, *_: object) -> None:
        if self._is_askers(attempt.manifest):
            self._had_asker_at_s = time.monotonic()

    def _opened(self, attempt: Attempt, *_: object) -> None:
        self._works_on(attempt)
        if self._is_askers(attempt.manifest):
            sample = attempt.sent[-1][:_OPENING_SAMPLE_BYTES]
            self._truth.write(Known(attempt.manifest, Secret.OPENING, sample))


class ClientTaps(_Taps):
    """Every secret of every attempt, and every plaintext with the key that it was sealed to."""

    def put_on(self) -> None:
        self._manifests: dict[bytes, bytes] = {}  # by master seed
        after(hpke, "seal", self._sealed)
        after(client_attempt, "seal_question", self._attempted)
        after(client_attempt.Attempt, "__init__", self._entrusted)
        after(envelopes, "reply_key", self._keyed)
        after(Asker, "unmask", self._unmasked)

    def _sealed(self, recipient: bytes, _: bytes, data: bytes, __: object) -> None:
        self._traffic.write(spool.Sealed(recipient, data.rstrip(b"\0")))

    def _attempted(self, _: object, holder: Any, __: object, *rest: Any) -> None:
        master, masked_input, sealed = rest
        manifest = self._manifests[master] = sealed.question.manifest.id()
        (self._askers / manifest.hex()).touch()
        self._truth.write(Known(manifest, Secret.MASKED_INPUT, masked_input))
        self._truth.write(Known(manifest, Secret.TOKEN, holder.public))

    def _entrusted(self, attempt: client_attempt.Attempt, *parts: Any) -> None:
        _, _, _, choice, _, _, master, _ = parts
        roster, committee = choice.roster, choice.committee
        panels = [panel(roster, committee, view) for view in View]
        judges = tuple(key for each in panels for key in each[:2])
        substitutes = tuple(key for each in panels for key in each[2:])
        manifest, job = attempt.manifest, attempt.question.manifest.terms.job
        self._truth.write(
            Attempted(ASK.get(), manifest, job, master, committee.members, judges, substitutes)
        )

    def _keyed(self, manifest: bytes, _: bytes, input_key: bytes, reply_key: ReplyKey) -> None:
        self._truth.write(Known(manifest, Secret.INPUT_KEY, input_key))
        for key in (reply_key.pad, reply_key.tag):
            self._truth.write(Known(manifest, Secret.REPLY_KEY, key))

    def _unmasked(self, asker: Asker, _: int, masked: int, __: str) -> None:
        manifest = self._manifests[asker._master]
        self._truth.write(Known(manifest, Secret.MASKED_ANSWER, bytes([masked])))
