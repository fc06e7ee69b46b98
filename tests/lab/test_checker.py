"""The checker is proved by planting each broken promise in a history that is otherwise clean."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import reduce
from typing import Any

import msgspec
import pytest

from blindpair.protocol.tickets import OPENS_AFTER_S, TICKETS
from blindpair_lab.trial.accounts import open_at, shares_for
from blindpair_lab.trial.checker import check
from blindpair_lab.trial.history import (
    Attempt,
    Blow,
    Books,
    Charge,
    Conduct,
    Corruption,
    History,
    Outcome,
    Piece,
    Record,
    Removal,
    Replay,
    Rest,
    Stop,
    Ticket,
    Wait,
)
from blindpair_lab.trial.setbacks import added_s_by_fault
from blindpair_lab.trial.violations import Kind
from blindpair_lab.workloads.workload import Action, Ask, Fault, Target

COMMITTEE = ["a", "b", "c", "d"]
CHEATER = Conduct("cheater", frozenset({"x"}), [Corruption(5.0, "m0")], evicted_at=9.0)
HONEST = Conduct("honest", frozenset({"a"}), [], evicted_at=None)
FIRST = Ticket(0, 16, (*"xbcd",), counts=(2, 2))
SECOND = Ticket(1, 14, (*COMMITTEE,))
PAID = Charge(1.0, (FIRST, SECOND))
HUNG_UP = Charge(4.0, (Ticket(0, 16, (*COMMITTEE,)),))
PAYOUTS = {"x": 2, "a": 30, "b": 32, "c": 32, "d": 32}
BOOKS = Books(30.0, 31.0, drawn=4, charges={"t0": PAID, "t3": HUNG_UP}, payouts=PAYOUTS)


def clean() -> History:
    """An answer that outlived a cheater, a refusal, an invalid ask, and a hang-up."""
    attempts = [
        Attempt(1.0, "m0", ["x", "b", "c", "d"]),
        Attempt(6.0, "m1", COMMITTEE, "g1", start=2, number=1),
    ]
    alone = Attempt(6.0, "m5", COMMITTEE, "g1")
    pieces = [Piece(3.0, 0, "ab"), Piece(7.0, 2, "cd"), Piece(8.0, 4, "ef")]
    records = [
        Record(0, 0.0, 1.0, 8.0, "finished", None, pieces, token="t0", attempts=attempts),
        Record(1, 1.0, None, 1.1, "refused", 5.0, token="t1"),
        Record(2, 2.0, None, 2.0, "invalid", token="t2"),
        Record(3, 3.0, 4.0, 7.0, "hung_up", None, [Piece(7.0, 0, "ab")], attempts=[alone]),
    ]
    records[3].token, records[0].tokens_taken, records[3].tokens_taken = "t3", 1, 1
    asks, references = [Ask("?", 6, 0, 0)] * 4, ["abcdef", "abcdef", None, "abcdef"]
    return History(asks, references, records, [BOOKS], True, [CHEATER, HONEST], ended_at=60.0)


Plant = Callable[[History], History]


def record(number: int, **fields: object) -> Plant:
    def plant(history: History) -> History:
        for name, value in fields.items():
            setattr(history.records[number], name, value)
        return history

    return plant


def stream(*pieces: tuple[int, str]) -> Plant:
    return record(0, pieces=[Piece(3.0, index, text) for index, text in pieces])


def books(*all_books: Books) -> Plant:
    return lambda history: replace(history, books=list(all_books))


def both(*plants: Plant) -> Plant:
    return lambda history: reduce(lambda so_far, plant: plant(so_far), plants, history)


def changed(**fields: Any) -> Plant:
    return lambda history: replace(history, **fields)


def reading(at: float = 30.0, **charges: Charge) -> Books:
    payouts = sum((shares_for(charge.tickets) for charge in charges.values()), Counter[str]())
    return replace(BOOKS, from_at=at, until_at=at + 1, charges=charges, payouts=payouts)


def first_token(*tickets: Ticket, at: float = 30.0, charged_at: float = PAID.at) -> Books:
    """The books, with these in the record of the first ask's token."""
    return reading(at, t0=Charge(charged_at, tickets), t3=HUNG_UP)


def dealt(*dealings: tuple[float, str], dealer: str = "c", is_paid: bool = True) -> Plant:
    conduct = Conduct(dealer, frozenset(dealer), [], None, dealings=list(dealings))
    conduct = replace(conduct, receipts=list(dealings) * is_paid)
    return lambda history: replace(history, volunteers=[*history.volunteers, conduct])


def stolen(tickets: int, age_s: float) -> Plant:
    """A thief has brought the first ask's token to so many tickets, so long after its charge."""
    numbers = range(2, tickets)
    replays = [
        Replay(9, [Attempt(9, f"r{n}", COMMITTEE, number=n)], [Piece(10, 0, "?" * 16)])
        for n in numbers
    ]
    saved = (Ticket(number, 16, (*COMMITTEE,)) for number in numbers)
    return both(
        record(0, replays=replays),
        books(first_token(FIRST, SECOND, *saved, at=PAID.at + age_s - 1)),
        dealt(*((9.5, f"r{number}") for number in numbers)),
    )


def in_parts(*parts: tuple[float, float], was_told: bool = True) -> Plant:
    """The first ask's 6 tokens are too many to be promised whole."""
    ending = record(0, parts=list(parts), ended_at=parts[-1][1], was_told_of_parts=was_told)
    return both(ending, changed(always_whole=5))


def stopped(*colluders: str, committee: str = "xbcd") -> Plant:
    ring = [Conduct(key, frozenset(key), [], None, colludes=True) for key in colluders]
    stop = record(0, stops=[Stop(5.5, [*committee], 2)])
    return lambda history: stop(replace(history, volunteers=[*history.volunteers, *ring]))


def refused_and_charged(sequel: Outcome | None = None) -> Plant:
    """The second ask. It may ask again at 40 s."""
    again = Record(1, 40, None, 45, sequel or "dropped", 5.0)
    if sequel == "finished":
        again.accepted_at, again.pieces = 41, [Piece(44, 0, "abcdef")]
    fields = {"sequel": again, "tokens_taken": int(sequel != "refused")} if sequel else {}
    return both(
        record(1, attempts=[Attempt(1.0, "m8", COMMITTEE)], **fields),
        books(reading(t0=PAID, t1=Charge(2, HUNG_UP.tickets), t3=HUNG_UP)),
    )


def waited(batch_s: float, ledger_s: float, at: float = 20.0) -> Plant:
    return changed(waits=[Wait("g0", at, batch_s, ledger_s)])


def shown_to(*committees: str) -> Plant:
    """After the two that the first ask has had."""
    more = [Attempt(7.0, f"m{each}", [*each], "g1") for each in committees]
    return lambda history: record(0, attempts=history.records[0].attempts + more)(history)


def volunteer(conduct: Conduct) -> Plant:
    return lambda history: replace(history, volunteers=[conduct])


