"""The meter's rules, in every order of events that a toy allows.

A client that cheats has four attempts on one token, two of them under one number. Each has its own
gateway, which reads the record, applies the real `meter.apply`, and sends a compare-and-set. That
may be lost, its reply may be lost, or it may arrive long after the gateway gave up on it. A crash
is an attempt that takes no further step, so every state is also the state after any crash.

A second toy takes each write as saved at once, and so has room for waste, receipts and models.
A third has a token without spare, whose record keeps output.
"""

import inspect
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

import pytest

from blindpair.ledger import kept, meter, receipts
from blindpair.ledger.records import TokenId
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES
from blindpair.protocol.polls import Stream

LENGTH, SPARE, MOST_ATTEMPTS = 4, 2, 2
NUMBERS = (1, 1, 2, 3)
TOKEN = TokenId(0, bytes(32))


class Gateway(NamedTuple):
    allowed: int = 0
    sent: int = 0
    is_started: bool = False  # its committee was put to work
    is_over: bool = False  # it has begun to settle, and sends nothing more


class Flight(NamedTuple):
    """A compare-and-set on its way. Once the record changes, it can only fail, and is dropped."""

    sender: int | None  # None if nobody waits for the reply any more
    record: Any


class State(NamedTuple):
    record: Any = None
    gateways: tuple[Gateway, ...] = (Gateway(),) * len(NUMBERS)
    flights: frozenset[Flight] = frozenset()

    def having(self, index: int, gateway: Gateway) -> "State":
        gateways = (*self.gateways[:index], gateway, *self.gateways[index + 1 :])
        return self._replace(gateways=gateways)


def edited(edit: tuple[str, str], **constants: int) -> Any:
    source = inspect.getsource(meter)
    assert edit[0] in source
    rules = types.ModuleType(meter.__name__)
    exec(source.replace(*edit), vars(rules))
    vars(rules).update(constants)
    return rules


class Toy:
    """`edit` changes one piece of the meter's source, and `flaw` breaks a rule around it."""

    def __init__(self, edit: tuple[str, str] = ("", ""), flaw: str = "") -> None:
        self.rules = edited(edit, SPARE_TOKENS=SPARE, MAX_ATTEMPTS=MOST_ATTEMPTS)
        self._flaw = flaw
        # Without a nonce, two gateways can be given the very same attempt.
        names = [0 if flaw == "no nonce" else index for index in range(len(NUMBERS))]
        self._attempts = [
            self.rules.Attempt(number, bytes([name]), (name,))
            for number, name in zip(NUMBERS, names, strict=True)
        ]

    def explore(self) -> set[State]:
        seen, unexplored = {State()}, [State()]
        while unexplored:
            state = unexplored.pop()
            for following in self._steps(state):
                check(state, following)
                if following not in seen:
                    seen.add(following)
                    unexplored.append(following)
        return seen

    def _steps(self, state: State) -> Iterator[State]:
        waiting = {flight.sender for flight in state.flights}
        for index, gateway in enumerate(state.gateways):
            if gateway.sent < gateway.allowed and not gateway.is_over:
                yield state.having(index, gateway._replace(sent=gateway.sent + 1))
            if index not in waiting:
                yield from self._writes(state, index)
        for flight in state.flights:
            others = state.flights - {flight}
            unheard = Flight(None, flight.record)
            yield state._replace(flights=others)  # It is lost.
            if self._flaw == "silence is success":
                yield told(state._replace(flights=others), flight)
            # Only one write that was given up on is kept, which bounds the toy.
            if None not in waiting:
                yield state._replace(flights=others | {unheard})
            survivors = others if self._flaw == "no compare" else frozenset()
            saved = state._replace(record=flight.record, flights=survivors)
            yield saved  # Its reply is lost.
            yield told(saved, flight)

    def _writes(self, state: State, index: int) -> Iterator[State]:
        gateway, attempt = state.gateways[index], self._attempts[index]
        over = state.having(index, gateway._replace(is_over=True, allowed=0))
        choices = [(over, self.rules.Settle(TOKEN, attempt, gateway.sent))]
        if self._flaw == "sends after settling":
            choices.append((state, choices[0][1]))
        if gateway.is_started:
            choices.append((over, self.rules.Settle(TOKEN, attempt, gateway.sent, closes=True)))
        if not gateway.is_over:
            rest = 1 if state.record else LENGTH
            choices.append((state, self.rules.Debit(TOKEN, attempt, rest, gateway.allowed + 2)))
        for before, write in choices:
            result = self.rules.apply(state.record, write)
            if isinstance(result, self.rules.Refusal):
                continue
            if result == state.record:
                yield told(before, Flight(index, result))
            else:
                yield before._replace(flights=state.flights | {Flight(index, result)})


