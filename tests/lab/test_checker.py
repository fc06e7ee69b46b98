"""The checker is proved by planting each broken promise in a history that is otherwise clean."""

from collections.abc import Callable
from dataclasses import replace

import msgspec
import pytest

from blindpair_lab.trial.checker import check
from blindpair_lab.trial.history import (
    Attempt,
    Blow,
    Books,
    Conduct,
    Corruption,
    Entry,
    History,
    Meter,
    Piece,
    Record,
    Removal,
    Replay,
)
from blindpair_lab.trial.setbacks import added_s_by_fault
from blindpair_lab.trial.violations import Kind
from blindpair_lab.workloads.workload import Action, Ask, Fault, Target

COMMITTEE = ["a", "b", "c", "d"]
CHEATER = Conduct("cheater", frozenset({"x"}), [Corruption(5.0, "m0")], evicted_at=9.0)
HONEST = Conduct("honest", frozenset({"a"}), [], evicted_at=None)
FIRST = Entry(1, (*"xbcd",), debited=2, status="settled", sent=2)
SECOND = Entry(2, (*COMMITTEE,), debited=14)
IDLE = Entry(3, (*COMMITTEE,), 0)
DECLINED = Entry(3, (*COMMITTEE,), 0, "declined")
PAID = Meter(16, (FIRST, SECOND), is_closed=True)
HUNG_UP = Meter(16, (Entry(1, (*COMMITTEE,), debited=16),), is_closed=True)
BOOKS = Books(from_at=30.0, until_at=31.0, drawn=4, meters={"t0": PAID, "t3": HUNG_UP}, payouts=128)


def clean() -> History:
    """An answer that outlived a cheater, a refusal, an invalid ask, and a hang-up."""
    attempts = [
        Attempt(1.0, "m0", ["x", "b", "c", "d"]),
        Attempt(6.0, "m1", COMMITTEE, "g1", start=2),
    ]
    alone = Attempt(6.0, "m1", COMMITTEE, "g1")
    pieces = [Piece(3.0, 0, "ab"), Piece(7.0, 2, "cd"), Piece(8.0, 4, "ef")]
    records = [
        Record(0, 0.0, 1.0, 8.0, "finished", None, pieces, token="t0", attempts=attempts),
        Record(1, 1.0, None, 1.1, "refused", 5.0, token="t1"),
        Record(2, 2.0, None, 2.0, "invalid", token="t2"),
        Record(3, 3.0, 4.0, 7.0, "hung_up", None, pieces[:1], token="t3", attempts=[alone]),
    ]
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


def reading(at: float = 30.0, **meters: Meter) -> Books:
    payouts = 4 * sum(meter.debited for meter in meters.values())
    return replace(BOOKS, from_at=at, until_at=at + 1, meters=meters, payouts=payouts)


def first_token(at: float = 30.0, **fields: object) -> Books:
    """The books, with these changes to the record of the first ask's token."""
    return reading(at, t0=msgspec.structs.replace(PAID, **fields), t3=HUNG_UP)


def second_entry(at: float = 30.0, is_closed: bool = True, **fields: object) -> Books:
    entries = (FIRST, msgspec.structs.replace(SECOND, **fields))
    return first_token(at, entries=entries, is_closed=is_closed)


def replayed(tokens: int, at: float = 10.0) -> Plant:
    """The first ask got 6 of its padded 16. Its token buys more, all of it debited."""
    replay = Replay(at, [Attempt(at, "m9", COMMITTEE)], [Piece(at + 1, 0, "?" * tokens)])
    spend = record(0, replays=[replay], replay_tokens=tokens)
    entries = (FIRST, msgspec.structs.replace(SECOND, debited=4), Entry(1, (*COMMITTEE,), tokens))
    return lambda history: books(first_token(entries=entries))(spend(history))


def lost(entry: Entry, sent: int | None = None) -> Entry:
    most = entry.debited if sent is None else sent
    return Entry(entry.number, entry.committee, entry.debited, "written off", most)