LATE_WORK = [Attempt(6.0, "m5", COMMITTEE), Attempt(35.5, "m2", ["x", "b", "c", "d"])]
PAUSED = record(0, outcome="failed", retry_after_s=10.0)
LIED_TO = changed(misreported=frozenset({"m8"}))
SIGNED_AND_REFUSED = Record(
    0, 22, None, 23, "refused", 1.0, attempts=[Attempt(22, "m7", COMMITTEE)]
)
SIGNED_AND_REFUSED.sequel = Record(0, 24, 25, 26, "hung_up")
REFUSED_IN_BETWEEN = Record(0, 20, None, 21, "refused", 1.0, sequel=SIGNED_AND_REFUSED)
PLANTS: dict[str, tuple[Plant, Kind]] = {
    "a wrong token": (stream((0, "abc"), (3, "dXf")), Kind.WRONG_TOKEN),
    "a token too many": (stream((0, "abcdefg")), Kind.WRONG_TOKEN),
    "a wrong token before a hang-up": (record(3, pieces=[Piece(5, 0, "aX")]), Kind.WRONG_TOKEN),
    "a gap": (stream((0, "ab"), (3, "def")), Kind.GAP),
    "a missing start": (stream((1, "bcdef")), Kind.GAP),
    "a missing end": (stream((0, "abcde")), Kind.GAP),
    "a duplicate": (stream((0, "abc"), (2, "cdef")), Kind.DUPLICATE),
    "a silent drop": (record(0, outcome="dropped"), Kind.SILENT_DROP),
    "no end": (record(0, ended_at=None), Kind.SILENT_DROP),
    "a late answer": (record(0, ended_at=91.1), Kind.LATE_END),
    "a late failure": (both(PAUSED, record(0, ended_at=91.1)), Kind.LATE_END),
    "a late first part": (in_parts((1, 91.1), (92, 100)), Kind.LATE_END),
    "a late last part": (in_parts((1, 80), (82, 172.1)), Kind.LATE_END),
    "parts without a warning": (in_parts((1, 4), (6, 8), was_told=False), Kind.NEEDLESS_PARTS),
    "a warning only after the parts": (
        both(
            in_parts((1, 4), (6, 8), was_told=False),
            PAUSED,
            record(0, sequel=Record(0, 20, 21, 22, "hung_up", was_told_of_parts=True)),
        ),
        Kind.NEEDLESS_PARTS,
    ),
    "an eighth part": (in_parts(*((at, at + 1) for at in range(1, 9))), Kind.NEEDLESS_PARTS),
    "a refusal of a signed ticket, between two other tries": (
        both(PAUSED, record(0, sequel=REFUSED_IN_BETWEEN)),
        Kind.UNFAIR_CHARGE,
    ),
    "parts of an answer that is always whole": (
        both(in_parts((1, 4), (6, 8)), changed(always_whole=6)),
        Kind.NEEDLESS_PARTS,
    ),
    "a wrong token when asked again": (
        both(
            PAUSED,
            record(0, sequel=Record(0, 20, 21, 22, "finished", None, [Piece(22, 0, "abcdeX")])),
        ),
        Kind.WRONG_TOKEN,
    ),
    "a wrong token that one cheater got past the MACs": (stopped(), Kind.PASSED_THE_MACS),
    "the same, beside colluders elsewhere": (stopped("p", "q"), Kind.PASSED_THE_MACS),
    "the same, by one colluder": (stopped("e", committee="efgh"), Kind.PASSED_THE_MACS),
    "a return to forgers": (stopped("a", "b", committee="abcd"), Kind.TOO_MANY_COMMITTEES),
    "a fourth, once forgers have been removed": (
        both(stopped("b"), shown_to("efgh", "ijkl"), changed(removals=[Removal(6.9, ("x",))])),
        Kind.TOO_MANY_COMMITTEES,
    ),
    "a long wait for the batch": (waited(2.01, 0), Kind.LONG_WAIT),
    "a long wait for the batch and the ledger together": (waited(1, 1.01), Kind.LONG_WAIT),
    "a refusal after acceptance": (
        both(record(1, accepted_at=1.05, attempts=[Attempt(1, "m8", COMMITTEE)]), LIED_TO),
        Kind.BAD_REFUSAL,
    ),
    "a refusal without a hint": (record(1, retry_after_s=None), Kind.BAD_REFUSAL),
    "a valid ask called invalid": (record(1, outcome="invalid"), Kind.MISJUDGED_INPUT),
    "an invalid ask accepted": (
        both(record(2, accepted_at=2.0, attempts=[Attempt(2, "m8", COMMITTEE)]), LIED_TO),
        Kind.MISJUDGED_INPUT,
    ),
    "a fourth committee": (shown_to("efgh", "ijkl"), Kind.TOO_MANY_COMMITTEES),
    "a fourth that differs in its seats": (shown_to("efgh", "acbd"), Kind.TOO_MANY_COMMITTEES),
    "a fourth that differs in a dealer": (shown_to("abce", "abcf"), Kind.TOO_MANY_COMMITTEES),
    "a fifth ticket within 16 s": (stolen(5, 15.9), Kind.OVERSPEND),
    "an eighth within 128 s": (stolen(8, 127.9), Kind.OVERSPEND),
    "a seventeenth ever": (stolen(17, 10**9), Kind.OVERSPEND),
    "a charge dated back, to open tickets early": (
        books(first_token(FIRST, SECOND, charged_at=-1.1)),
        Kind.OVERSPEND,
    ),
    "a receipt before its ticket is saved": (
        both(dealt((6.1, "m1")), books(first_token(FIRST, at=6.2), BOOKS)),
        Kind.OVERSPEND,
    ),
    "a receipt before any charge": (
        both(dealt((1.1, "m0")), books(reading(1.2), BOOKS)),
        Kind.LOST_CHARGE,
    ),
    "a start on a ticket that is not the next": (
        both(dealt((1.1, "m1"), is_paid=False), books(reading(1.2), BOOKS)),
        Kind.LOST_CHARGE,
    ),
    "a start on a ticket that was used long before": (
        both(
            record(0, replays=[Replay(40, [Attempt(40, "again", COMMITTEE, number=1)])]),
            dealt((40.1, "again"), is_paid=False),
        ),
        Kind.OVERSPEND,
    ),
    "one attempt started twice": (dealt((6.1, "m1"), (9, "m1"), is_paid=False), Kind.OVERSPEND),
    "one attempt run twice": (dealt((6.1, "m1"), (9, "m1")), Kind.OVERSPEND),
    "two attempts on one ticket": (
        both(
            record(0, replays=[Replay(9, [Attempt(9, "m9", COMMITTEE, start=2, number=1)])]),
            dealt((6.1, "m1"), (9.1, "m9")),
        ),
        Kind.OVERSPEND,
    ),
    "more output than the tickets are for": (
        record(0, replays=[Replay(9, [], [Piece(10, 0, "?" * 25)])]),
        Kind.OVERSPEND,
    ),
    "a ticket entered twice": (books(first_token(FIRST, SECOND, SECOND)), Kind.OVERSPEND),
    "a ticket signed before it opens": (
        record(
            1,
            outcome="failed",
            attempts=[Attempt(1, "m8", COMMITTEE), Attempt(15.9, "m9", COMMITTEE, number=4)],
        ),
        Kind.EARLY_TICKET,
    ),
    "output before any charge": (books(reading(3.1), BOOKS), Kind.LOST_CHARGE),
    "a record made again": (
        books(first_token(FIRST, SECOND, at=9), first_token(FIRST)),
        Kind.DOUBLE_CHARGE,
    ),
    "a record dated again": (
        books(first_token(FIRST, at=4, charged_at=0), BOOKS),
        Kind.DOUBLE_CHARGE,
    ),
    "a ticket written again by another gateway": (
        books(first_token(msgspec.structs.replace(FIRST, nonce="other"), at=4), BOOKS),
        Kind.DOUBLE_CHARGE,
    ),
    "a second token for one question": (record(0, tokens_taken=2), Kind.DOUBLE_CHARGE),
    "a failure after which it must pay again": (record(0, outcome="failed"), Kind.DOUBLE_CHARGE),
    "a charge lost and made again": (books(BOOKS, reading(6, t3=HUNG_UP), BOOKS), Kind.LOST_CHARGE),
    "an extra charge": (books(reading(t0=PAID, t3=HUNG_UP, t9=PAID)), Kind.DOUBLE_CHARGE),
    "a charge that vanished": (books(BOOKS, reading(t3=HUNG_UP)), Kind.LOST_CHARGE),
    "a free answer": (books(reading(t3=HUNG_UP)), Kind.LOST_CHARGE),
    "a free hang-up": (books(reading(t0=PAID)), Kind.LOST_CHARGE),
    "a charge that was only told of": (
        record(1, outcome="failed", accepted_at=1.05, charged_at=1.06),
        Kind.LOST_CHARGE,
    ),
    "free output from a gateway that lied": (
        both(books(reading(t0=PAID)), changed(misreported=frozenset({"m5"}))),
        Kind.LOST_CHARGE,
    ),
    "a liar's charged refusal": (
        both(refused_and_charged("finished"), LIED_TO),
        Kind.UNFAIR_CHARGE,
    ),
    "a charged refusal": (refused_and_charged(), Kind.UNFAIR_CHARGE),
    "the same, though asking again went on": (refused_and_charged("finished"), Kind.UNFAIR_CHARGE),
    "the same, by a liar": (both(refused_and_charged(), LIED_TO), Kind.UNFAIR_CHARGE),
    "the same, refused again": (both(refused_and_charged("refused"), LIED_TO), Kind.UNFAIR_CHARGE),
    "a refusal that keeps the token": (record(1, tokens_taken=1), Kind.UNFAIR_CHARGE),
    "a charged token back in the wallet": (record(3, tokens_taken=0), Kind.UNFAIR_CHARGE),
    "strangers paid": (
        books(first_token(FIRST, SECOND, Ticket(2, 14, (*"pqrs",)))),
        Kind.WRONG_PAYOUT,
    ),
    "a machine paid twice": (
        both(
            record(0, replays=[Replay(9, [Attempt(9, "m9", [*"aabc"], number=2)])]),
            books(first_token(FIRST, SECOND, Ticket(2, 16, (*"aabc",)))),
        ),
        Kind.WRONG_PAYOUT,
    ),
    "a replaced committee not paid": (
        books(first_token(Ticket(0, 16, FIRST.committee, counts=(0, 1)), SECOND)),
        Kind.WRONG_PAYOUT,
    ),
    "final counts that vanish": (
        books(BOOKS, first_token(Ticket(0, 16, FIRST.committee), SECOND, at=32)),
        Kind.WRONG_PAYOUT,
    ),
    "a retry for more than was left": (
        books(first_token(FIRST, Ticket(1, 16, SECOND.committee))),
        Kind.WRONG_PAYOUT,
    ),
    "a finished committee's pay given to another": (
        books(first_token(FIRST, Ticket(1, 13, SECOND.committee))),
        Kind.WRONG_PAYOUT,
    ),
    "a longer answer sold than was asked for": (
        books(first_token(Ticket(0, 32, FIRST.committee), SECOND)),
        Kind.WRONG_PAYOUT,
    ),
    "a payout too many": (books(replace(BOOKS, payouts=PAYOUTS | {"x": 3})), Kind.WRONG_PAYOUT),
    "a payout to the wrong machine": (
        books(replace(BOOKS, payouts=PAYOUTS | {"x": 30, "a": 2})),
        Kind.WRONG_PAYOUT,
    ),
    "a draw lost": (books(replace(BOOKS, drawn=3)), Kind.CREDIT_NOT_CONSERVED),
    "a draw doubled": (books(replace(BOOKS, drawn=5)), Kind.CREDIT_NOT_CONSERVED),
    "books that disagree": (books(replace(BOOKS, complaints=["?"])), Kind.CREDIT_NOT_CONSERVED),
    "a late eviction": (volunteer(replace(CHEATER, evicted_at=35.5)), Kind.LATE_EXCLUSION),
    "no eviction": (volunteer(replace(CHEATER, evicted_at=None)), Kind.LATE_EXCLUSION),
    "work after an eviction": (record(3, attempts=LATE_WORK), Kind.LATE_EXCLUSION),
    "an honest eviction": (volunteer(replace(HONEST, evicted_at=9.0)), Kind.HONEST_EVICTED),
    "eviction of one that only gave up": (
        volunteer(replace(CHEATER, signs_its_lies=False, only_drops=True)),
        Kind.HONEST_EVICTED,
    ),
    "a liar that hides behind itself": (
        volunteer(
            replace(CHEATER, evicted_at=35.5, corruptions=[Corruption(at, "m0") for at in (5, 6)])
        ),
        Kind.LATE_EXCLUSION,
    ),
    "eviction before the act": (volunteer(replace(CHEATER, evicted_at=4.0)), Kind.HONEST_EVICTED),
}