def told(state: State, flight: Flight) -> State:
    if flight.sender is None:
        return state
    gateway = state.gateways[flight.sender]
    if not gateway.is_over:
        gateway = gateway._replace(allowed=flight.record.entries[-1].debited, is_started=True)
    return state.having(flight.sender, gateway)


def check(before: State, after: State) -> None:
    gateways, was, now = after.gateways, before.record, after.record
    assert sum(each.sent for each in gateways) <= LENGTH + SPARE, "yielded too much"
    assert sum(each.is_started for each in gateways) <= MOST_ATTEMPTS, "too many attempts"
    assert now or not any(each.is_started for each in gateways), "not charged"
    if now:
        paid = {entry.attempt.committee: entry.debited for entry in now.entries}
        assert sum(paid.values()) <= LENGTH + SPARE, "paid too much"
        assert all(paid.get((at,), 0) >= it.sent for at, it in enumerate(gateways)), "unpaid"
    if was and was != now:
        assert not was.is_closed, "changed after closing"
        numbers = [entry.attempt.number for entry in now.entries]
        assert numbers == sorted(set(numbers)), "an older attempt displaced a newer"


def test_no_order_of_events_overspends_or_leaves_output_unpaid() -> None:
    states = Toy().explore()
    totals = {tuple(sorted(each.sent for each in state.gateways)[-2:]) for state in states}
    assert {(0, LENGTH + SPARE), (SPARE, LENGTH)} <= totals, "the balance is there to be used"
    assert any(state.record and state.record.is_closed for state in states)


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (("newest.debited + room))", "99))"), "paid too much"),
        (("(*meter.entries, Entry(debit.attempt))", "(Entry(debit.attempt),)"),
         "unpaid|too many attempts"),
        (("min(entry.debited, settle.most)", "0"), "unpaid"),
        (("if entry.attempt == settle.attempt and", "if"), "unpaid"),
        (("meter.attempts >= MAX_ATTEMPTS", "False"), "too many attempts"),
        (("Refusal.SPENT if meter.is_closed else ", ""), "changed after closing"),
        (("meter if meter.is_closed else ", ""), "changed after closing"),
        (("debit.attempt.number > meter.entries[-1].attempt.number",
          "debit.attempt != meter.entries[-1].attempt"),
         "displaced"),
        (("newest.attempt != debit.attempt or ", ""), "unpaid|too many attempts"),
    ],
)  # fmt: skip
def test_a_bug_planted_in_the_rules_is_caught(edit: tuple[str, str], complaint: str) -> None:
    with pytest.raises(AssertionError, match=complaint):
        Toy(edit).explore()


@pytest.mark.parametrize(
    "flaw", ["no compare", "no nonce", "silence is success", "sends after settling"]
)
def test_a_bug_planted_in_a_gateway_is_caught(flaw: str) -> None:
    with pytest.raises(AssertionError):
        Toy(flaw=flaw).explore()


class Truth(NamedTuple):
    """What has really become of an attempt. While it is open, its client gets all that it may."""

    sent: int
    made: int
    pay: int
    fate: str = "open"  # or settled, forgotten, closed, written off or forfeited
    has_run: bool = True


Story = tuple[Any, tuple[Truth, ...]]  # the record, and the truth about each attempt
SECRET = b"the token's signature"


