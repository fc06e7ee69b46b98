"""Bugs for the simulation to find. Each is planted just before a schedule is played."""

import asyncio
import dataclasses
from typing import Any

from msgspec.structs import replace

from blindpair.client import request
from blindpair.client.attempt import Attempt
from blindpair.gateway import attempt as at_gateway
from blindpair.gateway import batch
from blindpair.gateway.core import Core
from blindpair.judge.node import Node
from blindpair.ledger import meter
from blindpair.ledger.meter import Meter
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.polls import TOKENS_PER_REPLY, Reason, Stream
from blindpair.volunteer.dealer import Dealing
from blindpair_lab.simulation.schedule import Harm, Schedule, ScheduledFault
from blindpair_lab.simulation.seams import substitute


def a_retry_starts_a_token_late(_: object) -> None:
    create = Attempt.__init__

    def create_late(attempt: Attempt, *parts: Any) -> None:
        create(attempt, *parts)
        attempt._start -= bool(attempt._start)

    substitute(Attempt, __init__=create_late)


def a_closed_token_can_be_used_again(_: object) -> None:
    apply = meter.apply

    def reopen(record: Meter | None, write: meter.Write) -> Meter | meter.Refusal:
        return apply(record and replace(record, is_closed=False), write)

    _replace_the_meter(reopen)


def a_retry_refills_the_balance(_: object) -> None:
    apply = meter.apply

    def refill(record: Meter | None, write: meter.Write) -> Meter | meter.Refusal:
        if record and record.entries[-1].attempt.number < write.attempt.number:
            entries = (
                meter.Entry(each.attempt, 0, meter.Status.SETTLED) for each in record.entries
            )
            record = replace(record, entries=tuple(entries))
        return apply(record, write)

    _replace_the_meter(refill)


def a_retry_is_charged_afresh(_: object) -> None:
    apply = meter.apply

    def forget(record: Meter | None, write: meter.Write) -> Meter | meter.Refusal:
        if (
            isinstance(write, meter.Debit)
            and record
            and record.entries[-1].attempt != write.attempt
        ):
            return apply(None, write._replace(is_retry=False))
        return apply(record, write)

    _replace_the_meter(forget)


def a_gateway_gives_back_what_it_has_sent(_: object) -> None:
    _alter_settlements(most=0, signed=0)


def output_leaves_before_its_debit(_: object) -> None:
    def stream(attempt: at_gateway.Attempt, index: int) -> Stream:
        stop = min(index + TOKENS_PER_REPLY, attempt.output.count, attempt.limit)
        attempt.sent = max(attempt.sent, stop)
        return Stream(attempt.manifest, index, attempt.output.sealed(index, stop))

    substitute(at_gateway.Attempt, stream=stream)


def an_unanswered_debit_is_taken_as_saved(_: object) -> None:
    take = batch.Accounts.saved

    def assume(accounts: batch.Accounts, results: Any) -> Any:
        writes = [write for _, write in accounts._under_way[0]]
        return take(accounts, results or [meter.apply(None, write) for write in writes])

    substitute(batch.Accounts, saved=assume)


def a_committee_that_was_replaced_is_not_paid(_: object) -> None:
    """The last committee gets its share, so the token's total stays as it should be."""
    apply = meter.apply

    def pay_the_last(record: Meter | None, write: meter.Write) -> Meter | meter.Refusal:
        result = apply(record, write)
        if not (isinstance(result, Meter) and result.is_closed):
            return result
        *earlier, last = result.entries
        total = result.debited
        unpaid = (replace(each, debited=0, sent=0) for each in earlier)
        return replace(result, entries=(*unpaid, replace(last, debited=total, sent=total)))

    _replace_the_meter(pay_the_last)


def a_meter_is_never_closed(_: object) -> None:
    _alter_settlements(closes=False)


def _replace_the_meter(apply: Any) -> None:
    """The gate would stop most of these. Without it, the checkers must see what they do."""

    def always(*_: object) -> bool:
        return True

    substitute(meter, apply=apply, is_sound=always, follows=always)


def _alter_settlements(**changes: Any) -> None:
    apply = meter.apply

    def alter(record: Meter | None, write: meter.Write) -> Meter | meter.Refusal:
        return apply(
            record, write._replace(**changes) if isinstance(write, meter.Settle) else write
        )

    _replace_the_meter(alter)


def an_attempt_is_refused_after_its_debit_has_left(_: object) -> None:
    review = Core._review

    def refuse(core: Core, attempt: at_gateway.Attempt, *rest: Any) -> None:
        if attempt.state is at_gateway.State.COUNTING:
            core._refuse(attempt, Reason.BUSY)
        else:
            review(core, attempt, *rest)

    substitute(Core, _review=refuse)


def a_client_shows_its_question_to_a_fourth_committee(schedule: Schedule) -> Schedule:
    substitute("blindpair.client.shortlist", MAX_COMMITTEES=4)
    return _with(schedule, ScheduledFault(0, Harm.ABORT, "gateway", 60))


def a_client_waits_past_its_deadline(schedule: Schedule) -> Schedule:
    """A gateway that answers would end the request in time anyway, so both are frozen."""
    substitute(request.Request, check_time=lambda *_: None)
    return _with(schedule, *[ScheduledFault(6, Harm.PAUSE, "gateway", 100)] * 2)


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