def test_a_clean_history_passes() -> None:
    assert check(clean()) == []


@pytest.mark.parametrize("name", PLANTS)
def test_what_is_planted_is_found_and_nothing_else(name: str) -> None:
    plant, kind = PLANTS[name]
    assert {violation.kind for violation in check(plant(clean()))} == {kind}


def test_the_checkers_own_table_gives_7_attempts_in_90_s_11_in_an_hour_and_16_in_all() -> None:
    assert [open_at(age_s) for age_s in (-1, 0, 90, 3600, 10**9)] == [4, 4, 7, 11, 16]


@pytest.mark.parametrize("number", range(4, TICKETS))
def test_a_thief_may_have_each_ticket_from_when_it_opens_and_no_sooner(number: int) -> None:
    """By the protocol's table, so this also holds the checker's copy to it."""
    assert check(stolen(number + 1, OPENS_AFTER_S[number])(clean())) == []
    early = check(stolen(number + 1, OPENS_AFTER_S[number] - 0.5)(clean()))
    assert [each.kind for each in early] == [Kind.OVERSPEND]


ALLOWED: dict[str, Plant] = {
    "parts that each end in time": in_parts((1, 91), (95, 185)),
    "a pause with a hint": PAUSED,
    "a start while its ticket is written": both(
        dealt((6.1, "m1"), is_paid=False), books(first_token(FIRST, at=6.2), BOOKS)
    ),
    "a start that both dealers saw": both(dealt((6.1, "m1")), dealt((6.2, "m1"), dealer="d")),
    "a forgery by a cheater and a colluder, stopped": stopped("b"),
    "a liar's acceptance that gives nothing": both(
        record(
            1,
            outcome="failed",
            accepted_at=1.05,
            charged_at=1.06,
            attempts=[Attempt(1, "m8", COMMITTEE)],
        ),
        LIED_TO,
    ),
    "a wait of 2 s": waited(1, 1),
    "a forger evicted": volunteer(replace(HONEST, evicted_at=9, forgeries=[Corruption(5, "m5")])),
}