def forfeited(entry: Entry) -> Entry:
    return Entry(entry.number, entry.committee, entry.debited, "forfeited", waste=entry.debited)


def reopened(sent: int) -> Plant:
    """The first ask had 4 of its second attempt, which was closed as if all 14 had left."""
    closed = Entry(2, SECOND.committee, 14, "settled", 14)
    opened = Entry(2, SECOND.committee, 14, "settled", sent, 14 - sent)
    later = first_token(entries=(FIRST, opened, IDLE), is_closed=False)
    return books(first_token(20, entries=(FIRST, closed)), later)


def after_an_outage(*entries: Entry) -> Plant:
    plant = books(first_token(entries=entries))
    return lambda history: plant(replace(history, ledger_outages=[(1, 2)]))


def written_off(history: History) -> History:
    return books(first_token(entries=(FIRST, lost(SECOND), IDLE)))(history)


def told_spent(*later: Entry) -> Plant:
    """It has 6 of its padded 16, and 2 have been settled as sent."""
    fail = record(0, outcome="failed", error="the credit token buys no more")
    entries = (FIRST, SECOND, *later)
    return lambda history: books(first_token(entries=entries, is_closed=False))(fail(history))


def shown_to(*committees: str) -> Plant:
    """After the two that the first ask has had."""
    more = [Attempt(7.0, f"m{each}", [*each], "g1") for each in committees]
    return lambda history: record(0, attempts=history.records[0].attempts + more)(history)


def volunteer(conduct: Conduct) -> Plant:
    return lambda history: replace(history, volunteers=[conduct])


