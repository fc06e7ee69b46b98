"""The rules on the ledger itself: it writes only with a quorum, loses nothing, and bears liars."""

import math
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

from tools.strict_check.rule import Cases, rule
from tools.strict_check.run import RIVAL, Line, Run, Try, paid_on

_MISSED_S = 3  # By two boundaries after its loss, a gateway has missed the ledger.
_LONGEST_SILENCE_S = 10  # The recorder reads every second.
_STARTING_S = 5
_SENT_AGAIN_S = 100  # to restart the gateways, and for a charge's seventh ticket to open anew
_ABSENCES = ("kill", "pause", "wipe", "rewind", "restart", "power", "fill")


@rule("B8", "while no quorum can meet, nothing is charged, or accepted once that is known")
def majority(run: Run) -> Cases:
    """An attempt that was saved before may still be read, also by its question's next try."""
    for outage in run.of["outage"]:
        since, until = outage["at"], outage["until"]
        for each in (it for it in run.tries if it.sent["at"] < until and since < it.ended_at):
            if any(_was_read(run, it, until) for it in each.of["attempt"] if it["at"] > since):
                yield True, f"{each} had output on a ticket that it signed meanwhile"
            elif since < each.sent["at"]:
                yield from _asked_in_outage(run, each, since, until)


def _asked_in_outage(run: Run, each: Try, since: float, until: float) -> Cases:
    """It goes on with any earlier attempt that it reads, or else with the last."""
    sent_at = each.sent["at"]
    earlier = [it for one in run.tries_of(each) for it in one.of["attempt"] if it["at"] < sent_at]
    read = [it for it in earlier if _was_read(run, it, until, after=sent_at)]
    carried = read or earlier[-1:]
    is_only_reading = carried and all(_was_saved(run, it, since) for it in carried)
    tokens = {it["token"] for it in carried if is_only_reading}
    is_charged = any(it["at"] < until and it["token"] not in tokens for it in each.of["charged"])
    has_output = any(it["at"] < until for it in each.of["piece"])
    yield is_charged or (has_output and not is_only_reading), f"{each} was charged"
    is_offered = any(it["at"] <= each.accepted_at for it in each.of["attempt"])
    is_late = since + _MISSED_S < each.accepted_at < until
    is_new = is_late and (is_offered or each.of["accepted"][0]["token"] not in tokens)
    yield is_new, f"{each} was accepted"


def _was_read(run: Run, attempt: Line, by: float, after: float = -math.inf) -> bool:
    return any(after < line["at"] < by for line in run.reads[attempt["manifest"]])


def _was_saved(run: Run, attempt: Line, by: float) -> bool:
    """The ledger has its ticket, and by then the recorder, its client or its gateway knew that."""
    if (name := (attempt["token"], run.ticket(attempt))) not in run.seen:
        return False
    holders = {it["holder"] for it in run.of["c_begin"] if it["token"] == attempt["token"]}
    told = (
        attempt["at"] <= start.saved_at < by
        for start in run.starts
        if start.queued["holder"] in holders and start.queued["number"] == attempt["ticket"]
    )
    return run.seen[name] < by or _was_read(run, attempt, by) or any(told)


@rule("B8, D12", "nothing saved goes back or changes, while the ledger lives")
def durable(run: Run) -> Cases:
    held: dict[str, Any] = {}
    life = 0
    for line in run.of["ledger"]:
        if run.life(line["at"]) != life:
            held, life = {}, run.life(line["at"])
        floor = line["changed"].get("floor") or held.get("floor") or 0
        for key, new in line["changed"].items():
            old, held[key] = held.get(key), new
            if old is not None:
                is_kept = _follows(key, old, new) if new is not None else _is_folded(key, floor)
                yield not is_kept, f"{key[:20]} went back at {line['at']:.0f} s"


@rule("D3, D57", "a restore keeps every charge and ticket, and so its pay")
def restored(run: Run) -> Cases:
    """What came after its backup, gateways send again once they are back."""
    for restore in run.of["restored"]:
        life, readings = run.life(restore["at"]), run.of["ledger"]
        due_at = restore["until"] + _SENT_AGAIN_S
        next_at = next((it["at"] for it in readings if it["began"] > due_at), math.inf)
        before = _rows(it for it in readings if run.life(it["at"]) <= life)
        after = _rows(it for it in readings if it["at"] <= next_at)
        records = (it for key, it in after.items() if key.startswith("token/"))
        aside = [it for it in records if it[0] == RIVAL]
        for key in (it for it in before if it.startswith("token/")):
            rivals = [it[-1][0][:2] for it in aside if it[1:3] == before[key][-4:-2]]
            old, new = (
                [it[:2] for it in rows[key][-1]] if key in rows else [] for rows in (before, after)
            )
            is_kept = new[: len(old)] == old or (rivals and all(it in rivals + new for it in old))
            is_lost = not (is_kept or _is_folded(key, after.get("floor", 0)))
            yield is_lost, f"{key[:16]} lost a ticket in the restore at {restore['at']:.0f} s"