@pytest.mark.parametrize("name", ALLOWED)
def test_what_the_promises_allow_passes(name: str) -> None:
    assert check(ALLOWED[name](clean())) == []


@pytest.mark.parametrize(
    ("at", "do", "role", "victim", "is_excused"),
    [
        (19, "pause", "ledger-leader", "l0", True),
        (22.9, "cut", "ledger", "l0", True),
        (23.1, "cut", "ledger", "l0", False),
        (1.1, "restart", "ledger", "l0", True),
        (0.9, "restart", "ledger", "l0", False),
        (0.9, "kill", "ledger", "l0", True),
        (19, "cut", "gateway", "g0", True),
        (19, "cut", "gateway", "g1", False),
        (19, "kill", "relay", "r0", False),
    ],
)
def test_a_long_wait_is_excused_only_while_the_ledger_or_its_own_gateway_is_struck(
    at: float, do: Action, role: Target, victim: str, is_excused: bool
) -> None:
    """It waits from 20 s to 23 s. A fault lasts 4 s, and 15 s more are allowed for recovery."""
    history = waited(1, 2)(replace(clean(), blows=[blow(at, do, role, victim)]))
    assert (check(history) == []) == is_excused


def test_a_replica_that_is_replaced_makes_the_ledger_whole_again() -> None:
    blows = [blow(0.5, "kill", "ledger", "l0"), Blow(2, Fault("join", "ledger"), ["l0"])]
    assert [it.kind for it in check(waited(1, 2)(replace(clean(), blows=blows)))] == [
        Kind.LONG_WAIT
    ]


@pytest.mark.parametrize(
    ("removal", "is_confirmed"),
    [
        (Removal(6.9, ("x",)), True),
        (Removal(6.9, ("x", "b")), True),
        (Removal(7.1, ("x",)), False),
        (Removal(-90.1, ("x",)), False),
        (Removal(6.9, ("x", "e")), False),
        (Removal(6.9, ("z",)), False),
    ],
)
def test_only_the_roster_earns_a_question_a_fourth_committee(
    removal: Removal, is_confirmed: bool
) -> None:
    history = shown_to("efgh", "abcd", "ijkl")(replace(clean(), removals=[removal]))
    assert (check(history) == []) == is_confirmed


def test_an_ask_without_a_record_was_dropped() -> None:
    history = clean()
    del history.records[1]
    assert Kind.SILENT_DROP in {violation.kind for violation in check(history)}


def test_a_slow_reader_is_excused_its_own_delay_and_no_more() -> None:
    history = replace(clean(), asks=[Ask("?", 6, 0, 0, read_delay_s=10.0)] * 4)
    assert check(record(0, ended_at=150.9)(history)) == []
    assert check(record(0, ended_at=151.1)(history))


@pytest.mark.parametrize(
    ("at", "victim", "is_excused"), [(5.5, "cheater", True), (9, "cheater", False), (5, "z", False)]
)
def test_only_a_fault_on_its_committee_at_that_moment_can_hide_a_corruption(
    at: float, victim: str, is_excused: bool
) -> None:
    history = volunteer(replace(CHEATER, evicted_at=None))(clean())
    history.blows.append(Blow(at, Fault("restart", "host", for_s=1), [victim]))
    assert (check(history) == []) == is_excused


@pytest.mark.parametrize("again", ["xbcd", "xcbd", "cdxb"])
@pytest.mark.parametrize(
    ("again_at", "kinds"), [(30.0, [Kind.KNOWN_BUG]), (36.0, [Kind.LATE_EXCLUSION])]
)
def test_a_pair_that_stalls_must_get_no_more_work(
    again: str, again_at: float, kinds: list[Kind]
) -> None:
    """Even if the victim was out already, so that the liar is not suspended."""
    victim = Conduct("victim", frozenset("b"), [Corruption(1.0, "m9")], evicted_at=4.0)
    later = [Attempt(again_at, "m2", [*again]), Attempt(50, "m3", ["x", "c", "e", "d"])]
    staller = replace(CHEATER, evicted_at=None, signs_its_lies=False)
    history = replace(clean(), volunteers=[staller, victim], cover_attempts=later)
    assert [each.kind for each in check(history) if each.subject == "cheater"] == kinds


@pytest.mark.parametrize(
    ("suspended_at", "worked_at", "is_in_time"),
    [(6.0, 35.0, True), (6.0, 35.1, False), (35.1, 6.0, False), (None, 6.0, False)],
)
def test_a_liar_that_signs_nothing_must_get_no_work_with_anyone(
    suspended_at: float | None, worked_at: float, is_in_time: bool
) -> None:
    liar = replace(CHEATER, evicted_at=None, signs_its_lies=False)
    liar = replace(liar, rests=[] if suspended_at is None else rest(suspended_at, "bx"))
    later = [Attempt(worked_at, "m3", [*"xced"])]
    assert (
        check(replace(clean(), volunteers=among(liar), cover_attempts=later)) == []
    ) == is_in_time


def found_in(history: History, subject: str | None = None) -> set[Kind | str]:
    """The kinds of violation, and the names of known bugs."""
    return {
        each.detail.rpartition("(")[2][:-1] if each.kind is Kind.KNOWN_BUG else each.kind
        for each in check(history)
        if subject in (None, each.subject)
    }


def rest(at: float, parties: str, until_at: float = math.inf, registry: str = "") -> list[Rest]:
    return [Rest(at, tuple(parties), until_at, registry)]


def resting(key: str, rests: list[Rest]) -> Conduct:
    return Conduct(key, frozenset(key), [], None, rests=rests)


def among(*volunteers: Conduct) -> list[Conduct]:
    """With an honest one for every other key."""
    others = (key for key in "abcdefg" if all(key not in each.keys for each in volunteers))
    return [*volunteers, *(resting(key, []) for key in others)]