LATE_WORK = [Attempt(6.0, "m1", COMMITTEE), Attempt(35.5, "m2", ["x", "b", "c", "d"])]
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
    "a late failure": (record(0, ended_at=91.1, outcome="failed"), Kind.LATE_END),
    "a refusal after acceptance": (record(1, accepted_at=1.05), Kind.BAD_REFUSAL),
    "a refusal without a hint": (record(1, retry_after_s=None), Kind.BAD_REFUSAL),
    "a valid ask called invalid": (record(1, outcome="invalid"), Kind.MISJUDGED_INPUT),
    "an invalid ask accepted": (record(2, accepted_at=2.0), Kind.MISJUDGED_INPUT),
    "a fourth committee": (shown_to("efgh", "ijkl"), Kind.TOO_MANY_COMMITTEES),
    "a fourth that differs in its seats": (shown_to("efgh", "acbd"), Kind.TOO_MANY_COMMITTEES),
    "a fourth that differs in a dealer": (shown_to("abce", "abcf"), Kind.TOO_MANY_COMMITTEES),
    "more than the length and the spare": (replayed(27), Kind.OVERSPEND),
    "output from a closed token": (replayed(1, at=31.1), Kind.OVERSPEND),
    "output before its debit": (
        books(second_entry(7.5, debited=1, is_closed=False), BOOKS),
        Kind.OVERSPEND,
    ),
    "output before any charge": (books(reading(3.1), BOOKS), Kind.LOST_CHARGE),
    "a longer answer sold than was asked for": (
        books(first_token(length=32)),
        Kind.OVERSPEND,
    ),
    "a balance refilled": (
        books(second_entry(9, debited=15, is_closed=False), BOOKS),
        Kind.DOUBLE_CHARGE,
    ),
    "a record made again": (
        books(first_token(9, entries=(FIRST, SECOND, FIRST), is_closed=False), BOOKS),
        Kind.DOUBLE_CHARGE,
    ),
    "more debited than was bought": (books(second_entry(debited=31)), Kind.OVERSPEND),
    "more paid for than twice the allowance": (
        books(second_entry(debited=63, status="settled", sent=14, waste=49)),
        Kind.OVERSPEND,
    ),
    "pay that counts towards neither limit": (
        books(second_entry(debited=14, status="settled", sent=13)),
        Kind.OVERSPEND,
    ),
    "output that was given back": (
        books(second_entry(debited=14, status="settled", sent=3, waste=11)),
        Kind.OVERSPEND,
    ),
    "a ninth attempt": (books(first_token(entries=(FIRST, SECOND, *[IDLE] * 7))), Kind.OVERSPEND),
    "a seventeenth that is declined": (
        books(first_token(entries=(FIRST, SECOND, *[IDLE] * 6, *[DECLINED] * 17))),
        Kind.OVERSPEND,
    ),
    "a write-off at a gateway that was well": (written_off, Kind.OVERSPEND),
    "a settled debit written off under the same model": (
        lambda history: books(
            first_token(9, is_closed=False), first_token(entries=(lost(FIRST), SECOND))
        )(replace(history, ledger_outages=[(1, 2)])),
        Kind.DOUBLE_CHARGE,
    ),
    "a debit forfeited under the same model": (
        books(
            first_token(9, is_closed=False), first_token(entries=(forfeited(FIRST), SECOND, IDLE))
        ),
        Kind.DOUBLE_CHARGE,
    ),
    "more sent than a receipt allowed": (after_an_outage(FIRST, lost(SECOND, 3)), Kind.OVERSPEND),
    "receipts for more than the length and 128": (
        after_an_outage(FIRST, *[lost(Entry(2, SECOND.committee, 29))] * 5),
        Kind.OVERSPEND,
    ),
    "a record reopened for output that had left": (reopened(3), Kind.OVERSPEND),
    "a record reopened without a receipt": (reopened(14), Kind.WRONG_PAYOUT),
    "a token that covers the rest called spent": (told_spent(), Kind.DOUBLE_CHARGE),
    "the same, though it is closed later": (
        lambda history: books(first_token(9, is_closed=False), BOOKS)(told_spent()(history)),
        Kind.DOUBLE_CHARGE,
    ),
    "a change once closed": (books(second_entry(20, debited=13), BOOKS), Kind.WRONG_PAYOUT),
    "more pay once settled": (
        books(second_entry(20, debited=13, status="settled", sent=13, is_closed=False), BOOKS),
        Kind.WRONG_PAYOUT,
    ),
    "more pay once replaced": (
        books(
            first_token(20, entries=(Entry(1, FIRST.committee, 1), SECOND), is_closed=False), BOOKS
        ),
        Kind.WRONG_PAYOUT,
    ),
    "a charge lost and made again": (books(BOOKS, reading(t3=HUNG_UP), BOOKS), Kind.LOST_CHARGE),
    "an extra charge": (books(reading(t0=PAID, t3=HUNG_UP, t9=PAID)), Kind.DOUBLE_CHARGE),
    "a charge that vanished": (books(BOOKS, reading(t3=HUNG_UP)), Kind.LOST_CHARGE),
    "a free answer": (books(reading(t3=HUNG_UP)), Kind.LOST_CHARGE),
    "a free hang-up": (books(reading(t0=PAID)), Kind.LOST_CHARGE),
    "a free acceptance": (record(1, outcome="failed", accepted_at=1.05), Kind.LOST_CHARGE),
    "a charged refusal": (
        lambda history: books(reading(t0=PAID, t1=HUNG_UP, t3=HUNG_UP))(
            record(1, attempts=[Attempt(1.0, "m8", COMMITTEE)])(history)
        ),
        Kind.UNFAIR_CHARGE,
    ),
    "strangers paid": (
        books(first_token(entries=(FIRST, SECOND, Entry(3, (*"pqrs",), 1)))),
        Kind.WRONG_PAYOUT,
    ),
    "a machine paid twice": (
        books(first_token(entries=(FIRST, SECOND, Entry(3, (*"aabc",), 1)))),
        Kind.WRONG_PAYOUT,
    ),
    "a replaced committee not paid": (
        books(first_token(entries=(Entry(1, FIRST.committee, 0), SECOND))),
        Kind.WRONG_PAYOUT,
    ),
    "a finished committee's pay given to another": (
        books(first_token(entries=(Entry(1, FIRST.committee, 3), Entry(2, SECOND.committee, 3)))),
        Kind.WRONG_PAYOUT,
    ),
    "a record never closed": (
        books(first_token(9, is_closed=False), first_token(136, is_closed=False)),
        Kind.LEAK,
    ),
    "a payout too many": (books(replace(BOOKS, payouts=129)), Kind.WRONG_PAYOUT),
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


