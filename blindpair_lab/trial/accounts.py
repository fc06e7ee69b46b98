"""Judges what tokens cost and yielded, from the askers' records and readings of the ledger.

The rules are those of docs/PROMISES.md, stated here again without the ledger's own code.
"""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate, pairwise

from msgspec.structs import replace

from blindpair_lab.trial.history import Books, Charge, History, Piece, Record, Ticket
from blindpair_lab.trial.violations import Findings, Kind

OPENS_AFTER_S = (
    *(0, 0, 0, 0, 16, 32, 64),  # 7 in 90 s
    *(128, 256, 512, 2048),  # 11 in an hour
    *(8192, 32_768, 131_072, 524_288, 2_097_152),  # 16 in all
)
COMMITTEE_SIZE = 4
COUNTED_WITHIN_S = 150.0  # A member hands in its count 120 s after it heard of the attempt.
_CARRY_COUNTS = ("gateway", "ledger", "node")
_CONTEXT_TOKENS = 1024
_ROUNDING_S = 1.0  # A record's time is in whole seconds.


def open_at(age_s: float) -> int:
    """The most attempts that a token can have started, so long after its charge."""
    return sum(after_s <= max(0.0, age_s) for after_s in OPENS_AFTER_S)


def check_token(history: History, record: Record) -> Findings:
    yield from _check_bound(history, record)
    yield from _check_changes(record, history.books)
    yield from _check_tickets(history, record)
    yield from _check_signing(record)
    yield from _check_wallet(record)
    if history.is_settled:
        yield from _check_settlement(history, record)
        yield from _check_pay_from_above(history, record)


def _check_bound(history: History, record: Record) -> Findings:
    """The bound on a liar: every attempt that gave output has a ticket to itself, which was open.

    The ticket is saved first, so no reading that begins after a member's receipt may lack it. A
    committee may start before that, but only once, and on the token's next ticket unless the ledger
    was too slow to say.
    """
    attempts = record.every_attempt
    started = [(at, each) for each in attempts for at in history.starts.get(each.manifest, ())]
    released = [(at, each) for each in attempts for at in history.releases.get(each.manifest, ())]
    runs = Counter(each.number for _, each in released), Counter(it.manifest for _, it in started)
    if any(count > 1 for counts in runs for count in counts.values()):
        yield Kind.OVERSPEND, "ran two attempts on one ticket"
    started = [(at, each) for at, each in started if each.manifest not in history.unread]
    for books in history.books:
        charge = books.charges.get(record.token or "")
        tickets = charge.tickets if charge else ()
        kind = Kind.OVERSPEND if charge else Kind.LOST_CHARGE
        let_go = (each for at, each in released if at < books.from_at)
        if not all(any(map(each.has, tickets)) for each in let_go):
            yield kind, "released an attempt whose ticket was not saved"
            return
        is_early = any(each.number > len(tickets) for at, each in started if at < books.from_at)
        taken = (each for _, each in started if books.until_at < each.at)
        if is_early or any(each.number < len(tickets) for each in taken):
            yield kind, "started an attempt whose ticket was not the next"
            return
        had = _shown_by(books.from_at, record)
        if had > sum(ticket.length for ticket in tickets):
            yield kind, f"got {had} output tokens, which is more than its tickets are for"
            return
        if charge and len(tickets) > open_at(age_s := books.until_at - charge.at):
            yield Kind.OVERSPEND, f"had used {len(tickets)} tickets after {age_s:.1f} s"
            return
        if charge and charge.at < record.sent_at - _ROUNDING_S:
            yield Kind.OVERSPEND, "has a charge that is dated before it was asked"
            return


def _output_by(at: float, pieces: list[Piece]) -> int:
    return sum(len(piece.text) for piece in pieces if piece.at < at)


def _check_changes(record: Record, readings: list[Books]) -> Findings:
    """A record only grows, so a ledger that charges or pays twice must forget or rewrite it."""
    for before, after in pairwise(books.charges.get(record.token or "") for books in readings):
        if before is None or before == after:
            continue
        if after is None:
            yield Kind.LOST_CHARGE, "had a charge, which then vanished"
        elif _as_signed(before) != _as_signed(after)[: len(before.tickets)]:
            yield Kind.DOUBLE_CHARGE, "was charged, and later charged again"
        elif any(
            _due(new) > _due(old) for old, new in zip(before.tickets, after.tickets, strict=False)
        ):
            yield Kind.WRONG_PAYOUT, "had final counts, which then vanished"


