"""Notes why clients and gateways decided as they did, for why.py. It changes no decision."""

import functools
from collections.abc import Callable
from typing import Any
from unittest import mock

from blindpair.client.request import Request
from blindpair.gateway.attempt import Attempt, Ending, State
from blindpair.gateway.batch import Accounts
from blindpair.gateway.core import Core
from blindpair.protocol.dispatch import Ended, Outcome
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Ask, Reason, Refusal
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
        note(kind, holder=_short(request._holder.public), **fields)

    def begun(_: None, request: Request, *__: object) -> None:
        query, token = request._query, request.credit.token.id.hex()
        say(request, "c_begin", prompt=query.prompt, token=token, model=query.model.digest.hex())

    def refused(request: Request, refusal: Refusal, *_: object) -> None:
        choice = request._submitted.choice if request._submitted else request._asked
        where = {"place": choice.place, "epoch": choice.roster.epoch} if choice else {}
        told = {"reason": refusal.reason.name, "gateway": _short(request._gateway)}
        say(request, "c_refusal", state=request.state.name, **told, **where)

    def moved(request: Request, gateway: bytes, *_: object) -> None:
        say(request, "c_move", gateway=_short(gateway))

    def chosen(choice: object, request: Request, *_: object) -> None:
        if choice is None:
            say(request, "c_no_committee", epoch=request._shortlist.roster.epoch)

    _after(Request, Request._begin, begun)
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
    _before(Accounts, Accounts.saved, gateway.saved)
    _after(Core, Core.tick, gateway.ticked)


class _GatewayTrace:
    def __init__(self) -> None:
        self._holder = b""  # of the poll in hand

    def polled(self, _: Core, holder: bytes, *__: object) -> None:
        self._holder = holder

    def vetted(self, result: object, core: Core, _: bytes, ask: Ask, now_s: float) -> None:
        if isinstance(result, Refusal):
            admission = core.admission
            note(
                "g_refusal",
                run=_short(core._run),
                holder=_short(self._holder),
                reason=result.reason.name,
                retry=ask.is_retry,
                why=_obstacles(core, ask, now_s) if result.reason is Reason.UNAVAILABLE else [],
                epoch=ask.epoch,
                known=ask.epoch in core._directory.rosters,
                tokens=ask.answer_length,
                left=ask.left_s,
                load=admission.load,
                expected=[round(each, 3) for each in admission.paces.expected(admission.load)],
            )

    def queued(self, core: Core, attempt: Attempt) -> None:
        members = [_short(key) for key in attempt.committee.members]
        self._say(attempt, "g_queued", run=_short(core._run), members=members)

    def ended(self, _: Core, attempt: Attempt, ending: Ending) -> None:
        if attempt.state is not State.ENDED:
            counts = {"made": attempt.output.count, "debited": attempt.allowed}
            counts |= {"sent": attempt.sent, "of": attempt.length}
            self._say(attempt, "g_end", ending=ending.name, state=attempt.state.name, **counts)

    def reported(self, _: Core, attempt: Attempt, seat: Seat, ended: Ended, __: float) -> None:
        if ended.outcome is not Outcome.FINISHED:
            why = {"outcome": ended.outcome.name, "suspect": getattr(ended.suspect, "name", "")}
            self._say(attempt, "g_report", seat=seat.name, **why)

    def saved(self, accounts: Accounts, results: list[object] | None) -> None:
        for (attempt, write), result in zip(accounts._under_way[0], results or (), strict=False):
            if (refusal := getattr(result, "name", "")) or not attempt.ordinal:
                kind = type(write).__name__
                self._say(attempt, "g_ledger", write=kind, result=refusal or "counted")

    def ticked(self, _: None, core: Core, now_s: float) -> None:
        admission, directory = core.admission, core._directory
        note(
            "g_tick",
            run=_short(core._run),
            load=admission.load,
            limit=round(min(admission.limit, 9999)),
            pace=round(admission.paces.usual.token_s, 3),
            silent=admission.paces.is_silent,
            no_ledger=core.accounts.lacks_ledger,
            held=len(core.queue._held_back),
            linked=len(core.health.volunteers),
            epochs=list(directory.rosters),
            circuits=sum(each.is_open(now_s) for each in core.health._circuits.values()),
            pairs=len(directory.newest.working_pairs()) if directory.rosters else 0,
            anonymity_set=core.status.size,
        )

    def _say(self, attempt: Attempt, kind: str, **fields: object) -> None:
        note(kind, holder=_short(attempt.holder), number=attempt.name.number, **fields)


def _obstacles(core: Core, ask: Ask, now_s: float) -> list[str]:
    members, found = ask.committee.members, []
    for key, seat in zip(members, Seat, strict=True):
        if why := _obstacle(core, key, seat, ask.is_retry, now_s):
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
        "leaving": known.heartbeat.is_leaving,
        "said full": known.said_full,
        "unheard": not known.takes_work(now_s),
        "no room": not known.has_room(seat, 24 if is_retry else 0),
    }
    return next((why for why, holds in reasons.items() if holds), "")