class WasteToy:
    """Every attempt asks for 2 output tokens. The allowance is 4, and the length and spare 5."""

    # How one may end: sent, signed by both hosts, signed by one, and whether it was declined.
    _ENDS = ((0, 0, 0, True), (0, 0, 0, False), (0, 0, 2, True), (0, 2, 2, False), (1, 2, 2, False))

    def __init__(self, edit: tuple[str, str] = ("", "")) -> None:
        self.rules = edited(edit, SPARE_TOKENS=3, MAX_ATTEMPTS=5, MAX_DECLINED=1)

    def explore(self) -> set[Story]:
        """Stories that differ only in the order of their attempts' fates count as one."""
        seen: dict[object, Story] = {}
        unexplored: list[tuple[Story, tuple[Any, ...]]] = [((None, ()), ())]
        while unexplored:
            story, past = unexplored.pop()
            for record, truths in self._steps(*story):
                if (kind := (*sorted(truths[:-1]), truths[-1])) not in seen:
                    seen[kind] = record, truths
                    self._check(record, truths)
                    records = (*past, story[0])
                    assert all(self.rules.follows(it, record) for it in records), "no step"
                    unexplored.append(((record, truths), records))
        return set(seen.values())

    def _steps(self, record: Any, truths: tuple[Truth, ...]) -> Iterator[Story]:
        for changes_model, has_waited in ((False, False), (False, True), (True, False)):
            for cap in (0, 2):
                yield from self._retry(record, truths, changes_model, has_waited, cap)
        for at, truth in enumerate(truths):
            for write, ended in self._endings(at, truth, is_newest=at == len(truths) - 1):
                after = self.rules.apply(record, write)
                if truth.fate == "open" and truths[-1].fate != "closed":
                    yield after, (*truths[:at], ended, *truths[at + 1 :])
                else:
                    assert after == record, "changed once ended"

    def _endings(self, at: int, truth: Truth, is_newest: bool) -> Iterator[tuple[Any, Truth]]:
        name = self._attempt(at)
        for sent, signed, reach, was_declined in self._ENDS:
            if sent <= truth.sent:
                write = self.rules.Settle(TOKEN, name, sent, False, signed, reach, was_declined)
                yield write, Truth(sent, reach, signed, "settled", bool(reach) or not was_declined)
        # Its gateway forgets it, and in the open settles as if all had been sent.
        receipt = receipts.seal(SECRET, b"", at, truth.sent)
        write = self.rules.Settle(TOKEN, name, 2, truth.fate == "open", 2, 2, receipt=receipt)
        yield write, Truth(truth.sent, 2, 2, "closed" if is_newest else "forgotten")

    def _retry(
        self,
        record: Any,
        truths: tuple[Truth, ...],
        changes_model: bool,
        has_waited: bool,
        cap: int,
    ) -> Iterator[Story]:
        model = bytes([(record.model[0] if record else 0) ^ changes_model]) * 32
        name, receipt = self._attempt(len(truths)), receipts.seal(SECRET, b"", len(truths), cap)
        write = self.rules.Debit(TOKEN, name, 2, 2, False, model, has_waited, SECRET, receipt)
        after = self.rules.apply(record, write)
        is_closed = any(each.fate == "closed" and each.sent == 2 for each in truths)
        truths = tuple(
            each._replace(fate="settled") if each.fate in ("closed", "forgotten") else each
            for each in truths
        )
        if changes_model:
            truths = tuple(each._replace(fate="forfeited") for each in truths)
        elif has_waited and not _has_room(truths):
            truths = tuple(
                each._replace(fate="written off", made=0) if each.fate == "open" else each
                for each in truths
            )
        attempts = len(truths) - any(not each.has_run for each in truths)
        is_due = _has_room(truths) and attempts < 5 and not is_closed
        if isinstance(after, self.rules.Refusal):
            assert not is_due, "refused what it covers"
            assert not has_waited or after is self.rules.Refusal.SPENT, "waits for ever"
        else:
            assert is_due, "counted what it does not cover"
            yield after, (*truths, Truth(cap, 2, 2))

    def _attempt(self, at: int) -> Any:
        return self.rules.Attempt(at, b"", (at,))

    def _check(self, record: Any, truths: tuple[Truth, ...]) -> None:
        assert [entry.debited for entry in record.entries] == [it.pay for it in truths], "wrong pay"
        assert _has_room(truths, 0), "yielded or made too much"


