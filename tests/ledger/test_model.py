"""Runs `protocol/tickets.py` through every state of two small worlds, and then with planted bugs.

Both have a book of seven tickets, an answer of two output tokens, and clocks that differ by a tick.
The signatures are real. A write is a compare-and-set. For a deeper search than the tests make:

    python -m tests.ledger.test_model TICKS
"""

import contextlib
import functools
import itertools
import sys
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from typing import Any, NamedTuple, TypeVar
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.signing import is_signed
from blindpair.protocol import tickets
from blindpair.protocol.tickets import Entry, NotNow, Record, Ticket, Use
from blindpair_lab.bench.books import Book

S = TypeVar("S", bound=Hashable)

OPENS_AFTER = (0, 0, 2, 4, 8, 32, 128)
NUMBERS = range(len(OPENS_AFTER))
LENGTH = 2
SKEW = 1
HOLDER, FORGER = Book.made_up(), Book.made_up()
_is_signed = functools.cache(is_signed)


class Broken(Exception):
    pass


def require(holds: object, complaint: str) -> None:
    if not holds:
        raise Broken(complaint)


@contextlib.contextmanager
def small_book() -> Iterator[None]:
    with mock.patch.multiple(
        tickets,
        OPENS_AFTER_S=OPENS_AFTER,
        TICKETS=len(OPENS_AFTER),
        CLOCK_SLACK_S=SKEW,
        is_signed=_is_signed,
    ):
        yield


def reachable(start: S, steps: Callable[[S], Iterator[S]]) -> Iterator[S]:
    seen, waiting = {start}, [start]
    while waiting:
        yield (state := waiting.pop())
        following = set(steps(state)) - seen
        seen |= following
        waiting += following


def opened_by(age: int) -> int:
    """In the checker's own words, so that a bug in the rule cannot move the bound."""
    return sum(after <= age for after in OPENS_AFTER)


@functools.cache
def ticket(number: int, length: int = LENGTH, signer: Book = HOLDER) -> Ticket:
    a, b, c, d = (bytes([number, seat]) * 16 for seat in range(4))
    return Ticket.signed(signer.holder, number, length, (a, b, c, d))


def record_of(charged_at: int, entries: tuple[Entry, ...]) -> Record:
    return Record(HOLDER.token, HOLDER.holder.public, charged_at, entries)


def enter(record: Record | None, entry: Entry, now: int) -> Record | NotNow:
    return tickets.enter(record, Use(HOLDER.token, HOLDER.holder.public, entry), now)


# An honest holder against everybody else.
#
# While the trouble lasts, the adversary is every gateway, relay and committee. It has all that the
# client ever signed, says anything, and makes any write that the gate lets through. That covers
# deaths, lost and late messages, replays, wrong tags and withheld output. The model can change,
# and the ledger can be restored without its records. Time 0 is the client's first submission.


class Trouble(NamedTuple):
    now: int = 0
    record: Record | None = None
    signed: frozenset[Ticket] = frozenset()
    number: int = 0  # With `received`, this is all of the client's state that matters.
    received: int = 0


def may_sign(number: int, now: int) -> bool:
    return number < tickets.open_by(now)


@functools.cache
def hostile_writes(record: Record | None, signed: frozenset[Ticket], now: int) -> list[Record]:
    """It tries forged tickets, every time of charge, and to rewrite or shorten the record."""
    entries = record.entries if record else ()
    times = (record.charged_at_s, now + 1) if record else range(-1, now + 4)
    tries = []
    for charged_at, kept in itertools.product(times, {entries, entries[:-1]}):
        for number, length in itertools.product(NUMBERS[len(kept) :][:2], range(1, LENGTH + 1)):
            signer = HOLDER if ticket(number, length) in signed else FORGER
            entry = Entry(ticket(number, length, signer), b"hostile", ())
            tries.append(record_of(charged_at, (*kept, entry)))
    return [new for new in tries if tickets.follows(record, new, now)]


def trouble(ends_by: int, state: Trouble) -> Iterator[Trouble]:
    if may_sign(state.number, state.now):
        latest = ticket(state.number, LENGTH - state.received)
        yield state._replace(signed=state.signed | {latest})
    if not state.signed:
        return
    if state.now < ends_by:
        yield state._replace(now=state.now + 1)
    for number in NUMBERS:  # An acceptance or a refusal, true or false.
        yield state._replace(number=number)
    for received in range(LENGTH):  # Output, or a change of model.
        yield state._replace(received=received)
    yield state._replace(record=None)  # A restore.
    for new in hostile_writes(state.record, state.signed, state.now):
        is_longer = replace(new, entries=new.entries[:-1]) == state.record
        require(is_longer or not state.record, "a second charge has replaced the first")
        yield state._replace(record=new)


