"""Bugs for the simulation to find. Each is planted just before a schedule is played."""

import asyncio
import dataclasses
from typing import Any

from msgspec.structs import replace

from blindpair.client import request
from blindpair.client.attempt import Attempt
from blindpair.client.book import Book
from blindpair.client.replay import Replay
from blindpair.client.shortlist import Shortlist
from blindpair.gateway import attempt as at_gateway
from blindpair.gateway.core import Core
from blindpair.judge.node import Node
from blindpair.ledger import charging, vetting
from blindpair.protocol import lengths, tickets
from blindpair.protocol.dispatch import Adopt
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import Reason, Refusal
from blindpair.protocol.tickets import NotNow, Record, Use
from blindpair.volunteer import tabs
from blindpair.volunteer.core import Volunteer
from blindpair.volunteer.custody import Custody
from blindpair.volunteer.dealer import Dealing
from blindpair.volunteer.trust import Trust
from blindpair_lab.cheating.kidnappers import Kidnappers
from blindpair_lab.cheating.swindler import Swindle
from blindpair_lab.simulation import world
from blindpair_lab.simulation.schedule import Harm, Schedule, ScheduledFault
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.simulation.sketch import sketch_engine
from blindpair_lab.workloads.workload import Ask
from tests.support.rehearsal import RECEIPTS

_enter = tickets.enter


def a_retry_starts_a_token_late(_: object) -> None:
    """With the device's check off, which would stop every such token."""
    create = Attempt.__init__

    def create_late(attempt: Attempt, *parts: Any, **named: Any) -> None:
        create(attempt, *parts, **named)
        attempt.start -= bool(attempt.start)

    substitute(Attempt, __init__=create_late)
    substitute(Replay, accepts=lambda *_: True)


def the_device_accepts_any_token(schedule: Schedule) -> Schedule:
    substitute(Replay, accepts=lambda *_: True)
    return _with_colluders(schedule)


def one_cheater_gets_past_the_macs(_: object) -> None:
    """The device still stops it, so no wrong token is shown."""

    def forging(stride: int, **_: object) -> object:
        return sketch_engine(stride, is_forged=lambda manifest: manifest[0] % 2 == 0)

    substitute(world, sketch_engine=forging)


def a_client_goes_back_to_forgers(schedule: Schedule) -> Schedule:
    substitute(Shortlist, note_forgery=lambda *_: None)
    return _with_colluders(schedule)


def a_ticket_opens_3_s_early(schedule: Schedule) -> Schedule:
    def hurry(record: Record | None, use: Use, now_s: int) -> Record | NotNow:
        return _enter(record, use, now_s + 3 * bool(record))

    _replace_the_rule(hurry)
    return _with_a_thief(schedule)


def _take_any_receipt() -> None:
    substitute(Trust, _use=lambda *_: True)


def a_used_ticket_runs_again(schedule: Schedule) -> Schedule:
    """Its gateway takes any record for its own, and its committee any receipt."""
    saved = Core.saved
    _take_any_receipt()

    def mistake(core: Core, save: Any, found: Any, _: Any, now_s: float) -> None:
        as_if = found and {name: _as_entered(use, save.at_s) for name, use in save.uses.items()}
        saved(core, save, as_if, RECEIPTS, now_s)

    substitute(Core, saved=mistake)
    return _with_a_thief(schedule)


def a_retry_is_charged_afresh(_: object) -> None:
    def forget(record: Record | None, use: Use, now_s: int) -> Record | NotNow:
        if record and use.entry.ticket.number == len(record.entries):
            return replace(_enter(record, use, now_s), charged_at_s=now_s)
        return _enter(record, use, now_s)

    _replace_the_rule(forget)


def a_committee_starts_before_its_ticket_is_saved(_: object) -> None:
    saved = Core.saved
    _take_any_receipt()

    def assume(core: Core, save: Any, found: Any, _: Any, now_s: float) -> None:
        as_if = {name: _as_entered(use, save.at_s) for name, use in save.uses.items()}
        saved(core, save, as_if if found is None else found, RECEIPTS, now_s)

    substitute(Core, saved=assume)


