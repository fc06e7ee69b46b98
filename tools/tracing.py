"""Notes why clients and gateways decided as they did, for why.py. It changes no decision."""

import functools
import os
from collections.abc import Callable
from statistics import median
from typing import Any
from unittest import mock

from blindpair.client.request import Request
from blindpair.client.shortlist import Choice
from blindpair.gateway.adoptions import Adoption
from blindpair.gateway.attempt import Attempt, Ending, State
from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Ask, Reason, Refusal
from blindpair.protocol.tickets import BEFORE_NEWCOMERS, NotNow
from tools.notes import note


def _before(owner: type, method: Callable[..., Any], watch: Callable[..., None]) -> None:
    """`watch` gets the method's arguments."""
    inner = getattr(owner, method.__name__)

    @functools.wraps(inner)
    def watched(*arguments: object, **named: object) -> object:
        watch(*arguments, **named)
        return inner(*arguments, **named)

    mock.patch.object(owner, method.__name__, watched).start()


def _after(owner: type, method: Callable[..., Any], watch: Callable[..., None]) -> None:
    """`watch` gets the method's result, and then its arguments."""
    inner = getattr(owner, method.__name__)

    @functools.wraps(inner)
    def watched(*arguments: object, **named: object) -> object:
        result = inner(*arguments, **named)
        watch(result, *arguments, **named)
        return result

    mock.patch.object(owner, method.__name__, watched).start()


def _short(key: bytes) -> str:
    return key.hex()[:8]


def trace_clients() -> None:
    def say(request: Request, kind: str, **fields: object) -> None:
        note(kind, holder=_short(request.book.holder.public), **fields)

    def begun(_: None, request: Request, *__: object) -> None:
        query, token = request._query, request.book.credit.token.id.hex()
        say(request, "c_begin", prompt=query.prompt, token=token, model=query.model.digest.hex())

    def put_off(request: Request, not_now: NotNow) -> None:
        say(request, "c_not_now", number=not_now.number, wait_s=not_now.wait_s)

    def refused(request: Request, choice: Choice, refusal: Refusal, *_: object) -> None:
        where = {"place": choice.place, "epoch": choice.roster.epoch}
        told = {"reason": refusal.reason.name, "gateway": _short(request._gateway)}
        say(request, "c_refusal", state=request.state.name, **told, **where)

    def moved(request: Request, gateway: bytes, *_: object) -> None:
        say(request, "c_move", gateway=_short(gateway))

    def chosen(choice: object, request: Request, *_: object) -> None:
        if choice is None:
            say(request, "c_no_committee", epoch=request._shortlist.roster.epoch)

    _after(Request, Request.begin, begun)
    _before(Request, Request._take_not_now, put_off)
    _before(Request, Request._take_refusal, refused)
    _before(Request, Request._move_to, moved)
    _after(Request, Request._choose, chosen)


def trace_gateway() -> None:
    gateway = _GatewayTrace()
    _before(Core, Core.poll, gateway.polled)
    _after(Core, Core._vet, gateway.vetted)
    _before(Core, Core._enqueue, gateway.queued)
    _before(Core, Core._end, gateway.ended)
    _before(Core, Core._take_end, gateway.reported)
    _before(Core, Core._send, gateway.sent)
    _before(Core, Core._start, gateway.started)
    _before(Core, Core._refuse, gateway.refused)
    _after(Core, Core._adopt, gateway.adopted)
    _before(Core, Core._give_up, gateway.gave_up)
    _after(Core, Core.tick, gateway.ticked)