class Calm(NamedTuple):
    """The client has found an honest gateway. The adversary still writes what it has hoarded."""

    now: int
    record: Record | None
    hoard: frozenset[Ticket]
    number: int
    memory: tuple[Record | None, ...]  # the record as that gateway last saw it, if it ever did
    skew: int  # of that gateway's clock
    turns: int = 0  # in this tick


def number_to_use(number: int, now: int) -> int:
    """A gateway's word may have put it too high, and must not hold the client up at the next."""
    return next(each for each in range(number, -1, -1) if may_sign(each, now))


@functools.cache
def started_by(state: Calm) -> int:
    """The latest tick at which that gateway starts an attempt for the rest of the answer."""
    now = state.now
    require(now < 4 * OPENS_AFTER[-2] and state.turns < 20, "an honest holder is stranded")
    raids = set(map(outline, hostile_writes(state.record, state.hoard, now))) - {state.record}
    times = [started_by(state._replace(record=new)) for new in raids]
    following = state._replace(now=now + 1, turns=0)
    if may_sign(number := number_to_use(state.number, now), now):
        entry, clock, memory = Entry(ticket(number), b"honest", ()), now + state.skew, state.memory
        result = enter(memory[0], entry, clock) if memory else None
        if not isinstance(result, NotNow):
            result, memory = enter(state.record, entry, clock), (state.record,)
        if isinstance(result, Record):
            if number >= opened_by(max(0, now - result.charged_at_s)):  # The gate's clock decides.
                require(not tickets.follows(state.record, result, now), "a ticket opens early")
                return max([started_by(following), *times])
            require(tickets.follows(state.record, result, now), "the gate refuses an honest write")
            return max([now, *times])
        if not result.wait_s and may_sign(result.number, now):
            following = state._replace(turns=state.turns + 1)
        following = following._replace(number=result.number, memory=memory)
    return max([started_by(following), *times])


def outline(record: Record | None) -> Record | None:
    """From here on, lengths do not matter."""
    return record and hostile_record(record.charged_at_s, len(record.entries))


@functools.cache
def hostile_record(charged_at: int, count: int) -> Record:
    return record_of(charged_at, tuple(Entry(ticket(at), b"hostile", ()) for at in range(count)))


def memories_of(record: Record | None) -> Iterator[tuple[Record | None, ...]]:
    """Any earlier state of this record. A restore restarts every gateway, so none is older."""
    yield from ((), (None,))
    if record:
        for count in range(len(record.entries)):
            yield (hostile_record(record.charged_at_s, count + 1),)


def check_pay(record: Record, signed: frozenset[Ticket]) -> None:
    used = [entry.ticket for entry in record.entries]
    require(signed.issuperset(used), "a ticket is saved that its holder never signed")
    asked_for = 4 * sum(each.length for each in used)
    require(tickets.pay(record).total() == asked_for, "a ticket has taken another's pay")


def check_honest(ticks: int) -> dict[int, int]:
    """For each tick at which the trouble may end, the latest at which the answer goes on."""
    started_by.cache_clear()
    hostile_writes.cache_clear()
    latest, cases = dict[int, int](), set[object]()
    for state in reachable(Trouble(), functools.partial(trouble, ticks)):
        if state.record:
            check_pay(state.record, state.signed)
        now, record = state.now, outline(state.record)
        hoard = frozenset(ticket(each.number) for each in state.signed)
        if (case := (now, record, hoard, state.number)) in cases:
            continue
        cases.add(case)
        # The adversary can hold the charge back until the trouble ends, and date it ahead.
        bound = now + 2 * SKEW + OPENS_AFTER[opened_by(now)]
        for memory, skew in itertools.product(memories_of(record), (-SKEW, 0, SKEW)):
            at = started_by(Calm(*case, memory, skew))
            require(at <= bound, "an honest holder waits past the bound")
            latest[now] = max(latest.get(now, 0), at)
    return latest


# A liar against two honest gateways.
#
# It signs any ticket at any time, and gives it to either gateway, again and again. A gateway's
# read, its write and the reply are separate steps. Replies get lost, and gateways die.


class Desk(NamedTuple):
    """What one gateway has in hand."""

    entry: Entry
    read: Record | None = None
    wish: Record | None = None
    is_saved: bool = False


class Theft(NamedTuple):
    now: int = 0
    record: Record | None = None
    desks: tuple[Desk | None, ...] = (None, None)
    started: int = 0


def nonce_for(gateway: int) -> bytes:
    return b"%d" % gateway