def a_client_signs_whichever_ticket_it_is_told(schedule: Schedule) -> Schedule:
    substitute(Book, number=lambda book, _: min(book._next, tickets.TICKETS - 1))
    hoarding = ScheduledFault(0, Harm.SWINDLE, "gateway", 30, swindle=Swindle.HOARDING)
    return _with(schedule, hoarding)


def a_client_believes_that_its_token_is_used_up(schedule: Schedule) -> Schedule:
    def give_up(book: Book, not_now: NotNow) -> None:
        book.is_void = not_now.number > 0 and not_now.wait_s > 0

    substitute(Book, note_not_now=give_up)
    lying = ScheduledFault(0, Harm.SWINDLE, "gateway", 3, swindle=Swindle.FALSE_NOT_NOW)
    return _with(schedule, lying)


def a_token_in_doubt_goes_back_to_the_wallet(schedule: Schedule) -> Schedule:
    substitute(Book, is_free=property(lambda book: not book.is_charged))
    return _with(schedule, *[ScheduledFault(2.5, Harm.KILL, "gateway", 0)] * 2)


def a_committee_that_was_replaced_is_not_paid(_: object) -> None:
    """Its members count none of their output, and say so at once."""
    note_end = tabs.Tabs.note_end
    substitute(tabs, COUNT_AFTER_S=0)
    substitute(tabs.Tabs, note_end=lambda own, request, _: note_end(own, request, 0))


def no_count_is_ever_signed(schedule: Schedule) -> Schedule:
    """A member dies in mid-answer, so its committee is paid for the rest too."""
    substitute(tabs.Tabs, _close=lambda _, __, ___, tab, ____: setattr(tab, "is_closed", True))
    death = ScheduledFault(8, Harm.KILL, "committee", 0)
    return dataclasses.replace(schedule, asks=[(1.0, Ask("why?", 300, 1, 0))], faults=[death])


def the_ledger_pays_the_first_committee_for_all(_: object) -> None:
    pay = tickets.pay
    substitute(tickets, pay=lambda record: pay(replace(record, entries=record.entries[:1])))


def an_attempt_is_refused_after_its_ticket_has_left(_: object) -> None:
    saved = Core.saved

    def refuse(core: Core, save: Any, found: Any, receipts: Any, now_s: float) -> None:
        for attempt in core.writer._under_way[save]:
            core._refuse(attempt, Refusal(Reason.BUSY), now_s)
        saved(core, save, found, receipts, now_s)

    substitute(Core, saved=refuse)
    substitute(Book, is_free=property(lambda book: not book.is_charged))


def a_usual_answer_comes_in_parts(schedule: Schedule) -> Schedule:
    first_part = lengths.first_part
    substitute(lengths, first_part=lambda tokens, _: first_part(tokens, 150))
    return dataclasses.replace(schedule, asks=[(1.0, Ask("question", 300, schedule.seed, 0))])


def a_ticket_waits_for_a_slow_ledger(_: object) -> None:
    writes_are_slow(_)
    substitute(Core, read=lambda *_: None, start_unread=lambda *_: None)


def a_batch_starts_unread_at_once(schedule: Schedule) -> Schedule:
    substitute("blindpair.gateway.node", READING_S=0)
    return _with_a_thief(schedule)


def readings_are_slow(schedule: Schedule) -> Schedule:
    """By itself this is no bug, though a thief's used tickets then start."""
    glance = charging._glance

    async def dawdle(*arguments: Any) -> Any:
        await asyncio.sleep(0.75)
        return await glance(*arguments)

    substitute(charging, _glance=dawdle)
    return dataclasses.replace(_with_a_thief(schedule), faults=[])


def a_receipt_takes_3_s(_: object) -> None:
    writes_are_slow(_, 3.0)