def _as_signed(charge: Charge) -> list[tuple[float, Ticket]]:
    return [(charge.at, replace(each, counts=())) for each in charge.tickets]


def _check_tickets(history: History, record: Record) -> Findings:
    """Pay follows from the tickets, so each must be for just what its committee was asked."""
    length = padded(history.asks[record.ask].max_tokens)
    charges = {books.charges.get(record.token or "") for books in history.books}
    saved = {each for charge in charges if charge for each in enumerate(charge.tickets)}
    for place, ticket in sorted(saved, key=lambda each: each[0]):
        sealed = [attempt for attempt in record.every_attempt if attempt.has(ticket)]
        if ticket.number != place:
            yield Kind.OVERSPEND, f"has ticket {ticket.number} in the place of ticket {place}"
        elif not sealed or len(set(ticket.committee)) != COMMITTEE_SIZE:
            yield Kind.WRONG_PAYOUT, "names a committee to be paid that never had its question"
        elif all(ticket.length != length - attempt.start for attempt in sealed):
            yield Kind.WRONG_PAYOUT, f"has a ticket for {ticket.length}, which is not what was left"
    for charge in filter(None, charges):
        dues = accumulate(map(_due, charge.tickets))
        most = accumulate(each.length for each in charge.tickets)  # More is for `_check_bound`.
        spans = enumerate(zip(dues, most, strict=True))
        if any(due < _read_up_to(record, number) <= length for number, (due, length) in spans):
            yield Kind.WRONG_PAYOUT, "pays for less output than was read"
            return


def _read_up_to(record: Record, number: int) -> int:
    """The output that had been shown, to thieves too, before any later ticket was signed.

    More than an honest asker had by its own next ticket is another fault.
    """
    later = [each for each in record.every_attempt if each.number > number]
    had = _shown_by(min((each.at for each in later), default=math.inf), record)
    return had if record.replays else min([had, *(each.start for each in later)])


def _shown_by(at: float, record: Record) -> int:
    """A question that is asked again is first shown what it had before."""
    had = max(_output_by(at, each.pieces) for each in record.tries)
    return had + sum(_output_by(at, each.pieces) for each in record.replays)


def padded(max_tokens: int) -> int:
    """The length that a client shows in place of its own."""
    if max_tokens <= 32:
        return 16 if max_tokens <= 16 else 32
    return min(math.ceil(max_tokens / 50) * 50, _CONTEXT_TOKENS - 1)


def _check_signing(record: Record) -> Findings:
    """An honest client signs no ticket early, or a lying gateway could collect the whole book."""
    attempts = [attempt for each in record.tries for attempt in each.attempts]
    for attempt in attempts:
        if attempt.number >= open_at(age_s := attempt.at - attempts[0].at + _ROUNDING_S):
            yield Kind.EARLY_TICKET, f"signed ticket {attempt.number} within {age_s:.0f} s"
            return


def _check_wallet(record: Record) -> Findings:
    if record.tokens_taken > 1:
        yield Kind.DOUBLE_CHARGE, f"took {record.tokens_taken} tokens out of its wallet"
    if _is_free(record.tries[-1]) and record.tokens_taken:
        yield Kind.UNFAIR_CHARGE, "was turned away, yet its token left the wallet"


def _check_settlement(history: History, record: Record) -> Findings:
    tries = record.tries
    if (record.token or "") not in history.books[-1].charges:
        if any(each.pieces or _was_truly_charged(history, each) for each in tries):
            yield Kind.LOST_CHARGE, "was served or told of a charge, but has none"
    elif _is_free(tries[-1]) or (_is_free(record) and _was_charged_first(history, record)):
        yield Kind.UNFAIR_CHARGE, "was turned away, yet charged"
    elif not record.tokens_taken:
        yield Kind.UNFAIR_CHARGE, "was charged, yet its token is back in the wallet"
    for each in tries:
        if each.outcome == "failed" and each.attempts and not each.retry_after_s:
            yield Kind.DOUBLE_CHARGE, f"can go on only by paying again: {each.error}"


