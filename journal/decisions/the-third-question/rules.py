"""When may a page draw its third token? `python rules.py` prints a table.

Visits begin at 0.3 a second, and all ask one question, or all three. Colluders have read one
visit's questions, so they know when each left. An issuer gives them everybody's first two draws.
They have rehearsed the rule, and name the likeliest visitor.
"""

import numpy as np

RATE, VISITS, SCORED, REHEARSED, BIN_S, BINS = 0.3, 30_000, 4_000, 2_000_000, 5, 160
RULES = {
    "0.7.0: by the clock, or else at Ask and then a wait": ("clock", "ask", True),
    "At the first key, with no wait": ("clock", "key", False),
    "At Ask, with no wait": ("clock", "ask", False),
    "A clock of 2 to 12 s": ("fast", "ask", True),
    "One more by the clock, once one is spent": ("early", "ask", True),
}


def visits(rng, count, rule, turn_s, questions):
    """From sign-in: the first question, the one that makes a draw due, the last, and that draw."""
    clock, late, waits = rule
    typing = rng.uniform(0.25 * turn_s, 0.75 * turn_s, (3, count))
    reading = rng.uniform(0.25 * turn_s, 0.75 * turn_s, (2, count))
    first = typing[0]
    second = first + reading[0] + typing[1]
    key = second + reading[1]
    ask = key + typing[2]
    gaps, since = (2, 12) if clock == "fast" else (20, 120), first if clock == "early" else second
    look = np.zeros(count)
    while (is_before := look <= since).any():
        look += is_before * rng.uniform(*gaps, count)
    if questions == 1:
        return first, first, first, look if clock == "early" else None, np.zeros(count)
    draw = np.minimum(look, key if late == "key" else ask)
    has_waited = waits & (look > ask)
    return first, since, ask + has_waited * rng.uniform(30, 150, count), draw, has_waited


def cells(*times_s):
    return tuple(np.clip(it // BIN_S + BINS // 4, 0, BINS - 1).astype(int) for it in times_s)


def share_named(rule, turn_s, questions):
    rng = np.random.default_rng(1)
    first, due, last, draw, has_waited = visits(rng, REHEARSED, rule, turn_s, questions)
    starts, draws, gaps = np.zeros(BINS), np.zeros((BINS, BINS)), np.ones(BINS)
    np.add.at(starts, cells(first), 1)
    if draw is not None:
        np.add.at(draws, cells(draw - due, last - due), 1)
        np.add.at(gaps, cells(draw), 1)
    first, due, last, draw, _ = visits(rng, VISITS, rule, turn_s, questions)
    began, named = np.sort(rng.uniform(0, VISITS / RATE, VISITS)), 0
    for one in range(1000, 1000 + SCORED):
        near = np.arange(one - 300, one + 300)
        ahead = began[near] - began[one]
        apart = np.full(len(near), last[one] - due[one])
        odds = starts[cells(first[one] - ahead)]
        if draw is not None:
            odds *= draws[cells(ahead + draw[near] - due[one], apart)] / gaps[cells(draw[near])]
        named += near[np.argmax(odds * rng.uniform(1, 1.0001, len(near)))] == one
    return named / SCORED, has_waited.mean()


for name, rule in RULES.items():
    found = (share_named(rule, turn_s, 3) for turn_s in (20, 60))
    row = " | ".join(f"{named:.0%} | {waited:.0%}" for named, waited in found)
    print(f"| {name} | {row} | {share_named(rule, 60, 1)[0]:.0%} |")  # noqa: T201