def test_a_debit_may_be_written_off_after_a_fault_of_its_own_gateway_or_a_change_of_model() -> None:
    for gateway, is_excused in (("g1", True), ("g0", False)):
        history = replace(clean(), blows=[blow(9, "kill", "gateway", gateway)])
        assert (check(written_off(history)) == []) == is_excused
    changed = first_token(entries=(forfeited(FIRST), forfeited(SECOND), IDLE), model="new")
    assert check(books(first_token(9, is_closed=False), changed)(clean())) == []


def test_a_closing_may_be_undone_for_output_that_never_left() -> None:
    assert check(reopened(4)(clean())) == []


@pytest.mark.parametrize(("sent", "is_excused"), [(4, True), (3, False)])
def test_a_closed_token_yields_only_if_its_receipt_covers_all_that_it_gave_before(
    sent: int, is_excused: bool
) -> None:
    """The new attempt's debit must not make up for a receipt that is too low."""
    again = Replay(25, [Attempt(25, "m9", COMMITTEE)], [Piece(26, 0, "z")])
    closed = Entry(2, SECOND.committee, 14, "settled", 14)
    opened = Entry(2, SECOND.committee, 14, "settled", sent, 14 - sent)
    later = first_token(entries=(FIRST, opened, Entry(3, (*COMMITTEE,), 16)), is_closed=False)
    history = books(first_token(20, entries=(FIRST, closed)), later)(clean())
    kinds = {each.kind for each in check(record(0, replays=[again])(history))}
    assert (Kind.OVERSPEND not in kinds) == is_excused


def test_a_token_is_spent_once_either_limit_is_reached() -> None:
    for waste, is_spent in ((52, False), (53, True)):
        junk = Entry(3, (*COMMITTEE,), 0, "settled", waste=waste)
        assert (check(told_spent(junk)(clean())) == []) == is_spent
    assert check(told_spent(*[IDLE] * 6)(clean())) == []
    assert check(told_spent(*[DECLINED] * 16)(clean()))


def test_a_token_may_yield_its_spare_to_the_last() -> None:
    assert check(replayed(26)(clean())) == []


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


@pytest.mark.parametrize(
    ("at", "do", "gateway", "is_excused"),
    [
        (9, "kill", "g1", True),
        (134.9, "kill", "g1", True),  # It was seen to be counted at 10 s.
        (135.1, "kill", "g1", False),
        (5, "restart", "g1", False),
        (9, "kill", "g0", False),
        (9, "cut", "g1", False),
    ],
)
def test_a_stop_of_its_own_gateway_may_keep_a_record_open_but_no_committee_from_its_pay(
    at: float, do: Action, gateway: str, is_excused: bool
) -> None:
    history = replace(clean(), blows=[blow(at, do, "gateway", gateway)])
    never_closed, _ = PLANTS["a record never closed"]
    never_paid, _ = PLANTS["a replaced committee not paid"]
    assert (check(never_closed(history)) == []) == is_excused
    assert check(never_paid(history))