class _GatewayTrace:
    def __init__(self) -> None:
        self._holder = b""  # of the poll in hand
        self._run = _short(os.urandom(8))  # tells this process from the one that it replaces

    def polled(self, _: Core, holder: bytes, *__: object) -> None:
        self._holder = holder

    def vetted(self, result: object, core: Core, ask: Ask, now_s: float, _: bool) -> None:
        if isinstance(result, Refusal):
            hosts = filter(None, map(core.health.volunteers.get, ask.committee.hosts))
            note(
                "g_refusal",
                run=self._run,
                holder=_short(self._holder),
                reason=result.reason.name,
                ticket=ask.number,
                why=_obstacles(core, ask, now_s) if result.reason is Reason.UNAVAILABLE else [],
                epoch=ask.epoch,
                known=ask.epoch in core._directory.rosters,
                tokens=ask.answer_length,
                left=ask.left_s,
                load=len(core.in_flight),
                promised=[round(host.token_s(len(host.hosting) + 1), 3) for host in hosts],
            )

    def queued(self, core: Core, attempt: Attempt) -> None:
        members = [_short(key) for key in attempt.committee.members]
        self._say(attempt, "g_queued", run=self._run, members=members)

    def ended(self, _: Core, attempt: Attempt, ending: Ending, __: float) -> None:
        if attempt.state is not State.ENDED:
            counts = {"made": attempt.output.count, "of": attempt.length}
            self._say(attempt, "g_end", ending=ending.name, state=attempt.state.name, **counts)

    def reported(self, _: Core, attempt: Attempt, seat: Seat, ended: Ended, __: float) -> None:
        if ended.outcome is not Outcome.FINISHED:
            why = {"outcome": ended.outcome.name, "suspect": getattr(ended.suspect, "name", "")}
            self._say(attempt, "g_report", seat=seat.name, **why)

    def sent(self, _: Core, attempt: Attempt, *__: object) -> None:
        self._say(attempt, "g_sent")

    def started(self, _: Core, attempt: Attempt, *__: object) -> None:
        self._say(attempt, "g_ledger", result="saved")

    def refused(self, _: Core, attempt: Attempt, refusal: NotNow | Refusal, __: float) -> None:
        self._say(attempt, "g_ledger", result=type(refusal).__name__)

    def adopted(self, _: None, core: Core, adoption: Adoption, __: float) -> None:
        if adoption.attempt in core.in_flight:
            self._say(adoption.attempt, "g_adopted", run=self._run)

    def gave_up(self, _: Core, adoption: Adoption, __: float) -> None:
        confirmed = sorted(seat.name for seat in adoption.attempt.confirmed)
        told = {"asked": len(adoption.asked), "confirmed": confirmed, "left": adoption.batches_left}
        self._say(adoption.attempt, "g_unadopted", run=self._run, **told)

    def ticked(self, _: None, core: Core, now_s: float, __: int) -> None:
        directory = core._directory
        note(
            "g_tick",
            run=self._run,
            load=core.load.attempts,
            seats=core.load.seats,
            pace=round(median([each.progress.token_s for each in core.in_flight] or [0]), 3),
            no_ledger=core.writer.lacks_ledger,
            held=len(core.queue._held_back),
            linked=len(core.health.volunteers),
            epochs=list(directory.rosters),
            circuits=sum(each.is_open(now_s) for each in core.health._circuits.values()),
            pairs=len(directory.newest.working_pairs()) if directory.rosters else 0,
            anonymity_set=core.status.size,
        )

    def _say(self, attempt: Attempt, kind: str, **fields: object) -> None:
        note(kind, holder=_short(attempt.holder), number=attempt.number, **fields)


def _obstacles(core: Core, ask: Ask, now_s: float) -> list[str]:
    members, found = ask.committee.members, []
    for key, seat in zip(members, Seat, strict=True):
        if why := _obstacle(core, key, seat, ask.number in BEFORE_NEWCOMERS, now_s):
            found.append(f"{_short(key)} {why}")
    for name, circuit in core.health._circuits.items():
        keys = [each for each in name if isinstance(each, bytes)]
        if set(keys) <= set(members) and circuit.is_open(now_s):
            found.append(f"{'+'.join(map(_short, keys))} circuit {circuit.points}")
    return found or ["slow, separated or full"]


def _obstacle(core: Core, key: bytes, seat: Seat, is_retry: bool, now_s: float) -> str:
    roster, known = core._directory.newest, core.health.volunteers.get(key)
    if not roster.machine(key):
        return "unlisted"
    if key in roster.removals:
        return str(roster.removals[key].value)
    if not known:
        return "unlinked"
    reasons = {
        "resting": core._directory.is_out(roster[key]),
        "unseated": seat in (Seat.HOST_A, Seat.HOST_B) and not roster.is_seated(key),
        "leaving": known.heartbeat.is_leaving,
        "said full": known.said_full,
        "unheard": not known.takes_work(now_s),
        "no room": not (known.has_spare_room(seat) if is_retry else known.has_room(seat)),
    }
    return next((why for why, holds in reasons.items() if holds), "")