def _has_room(truths: tuple[Truth, ...], rest: int = 2) -> bool:
    """An open attempt's receipt may yet rise to its debit."""
    sent = {
        fate: sum(2 if fate == "open" else it.sent for it in truths if it.fate == fate)
        for fate in ("open", "settled", "forgotten", "closed", "written off")
    }
    yielded = sum(sent.values()) + rest
    made = sum(each.made for each in truths) + rest
    return yielded - sent["written off"] <= 4 and made <= 8 and yielded <= 5


def test_a_retry_is_counted_exactly_if_the_limits_and_the_attempts_cover_it() -> None:
    stories = WasteToy().explore()
    assert max(sum(each.made for each in truths) for _, truths in stories) == 8
    kept = ([it for it in truths if it.fate != "forfeited"] for _, truths in stories)
    assert max(sum(each.sent for each in truths) for truths in kept) == 5
    assert max(len(truths) for _, truths in stories) == 6


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (("2 * self.allowance - sum(entry.made", "9 * self.allowance - sum(entry.made"),
         "does not cover"),
        (("self.length + SPARE_TOKENS - yielded", "99"), "does not cover"),
        (("self.allowance - spent", "99"), "does not cover"),
        (("waste=entry.made, opening", "waste=0, opening"), "does not cover|no step"),
        (("max(paid, settle.reach)", "paid"), "does not cover"),
        (("max(sent, settle.signed)", "sent"), "wrong pay"),
        (("max(sent, settle.signed)", "max(sent, settle.reach)"), "wrong pay"),
        (("not debit.writes_off or meter", "meter"), "does not cover"),
        (("not debit.writes_off or meter", "True or meter"), "refused what|for ever"),
        (("        if each.is_open\n", "        if each.status < 2\n"), "does not cover|no step"),
        (("each.most_sent(debit.secret)", "0"), "does not cover"),
        (("each.most_sent(debit.secret)", "each.debited"), "refused what"),
        (("_open_receipts(meter, write.secret)", "meter"), "refused what"),
        (("meter.is_closed and entries[-1] == meter.entries[-1]", "False"), "does not cover"),
        ((" and entries[-1] == meter.entries[-1]", ""), "refused what"),
        (("waste=entry.made - sent, ", ""), "does not cover|no step"),
        (("debit.model != meter.model", "False"), "refused what"),
        ((" and entry.is_open else", " else"), "once ended"),
        ((" and not made else", " else"), "no step"),
        (("min(declined, MAX_DECLINED)", "declined"), "does not cover"),
        (("min(declined, MAX_DECLINED)", "0"), "refused what"),
    ],
)  # fmt: skip
def test_a_bug_planted_in_the_rule_of_waste_is_caught(
    edit: tuple[str, str], complaint: str
) -> None:
    with pytest.raises(AssertionError, match=complaint):
        WasteToy(edit).explore()