@pytest.mark.parametrize(("from_at", "is_excused"), [(134, True), (135.1, False), (20, False)])
def test_closing_is_put_off_only_by_an_outage_when_it_was_due(
    from_at: float, is_excused: bool
) -> None:
    never_closed, _ = PLANTS["a record never closed"]
    history, cut = never_closed(clean()), blow(from_at, "cut", "gateway", "g1")
    assert (check(replace(history, ledger_outages=[(from_at, from_at + 4)])) == []) == is_excused
    assert (check(replace(history, blows=[cut])) == []) == is_excused


@pytest.mark.parametrize(
    ("accepted_at", "outage", "is_excused"),
    [(12, (5, 12), True), (12, (1, 5), False), (12, (11, 20), False), (10, (5, 20), False)],
)
def test_or_by_one_that_kept_its_gateway_from_learning_of_the_charge(
    accepted_at: float, outage: tuple[float, float], is_excused: bool
) -> None:
    never_closed, _ = PLANTS["a record never closed"]
    history = record(0, accepted_at=accepted_at)(never_closed(clean()))
    kinds = {each.kind for each in check(replace(history, ledger_outages=[outage]))}
    assert (Kind.LEAK not in kinds) == is_excused
    for gateway in ("g1", "another"):
        cut = blow(outage[0], "cut", "gateway", gateway)
        cut = replace(cut, fault=msgspec.structs.replace(cut.fault, for_s=outage[1] - outage[0]))
        kinds = {each.kind for each in check(replace(history, blows=[cut]))}
        assert (Kind.LEAK not in kinds) == (is_excused and gateway == "g1")


@pytest.mark.parametrize(("read_at", "is_excused"), [(146, True), (148, False)])
def test_but_for_at_most_ten_seconds_after_it_however_late_the_client_hears(
    read_at: float, is_excused: bool
) -> None:
    still_open = books(first_token(9, is_closed=False), first_token(read_at, is_closed=False))
    history = record(0, accepted_at=40)(still_open(clean()))
    kinds = {each.kind for each in check(replace(history, ledger_outages=[(5, 12)]))}
    assert (Kind.LEAK not in kinds) == is_excused


@pytest.mark.parametrize(("counted_at", "is_excused"), [(20, True), (140, False), (None, False)])
def test_or_by_another_question_that_the_ledger_counted_before_then(
    counted_at: float | None, is_excused: bool
) -> None:
    at = counted_at or 20
    history = record(0, replays=[Replay(at, [Attempt(at, "m9", COMMITTEE)])])(clean())
    taken = (FIRST, SECOND, Entry(1, (*COMMITTEE,), 0))
    readings = [
        first_token(
            read_at, entries=taken if counted_at and read_at > at else taken[:2], is_closed=False
        )
        for read_at in (9, 21, 136, 141)
    ]
    assert (check(books(*readings)(history)) == []) == is_excused


@pytest.mark.parametrize(("debited", "is_whole"), [(13, False), (14, True)])
def test_a_record_stays_open_if_its_committee_failed_in_the_padding(
    debited: int, is_whole: bool
) -> None:
    """It took over after 2 of 16 tokens."""
    readings = [
        second_entry(at, False, debited=debited, status="settled", sent=debited) for at in (9, 136)
    ]
    assert bool(check(books(*readings)(clean()))) == is_whole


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
@pytest.mark.parametrize(("again_at", "kinds"), [(30.0, []), (36.0, [Kind.LATE_EXCLUSION])])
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
    liar = replace(liar, suspended_at=suspended_at, suspended_for="quarrel")
    later = [Attempt(worked_at, "m3", [*"xced"])]
    assert (check(replace(clean(), volunteers=[liar], cover_attempts=later)) == []) == is_in_time


UNSIGNED = replace(
    CHEATER, evicted_at=None, signs_its_lies=False, suspended_at=6.0, suspended_for="quarrel"
)
TWICE = replace(CHEATER, corruptions=[Corruption(5.0, "m0"), Corruption(5.5, "m2")])
JUDGED_LATE = replace(TWICE, convicted_again_at=27.0)