def _rows(readings: Iterable[Line]) -> dict[str, Any]:
    rows = {key: value for line in readings for key, value in line["changed"].items()}
    return {key: value for key, value in rows.items() if value is not None}


def _is_folded(key: str, floor: int) -> bool:
    kind, *rest = key.split("/")
    return kind in ("token", "draw", "share") and int(rest[0]) < floor


def _follows(key: str, old: Any, new: Any) -> bool:
    match key.split("/")[0]:
        case "token":
            kept = list(map(_entry_follows, old[-1], new[-1]))
            return new[:-1] == old[:-1] and len(kept) == len(old[-1]) and all(kept)
        case "draw":
            return bool(old == new)
        case "share":
            return bool(old[0] == new[0] and old[1] <= new[1])
        case "totals":  # Its fifth field holds sums that are open only until their return.
            old, new = old[:4], new[:4]
    if isinstance(old, list):
        return len(old) <= len(new) and all(a <= b for a, b in zip(old, new, strict=False))
    return bool(old <= new)


def _entry_follows(old: list[Any], new: list[Any]) -> bool:
    """Only its counts change: it gains one, or a lower one takes a place."""
    was, now = (sorted(tokens for _, tokens, _ in each[2]) for each in (old, new))
    is_lower = len(was) <= len(now) and all(a >= b for a, b in zip(was, now, strict=False))
    return old[:2] == new[:2] and is_lower and paid_on(new) <= paid_on(old)


@rule("D12", "while seats lie, the ledger goes on answering")
def bears_liars(run: Run) -> Cases:
    lies = [line for line in run.of["liar"] if line["node"].endswith("/ledger")]
    for span in run.of["bearable"]:
        for lie in lies:
            since, until = max(span["at"], lie["at"]), min(span["until"], lie["until"])
            read = [line["at"] for line in run.of["ledger"] if since < line["at"] < until]
            for last, following in pairwise([since, *read, until] if since < until else []):
                silence_s = following - last
                yield silence_s > _LONGEST_SILENCE_S, f"silent {silence_s:.0f} s from {last:.0f} s"


def serving_s(run: Run, machine: int, since: float, until: float) -> float:
    """For how long, between those times, a quorum of replicas ran within that machine's reach.

    One that is slow or lying counts as running. Once a quorum is back it has until the recorder
    can read the ledger again, and `_STARTING_S` at most.
    """
    playing = run.of["playing"]
    seats = {node: it["machine"] for it in playing for node in it["nodes"] if "/ledger" in node}
    absences = list(_absences(run, seats, machine))
    served_s, served_from = 0.0, since
    for lost_at, back_at in pairwise(sorted({at for _, *times in absences for at in times})):
        away = {seat for seat, began, ended in absences if began <= lost_at < ended}
        if lost_at < until and len(seats) - len(away) < _quorum(seats):
            served_s += max(0, lost_at - served_from)
            read = (line["at"] for line in run.of["ledger"] if line["at"] > back_at)
            served_from = max(served_from, min(next(read, back_at), back_at + _STARTING_S))
    return served_s + max(0, until - served_from)


def _absences(run: Run, seats: dict[str, int], machine: int) -> Iterator[tuple[str, float, float]]:
    for seat, place in seats.items():
        for line in run.of["fault"]:
            if line["do"] in _ABSENCES and line["machine"] == place and line["node"] in (seat, ""):
                yield seat, line["at"], line["at"] + line["for_s"]
        for line in run.of["cut"]:
            far = _cut_off_from(place, line["sides"])
            if machine in far or sum(each not in far for each in seats.values()) < _quorum(seats):
                yield seat, line["at"], line["until"]
        for line in run.of["restored"]:
            yield seat, line["at"], line["until"]


def _cut_off_from(place: int, sides: list[list[int]]) -> set[int]:
    is_cut = any(place in side for side in sides)
    return {other for side in sides if is_cut and place not in side for other in side}


def _quorum(seats: dict[str, int]) -> int:
    return 2 * len(seats) // 3 + 1


RULES = (majority, durable, restored, bears_liars)