class KeptToy:
    """An attempt at 3 output tokens has an entry of its own, and its client retries at any time."""

    def __init__(self, edit: tuple[str, str] = ("", "")) -> None:
        self.rules = edited(edit, SPARE_TOKENS=0)
        self._first, self._retry = (self.rules.Attempt(at, b"", (at,)) for at in (1, 2))

    def explore(self) -> set[tuple[Any, int, int]]:
        """A state is the record, what its gateway has sent, and what another has handed over."""
        start = (self.rules.Meter(3, (self.rules.Entry(self._first),)), 0, 0)
        seen, unexplored = {start}, [start]
        while unexplored:
            state = unexplored.pop()
            for record, sent, handed in self._steps(*state):
                entry = record.entries[0]
                assert self.rules.follows(state[0], record), "no step"
                assert max(sent, handed) <= entry.most_sent(SECRET), "not counted"
                assert not record.is_closed or entry.sent == 3, "closed too soon"
                is_written_off = entry.status is self.rules.Status.WRITTEN_OFF
                assert not (record.is_closed and is_written_off), "closed on a write-off"
                if (record, sent, handed) not in seen:
                    seen.add((record, sent, handed))
                    unexplored.append((record, sent, handed))
        return seen

    def _steps(self, record: Any, sent: int, handed: int) -> Iterator[tuple[Any, int, int]]:
        entry = record.entries[0]
        if entry.status is not self.rules.Status.SETTLED and sent < entry.most_sent(SECRET):
            yield record, sent + 1, handed
        serial = int.from_bytes(entry.receipt[:4]) + 1
        for cap in range(sent, 4) if serial < 3 else ():
            write = self.rules.Debit(TOKEN, self._first, 3, 3, **self._sealed(serial, cap))
            if not isinstance(after := self.rules.apply(record, write), self.rules.Refusal):
                yield after, sent, handed
        for most, closes in ((sent, False), (sent, True), (3, True)) if entry.debited else ():
            sealed = self._sealed(3, sent) | {"kept": self._sealed(3, 3)["kept"]}
            write = self.rules.Settle(TOKEN, self._first, most, closes, 3, **sealed)
            yield self.rules.apply(record, write), sent, handed
        for has in range(min(3, max(sent, handed) + 1)):
            for has_waited in (False, True):
                yield from self._retried(record, has, has_waited, (sent, handed))

    def _retried(
        self, record: Any, has: int, has_waited: bool, left: tuple[int, int]
    ) -> Iterator[tuple[Any, int, int]]:
        write = self.rules.Debit(TOKEN, self._retry, 3 - has, 3, True, writes_off=has_waited)
        after = self.rules.apply(record, write := write._replace(secret=SECRET))
        assert after is not self.rules.Refusal.SPENT, "used up"
        if not isinstance(after, self.rules.Refusal) and len(after.entries) == 1:
            stream = self.rules.owed(after, write)
            assert stream.has(has), "of no use"
            yield after, left[0], max(left[1], stream.index + stream.count)

    def _sealed(self, serial: int, count: int) -> dict[str, bytes]:
        output = bytes(count * SEALED_TOKEN_BYTES)
        window = kept.Kept(3, Stream(bytes(32), 0, (output, output)))
        receipt = receipts.seal(SECRET, b"", serial, count)
        return {"receipt": receipt, "kept": kept.seal(SECRET, b"", serial, window)}


def test_kept_output_is_always_counted_and_no_retry_finds_its_token_used_up() -> None:
    states = KeptToy().explore()
    assert {(sent, handed) for _, sent, handed in states} >= {(0, 3), (1, 1), (3, 3)}
    assert any(record.is_closed and handed for record, _, handed in states)


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        ((" or newest.is_open or", " or"), "not counted"),
        (("newest.attempt.nonce, newest.most_sent(secret))", "b'', 3)"), "not counted"),
        ((" and entries[-1].sent >= settle.signed", ""), "closed too soon"),
        ((" and entries[-1].status is not Status.WRITTEN_OFF", ""), "closed on a write-off"),
        (("if may_write_off else", "if False else"), "used up"),
        (("not keeps_output", "True"), "no step"),
        (("if found.stream.has(found.length - debit.length) else None", ""), "of no use"),
    ],
)
def test_a_bug_planted_in_the_rule_of_kept_output_is_caught(
    edit: tuple[str, str], complaint: str
) -> None:
    with pytest.raises(AssertionError, match=complaint):
        KeptToy(edit).explore()


@pytest.mark.parametrize(("length", "spare"), [(16, 16), (100, 100), (128, 128), (300, 128)])
def test_the_spare_is_no_larger_than_the_answer(length: int, spare: int) -> None:
    assert meter.Meter(length, ()).balance == length + spare


@pytest.mark.parametrize("per_batch", [1, 7, 15, 40, 64, 300])
def test_a_lost_gateway_leaves_enough_for_the_rest_of_the_answer(per_batch: int) -> None:
    """At any pace, for a client that has fetched what was released up to the batch before."""
    length, allowed, produced, fetched = 1000, 0, 0, 0
    while fetched < length:
        fetched = min(produced, allowed)
        produced = min(produced + per_batch, length)
        allowed = meter.next_total(allowed, produced, length)
        assert allowed - fetched <= meter.SPARE_TOKENS