@pytest.mark.parametrize(
    ("liar", "key", "at", "cause", "is_allowed"),
    [
        (UNSIGNED, "b", 6.0, "quarrel", True),
        (UNSIGNED, "b", 4.9, "quarrel", False),
        (UNSIGNED, "c", 6.0, "quarrel", False),
        (UNSIGNED, "a", 26.0, "quarrel", False),
        (UNSIGNED, "b", 6.0, "stalls", False),
        (UNSIGNED, "b", 6.0, "group", False),
        (CHEATER, "b", 26.0, "quarrel", False),
        (TWICE, "b", 26.0, "quarrel", False),
        (replace(TWICE, convicted_again_at=24.0), "b", 26.0, "quarrel", False),
        (JUDGED_LATE, "b", 26.0, "quarrel", True),
        (JUDGED_LATE, "b", 24.0, "quarrel", False),
        (JUDGED_LATE, "b", 24.9, "quarrel", False),
        (JUDGED_LATE, "c", 26.0, "quarrel", False),
        (replace(CHEATER, evicted_at=30.0), "c", 26.0, "quarrel", True),
        (replace(CHEATER, evicted_at=30.0), "c", 24.0, "quarrel", False),
        (replace(CHEATER, evicted_at=30.0), "a", 26.0, "quarrel", False),
    ],
)
def test_an_honest_machine_may_be_suspended_only_as_a_party_to_a_quarrel(
    liar: Conduct, key: str, at: float, cause: str, is_allowed: bool
) -> None:
    """Host x lies at 5 s, beside its partner b and the dealers c and d."""
    honest = replace(HONEST, keys=frozenset(key), suspended_at=at, suspended_for=cause)
    kinds = [each.kind for each in check(replace(clean(), volunteers=[liar, honest]))]
    assert kinds == ([] if is_allowed else [Kind.HONEST_SUSPENDED])


@pytest.mark.parametrize(
    ("victim", "at", "is_allowed"), [("c", 10.0, True), ("c", 26.0, False), ("e", 10.0, False)]
)
def test_a_convicts_partner_may_be_suspended_if_a_fault_took_its_witness(
    victim: str, at: float, is_allowed: bool
) -> None:
    partner = replace(HONEST, keys=frozenset("b"), suspended_at=26.0, suspended_for="quarrel")
    volunteers = [TWICE, partner, Conduct(victim, frozenset(victim), [], None)]
    blows = [Blow(at, Fault("kill", "host"), [victim])]
    assert (check(replace(clean(), volunteers=volunteers, blows=blows)) == []) == is_allowed


@pytest.mark.parametrize("role", ["host", "node", "judge", "gateway"])
def test_no_fault_excuses_a_suspension_for_stalls(role: Target) -> None:
    honest = replace(HONEST, suspended_at=20.0, suspended_for="stalls")
    blows = [Blow(1.0, Fault("starve", role, for_s=30), ["other"])]
    kinds = [each.kind for each in check(replace(clean(), volunteers=[honest], blows=blows))]
    assert kinds == [Kind.HONEST_SUSPENDED]


@pytest.mark.parametrize(
    ("cause", "evicted", "usual_size", "is_allowed"),
    [
        ("group", "ijkl", 1, True),
        ("group", "ijk", 1, False),
        ("group", "ijkl", 5, False),
        ("group", "iiii", 1, False),
        ("operator", "hhh", 1, True),
        ("operator", "hhi", 1, False),
    ],
)
def test_a_group_or_an_operator_may_fall_only_once_it_has_spent_the_allowance(
    cause: str, evicted: str, usual_size: int, is_allowed: bool
) -> None:
    """Each letter is the operator of one evicted machine."""
    honest = replace(HONEST, suspended_at=20.0, suspended_for=cause, operator="g/h")
    kin = [
        Conduct(f"kin{at}", frozenset(), [Corruption(1, "")], 2.0, operator=f"g/{name}")
        for at, name in enumerate(evicted)
    ]
    others = [Conduct("", frozenset(), [], None, operator=name) for name in "pq" * usual_size]
    history = replace(clean(), volunteers=[honest, *kin, *others])
    assert (check(history) == []) == is_allowed