UNSIGNED = replace(CHEATER, evicted_at=None, signs_its_lies=False, rests=rest(6, "bx"))
JUDGED = replace(CHEATER, rests=rest(6, "bxcd", 9))
ACCUSER = replace(UNSIGNED, only_drops=True)


@pytest.mark.parametrize(
    ("liar", "key", "rests", "is_allowed"),
    [
        (UNSIGNED, "b", rest(6, "bx"), True),
        (UNSIGNED, "b", rest(4.9, "bx"), False),
        (UNSIGNED, "b", rest(6, "bx", registry="another"), False),
        (UNSIGNED, "b", rest(6, "bd"), False),
        (UNSIGNED, "c", rest(6, "bx"), False),
        (UNSIGNED, "a", rest(26, "ax"), False),
        (replace(UNSIGNED, rests=rest(6, "cx")), "c", rest(6, "cx"), False),
        (replace(UNSIGNED, rests=rest(6, "bxcd")), "c", rest(6, "bxcd"), False),
        (JUDGED, "b", rest(6, "bxcd", 9), True),
        (JUDGED, "c", rest(6, "bxcd", 11), True),
        (JUDGED, "c", rest(6, "bxcd", 11.1), False),
        (JUDGED, "b", rest(6, "bxcd"), False),
        (JUDGED, "b", rest(26, "bxcd"), False),
        (JUDGED, "a", rest(6, "bxca", 9), False),
        (replace(ACCUSER, rests=rest(6, "xbcd")), "b", rest(6, "xbcd"), True),
        (replace(ACCUSER, rests=rest(6, "xbcd")), "c", rest(6, "xbcd", 8), True),
        (replace(ACCUSER, rests=rest(6, "xbcd")), "c", rest(6, "xbcd"), False),
        (replace(ACCUSER, rests=rest(6, "bxcd")), "b", rest(6, "bxcd"), False),
    ],
)
def test_an_honest_machine_may_be_suspended_only_as_a_party_to_a_quarrel(
    liar: Conduct, key: str, rests: list[Rest], is_allowed: bool
) -> None:
    """Host x lies at 5 s, beside its partner b and the dealers c and d."""
    found = check(replace(clean(), volunteers=among(liar, resting(key, rests))))
    assert {each.kind for each in found} == (set() if is_allowed else {Kind.HONEST_SUSPENDED})
    assert is_allowed or key in {each.subject for each in found}


@pytest.mark.parametrize(
    ("lie", "is_allowed"),
    [
        (Corruption(5, "m0"), True),
        (Corruption(7, "m0"), False),
        (Corruption(5, "m1"), False),
        (Corruption(5, "m0", is_desertion=True), False),
    ],
)
def test_two_hosts_that_both_call_a_check_failed_may_hold_two_dealers(lie, is_allowed) -> None:
    rests = rest(6, "xbcd")
    partner = replace(ACCUSER, name="b", keys=frozenset("b"), corruptions=[lie], rests=rests)
    volunteers = among(replace(ACCUSER, rests=rests), partner, resting("c", rests))
    found = check(replace(clean(), volunteers=volunteers))
    assert ("c" not in {each.subject for each in found}) == is_allowed


def test_but_not_if_they_agreed_only_beside_other_dealers() -> None:
    history, rests, lie = clean(), rest(6, "xbcd"), Corruption(4, "earlier")
    history.records[1].attempts = [Attempt(3.0, "earlier", [*"xbef"])]
    accuser = replace(ACCUSER, corruptions=[lie, *ACCUSER.corruptions], rests=rests)
    partner = replace(ACCUSER, name="b", keys=frozenset("b"), corruptions=[lie], rests=rests)
    found = check(replace(history, volunteers=among(accuser, partner, resting("c", rests))))
    assert "c" in {each.subject for each in found}


@pytest.mark.parametrize(("victim", "at"), [("c", 10.0), ("c", 26.0), ("e", 10.0)])
def test_no_fault_excuses_a_rest_that_outlasts_the_verdict(victim: str, at: float) -> None:
    volunteers = among(JUDGED, resting("b", rest(6, "bxcd")))
    blows = [Blow(at, Fault("kill", "host"), [victim])]
    assert check(replace(clean(), volunteers=volunteers, blows=blows))


@pytest.mark.parametrize("role", ["host", "node", "judge", "gateway"])
def test_no_fault_excuses_a_suspension_for_stalls(role: Target) -> None:
    honest = replace(HONEST, suspended_at=20.0)
    blows = [Blow(1.0, Fault("starve", role, for_s=30), ["other"])]
    kinds = [each.kind for each in check(replace(clean(), volunteers=[honest], blows=blows))]
    assert kinds == [Kind.HONEST_SUSPENDED]


@pytest.mark.parametrize(
    ("evicted", "usual_size", "is_known"),
    [(8, 4, True), (7, 4, False), (4, 4, False), (8, 5, False)],
)
def test_a_groups_fall_is_a_known_bug_only_once_it_has_no_seat_left(
    evicted: int, usual_size: int, is_known: bool
) -> None:
    """Each of three groups may have half of the seats."""
    honest = replace(HONEST, suspended_at=20.0, operator="g/h")
    kin = [
        Conduct(f"kin{at}", frozenset(), [Corruption(1, "")], 2.0, operator="g/i")
        for at in range(evicted)
    ]
    others = [Conduct("", frozenset(), [], None, operator=name) for name in "pq" * usual_size]
    history = replace(clean(), volunteers=[honest, *kin, *others])
    assert found_in(history) == {"K-20" if is_known else Kind.HONEST_SUSPENDED}


@pytest.mark.parametrize(
    ("out_at", "back_at", "is_known"),
    [(3, math.inf, True), (-10.1, math.inf, False), (8.1, math.inf, False), (3, 20, False)],
)
def test_a_liar_that_stays_in_is_a_known_bug_only_if_its_victim_has_just_lost_its_voice(
    out_at: float, back_at: float, is_known: bool
) -> None:
    """Its victim b rests for another's lie."""
    liar, victim = replace(UNSIGNED, rests=[]), resting("b", rest(out_at, "be", back_at))
    found = found_in(replace(clean(), volunteers=among(liar, victim)), liar.name)
    assert found == {"D9" if is_known else Kind.LATE_EXCLUSION}


@pytest.mark.parametrize(("convicts", "may_stay_in"), [("c", False), ("cd", True), ("b", True)])
def test_one_dealers_eviction_excuses_no_host(convicts: str, may_stay_in: bool) -> None:
    others = (Conduct(key, frozenset(key), [Corruption(1, "")], 4.0) for key in convicts)
    found = check(replace(clean(), volunteers=among(replace(CHEATER, evicted_at=None), *others)))
    late = {each.subject for each in found if each.kind is Kind.LATE_EXCLUSION}
    assert (CHEATER.name not in late) == may_stay_in