@functools.cache
def without_nonce(record: Record | None, nonce: bytes) -> Record | None:
    """A nonce is never drawn twice. So this world may use its name again, once it has wiped it."""
    if record is None:
        return None
    entries = (Entry(it.ticket, b"old", ()) if it.nonce == nonce else it for it in record.entries)
    return replace(record, entries=tuple(entries))


def with_desk(state: Theft, gateway: int, desk: Desk | None) -> Theft:
    return state._replace(desks=(*state.desks[:gateway], desk, *state.desks[gateway + 1 :]))


def cleared(state: Theft, gateway: int) -> Theft:
    wiped = functools.partial(without_nonce, nonce=b"%d" % gateway)
    desks = with_desk(state, gateway, None).desks
    desks = tuple(it and it._replace(read=wiped(it.read), wish=wiped(it.wish)) for it in desks)
    return state._replace(record=wiped(state.record), desks=desks)


def may_start(desk: Desk) -> bool:
    return desk.is_saved


def theft(ends_by: int, state: Theft) -> Iterator[Theft]:
    if state.now < ends_by:
        yield state._replace(now=state.now + 1)
    for gateway, desk in enumerate(state.desks):
        if desk is None:
            for number in NUMBERS:
                yield with_desk(state, gateway, Desk(Entry(ticket(number), nonce_for(gateway), ())))
            continue
        yield cleared(state, gateway)  # It dies, gives up, or tells the client of a refusal.
        result = enter(state.record, desk.entry, state.now + gateway * SKEW)
        if isinstance(result, Record):  # It reads, for the first time or after a lost reply.
            yield with_desk(state, gateway, Desk(desk.entry, state.record, result))
        if desk.wish and desk.read == state.record:
            saved = Desk(desk.entry, is_saved=True)
            yield with_desk(state._replace(record=desk.wish), gateway, saved)
        if may_start(desk):
            yield cleared(state._replace(started=state.started + 1), gateway)


def check_liar(ticks: int) -> dict[int, int]:
    """For each age of the token, the most attempts that it can have started."""
    most = dict[int, int]()
    for state in reachable(Theft(), functools.partial(theft, ticks)):
        saved = len(state.record.entries) if state.record else 0
        require(state.started <= saved, "work without a saved ticket")
        require(state.started <= opened_by(state.now + SKEW), "a liar has passed the bound")
        most[state.now] = max(most.get(state.now, 0), state.started)
    return most


def test_an_honest_holder_is_charged_once_and_never_stranded() -> None:
    with small_book():
        assert check_honest(8).keys() == set(range(9))


def test_a_liar_gets_exactly_the_tickets_that_have_opened() -> None:
    with small_book():
        assert check_liar(8) == {age: opened_by(age + SKEW) for age in range(9)}


_follows, _enter, _here = tickets.follows, tickets.enter, sys.modules[__name__]
BUGS: dict[str, tuple[Callable[[int], object], object, str, Any]] = {
    "the client signs tickets before they open": (
        check_honest, _here, "may_sign", lambda number, _: number < NUMBERS[-1],
    ),
    "the client waits for whatever number it was told": (
        check_honest, _here, "number_to_use", lambda number, _: number,
    ),
    "the gate checks no signature": (check_honest, tickets, "is_signed", lambda *_: True),
    "the gate takes any time of charge": (check_honest, tickets, "CLOCK_SLACK_S", 99),
    "the gate lets a record be replaced": (
        check_honest, tickets, "follows",
        lambda old, *it: _follows(old, *it) or _follows(None, *it),
    ),
    "a gateway remembers a record from before a restore": (
        check_honest, _here, "memories_of", lambda _: [(hostile_record(-1, 3),)],
    ),
    "only the last ticket is paid": (
        check_honest, tickets, "pay",
        lambda it: Counter(dict.fromkeys((last := it.entries[-1].ticket).members, last.length)),
    ),
    "gateways draw no nonce": (check_liar, _here, "nonce_for", lambda _: b""),
    "a committee starts before the write": (check_liar, _here, "may_start", lambda it: it.wish),
    "gateways ignore the time": (
        check_liar, tickets, "enter", lambda old, use, now: _enter(old, use, now + 999 * bool(old)),
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name: str) -> None:
    check, module, attribute, bug = BUGS[name]
    with small_book(), mock.patch.object(module, attribute, bug), pytest.raises(Broken):
        check(3)


if __name__ == "__main__":
    with small_book():
        for check in (check_honest, check_liar):
            sys.stdout.write(f"{check.__name__}: {sorted(check(int(sys.argv[1])).items())}\n")