def test_a_conflict_may_take_only_two_dealers() -> None:
    liar = replace(TWICE, evicted_at=30.0)
    dealers = [
        Conduct(key, frozenset(key), [], None, suspended_at=26.0, suspended_for="quarrel")
        for key in "cde"
    ]
    history = replace(clean(), cover_attempts=[Attempt(5.2, "m2", [*"xbce"])])
    assert check(replace(history, volunteers=[liar, *dealers[:2]])) == []
    assert check(replace(history, volunteers=[liar, *dealers]))


@pytest.mark.parametrize("has_accused", [False, True])
def test_a_liar_may_stay_in_only_if_its_victim_has_had_its_say(has_accused: bool) -> None:
    """Its victim b is out already, for another's lie or for its own."""
    liar = replace(CHEATER, evicted_at=None, signs_its_lies=False)
    other = replace(UNSIGNED, name="other", keys=frozenset("e"), corruptions=[], suspended_at=3.0)
    victim = replace(other, name="victim", keys=frozenset("b"))
    lies = [Corruption(2.0, "m2")]
    both = [replace(other, corruptions=lies), victim]
    both = both if has_accused else [other, replace(victim, corruptions=lies)]
    history = replace(
        clean(),
        volunteers=[liar, *both],
        cover_attempts=[Attempt(1, "m2", [*("bced" if has_accused else "ecbd")])],
    )
    assert (check(history) == []) == has_accused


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
    liar = replace(liar, suspended_at=21.0, suspended_for="quarrel")
    attempts = [Attempt(0.5, "m2", [*earlier]), Attempt(worked_at, "m3", [*"xhij"])]
    volunteers = [liar, Conduct("e", frozenset("e"), [], None)]
    history = replace(clean(), volunteers=volunteers, cover_attempts=attempts)
    history.blows.append(Blow(1.5, Fault("kill", "host"), ["e"]))
    assert (Kind.LATE_EXCLUSION not in {each.kind for each in check(history)}) == is_in_time


def test_an_earlier_lie_that_can_have_caused_no_conflict_spares_no_eviction() -> None:
    liar = replace(CHEATER, corruptions=[Corruption(-40.0, "m2"), *CHEATER.corruptions])
    liar = replace(liar, evicted_at=None, suspended_at=26.0, suspended_for="quarrel")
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
        (["ecxd", "xfcd"], True),
        (["xecd", "xfcd", "xgcd"], False),
    ],
)
def test_a_liar_may_take_only_one_victim_that_accuses_it_and_one_partner_that_it_accuses(
    committees: list[str], is_allowed: bool
) -> None:
    attempts = [Attempt(5.2, f"n{at}", [*each]) for at, each in enumerate(committees)]
    liar = replace(UNSIGNED, corruptions=[Corruption(5.5, each.manifest) for each in attempts])
    victims = [
        Conduct(key, frozenset(key), [], None, suspended_at=6.0, suspended_for="quarrel")
        for key in "efg"[: len(committees)]
    ]
    history = replace(clean(), volunteers=[liar, *victims], cover_attempts=attempts)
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
        history.records[0].replays = [Replay(sealed_at, [Attempt(sealed_at, "m9", rival)])]
    else:
        history.records[0].attempts[1] = Attempt(sealed_at, "m9", rival)
    first = first_token(counted_at or 9, entries=(FIRST,))
    second = second_entry(number=1 if is_another_question else 2, committee=(*rival,))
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
        Attempt(40, "m3", committee, "g1"),
    ]
    counted = Meter(16, (*HUNG_UP.entries, Entry(3, (*committee,), 0)))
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
    history = replace(clean(), volunteers=[liar, HONEST], blows=list(blows))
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