@pytest.mark.parametrize(("at", "is_allowed"), [(39.0, True), (39.1, False)])
def test_a_rest_that_has_long_ended_excuses_no_suspension(at: float, is_allowed: bool) -> None:
    freed = replace(resting("b", rest(6, "bxcd", 9)), suspended_at=at)
    assert (check(replace(clean(), volunteers=among(JUDGED, freed))) == []) == is_allowed


@pytest.mark.parametrize(
    ("earlier", "worked_at", "is_in_time"),
    [("xefg", 21.0, True), ("xefg", 35.1, False), ("efxg", 21.0, False), ("", 21.0, False)],
)
def test_a_suspension_does_for_a_signed_lie_only_if_an_earlier_conflict_kept_it_from_the_judges(
    earlier: str, worked_at: float, is_in_time: bool
) -> None:
    """Its lie at 1 s came to nothing, since e was killed. The one at 5 s was checked."""
    lies = [Corruption(1.0, "m2")] if earlier else []
    liar = replace(CHEATER, corruptions=[*lies, *CHEATER.corruptions], evicted_at=None)
    liar = replace(liar, rests=rest(21, "bxcd"))
    attempts = [Attempt(0.5, "m2", [*earlier]), Attempt(worked_at, "m3", [*"xhij"])]
    volunteers = [liar, Conduct("e", frozenset("e"), [], None)]
    history = replace(clean(), volunteers=volunteers, cover_attempts=attempts)
    history.blows.append(Blow(1.5, Fault("kill", "host"), ["e"]))
    assert (Kind.LATE_EXCLUSION not in {each.kind for each in check(history)}) == is_in_time


@pytest.mark.parametrize(("forgers", "is_known"), [("cd", True), ("c", False), ("bc", False)])
def test_a_signed_lie_beside_two_forging_dealers_needs_its_eviction(
    forgers: str, is_known: bool
) -> None:
    liar = replace(CHEATER, evicted_at=None, rests=rest(26, "bxcd"))
    forgery = [Corruption(2, "m0")]
    ring = [Conduct(key, frozenset(key), [], None, forgeries=forgery) for key in forgers]
    found = found_in(replace(clean(), volunteers=among(liar, *ring)))
    assert found == {"K-33" if is_known else Kind.LATE_EXCLUSION}


@pytest.mark.parametrize(
    ("other", "lied_at", "committee", "worked_at", "is_known"),
    [
        ("b", 5.0, "xbef", 6.0, True),
        ("b", 5.0, "xbef", 35.1, False),  # It must still get no work.
        ("b", 8.1, "xbef", 6.0, False),  # The signed lie was checked by then.
        ("b", 5.0, "efbg", 6.0, False),  # As a dealer elsewhere, it ended no link of the pair's.
        ("e", 5.0, "xbef", 6.0, False),
    ],
)
def test_a_signed_lie_needs_no_eviction_only_if_its_partners_unsigned_one_came_beside_it(
    other: str, lied_at: float, committee: str, worked_at: float, is_known: bool
) -> None:
    """B-2. It is then reported as K-33."""
    rests = rest(9, "x" + other)
    liar = replace(CHEATER, evicted_at=None, rests=rests)
    lies = [Corruption(lied_at, "m2")]
    second = replace(UNSIGNED, name=other, keys=frozenset(other), corruptions=lies, rests=rests)
    attempts = [Attempt(0.5, "m2", [*committee]), Attempt(worked_at, "m3", [*"xhij"])]
    history = replace(clean(), volunteers=among(liar, second), cover_attempts=attempts)
    found = found_in(history, "cheater") - {Kind.HONEST_SUSPENDED}
    assert found == {"K-33" if is_known else Kind.LATE_EXCLUSION}


@pytest.mark.parametrize(
    ("committee", "rested_at", "is_seen", "is_allowed"),
    [
        ("bfeg", 5.1, False, True),
        ("bfeg", 5.1, True, False),  # Its partner saw the lie all the same.
        ("bfeg", 8.1, False, False),  # The lie should have been checked by then.
        ("afeg", 5.1, False, False),  # Nobody in its own attempt went out.
    ],
)
def test_a_signed_lie_goes_unchecked_if_a_rest_for_another_lie_ends_its_attempt(
    committee: str, rested_at: float, is_seen: bool, is_allowed: bool
) -> None:
    """B-4. Dealer e lies to its host in another attempt, and both rest."""
    rests, lies = rest(rested_at, committee[0] + "e"), [Corruption(4.9, "m2")]
    dealer = replace(UNSIGNED, name="e", keys=frozenset("e"), corruptions=lies, rests=rests)
    volunteers = [
        replace(it, failed_checks=frozenset(["m0"] * (is_seen and it.name == "b")))
        for it in among(replace(CHEATER, evicted_at=None), dealer, resting(committee[0], rests))
    ]
    attempts = [Attempt(0.5, "m2", [*committee])]
    history = replace(clean(), volunteers=volunteers, cover_attempts=attempts)
    assert (found_in(history, "cheater") == set()) == is_allowed


@pytest.mark.parametrize(("withheld_at", "is_allowed"), [(4.0, True), (8.1, False), (-14.1, False)])
def test_so_does_one_that_reaches_a_pair_whose_other_host_has_fallen_silent(
    withheld_at: float, is_allowed: bool
) -> None:
    mute = replace(UNSIGNED, name="b", keys=frozenset("b"), rests=[])
    mute = replace(mute, corruptions=[Corruption(withheld_at, "m2", is_withheld=True)])
    volunteers = among(replace(CHEATER, evicted_at=None), mute)
    volunteers = [replace(it, failed_checks=frozenset()) for it in volunteers]
    assert (found_in(replace(clean(), volunteers=volunteers), "cheater") == set()) == is_allowed


@pytest.mark.parametrize(
    ("computed", "read_at", "blows", "is_named"),
    [
        ((2, 2, 9), 181, [], False),
        ((0, 1, 9), 181, [], True),
        ((0, 1, 9), 180, [], False),  # Their counts may still come.
        ((0, 1, 9), 181, [Blow(2, Fault("kill", "host"), ["b"])], False),
        ((0, 1, 1), 181, [Blow(2, Fault("kill", "host"), ["b"])], True),
        ((0, 1, 1), 181, [Blow(2, Fault("kill", "gateway"), ["g0"])], False),
    ],
)
def test_two_members_who_came_to_no_harm_hold_the_pay_to_what_they_computed(
    computed: tuple[int, ...], read_at: float, blows: list[Blow], is_named: bool
) -> None:
    """The first ticket pays 2."""
    members = [
        Conduct(key, frozenset(key), [], None, computed={"m0": tokens, "m1": 14, "m5": 16})
        for key, tokens in zip("bcd", computed, strict=True)
    ]
    readings = [BOOKS, replace(BOOKS, from_at=read_at, until_at=read_at)]
    history = replace(clean(), volunteers=members, books=readings, blows=blows)
    assert found_in(history, "ask 0") == ({Kind.WRONG_PAYOUT} if is_named else set())


