"""The rules on what an asker pays, and what a committee earns."""

import math
from collections import Counter, defaultdict

from tools.strict_check.rule import Cases, rule
from tools.strict_check.run import Run, Ticket

# When each of a token's tickets opens, after its charge. It is copied from the protocol's pages.
_OPENS_S = (0, 0, 0, 0, 16, 32, 64, 128, 256, 512, 2048, 8192, 32768, 131072, 524288, 2097152)
_ROUNDING_S = 1  # A charge is dated in whole seconds.


@rule("B9, D32", "one charge for each request, also across a restore")
def charged_once(run: Run) -> Cases:
    for tries in run.questions.values():
        if charges := run.charges(tries):
            tokens = len({each.token for each in charges})
            yield len(charges) > 1, f"{tries[0]} has {len(charges)} charges, on {tokens} token(s)"


@rule("B2, D5", "a charged question is answered, at the latest on its second try")
def charged_and_served(run: Run) -> Cases:
    for tries in filter(run.charges, run.questions.values()):
        ends = [each.outcome for each in tries]
        yield {"answered", "left"}.isdisjoint(ends), f"{tries[0]} was charged, and ended {ends}"


@rule("D1", "a refusal is free")
def free_refusal(run: Run) -> Cases:
    for tries in (it for it in run.questions.values() if it[-1].outcome == "refused"):
        yield run.charges(tries), f"{tries[-1]} was refused, and its question is charged"


@rule("D5, D56", "a second try keeps a token that the ledger saw, and none serves two questions")
def same_token(run: Run) -> Cases:
    owners: dict[str, object] = {}
    for name, tries in run.questions.items():
        for token, _ in run.charges(tries):
            yield owners.setdefault(token, name) != name, f"{token[:8]} paid for two questions"
        if len(tries) > 1 and (kept := {line["token"] for line in tries[1].of["token"]}):
            paid = {each.token for each in run.charges(tries[:1])}
            yield paid - kept, f"{tries[1]} took another token"


@rule("B8, D55", "output comes only on a saved ticket, and one ticket gives one attempt")
def ticket_first(run: Run) -> Cases:
    used: Counter[tuple[str, int, int]] = Counter()
    for manifest, attempt in run.attempts.items():
        if not run.reads[manifest]:
            continue
        at, token, ticket = run.reads[manifest][0]["at"], attempt["token"], run.ticket(attempt)
        due_at = next((line["at"] for line in run.of["ledger"] if line["began"] > at), math.inf)
        if run.life(due_at) != run.life(attempt["at"]):
            due_at = math.inf  # The old ledger was destroyed unread, so it must be sent again.
        used[name := (token, ticket.number, run.life(at))] += 1
        is_unsaved = (token, ticket) not in run.seen or run.seen[token, ticket] > due_at
        yield is_unsaved or used[name] > 1, f"ticket {ticket.number} of {token[:8]}, at {at:.0f} s"


@rule("D55, D43", "no ticket is saved before it opens, or unsigned")
def bound(run: Run) -> Cases:
    signed: dict[str, set[Ticket]] = defaultdict(set)
    began_at: dict[str, float] = {}
    for line in run.of["attempt"]:
        signed[line["token"]].add(run.ticket(line))
        began_at.setdefault(line["token"], line["at"])
    for (token, ticket), at in run.seen.items():
        if token in signed:
            age_s = at - began_at[token]
            is_bad = ticket not in signed[token] or age_s + _ROUNDING_S < _OPENS_S[ticket.number]
            yield is_bad, f"ticket {ticket.number} of {token[:8]}, at an age of {age_s:.0f} s"


@rule("D8, D75", "no group overdraws, every token was drawn, and only unspent ones come back")
def drawn(run: Run) -> Cases:
    accounts: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    total = 0
    for line in run.of["ledger"]:
        for key, account in line["changed"].items():
            if key.startswith("group/") and account:
                total += max(0, account[1] - accounts[key][1])
                accounts[key] = account
                yield account[1] > account[0] + sum(account[2:]), f"{key} is overdrawn"
    yield len(run.key_of) > total, "more tokens were charged than drawn"
    if not run.of["restored"]:  # A backup may lack a charge, which then counts as unspent.
        returned = sum(sum(each[2:]) for each in accounts.values())
        spent = {charge.token for charge, book in run.books.items() if any(book.values())}
        yield returned > max(0, total - len(spent)), "credit came back that was spent"


@rule("D3", "each ticket pays its committee for all that was read from it")
def wages(run: Run) -> Cases:
    short: Counter[tuple[str, Ticket]] = Counter()
    for line in run.of["read"]:
        attempt = run.attempts[line["manifest"]]
        short[attempt["token"], run.ticket(attempt)] += line["count"]
    for charge, book in run.books.items():
        for ticket in (it for it in book if (charge.token, it) in short):
            short[charge.token, ticket] -= book[ticket]
    for (token, ticket), count in short.items():
        why = "" if (token, ticket) in run.seen else ", which no reading of the ledger had"
        yield count > 0, f"{count} unpaid on ticket {ticket.number} of {token[:8]}{why}"


@rule("D4", "folded payouts equal the records' pay")
def folded(run: Run) -> Cases:
    last = {key: value for line in run.of["ledger"] for key, value in line["changed"].items()}
    owed: Counter[str] = Counter()
    for (token, _), book in run.books.items():
        if last[f"token/{run.key_of[token]}/{token}"] is None:
            for ticket, count in book.items():
                owed.update(dict.fromkeys(ticket.committee, count))
    paid = {key.removeprefix("payout/"): last[key] or 0 for key in last if key[:7] == "payout/"}
    for machine in owed.keys() | paid.keys():
        has = paid.get(machine, 0)
        yield has != owed[machine], f"{run.name(machine)} has {has}, and earned {owed[machine]}"


RULES = (
    charged_once,
    charged_and_served,
    free_refusal,
    same_token,
    ticket_first,
    bound,
    drawn,
    wages,
    folded,
)
