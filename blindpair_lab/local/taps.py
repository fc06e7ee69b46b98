"""Notes what a node sees, at the point where it has decrypted all that it can.

Taps are put on inside the node's own process, by the lab. Honest code has no hook for them.
"""

import functools
import inspect
from collections.abc import Callable
from typing import Any

import msgspec

from blindpair.base.signing import Signer
from blindpair.gateway.core import Core
from blindpair.issuer.service import Issuer
from blindpair.model.forms import AnyModel
from blindpair.mpc.attempt import Assignment
from blindpair.mpc.dealer import Dealer
from blindpair.mpc.host import Host, Released
from blindpair.mpc.job import Job
from blindpair.net import http
from blindpair.protocol.dispatch import Run
from blindpair.protocol.polls import Poll, Submit
from blindpair.relay.service import Relay
from blindpair.volunteer.channels import Engine
from blindpair.volunteer.dealer import Dealing
from blindpair.volunteer.host import Hosting
from blindpair.volunteer.trust import Trust
from blindpair_lab.local.notes import Notes

_NOTE = "sightings"


class Sighting(msgspec.Struct, frozen=True):
    kind: str
    data: bytes


def sightings(notes: Notes) -> list[Sighting]:
    return [msgspec.json.decode(line, type=Sighting) for line in notes.lines(_NOTE)]


class Taps:
    def __init__(self, notes: Notes) -> None:
        self._notes = notes

    def put_on(self, role: str) -> None:
        if role in ("issuer", "relay"):  # A gateway's callers are relays.
            after(http._Connection, "connection_made", self._was_called)
        after(Issuer, "_draw", lambda _, request, *__: self._saw("code", request.authorization))
        after(Issuer, "_sell", self._sold)
        after(Relay, "_relay", lambda _, request, reply: self._saw("poll", request.body))
        after(Core, "poll", self._heard)
        after(Dealer, "__init__", self._dealt)
        after(Host, "admit", self._admitted)
        after(Host, "receive", self._received)

    def _was_called(self, _: object, transport: Any, __: object) -> None:
        self._saw("address", transport.get_extra_info("peername")[0])

    def _sold(self, _: Issuer, code: str, group: str, key: object, epoch: int, *rest: Any) -> None:
        self._saw("group", group)
        for blinded in rest[0]:
            self._saw("blinded token", blinded)

    def _heard(self, _: Core, holder: bytes, poll: Poll, *__: object) -> None:
        if isinstance(step := poll.step, Submit):
            self._saw("token", step.token.id)
            self._saw_lengths(step.question.manifest.terms.job)
            self._saw("sealed input", step.question.sealed_input)
            for member in step.question.manifest.terms.committee.members:
                self._saw("committee member", member)

    def _dealt(self, _: Dealer, model: object, job: Job, master: bytes, *__: object) -> None:
        self._saw_lengths(job)
        self._saw("master seed", master)

    def _admitted(self, _: Host, model: object, assignment: Assignment, __: object) -> None:
        self._saw("masked input", assignment.masked_input)

    def _received(self, _: Host, frame: bytes, events: list[object]) -> None:
        for event in events:
            if isinstance(event, Released):
                self._saw("masked token", bytes([event.masked]))

    def _saw_lengths(self, job: Job) -> None:
        self._saw("lengths", f"{job.input_length} + {job.answer_length}")

    def _saw(self, kind: str, data: bytes | str) -> None:
        sighting = Sighting(kind, data.encode() if isinstance(data, str) else data)
        self._notes.append(_NOTE, msgspec.json.encode(sighting).decode())


def noting_deals(engine: Engine, note: Callable[[bytes], None]) -> Engine:
    """`note` gets the manifest of each attempt that it deals for."""

    def make_dealer(
        model: AnyModel, job: Job, master: bytes, manifest: bytes, own: Signer
    ) -> Dealer:
        note(manifest)
        return engine.make_dealer(model, job, master, manifest, own)

    return Engine(engine.make_host, make_dealer, engine.make_pace)


def watch_receipts(note: Callable[[bytes], None]) -> None:
    """`note` gets the manifest of each attempt that a volunteer takes to be paid for."""

    def checked(_: Trust, __: object, gateway: object, run: Run, is_good: bool) -> None:
        if is_good:
            note(run.part.manifest.id())

    after(Trust, "_use", checked)


def watch_work(note: Callable[[bytes, int], None]) -> None:
    """`note` gets each attempt's manifest as a volunteer stops, and its output tokens so far."""
    for half in (Hosting, Dealing):
        after(half, "stop", lambda _, request, tokens: note(request.id, tokens))


def after(owner: object, method: str, observe: Callable[..., None]) -> None:
    """Call `observe` with each call's unnamed arguments and then its result. Change nothing."""
    original = getattr(owner, method)

    def tapped(*arguments: object, **named: object) -> object:
        observe(*arguments, result := original(*arguments, **named))
        return result

    async def tapped_coroutine(*arguments: object, **named: object) -> object:
        observe(*arguments, result := await original(*arguments, **named))
        return result

    wrapper = tapped_coroutine if inspect.iscoroutinefunction(original) else tapped
    setattr(owner, method, functools.wraps(original)(wrapper))