def _check_pay_from_above(history: History, record: Record) -> Findings:
    """Two members who came to no harm hold a ticket's pay to what they have computed.

    A gateway that is struck, or lies, may never tell them of the ticket, or may lose their counts.
    A ledger that is struck may take those late.
    """
    blows = (it for it in history.blows if it.fault.machine_role in _CARRY_COUNTS)
    if history.tamperings or history.misreported or any(blows):
        return
    books = history.books[-1]
    charge, counted_at = (
        books.charges.get(record.token or ""),
        min(books.from_at, history.ran_until),
    )
    for ticket in charge.tickets if charge else ():
        sealed = [attempt for attempt in record.every_attempt if attempt.has(ticket)]
        if not sealed or _saved_at(history, record, ticket) + COUNTED_WITHIN_S > counted_at:
            continue
        works = sorted(
            max(computed.get(attempt.manifest, 0) for attempt in sealed)
            for computed in _computed_by_the_unharmed(history, ticket)
        )
        if works[1:] and _due(ticket) > works[1]:
            said = (
                f"pays {_due(ticket)} on ticket {ticket.number}, for {works[1]} that were computed"
            )
            yield Kind.WRONG_PAYOUT, said


def _saved_at(history: History, record: Record, ticket: Ticket) -> float:
    """At the latest."""
    charges = ((it.until_at, it.charges.get(record.token or "")) for it in history.books)
    saved = (at for at, charge in charges if charge and len(charge.tickets) > ticket.number)
    return next(saved, math.inf)


def _computed_by_the_unharmed(history: History, ticket: Ticket) -> Iterator[dict[str, int]]:
    struck = {name for blow in history.blows for name in blow.victims}
    for each in (it for it in history.volunteers if not it.keys.isdisjoint(ticket.committee)):
        ends = (each.stopped_at, each.evicted_at, each.suspended_at)
        is_in = not each.rests and all(at is None for at in ends)  # or it is told of no ticket
        if each.computed is not None and is_in and each.name not in struck:
            yield each.computed


def _was_truly_charged(history: History, record: Record) -> bool:
    """A gateway can say so and do nothing, which costs nobody anything."""
    manifests = (attempt.manifest for attempt in record.attempts)
    return record.charged_at is not None and history.misreported.isdisjoint(manifests)


def _is_free(record: Record) -> bool:
    """By what its asker was told."""
    return record.outcome in ("refused", "invalid")


def _was_charged_first(history: History, record: Record) -> bool:
    """Before it was asked again. No lie of a gateway's excuses that."""
    return any(it.asking is record for it in history.counts[record.ask][:1])


def check_ledger(history: History) -> Findings:
    for complaint in sorted({each for books in history.books for each in books.complaints}):
        yield Kind.CREDIT_NOT_CONSERVED, f"says that {complaint}"
    tokens = Counter(record.token for record in history.records if record.token)
    tokens.update(history.cover_tokens)
    if any(count > 1 for count in tokens.values()):
        yield Kind.CREDIT_NOT_CONSERVED, "issued one token twice"
    if history.is_settled:
        yield from _check_totals(
            history.books[-1], history.cover_tokens, set(tokens), len(history.records)
        )


def _check_totals(books: Books, cover: frozenset[str], tokens: set[str], askers: int) -> Findings:
    # Each asker draws one token. Its draw may have been paid for and its reply lost.
    if not (got := len(tokens - cover)) <= books.drawn <= askers:
        yield Kind.CREDIT_NOT_CONSERVED, f"sold {books.drawn} tokens; clients got {got}"
    if len(cover) > books.drawn_for_cover:
        yield Kind.CREDIT_NOT_CONSERVED, f"sold {books.drawn_for_cover} for {len(cover)} of cover"
    if strangers := books.charges.keys() - tokens:
        yield Kind.DOUBLE_CHARGE, f"has {len(strangers)} more charges than its askers account for"
    due = Counter[str]()
    for charge in books.charges.values():
        due.update(shares_for(charge.tickets))
    if Counter(books.payouts) != due:
        yield Kind.WRONG_PAYOUT, f"paid {sum(books.payouts.values())} shares, and not those due"


def shares_for(tickets: tuple[Ticket, ...]) -> Counter[str]:
    shares = Counter[str]()
    for ticket in tickets:
        shares.update(dict.fromkeys(ticket.committee, _due(ticket)))
    return +shares


def _due(ticket: Ticket) -> int:
    """A committee is paid for all that it was asked for, unless two of its members say less."""
    return sorted([*ticket.counts, ticket.length, ticket.length])[1]
