"""Every interleaving of two calls, with one lying seat, and an etcd that may do anything.

    python journal/a-lying-replica/model.py

An honest seat's books are the calls that it has carried out, in order. etcd may give any call to
any seat at any time. The liar agrees with everybody. For each call anew, so many seats may be away.
FORK: two calls were confirmed, and neither saw the other. That is a token charged twice.
LOST: a confirmed call is in no honest seat's books.
"""

from itertools import combinations
from typing import NamedTuple

CALLS = "xy"
UNASKED, AGREES, BEHIND, OBJECTS, AWAY = range(5)


class Rule(NamedTuple):
    name: str
    needs_full: bool = False  # Nothing less than a full quorum will do.
    asks_the_rest: bool = True
    asks_early: bool = False  # It asks them before a majority has agreed.
    gives_way_to: int = 0  # so many others, if fewer than a full quorum
    wipes: int = 0


def check(seats, most_away, rule):
    majority, full = seats // 2 + 1, (seats + 3) // 2

    def steps(state):
        honest, calls, wipes = state  # each seat: its books, and what each caller has heard of it

        def with_seat(at, books, heard, calls=calls, wipes=wipes):
            return tuple(sorted((*honest[:at], (books, heard), *honest[at + 1 :]))), calls, wipes

        for at, (books, heard) in enumerate(honest):
            # This covers copying too, since a copy must begin with the seat's own books.
            yield from (with_seat(at, books + it, heard) for it in CALLS if it not in books)
            others = [each[0] for each in (*honest[:at], *honest[at + 1 :])]
            for theirs in {it[:end] for it in others for end in (1, 2)}:
                holders = 1 + sum(it.startswith(theirs) for it in others)
                if holders >= (rule.gives_way_to or full) and not books.startswith(theirs):
                    yield with_seat(at, theirs, heard)
            if wipes < rule.wipes:
                yield with_seat(at, "", heard, wipes=wipes + 1)
        for call, (claim, is_confirmed) in enumerate(calls):
            if is_confirmed:
                continue
            words = [heard[call] for _, heard in honest]
            agreeing = 1 + words.count(AGREES)
            for at, (books, heard) in enumerate(honest):
                if heard[call] == AGREES:
                    continue
                word = AGREES if books.startswith(claim) else BEHIND if claim.startswith(books) else OBJECTS
                may_ask = heard[call] == UNASKED and (agreeing >= majority or rule.asks_early)
                choices = [word] * (word == AGREES or may_ask)
                choices += [AWAY] * (may_ask and words.count(AWAY) < most_away)
                for each in choices:
                    yield with_seat(at, books, (*heard[:call], each, *heard[call + 1 :]))
            is_unopposed = not {UNASKED, OBJECTS} & set(words)
            is_clear = is_unopposed or agreeing + words.count(BEHIND) >= full or not rule.asks_the_rest
            if agreeing >= full or (agreeing >= majority and is_clear and not rule.needs_full):
                yield honest, (*calls[:call], (claim, True), *calls[call + 1 :]), wipes

    fresh = (("", (UNASKED, UNASKED)),) * (seats - 1)
    todo = [(fresh, ((x, False), (y, False)), 0) for x in ("x", "yx") for y in ("y", "xy")]
    seen, found = set(todo), set()
    while todo:
        honest, calls, _ = state = todo.pop()
        confirmed = [claim for claim, is_confirmed in calls if is_confirmed]
        if any(not (a.startswith(b) or b.startswith(a)) for a, b in combinations(confirmed, 2)):
            found.add("FORK")
        if any(not any(books.startswith(it) for books, _ in honest) for it in confirmed):
            found.add("LOST")
        if "FORK" in found and (rule.asks_early or rule.wipes):  # These have millions of states.
            break
        for each in steps(state):
            if each not in seen:
                seen.add(each)
                todo.append(each)
    return " ".join(sorted(found)) or "safe", len(seen)


OURS, STRICT = Rule("the rule"), Rule("a full quorum only", needs_full=True)
for seats, away, rule in (
    *((3, away, OURS) for away in (0, 1)),
    *((5, away, OURS) for away in (0, 1, 2)),
    (5, 2, STRICT),
    (5, 0, Rule("a bare majority", asks_the_rest=False)),
    (5, 0, Rule("the rest are asked at once", asks_early=True)),
    (5, 0, Rule("a seat gives way to three", gives_way_to=3)),
    (5, 0, Rule("the rule, and a wiped disk too", wipes=1)),
    (7, 2, OURS),
):
    verdict, states = check(seats, away, rule)
    print(f"{seats} seats, {away} away, {rule.name}: {verdict} ({states:,} states)", flush=True)