@pytest.mark.parametrize(
    ("unread", "is_paid", "is_found"),
    [("again", False, False), ("again", True, True), ("m1", False, True)],
)
def test_a_used_ticket_may_start_only_unread_and_never_be_released(
    unread: str, is_paid: bool, is_found: bool
) -> None:
    history = both(
        record(0, replays=[Replay(40, [Attempt(40, "again", list("wxyz"), number=1)])]),
        dealt((6.1, "m1")),
        dealt((40.1, "again"), is_paid=is_paid),
        changed(waits=[Wait("g0", 39, 0.75, 0.25, 0, unread)]),
    )(clean())
    assert (Kind.OVERSPEND in found_in(history, "ask 0")) == is_found


@pytest.mark.parametrize(("receipt_s", "found"), [(2.0, set()), (2.1, {Kind.LONG_WAIT})])
def test_a_committee_waits_at_most_2_s_for_its_receipt(receipt_s: float, found: set[Kind]) -> None:
    waits = [Wait("g0", 20, 1.5, 0.5), Wait("g0", 22, 0, 0, receipt_s)]
    assert found_in(replace(clean(), waits=waits), "g0") == found


@pytest.mark.parametrize(("mute", "committee"), [("c", "cefg"), ("b", "befg")])
def test_a_silence_in_another_pair_hides_no_lie(mute: str, committee: str) -> None:
    withheld = [Corruption(4.0, "m2", is_withheld=True)]
    other = replace(UNSIGNED, name=mute, keys=frozenset(mute), rests=[], corruptions=withheld)
    volunteers = among(replace(CHEATER, evicted_at=None), other)
    history = replace(
        clean(),
        volunteers=[replace(it, failed_checks=frozenset()) for it in volunteers],
        cover_attempts=[Attempt(0.5, "m2", [*committee])],
    )
    assert found_in(history, "cheater") == {Kind.LATE_EXCLUSION}


def test_nor_does_a_rest_for_that_very_lie() -> None:
    """No host noted it, but the rest shows that it was seen. The liar is freed, and works on."""
    rests = [replace(each, until_at=7.0) for each in rest(6, "bxcd")]
    liar = replace(CHEATER, evicted_at=None, rests=rests)
    volunteers = among(liar, *(resting(key, rests) for key in "bcd"))
    history = replace(
        clean(),
        volunteers=[replace(it, failed_checks=frozenset()) for it in volunteers],
        cover_attempts=[Attempt(50, "m3", [*"xced"])],
    )
    assert found_in(history, "cheater") == {Kind.LATE_EXCLUSION}


@pytest.mark.parametrize(("forgers", "is_allowed"), [("cd", True), ("c", False)])
def test_its_partner_may_rest_for_as_long_as_both_of_those_dealers(
    forgers: str, is_allowed: bool
) -> None:
    partner, forgery = resting("b", rest(26, "bxcd")), [Corruption(2, "m0")]
    ring = [replace(resting(key, partner.rests), forgeries=forgery) for key in forgers]
    assert (check(replace(clean(), volunteers=among(CHEATER, partner, *ring))) == []) == is_allowed


def test_an_earlier_lie_that_can_have_caused_no_conflict_spares_no_eviction() -> None:
    liar = replace(CHEATER, corruptions=[Corruption(-40.0, "m2"), *CHEATER.corruptions])
    liar = replace(liar, evicted_at=None, rests=rest(26, "bxcd"))
    volunteers = [liar, Conduct("e", frozenset("e"), [], None)]
    history = replace(
        clean(), volunteers=volunteers, cover_attempts=[Attempt(-41, "m2", [*"xefg"])]
    )
    history.blows.append(Blow(-39.5, Fault("kill", "host"), ["e"]))
    assert Kind.LATE_EXCLUSION in {each.kind for each in check(history)}


def test_a_ledger_that_is_down_excuses_no_work_for_a_liar() -> None:
    later = [Attempt(50, "m3", [*"xced"])]
    history = replace(
        clean(), volunteers=[UNSIGNED], cover_attempts=later, ledger_outages=[(5, 49)]
    )
    assert Kind.LATE_EXCLUSION in {each.kind for each in check(history)}


@pytest.mark.parametrize(
    ("committees", "is_allowed"),
    [
        (["ecxd"], True),
        (["ecxd", "fcxd"], False),
        (["ecxd", "xfcd"], False),
        (["xecd", "xfcd", "xgcd"], False),
    ],
)
def test_a_liar_may_take_only_one_victim(committees: list[str], is_allowed: bool) -> None:
    attempts = [Attempt(5.2, f"n{at}", [*each]) for at, each in enumerate(committees)]
    liar = replace(UNSIGNED, corruptions=[Corruption(5.5, each.manifest) for each in attempts])
    liar = replace(liar, rests=rest(6, "ex"))
    victims = [resting(key, rest(6, f"{key}x")) for key in "efg"[: len(committees)]]
    history = replace(clean(), volunteers=among(liar, *victims), cover_attempts=attempts)
    kinds = {each.kind for each in check(history)}
    assert kinds == (set() if is_allowed else {Kind.HONEST_SUSPENDED})


def test_the_time_that_a_lost_host_adds_leaves_out_the_answers_own_pace() -> None:
    blows = [Blow(4.0, Fault("kill", "host"), ["cheater"]), Blow(4, Fault("leave", "host"), ["c"])]
    assert added_s_by_fault(replace(clean(), blows=blows)) == {"kill host": [3.0]}


@pytest.mark.parametrize(
    ("outage", "evicted_at", "is_in_time"),
    [
        ((4, 50), 80, True),
        ((4, 50), 80.1, False),
        ((35.1, 50), 51, False),
        ((0, 4), 35.1, False),
        ((34, 35), 36, True),
        ((34, 35), 36.1, False),
    ],
)
def test_the_time_for_an_eviction_runs_while_registries_can_sign_one(
    outage: tuple[float, float], evicted_at: float, is_in_time: bool
) -> None:
    late = [replace(CHEATER, evicted_at=evicted_at)]
    history = replace(clean(), ended_at=200.0, volunteers=late, roster_outages=[outage])
    assert (check(history) == []) == is_in_time


@pytest.mark.parametrize(
    ("other", "is_undetected"),
    [(Corruption(4, "m0"), True), (Corruption(8.1, "m0"), False), (Corruption(4, "m7"), False)],
)
def test_a_lie_goes_undetected_only_behind_another_that_ended_the_same_attempt(
    other: Corruption, is_undetected: bool
) -> None:
    partner = Conduct("partner", frozenset({"b"}), [other], evicted_at=9.0)
    history = replace(clean(), volunteers=[replace(CHEATER, evicted_at=None), partner])
    assert (check(history) == []) == is_undetected