def writes_are_slow(_: object, by_s: float = 1.5) -> None:
    """By itself this is no bug."""
    write = charging._write

    async def dawdle(*arguments: Any) -> Any:
        await asyncio.sleep(by_s)
        return await write(*arguments)

    substitute(charging, _write=dawdle)


def _as_entered(use: Use, at_s: int) -> Record:
    return Record(use.token, use.holder, at_s, (use.entry,))


def _replace_the_rule(enter: Any) -> None:
    """The gate might stop these. Without it, the checkers must see what they do."""
    substitute(tickets, enter=enter)
    substitute(charging, propose=enter)
    substitute(vetting, follows=lambda *_: True, _is_early=lambda *_: False)


def _with_a_thief(schedule: Schedule) -> Schedule:
    return dataclasses.replace(schedule, asks=[(1.0, Ask("?", 1, schedule.seed, 0, replay=True))])


def _with_colluders(schedule: Schedule) -> Schedule:
    return _with(schedule, *[ScheduledFault(0, Harm.COLLUDE, "committee", 0)] * schedule.volunteers)


def a_client_shows_its_question_to_a_fourth_committee(schedule: Schedule) -> Schedule:
    substitute("blindpair.client.shortlist", MAX_COMMITTEES=4)
    return _with(schedule, ScheduledFault(0, Harm.ABORT, "gateway", 60))


def a_client_waits_past_its_deadline(schedule: Schedule) -> Schedule:
    """A gateway that answers would end the request in time anyway, so both are frozen."""
    substitute(request.Request, check_time=lambda *_: None)
    return _with(schedule, *[ScheduledFault(6, Harm.PAUSE, "gateway", 100)] * 2)


def a_gateway_that_was_left_takes_an_attempt_back(schedule: Schedule) -> Schedule:
    substitute(Custody, _may_move=lambda *_: True)
    return _with_kidnappers(schedule)


def any_signature_has_an_attempt_adopted(schedule: Schedule) -> Schedule:
    substitute(Adopt, is_for=lambda *_: True)
    return _with_kidnappers(schedule)


def any_gateway_can_cancel_an_attempt(schedule: Schedule) -> Schedule:
    cancel = Volunteer._cancel

    def obey(member: Volunteer, gateway: Any, manifest: bytes) -> None:
        request = member._requests.get(manifest)
        cancel(member, request.gateway if request else gateway, manifest)

    substitute(Volunteer, _cancel=obey)
    return _with_kidnappers(schedule)


def _with_kidnappers(schedule: Schedule) -> Schedule:
    Kidnappers().corrupt()
    cut = ScheduledFault(5, Harm.CUT, "gateway", 20, "relay")
    asks = [(1.0, Ask("question", 300, schedule.seed, 0))]
    return dataclasses.replace(schedule, asks=asks, faults=[cut], tokens_per_exchange=4)


def a_dealers_seat_is_never_returned(_: object) -> None:
    vacate = at_gateway.Attempt.vacate

    def vacate_hosts(attempt: at_gateway.Attempt, seat: Seat) -> None:
        if seat.is_host:
            vacate(attempt, seat)

    substitute(at_gateway.Attempt, vacate=vacate_hosts)


def a_seat_is_never_returned(_: object) -> None:
    substitute(Dealing, stop=lambda *_: None)


def whoever_is_accused_is_convicted(_: object) -> None:
    substitute("blindpair.judge.rulings", has_wrong_tag=lambda *_: True)


def a_verdict_is_never_published(_: object) -> None:
    substitute(Node, _publish=lambda *_: asyncio.sleep(0))


def a_verdict_is_never_published_while_others_meddle(schedule: Schedule) -> Schedule:
    a_verdict_is_never_published(schedule)
    meddling = [ScheduledFault(0, Harm.MEDDLE, role, 0) for role in ("relay", "gateway")]
    return _with(schedule, *meddling, ScheduledFault(0, Harm.FRAME, "client", 0))


def _with(schedule: Schedule, *faults: ScheduledFault) -> Schedule:
    return dataclasses.replace(schedule, faults=[*faults, *schedule.faults])