@pytest.mark.parametrize(
    ("sealed_at", "counted_at", "is_another_question", "is_undetected"),
    [
        (6.5, 7.9, True, True),
        (6.5, 8.1, True, False),
        (1.5, 1.9, True, False),
        (3.9, None, True, False),
        (6.5, 7.9, False, False),
    ],
)
def test_or_behind_another_question_that_took_its_token_within_3_s(
    sealed_at: float, counted_at: float | None, is_another_question: bool, is_undetected: bool
) -> None:
    """The lie is told at 5 s."""
    history, rival = volunteer(replace(CHEATER, evicted_at=None))(clean()), [*"efgh"]
    if is_another_question:
        history.records[0].replays = [
            Replay(sealed_at, [Attempt(sealed_at, "m9", rival, number=1)])
        ]
    else:
        history.records[0].attempts[1] = Attempt(sealed_at, "m9", rival, number=1)
    first = first_token(FIRST, at=counted_at or 9)
    second = first_token(FIRST, Ticket(1, 16, (*rival,)))
    readings = [replace(first, until_at=1.2), replace(second, until_at=counted_at or 0)]
    kinds = {each.kind for each in check(books(*readings[: 2 if counted_at else 1])(history))}
    assert (Kind.LATE_EXCLUSION not in kinds) == is_undetected


def test_two_liars_cannot_both_hide() -> None:
    partner = Conduct("partner", frozenset({"b"}), [Corruption(4, "m0")], evicted_at=None)
    history = replace(clean(), volunteers=[replace(CHEATER, evicted_at=None), partner])
    assert Kind.LATE_EXCLUSION in {violation.kind for violation in check(history)}


def test_nor_can_two_that_never_sign() -> None:
    """Whichever lie ended the attempt, the two hosts must part."""
    one = replace(CHEATER, evicted_at=None, signs_its_lies=False)
    other = Conduct("partner", frozenset({"b"}), [Corruption(4, "m0")], None, signs_its_lies=False)
    again = [Attempt(50, "m2", [*"xbcd"])]
    history = replace(clean(), volunteers=[one, other], cover_attempts=again)
    assert Kind.LATE_EXCLUSION in {violation.kind for violation in check(history)}


@pytest.mark.parametrize(
    ("gateway", "has_output", "is_work"),
    [("g0", False, True), ("g1", True, True), ("g1", False, False)],
)
def test_an_attempt_that_no_gateway_offered_is_work_only_if_it_ran(
    gateway: str, has_output: bool, is_work: bool
) -> None:
    history, committee = clean(), [*"xbcd"]
    attempts = [Attempt(4, "m2", committee, "g0"), Attempt(40, "m3", committee, gateway)]
    pieces = [Piece(42, 0, "ab")] if has_output else []
    history.records[3].attempts += attempts
    history.records[3].pieces = pieces
    assert [each.kind for each in check(history)] == ([Kind.LATE_EXCLUSION] if is_work else [])


def test_or_if_the_ledger_counted_it_though_it_yielded_nothing() -> None:
    history, committee = record(3, pieces=[])(clean()), [*"xbcd"]
    history.records[3].attempts += [
        Attempt(7, "m2", committee, "g0"),
        Attempt(40, "m3", committee, "g1", number=1),
    ]
    counted = Charge(4, (*HUNG_UP.tickets, Ticket(1, 16, (*committee,))))
    history = books(reading(41, t0=PAID, t3=counted))(history)
    assert [each.kind for each in check(history)] == [Kind.LATE_EXCLUSION]


def test_a_hang_up_long_after_the_lie_excuses_nothing() -> None:
    history = replace(
        clean(), ended_at=200.0, volunteers=[replace(CHEATER, evicted_at=None), HONEST]
    )
    history.records[0].outcome, history.records[0].ended_at = "hung_up", 60.0
    assert Kind.LATE_EXCLUSION in {violation.kind for violation in check(history)}


@pytest.mark.parametrize("role", ["gateway", "judge"])
def test_an_eviction_that_came_is_timed_whatever_failed_nearby(role: Target) -> None:
    late = [replace(CHEATER, evicted_at=150.0), HONEST]
    blows = [Blow(3.0, Fault("pause", role, for_s=8), [f"{role}-1"])]
    history = replace(clean(), ended_at=200.0, volunteers=late, blows=blows)
    assert Kind.LATE_EXCLUSION in {violation.kind for violation in check(history)}


def unevicted(*blows: Blow, is_output: bool = False) -> History:
    """The lie is told at 5 s, in an attempt that went through the gateway with the key "g0"."""
    liar = replace(CHEATER, evicted_at=None, corruptions=[Corruption(5.0, "m0", is_output)])
    liar = replace(liar, rests=rest(6, "bx" if is_output else "bxcd"))
    history = replace(clean(), volunteers=among(liar), blows=list(blows))
    history.records[0].attempts[0].gateway = "g0"
    return history


def blow(at: float, do: Action, role: Target, victim: str) -> Blow:
    return Blow(
        at, Fault(do, role, for_s=None if do == "kill" else 4), [victim], frozenset({victim})
    )


@pytest.mark.parametrize(
    ("blows", "is_output", "is_excused"),
    [
        ([blow(5.5, "kill", "gateway", "g0")], False, True),
        ([blow(5.5, "kill", "gateway", "g1")], False, False),
        ([blow(5.5, "cut", "gateway", "g1")], True, False),
        ([blow(4.0, "pause", "gateway", "g0")], True, True),
        ([blow(4.0, "pause", "gateway", "g0")], False, False),
        ([blow(5.0, "kill", "judge", "j0")], False, False),
        ([blow(4.0, "pause", "judge", "j0")], True, False),
        ([blow(0.0, "cut", "judge", "j0"), blow(5, "cut", "judge", "j0")], False, False),
        ([blow(4.0, "cut", "judge", "j0"), blow(20, "kill", "judge", "j1")], False, False),
        ([blow(0.0, "kill", "judge", "j0"), blow(1, "kill", "judge", "j1")], False, False),
        ([blow(0.0, "kill", "judge", "j0"), blow(5, "cut", "judge", "j1")], False, True),
    ],
)
def test_a_lie_is_excused_by_its_own_gateway_or_by_two_judges_and_by_no_less(
    blows: list[Blow], is_output: bool, is_excused: bool
) -> None:
    kinds = [each.kind for each in check(unevicted(*blows, is_output=is_output))]
    assert kinds == ([] if is_excused else [Kind.LATE_EXCLUSION])


@pytest.mark.parametrize("is_output", [True, False])
@pytest.mark.parametrize("is_last", [True, False])
def test_a_hang_up_excuses_no_lie(is_output: bool, is_last: bool) -> None:
    history = unevicted(is_output=is_output)
    asker = history.records[0]
    asker.outcome, asker.ended_at = "hung_up", 6.0
    asker.attempts = asker.attempts[:1] if is_last else asker.attempts
    assert Kind.LATE_EXCLUSION in {each.kind for each in check(history)}


def test_a_want_of_judges_excuses_no_work_for_a_liar() -> None:
    blows = [blow(0.0, "kill", "judge", "j0"), blow(5, "cut", "judge", "j1")]
    history = replace(unevicted(*blows), cover_attempts=[Attempt(35.1, "m3", [*"xced"])])
    assert [each.kind for each in check(history)] == [Kind.LATE_EXCLUSION]
