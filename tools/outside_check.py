"""Judges records against the promises in docs/PROMISES.md: outside_check.py RECORD.jsonl ...

It takes only the plaintext reference from Blindpair, and excuses only what a promise excepts.
Besides what record.py writes, a record may say when no two ledger replicas could meet, when a
gateway stopped running, when a group's only code was revoked, and when the only faults were those
under which new questions must still be taken:
{"is": "outage", "at": FROM, "until": TO}
{"is": "stopped", "at": TIME, "gateway": KEY}
{"is": "revoked", "at": TIME, "group": NAME}
{"is": "bearable", "at": FROM, "until": TO}
It may also say when at most one registry was at fault, when an amendment was published, where the
text of prompts or answers was found, which node ended by itself, and which logged a bug:
{"is": "punctual", "at": FROM, "until": TO, "epoch_s": LENGTH}
{"is": "amended", "at": TIME, "version": NUMBER, "model": DIGEST_IF_NEW, "epoch_s": LENGTH}
{"is": "searched", "at": TIME, "holders": [PROCESS_OR_FILE, ...]}
{"is": "died", "at": TIME, "machine": NUMBER, "node": NAME, "code": NUMBER}
{"is": "bug", "at": TIME, "node": NAME, "said": TEXT}
A restored ledger forgets what came after its backup. So from a restore on, `restores` and `backups`
judge what the new one kept, in place of the rule that adds up the payouts:
{"is": "restored", "at": FROM, "until": TO}
An accepted ask may fail only if it had no way to an answer for long enough. `Ways` works that out
from the players' notes of their nodes and faults, and from any cuts between machines:
{"is": "cut", "at": FROM, "until": TO, "sides": [[MACHINE, ...], ...]}
"""

import json
import math
import os
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from multiprocessing import Pool
from pathlib import Path
from statistics import median, median_low
from typing import Any, NamedTuple

from blindpair.model import catalogue
from blindpair.model.reference import answer

DEADLINE_S = 90
ACCEPTANCE_S = 47  # 45 s, which a client looks at once a poll, and that poll may be late
UNSEALED_S = 27  # 25 s, likewise
EXCLUSION_S = 30
VERDICT_DUE_S = 20
LEAST_ALLOWANCE = 4
WORK_IN_HAND_S = 10
REVOCATION_S = 5
SPARE_TOKENS = 128
ATTEMPTS = 8
DECLINED_ATTEMPTS = 16
RECALL_S = 7.5  # it lasts 9 s, counted in batches, of which the first may have begun earlier
OPEN, SETTLED, DECLINED, WRITTEN_OFF, FORFEITED = range(5)
COMMITTEES = 3
CLOSING_S = 140  # after an attempt was sealed: 120 s, and a ledger that may be away for 15
LATE_EPOCH_S = 15  # registries give one draw up after 10 s
WATCHING_S = 130  # each registry visits a mirror at some moment of every minute
REFRESH_S = 20  # a client asks for the roster at least every 15 s
EPOCHS_PER_CONFIGURATION = 2**20
ROSTER_LAG_S = 5  # a gateway may show a client a removal before we read it from an issuer
DROUGHT_S = 30  # without an answer to any new question; the longest bearable outage lasts 15 s
NOTICE_S = 3  # the player looks for dead nodes every 2 s
BACKUP_AGE_S = 15  # backups are made one after another, from this long before a restore
RECOVERY_S = 5  # after an outage: one of 15 s may fail nothing that had 20 s to spare
START_S = 6  # a batch, the prompt, and the polls at either end
MEMBERS = 4
DOWNING = ("kill", "pause", "wipe", "rewind", "restart", "power")
IDENTITY_SIDE = ("relay", "issuer", "mirror")

Line = dict[str, Any]
Question = tuple[str, str, int, int, float]  # model's digest, prompt, seed, length, temperature
Reference = Callable[[Question], str]


class Entry(NamedTuple):
    attempt: tuple[int, str, list[str]]  # its number, its nonce and its committee
    debited: int
    status: int = OPEN
    sent: int = 0
    waste: int = 0
    receipt: Any = ""  # sealed
    opening: Any = ""
    setback: Any = None

    @property
    def spent(self) -> int:
        return {OPEN: self.debited, WRITTEN_OFF: 0}.get(self.status, self.sent)

    @property
    def made(self) -> int:
        return self.spent + self.waste

    @property
    def yielded(self) -> int:
        """The most that its client can have been sent."""
        return self.debited if self.status in (OPEN, FORFEITED) else self.sent

    @property
    def is_written_off(self) -> bool:
        """Even if it has been forfeited since, which then adds no waste."""
        return self.status == WRITTEN_OFF or (self.status == FORFEITED and not self.waste)

    @property
    def committee(self) -> tuple[str, ...]:
        return tuple(self.attempt[2])


class Meter(NamedTuple):
    """A token's record, as docs/protocol/federation.md lays it out."""

    length: int
    entries: list[Entry]
    is_closed: bool
    model: str = ""
    kept: Any = ""  # sealed

    @classmethod
    def of(cls, stored: Any) -> "Meter":
        length, entries, is_closed, model, *kept = stored
        return cls(length, [Entry(*entry) for entry in entries], is_closed, model, *kept)

    @property
    def spent(self) -> int:
        return sum(entry.spent for entry in self.entries)

    @property
    def yielded(self) -> int:
        return sum(entry.yielded for entry in self.entries)

    @property
    def written_off(self) -> int:
        return sum(entry.debited for entry in self.entries if entry.status == WRITTEN_OFF)

    def is_reopened_in(self, later: "Meter") -> bool:
        """A receipt has shown that some output never left. `debits` holds the token to that."""
        count = len(self.entries)
        return count < len(later.entries) and later.entries[count - 1].sent < self.entries[-1].sent

    @property
    def is_overdrawn(self) -> bool:
        declined = [entry for entry in self.entries if entry.status == DECLINED]
        counted = [entry for entry in self.entries if not entry.is_written_off]
        forfeited = sum(entry.yielded for entry in self.entries if entry.status == FORFEITED)
        return (
            self.spent > _allowance(self.length)
            or self.yielded - forfeited > self.length + SPARE_TOKENS
            or sum(entry.debited for entry in counted) > 2 * _allowance(self.length)
            or len(self.entries) - min(len(declined), DECLINED_ATTEMPTS) > ATTEMPTS
            or any(entry.debited > entry.made for entry in counted)
            or any(entry.debited > _allowance(self.length) for entry in self.entries)
            or any(entry.sent or entry.waste for entry in declined)
        )


def _allowance(length: int) -> int:
    return length + min(SPARE_TOKENS, length)


def meters_in(reading: Line) -> dict[str, Meter | None]:
    """By token, those that it found changed. None for one that has vanished."""
    records = (each for each in reading["changed"].items() if each[0].startswith("token/"))
    return {key.split("/")[-1]: Meter.of(stored) if stored else None for key, stored in records}


class Ask:
    def __init__(self, lines: list[Line]) -> None:
        self.lines, self.sent, self.name = lines, lines[0], f"ask {lines[0]['ask']}"
        self.end = self.first("end")
        self.outcome = self.end.get("outcome", "unended")
        self.tokens = [line["token"] for line in self.every("token")]  # two for a second opinion
        self.accepted = self.first("accepted") or self._continued()
        self.was_served = self.outcome in ("answered", "left")
        self.is_thief = any(line.get("replay") for line in self.every("token"))

    def _continued(self) -> Line:
        """A second try is not accepted anew, so its time runs from when it was sent."""
        return self.sent if self.sent.get("again") and self.outcome != "refused" else {}

    def every(self, kind: str) -> list[Line]:
        return [line for line in self.lines if line["is"] == kind]

    def first(self, kind: str) -> Line:
        return next(iter(self.every(kind)), {})

    @property
    def is_free(self) -> bool:
        return self.outcome == "refused" or "nothing was charged" in self.end.get("said", "")


class Record:
    def __init__(self, lines: Iterable[Line]) -> None:
        self.of: dict[str, list[Line]] = defaultdict(list)
        by_ask = defaultdict(list)
        for line in lines:
            self.of[line["is"]].append(line)
            if "ask" in line:
                by_ask[line["ask"]].append(line)
        self.asks = [Ask(each) for each in by_ask.values()]
        self.ledger = {k: v for line in self.of["ledger"] for k, v in line["changed"].items() if v}
        self.meters = {k: v for line in self.of["ledger"] for k, v in meters_in(line).items() if v}
        self.attempts = {line["manifest"]: line for line in self.of["attempt"]}
        self.models: dict[str, set[str]] = defaultdict(set)  # by prompt, since tries continue
        self.models_read: dict[str, set[str]] = defaultdict(set)  # by ask
        prompts = {ask.sent["ask"]: ask.sent["prompt"] for ask in self.asks}
        for line in self.of["read"]:
            reader = self.attempts[line["manifest"]]["ask"]
            self.models[prompts[reader]].add(line["model"])
            self.models_read[reader].add(line["model"])
        self.tries: dict[str, list[Ask]] = defaultdict(list)  # by prompt, without thieves'
        for ask in (each for each in self.asks if not each.is_thief):
            self.tries[ask.sent["prompt"]].append(ask)
        self.listed = {k: v for line in self.of["listing"] for k, v in line["machines"].items()}
        self.groups = {key: operator.split("/")[0] for key, (operator, _) in self.listed.items()}
        self.charged_at = {  # by token, when its record was first read
            token: line["at"] for line in reversed(self.of["ledger"]) for token in meters_in(line)
        }
        self.asks_by_token: dict[str, list[Ask]] = defaultdict(list)
        for ask in self.asks:
            for token in ask.tokens or [""]:
                self.asks_by_token[token].append(ask)

    def questions(self, ask: Ask) -> list[Question]:
        """One for each model that it read from, or else that the try before it read from."""
        models = self.models_read[ask.sent["ask"]] or self.models[ask.sent["prompt"]]
        prompt, seed, length = (ask.sent[field] for field in ("prompt", "seed", "max_tokens"))
        temperature = ask.sent.get("temperature", 1)
        return [(model, prompt, seed, length, temperature) for model in models]


def answers(record: Record, reference: Reference) -> Iterator[str]:
    """After an end token the pieces go on, but spell nothing."""
    for ask in record.asks:
        text, count = "", 0
        for piece in ask.every("piece"):
            if piece["index"] != count:
                yield f"order: {ask.name} got token {piece['index']} after {count} tokens"
            text, count = text + piece["text"], piece["stop"]
        is_whole = ask.outcome == "answered"
        if is_whole and count != ask.sent["max_tokens"]:
            yield f"order: {ask.name} ended well, at the wrong length"
        rights = [*map(reference, record.questions(ask))]
        if len(rights) > 1:
            yield f"answer: {ask.name} was read from two models"
        if count and not any(it == text if is_whole else it.startswith(text) for it in rights):
            yield f"answer: {ask.name} differs from the reference"


def pages(record: Record, reference: Reference) -> Iterator[str]:
    for line in record.of["page"]:
        right = reference(tuple(line["question"]))
        is_cut = line["status"] == "done" and line["text"] != right
        if is_cut or not all(map(right.startswith, line["shown"])):
            yield f"answer: the page showed a wrong one at {line['at']:.0f}"
        if line["status"] not in ("done", "stillBusy", "longAnswer"):  # the last two are refusals
            yield f"page: a question ended as {line['status']} at {line['at']:.0f}"


def endings(record: Record) -> Iterator[str]:
    for ask in record.asks:
        accepted = ask.accepted
        if ask.outcome in ("unended", "crashed"):
            yield f"ending: {ask.name} is {ask.outcome}"
        elif accepted and (took_s := ask.end["at"] - accepted["at"]) > DEADLINE_S:
            yield f"ending: {ask.name} ended {took_s:.1f} s after it was accepted"
        decided = accepted or ask.end
        if decided and (took_s := decided["at"] - ask.sent["at"]) > ACCEPTANCE_S:
            yield f"waiting: {ask.name} was neither accepted nor ended for {took_s:.1f} s"
        limit_s = DEADLINE_S if ask.every("attempt") or ask.sent.get("again") else UNSEALED_S
        if ask.end and (took_s := ask.end["at"] - ask.sent["at"]) > limit_s:
            yield f"waiting: {ask.name} ended {took_s:.1f} s after it was sent"
        if ask.outcome == "refused" and (accepted or ask.every("piece")):
            yield f"refusal: {ask.name} was accepted first"
        if ask.outcome == "refused" and not ask.end["retry_after_s"] > 0:
            yield f"refusal: {ask.name} has no hint"


class Ways:
    """When an asker could reach, through a relay, a gateway with the ledger and a committee."""

    def __init__(self, record: Record) -> None:
        playing = record.of["playing"]
        self._machines = {node: it["machine"] for it in playing for node in it.get("nodes", ())}
        self._askers = {line["machine"] for line in playing if line.get("asks")}
        self._cuts = record.of["cut"]
        self._absences = record.of["liar"] + [
            line | {"until": line["at"] + line["for_s"]}
            for line in record.of["fault"]
            if line["do"] in DOWNING
        ]
        steps = (step for ask in record.asks for step in pairwise(ask.every("piece")))
        paces_s = [(b["at"] - a["at"]) / max(1, b["stop"] - b["index"]) for a, b in steps]
        self._pace_s = median(paces_s or [0])

    def were_too_few(self, ask: Ask) -> bool:
        """A record that does not say where its nodes ran excuses nothing."""
        since, served_s = ask.accepted["at"], 0
        resumes_at = since
        for at in (since + second for second in range(DEADLINE_S)):
            if self._machines and not self._exists(at):
                resumes_at = at + RECOVERY_S
            served_s += at >= resumes_at
        return served_s < min(DEADLINE_S, START_S + _padded(ask.sent["max_tokens"]) * self._pace_s)

    def hid_the_decision(self, ask: Ask) -> bool:
        """Whether every way was lost as its question was on one, and none was back in time.

        Then nobody could have told its client whether the ledger had saved the charge. That
        explains a broken promise, and does not excuse it.
        """
        until = ask.end["at"]
        for attempt in ask.every("attempt") if self._machines else ():
            seconds = [attempt["at"] + each for each in range(math.ceil(until - attempt["at"]))]
            lost = [at for at in seconds if not self._exists(at)]
            if lost and lost[0] < attempt["at"] + START_S:
                gaps_s = (later - at for at, later in pairwise([*lost, until]))
                if max(gaps_s) < RECOVERY_S + START_S:
                    return True
        return False

    def _exists(self, at: float) -> bool:
        absent = [line for line in self._absences if line["at"] <= at < line["until"]]
        up = defaultdict(list)  # by role, the machine of each node
        for node, machine in self._machines.items():
            if not any(it["node"] in (node, "") and it["machine"] == machine for it in absent):
                up[node.partition("/")[2] or "volunteer"].append(machine)
        replicas = sum(node.endswith("/ledger") for node in self._machines)
        cuts = [line["sides"] for line in self._cuts if line["at"] <= at < line["until"]]

        def near(role: str, machine: int) -> list[int]:
            far = {
                other
                for sides in cuts
                if any(machine in side for side in sides)
                for side in sides
                if machine not in side
                for other in side
            }
            return [other for other in up[role] if other not in far]

        relays = {relay for asker in self._askers for relay in near("relay", asker)}
        return any(
            len(near("volunteer", gateway)) >= MEMBERS
            and any(2 * len(near("ledger", each)) > replicas for each in near("ledger", gateway))
            for relay in relays
            for gateway in near("gateway", relay)
        )


def survival(record: Record) -> Iterator[str]:
    """No fault excuses a failure by itself. An ask on a stolen token may fail."""
    ways = Ways(record)
    for first, *later in record.tries.values():
        if first.outcome == "failed" and first.accepted:
            if not ways.were_too_few(first):
                yield f"survival: {first.name} was accepted, and failed"
        elif first.outcome == "failed":
            cause = ", with no way left to hear which" if ways.hid_the_decision(first) else ""
            yield f"admission: {first.name} was neither accepted nor refused{cause}"
        elif first.was_served and not first.accepted:
            yield f"admission: {first.name} was served, and never accepted"
        is_paid = any(_paid_by(record, ask) for ask in (first, *later))
        if is_paid and not any(ask.was_served for ask in (first, *later)):
            yield f"loss: the question of {first.name} was charged, and never answered"


def service(record: Record) -> Iterator[str]:
    """To refuse everyone would keep every other promise."""
    for span in record.of["bearable"]:
        asks = [ask for ask in record.asks if span["at"] <= ask.sent["at"] <= span["until"]]
        answered = [ask.sent["at"] for ask in asks if ask.outcome == "answered"]
        if not answered:
            yield f"service: nothing asked from {span['at']:.0f} on was answered"
        for since, until in pairwise([span["at"], *answered, span["until"]]):
            if until - since > DROUGHT_S and any(since < ask.sent["at"] < until for ask in asks):
                yield f"service: for {until - since:.1f} s, nothing that was asked was answered"


def double_charges(record: Record) -> Iterator[str]:
    """By the ledger, whether or not the client heard that it was accepted."""
    for tries in record.tries.values():
        first, last = tries[0], tries[-1]
        paid = {token for ask in tries for token in _paid_by(record, ask)}
        if len(paid) > (2 if first.sent.get("second_opinion") else 1):
            yield f"charge: the question of {first.name} was charged {len(paid)} times"
        if first.accepted and not paid:
            yield f"charge: the question of {first.name} was accepted, and never charged"
        if last.outcome == "refused" and _paid_by(record, last):
            yield f"charge: {last.name} was refused, and charged"


def _paid_by(record: Record, ask: Ask) -> set[str]:
    """A refused token goes back to the wallet, so its record may be a later question's."""

    def is_anothers(token: str) -> bool:
        return any(
            other.sent["prompt"] != ask.sent["prompt"]
            and other.end.get("at", math.inf) > ask.end.get("at", math.inf)
            and other.sent["at"] < record.charged_at[token]
            for other in record.asks_by_token[token]
            if not other.is_thief
        )

    return {token for token in ask.tokens if token in record.meters and not is_anothers(token)}


def continuations(record: Record) -> Iterator[str]:
    tries = {ask.sent["prompt"]: ask for ask in record.asks if not ask.sent.get("again")}
    for ask in (each for each in record.asks if each.sent.get("again")):
        first = tries[ask.sent["prompt"]]
        if first.accepted and ask.tokens != first.tokens:
            yield f"continuation: {ask.name} needed a second token to continue"


def committees(record: Record) -> Iterator[str]:
    """A question has three, and one more for each that the roster has broken up."""
    by_prompt: dict[str, set[tuple[str, ...]]] = defaultdict(set)
    began: dict[str, float] = {}
    for ask in record.asks:
        shown = by_prompt[ask.sent["prompt"]]
        since = began.setdefault(ask.sent["prompt"], ask.sent["at"]) - DEADLINE_S
        for attempt in ask.every("attempt"):
            shown.add(tuple(attempt["committee"]))
            span = (since, attempt["at"] + ROSTER_LAG_S)
            count = _count_intact(record, shown, *span) if len(shown) > COMMITTEES else 0
            if count > COMMITTEES:
                yield f"committees: {ask.name} was shown to {count}"


def _count_intact(record: Record, shown: set[tuple[str, ...]], since: float, until: float) -> int:
    rosters = [line for line in record.of["roster"] if since <= line["at"] <= until]
    removed = [{machine} for line in rosters for machine in line["struck"]]
    removed += [{line["machine"]} for line in record.of["unlisted"] if since <= line["at"] <= until]
    removed += [set(couple) for line in rosters for couple in line["separated"]]
    return sum(not any(machines <= {*committee} for machines in removed) for committee in shown)


def charges(record: Record) -> Iterator[str]:
    for ask in record.asks:
        if sum(_was_charged(record, ask, token) for token in ask.tokens) < len(
            ask.every("accepted")
        ):
            yield f"charge: {ask.name} was accepted more often than it was charged"
    for token, asks in record.asks_by_token.items():
        meter = record.meters.get(token)
        accepted = [ask for ask in asks if _has_news(ask) or _has_spent_all(ask)]
        got = sum(_new(piece) for ask in asks for piece in ask.every("piece"))
        uncounted = meter.yielded - meter.spent if meter else 0
        length = _padded(accepted[0].sent["max_tokens"]) if accepted else 0
        if accepted and got > min(_allowance(length) + uncounted, length + SPARE_TOKENS):
            yield f"yield: token {token} gave {got} output tokens"
        if accepted and not meter:
            yield f"charge: token {token} was accepted for nothing"
        if meter and all(ask.is_free for ask in asks):
            yield f"charge: token {token} was charged, though its asker was told otherwise"


def _was_charged(record: Record, ask: Ask, token: str) -> bool:
    """A refused half's token goes back to the wallet, and its record is then another ask's."""
    others = (each for each in record.asks_by_token[token] if each is not ask)
    is_theirs = any(_has_spent_all(each) or each.sent["at"] > ask.sent["at"] for each in others)
    return token in record.meters and (_has_spent_all(ask) or not is_theirs)


def _has_spent_all(ask: Ask) -> bool:
    """If only half of a second opinion is accepted, the record does not say which."""
    return len(ask.every("accepted")) >= max(1, len(ask.tokens))


def _new(piece: Line) -> int:
    return int(piece.get("new", piece["stop"] - piece["index"]))


def _has_news(ask: Ask) -> bool:
    return any(map(_new, ask.every("piece")))


def _padded(max_tokens: int) -> int:
    return next(each for each in (16, 32, *range(50, 1100, 50)) if each >= max_tokens)


def payouts(record: Record) -> Iterator[str]:
    """No committee is paid for more than it was asked for."""
    for token, asks in record.asks_by_token.items():
        for entry in record.meters[token].entries if token in record.meters else ():
            lengths = [
                _padded(ask.sent["max_tokens"]) - line["start"]
                for ask in asks
                for line in ask.every("attempt")
                if tuple(line["committee"]) == entry.committee
            ]
            if not lengths:
                yield f"payout: token {token} pays a committee that never had its question"
            elif entry.debited > max(lengths):
                yield f"payout: token {token} pays for more output than was asked for"


def wages(record: Record) -> Iterator[str]:
    """Nor for less than its client read, padding included, whatever became of its gateway."""
    tokens_of = {ask.sent["ask"]: tuple(ask.tokens) for ask in record.asks}
    read: Counter[tuple[tuple[str, ...], tuple[str, ...]]] = Counter()
    for line in record.of["read"]:
        attempt = record.attempts[line["manifest"]]
        read[tokens_of[attempt["ask"]], tuple(attempt["committee"])] += line["count"]
    for (tokens, committee), count in read.items():
        meters = (record.meters[token] for token in tokens if token in record.meters)
        entries = (each for meter in meters for each in meter.entries)
        if (paid := sum(each.debited for each in entries if each.committee == committee)) < count:
            yield f"payout: on {tokens}, a committee gave {count} and was paid for {paid}"
    if record.of["piece"] and not read:
        yield "record: it does not say which committee gave what"


def closed_in_time(record: Record) -> Iterator[str]:
    """A committee may fail in the padding, after the answer is whole, and then nothing closes."""
    watched_until = _watched_until(record)
    for token, asks in record.asks_by_token.items():
        meter, tried = record.meters.get(token), [ask for ask in asks if ask.every("attempt")]
        if not meter or meter.is_closed or [ask.outcome for ask in tried] != ["answered"]:
            continue
        newest = meter.entries[-1]
        named = _named(tried[0].every("attempt"), newest)
        is_whole = named["start"] + newest.spent >= meter.length
        is_due = named["at"] + CLOSING_S <= watched_until[token]
        if is_whole and is_due and not _has_stopped(record, named):
            yield f"charge: token {token} was answered, and is still open"


def _watched_until(record: Record) -> dict[str, float]:
    """By token, the last reading before its own key was retired, which ends all writing."""
    floor, last_at = 0, {}
    for line in record.of["ledger"]:
        floor = line["changed"].get("floor") or floor
        last_at[floor] = line["began"]
    return {
        key.split("/")[-1]: max(
            (at for below, at in last_at.items() if below <= _key_epoch(key)), default=0
        )
        for key in record.ledger
        if key.startswith("token/")
    }


def _named(attempts: list[Line], entry: Entry) -> Line:
    """Later ones may have been refused, or be the other half of a second opinion."""
    theirs = [line for line in attempts if tuple(line["committee"]) == entry.committee]
    counted = [line for line in theirs if line["number"] == entry.attempt[0]]
    return (counted or theirs or attempts)[-1]


def _has_stopped(record: Record, attempt: Line) -> bool:
    """Its gateway, or the whole ledger."""
    stops = [line for line in record.of["stopped"] if line["gateway"] == attempt["gateway"]]
    stops += record.of["restored"]
    return any(attempt["at"] <= line["at"] <= attempt["at"] + CLOSING_S for line in stops)


def earnings(record: Record) -> Iterator[str]:
    """Once a token key is retired, its records' debits are their committees' shares."""
    if record.of["restored"]:
        return
    if record.ledger.get("totals", [0])[0] < record.ledger.get("floor", 0):
        yield "payout: the retired keys' records had not all been added up when the record ended"
    owed: Counter[str] = Counter()
    for key, stored in record.ledger.items():
        if key.startswith("token/") and _key_epoch(key) < record.ledger.get("floor", 0):
            for entry in Meter.of(stored).entries:
                owed.update(dict.fromkeys(entry.committee, entry.debited))
    paid = {key: shares for key, shares in record.ledger.items() if key.startswith("payout/")}
    for key in paid.keys() | {f"payout/{machine}" for machine in owed}:
        if paid.get(key, 0) != (due := owed[key.removeprefix("payout/")]):
            yield f"payout: {key[:15]} has {paid.get(key, 0)} shares, and earned {due}"


def _key_epoch(key: str) -> int:
    return int(key.split("/")[1])


def debits(record: Record) -> Iterator[str]:
    """A reading must find debited all the output that had come when it began."""
    tokens_of = {ask.sent["ask"]: ask.tokens or [""] for ask in record.asks}
    waiting = deque(record.of["piece"])
    known: dict[str, Meter | None] = {}
    got: Counter[str] = Counter()
    for reading in record.of["ledger"]:
        known |= {token: meter for token, meter in meters_in(reading).items() if meter}
        touched = set(meters_in(reading))
        while waiting and waiting[0]["at"] < reading["began"]:
            piece = waiting.popleft()
            got.update(dict.fromkeys(tokens_of[piece["ask"]], _new(piece)))
            touched.update(tokens_of[piece["ask"]])
        for token in touched:
            meter = known.get(token)
            if got[token] > (meter.yielded if meter else 0):
                yield f"debit: token {token} gave output before the ledger had debited it"


def closings(record: Record) -> Iterator[str]:
    for reading in record.of["ledger"]:
        for token, meter in meters_in(reading).items():
            asks = record.asks_by_token.get(token, []) if meter and meter.is_closed else []
            for ask in (ask for ask in asks if ask.sent["at"] > reading["at"]):
                if ask.first("accepted") or _has_news(ask):
                    yield f"yield: {ask.name} was served on a token that was closed"


def durability(record: Record) -> Iterator[str]:
    """A record may vanish once its token key is retired, and `earnings` then accounts for it."""
    known: dict[str, Any] = {}
    floor, last_began = 0, 0
    for line in record.of["ledger"]:
        if any(it["at"] < line["at"] and last_began < it["until"] for it in record.of["restored"]):
            known, floor = {}, 0
        last_began = line["began"]
        earlier_floor, floor = floor, line["changed"].get("floor", floor) or 0
        if floor < earlier_floor:
            yield "durability: a retired token key came back"
        for key, new in line["changed"].items():
            old, known[key] = known.get(key), new
            if key.startswith("token/"):
                is_folded = not new and _key_epoch(key) < floor
                if old and not (is_folded or (new and _follows(Meter.of(old), Meter.of(new)))):
                    yield f"durability: {key} vanished, was refilled, or changed once closed"
                if new and _key_epoch(key) < earlier_floor:
                    yield f"durability: {key} was written after its key was retired"
                if new and Meter.of(new).is_overdrawn:
                    yield f"yield: {key} is overdrawn"
            elif old and _has_gone_back(old, new):
                yield f"durability: {key} went back from {old} to {new}"


def _has_gone_back(old: Any, new: Any) -> bool:
    """Every other account is a number that only rises, or a list of such."""
    if isinstance(old, list) and isinstance(new, list):
        return any(map(_has_gone_back, old, new))
    return old != new and not (isinstance(old, int) and isinstance(new, int) and old < new)


def _follows(old: Meter, new: Meter) -> bool:
    """Only the newest entry may grow, and an entry may shrink once, as it is settled.

    After that, only a retry touches it, by its receipt or a change of model, and leaves its pay.
    """
    is_closed = old.is_closed and not old.is_reopened_in(new)
    if is_closed or new.length != old.length or len(new.entries) < len(old.entries):
        return new == old
    has_retry = len(new.entries) > len(old.entries)
    is_afresh = has_retry and new.model != old.model
    for before, after in zip(old.entries, new.entries, strict=False):
        is_forfeited = after.status == FORFEITED != before.status
        if before.attempt != after.attempt or (is_forfeited and not is_afresh):
            is_lawful = False
        elif before.status != OPEN:
            is_opened = before.status == after.status == SETTLED and after.sent < before.sent
            is_by_retry = has_retry and (is_opened or (is_forfeited and not after.sent))
            is_paid_alike = (after.debited, after.made) == (before.debited, before.made)
            is_lawful = after == before or (is_by_retry and is_paid_alike)
        elif after.debited > before.debited:
            is_lawful = before is old.entries[-1]
        else:
            is_lawful = after.debited == before.debited or after.status != OPEN
        if not is_lawful:
            return False
    return True


def write_offs(record: Record) -> Iterator[str]:
    """Only a retry that has waited out a recall may bring one.

    That retry is then counted, unless the record has kept output for it.
    Cover's attempts are not in the record, so its tokens cannot be judged.
    """
    known: dict[str, Meter] = {}
    for reading in record.of["ledger"]:
        for token, new in meters_in(reading).items():
            if new is None or token not in record.asks_by_token:
                continue
            old, known[token] = known.get(token), new
            if not old or new.written_off <= old.written_off:
                continue
            retries = {(it.attempt[0], it.committee) for it in new.entries[len(old.entries) :]}
            hands_over = old.kept if retries else new.kept
            if not any(
                (
                    (line["number"], tuple(line["committee"])) in retries
                    or (hands_over and line["number"] > old.entries[-1].attempt[0])
                )
                and line["at"] + RECALL_S <= reading["at"]
                for ask in record.asks_by_token.get(token, [])
                for line in ask.every("attempt")
            ):
                yield f"yield: token {token} had a debit written off without a recall"


def credit(record: Record) -> Iterator[str]:
    groups = [entry for key, entry in record.ledger.items() if key.startswith("group/")]
    used = record.meters.keys() | {token for ask in record.asks for token in ask.tokens}
    if len(used) > sum(drawn for _, drawn in groups) + _forgotten_draws(record):
        yield "credit: more tokens exist than were paid for"
    if any(drawn > granted for granted, drawn in groups):
        yield "credit: a group is overdrawn"


def _forgotten_draws(record: Record) -> int:
    """Those that a restore's backup lacked."""
    drawn = defaultdict(list)
    for line in record.of["ledger"] if record.of["restored"] else ():
        for key, account in line["changed"].items():
            if account and key.startswith("group/"):
                drawn[key].append(account[1])
    return sum(max(0, old - new) for each in drawn.values() for old, new in pairwise(each))


def _last_values(readings: Iterable[Line]) -> dict[str, Any]:
    return {key: value for line in readings for key, value in line["changed"].items() if value}


def backups(record: Record) -> Iterator[str]:
    """A restore keeps every draw and every closed record's pay from before its backup."""
    for restored in record.of["restored"]:
        readings, at = record.of["ledger"], restored["at"]
        saved = _last_values(line for line in readings if line["at"] < at - BACKUP_AGE_S)
        after = _last_values(line for line in reversed(readings) if line["at"] > at)  # the first
        owed: Counter[str] = Counter()
        for key, old in saved.items():
            if key.startswith("group/") and after.get(key, old)[1] < old[1]:
                yield f"restore: {key} got back credit that it had drawn"
            if key.startswith("token/") and (meter := Meter.of(old)).is_closed:
                for entry in meter.entries:
                    owed.update(dict.fromkeys(entry.committee, entry.debited))
        for machine, due in owed.items():
            if (paid := record.ledger.get(f"payout/{machine}", 0)) < due:
                yield f"restore: {machine[:8]} has {paid} shares, and had earned {due}"


def restores(record: Record) -> Iterator[str]:
    """No grant is lost, and no token that was used before serves again."""
    for restored in record.of["restored"]:
        before: dict[str, Any] = {}
        after: dict[str, Any] = {}
        for line in record.of["ledger"]:
            after |= line["changed"]
            before |= line["changed"] if line["at"] < restored["at"] else {}
        for key, old in before.items():
            if old and key.startswith("group/") and (after[key] or [0])[0] < old[0]:
                yield f"restore: {key} lost a grant"
        for token in (each for each, at in record.charged_at.items() if at < restored["at"]):
            for ask in record.asks_by_token.get(token, []):
                if ask.sent["at"] > restored["until"] and ask.first("accepted"):
                    yield f"restore: {ask.name} was accepted on a token from before it"


def opinions(record: Record) -> Iterator[str]:
    for ask in record.asks:
        own = {tuple(line["committee"]) for line in ask.every("attempt")}
        halves = [
            {member for each in meter.entries if each.committee in own for member in each.committee}
            for meter in map(record.meters.get, ask.tokens)
            if meter and ask.was_served
        ]
        if len(halves) > 1 and set.intersection(*halves):
            yield f"opinion: the committees of {ask.name} share a machine"


def seats(record: Record) -> Iterator[str]:
    """Operators' names cost a group nothing, so a committee's members are of four groups."""
    listed, groups = record.listed, record.groups
    see_who_asks = {groups[key] for key, (_, role) in listed.items() if role in IDENTITY_SIDE}
    for committee in sorted({tuple(members) for _, members in _work_given(record)}):
        seated = [groups.get(member, member) for member in committee]
        if len(set(seated)) < len(seated):
            yield f"seats: one group had two in a committee of {seated}"
        if both_sides := see_who_asks.intersection(seated):
            yield f"seats: {min(both_sides)} sees who asks, and was in a committee"


def revocations(record: Record) -> Iterator[str]:
    for revoked in record.of["revoked"]:
        key = f"group/{revoked['group']}"
        known = None  # A restore removes the account for a while, and brings it back.
        for before, line in pairwise([{"began": -math.inf}, *record.of["ledger"]]):
            account = line["changed"].get(key) or known
            if account != known and before["began"] > revoked["at"] + REVOCATION_S:
                yield f"revocation: {key} changed after its code was revoked"
            known = account


def majority(record: Record) -> Iterator[str]:
    for outage in record.of["outage"]:
        for ask in record.asks:
            accepted_at = ask.first("accepted").get("at")
            if accepted_at and outage["at"] < ask.sent["at"] <= accepted_at < outage["until"]:
                yield f"majority: {ask.name} was accepted while the ledger had none"


def cheaters(record: Record) -> Iterator[str]:
    """From each one's first lie, which is stricter than from its detection."""
    for machine, lasted_s in work_after_lying_s(record).items():
        if lasted_s > EXCLUSION_S:
            yield f"cheater: {machine[:8]} got work {lasted_s:.1f} s after its first lie"


def stallers(record: Record) -> Iterator[str]:
    """A lie that nobody signed convicts nobody, but the pair must not work together again."""
    work = list(_work_given(record))
    for stall in (line for line in record.of["stall"] if line["manifest"] in record.attempts):
        a, b, *dealers = record.attempts[stall["manifest"]]["committee"]
        victim = {a: b, b: a, dealers[0]: a, dealers[1]: b}[stall["machine"]]
        later = (committee for at, committee in work if at > stall["at"] + EXCLUSION_S)
        if any({stall["machine"], victim} <= set(committee) for committee in later):
            yield f"staller: {stall['machine'][:8]} worked with its victim again"


def unsigned_cheaters(record: Record) -> Iterator[str]:
    """Such a lie counts as detected once the roster parts its teller from anyone, or removes it."""
    work = list(_work_given(record))
    first_lies = {line["machine"]: line["at"] for line in reversed(record.of["stall"])}
    for machine, lied_at in first_lies.items():
        noticed = (
            line["at"]
            for line in record.of["roster"]
            if line["at"] > lied_at
            and (machine in _punished(line) or any(machine in each for each in line["separated"]))
        )
        if (lasted_s := _last_work_at(work, machine) - next(noticed, math.inf)) > EXCLUSION_S:
            yield f"staller: {machine[:8]} got work {lasted_s:.1f} s after it was detected"


def _last_work_at(work: list[tuple[float, list[str]]], machine: str) -> float:
    return max((at for at, committee in work if machine in committee), default=-math.inf)


def _punished(roster: Line) -> list[str]:
    return [key for key, strike in roster["struck"].items() if strike in ("evicted", "suspended")]


def punished_at(record: Record) -> dict[str, float]:
    return {key: line["at"] for line in reversed(record.of["roster"]) for key in _punished(line)}


def suspensions(record: Record) -> Iterator[str]:
    """A suspension outlasts any record. One who never lied must have a place in a quarrel."""
    work, punished = list(_work_given(record)), punished_at(record)
    for machine, at in punished.items():
        if (lasted_s := _last_work_at(work, machine) - at) > EXCLUSION_S:
            yield f"exclusion: {machine[:8]} got work {lasted_s:.1f} s after it was struck off"
    holders: dict[object, str] = {}

    def seat(machine: str, tried: set[object]) -> bool:
        for place in (each for each in _places_in_quarrels(record, machine) if each not in tried):
            tried.add(place)
            if place not in holders or seat(holders[place], tried):
                holders[place] = machine
                return True
        return False

    honest = sorted(honest_suspended(record), key=lambda key: (punished[key], key))
    unseated = [machine for machine in honest if not seat(machine, set())]
    for machine in unseated:
        out = (key for key, at in punished.items() if at <= punished[machine])
        if not _has_spent_its_allowance(record, machine, set(out).difference(unseated)):
            yield f"suspension: {machine[:8]} was suspended, and never lied"


def _places_in_quarrels(record: Record, machine: str) -> Iterator[tuple[str, str]]:
    """Nobody can tell an unsigned lie from a false report of one, so its teller may take out one
    who accuses it, and one whom it accuses. A host's signed lie may take the committee, once, if
    its verdict is late. Judges who never give one are at fault.
    """
    punished, evicted = punished_at(record), evicted_at(record)
    for line in (*record.of["stall"], *record.of["lie"]):
        liar, committee = line["machine"], line.get("committee", ())
        if liar not in punished or machine not in committee or line["at"] >= punished[machine]:
            continue
        a, b, *dealers = committee
        due_at = line["at"] + VERDICT_DUE_S
        if line["is"] == "stall":
            if machine == {a: b, b: a, dealers[0]: a, dealers[1]: b}[liar]:
                yield liar, "accuser"
                if liar in (a, b):  # Its own check fails, so it accuses its partner too.
                    yield liar, "accused"
        elif liar in (a, b) and liar in evicted and due_at <= punished[machine]:
            convicts = [host for host in (a, b) if evicted.get(host, math.inf) <= due_at]
            if machine in dealers and not convicts:
                yield from ((liar, "dealer A"), (liar, "dealer B"))
            elif machine not in dealers and liar not in convicts:
                yield liar, "host"


def _has_spent_its_allowance(record: Record, machine: str, out: set[str]) -> bool:
    """Its operator, or its group. `out` are those that are out on their own account."""
    listed, groups = record.listed, record.groups
    if machine not in listed:
        return False
    sizes = Counter(groups[key] for key, (_, role) in listed.items() if role == "volunteer")
    allowance, spent = max(LEAST_ALLOWANCE, median_low(sizes.values())), Counter[str]()
    for key in (each for each in out if groups.get(each) == groups[machine]):
        liars = {liar for liar, _ in _places_in_quarrels(record, key)}
        spent[listed[key][0]] += max(1, len(liars))
    by_group = sum(min(count, allowance - 1) for count in spent.values())
    return spent[listed[machine][0]] >= allowance - 1 or by_group >= allowance


def returns(record: Record) -> Iterator[str]:
    """No later roster may have them in service, even for a moment."""
    first = {
        key: line["version"] for line in reversed(record.of["roster"]) for key in _punished(line)
    }
    listings = {line.get("epoch"): line["machines"] for line in record.of["listing"]}
    for machine, version in first.items():
        later = (line for line in record.of["roster"] if line["version"] > version)
        if any(
            machine in listings.get(line["version"][0], ()) and machine not in line["struck"]
            for line in later
        ):
            yield f"exclusion: {machine[:8]} was struck off, and then in service again"


def honest_suspended(record: Record) -> set[str]:
    liars = {line["machine"] for kind in ("lie", "stall", "falsehood") for line in record.of[kind]}
    # A group that makes up machines answers for them with all that it has invited.
    groups = record.groups
    rogues = {groups.get(it["machine"]) for it in record.of["falsehood"] if it["role"] == "dealer"}
    liars |= {machine for machine, group in groups.items() if group in rogues}
    return punished_at(record).keys() - evicted_at(record).keys() - liars


def _work_given(record: Record) -> Iterator[tuple[float, list[str]]]:
    """Every committee that a gateway offered, or that the ledger counted, and when.

    A client that changes gateway seals its question again without an offer. That is work only if
    the ledger then counts it, and the ledger keeps every attempt that it has counted.
    """
    counted: Counter[str] = Counter()
    for reading in record.of["ledger"]:
        for token, meter in meters_in(reading).items():
            for entry in meter.entries[counted[token] :] if meter else ():
                counted[token] += 1
                yield reading["at"], list(entry.committee)
    for ask in record.asks:
        for before, line in pairwise([{}, *ask.every("attempt")]):
            is_same = before.get("committee") == line["committee"]
            if line.get("offered") or not is_same or before["gateway"] == line["gateway"]:
                yield line["at"], line["committee"]


def work_after_lying_s(record: Record) -> dict[str, float]:
    lasted_s: dict[str, float] = {}
    work = list(_work_given(record))
    for lie in sorted(record.of["lie"], key=lambda line: line["at"]):
        given = [at for at, committee in work if lie["machine"] in committee]
        lasted_s.setdefault(lie["machine"], max([lie["at"], *given]) - lie["at"])
    return lasted_s


def evicted_at(record: Record) -> dict[str, float]:
    seen = [(k, line["at"]) for line in record.of["roster"] for k in _evicted(line)]
    return dict(reversed(seen))


def evicted_work(record: Record) -> Iterator[str]:
    for name, lasted_s in work_in_hand_s(record).items():
        if lasted_s > WORK_IN_HAND_S:
            yield f"eviction: {name} had tokens from a machine {lasted_s:.1f} s after its eviction"


def work_in_hand_s(record: Record) -> dict[str, float]:
    """The record does not say which committee gave a piece of a second opinion."""
    lasted_s: dict[str, float] = {}
    evicted = evicted_at(record)
    for ask in (each for each in record.asks if len(each.tokens) == 1):
        since = math.inf
        for line in ask.lines:
            if line["is"] == "attempt":
                since = min(evicted.get(member, math.inf) for member in line["committee"])
            elif line["is"] == "piece" and line["at"] > since:
                lasted_s[ask.name] = max(lasted_s.get(ask.name, 0), line["at"] - since)
    return lasted_s


def _evicted(roster: Line) -> list[str]:
    return [machine for machine, strike in roster["struck"].items() if strike == "evicted"]


def rosters(record: Record) -> Iterator[str]:
    liars = {line["machine"] for line in (*record.of["lie"], *record.of["falsehood"])}
    for machine in evicted_at(record).keys() - liars:
        yield f"eviction: {machine[:8]} was evicted, and never lied"
    known: dict[tuple[int, ...], object] = {}
    for line in record.of["roster"]:
        content = (line["listing"], line["struck"], line["separated"])
        if known.setdefault(tuple(line["version"]), content) != content:
            yield f"roster: there are two of the version {line['version']}"


def roster_order(record: Record) -> Iterator[str]:
    """No relay goes back, unless it is lying, and an epoch's later versions only add removals."""
    lies = [line["at"] for line in record.of["falsehood"] if line["role"] == "relay"]
    served: dict[str, list[int]] = {}
    for line in record.of["roster"]:
        version, before = line["version"], served.get(line.get("relay", ""), [])
        if version < before and not any(abs(line["at"] - at) < ROSTER_LAG_S for at in lies):
            yield f"roster: {line.get('relay')} went back from {before} to {version}"
        served[line.get("relay", "")] = max(version, before)
    versions = {tuple(line["version"]): line for line in record.of["roster"]}
    for (old_name, old), (name, new) in pairwise(sorted(versions.items())):
        is_undone = old["struck"].keys() - new["struck"].keys() or any(
            couple not in new["separated"] and new["struck"].keys().isdisjoint(couple)
            for couple in old["separated"]
        )
        if old_name[0] == name[0] and (is_undone or old["listing"] != new["listing"]):
            yield f"roster: version {list(name)} undid part of the one before"


def health(record: Record) -> Iterator[str]:
    for line in record.of["bug"]:
        yield f"bug: {line['node']} logged {line['said']}"
    for line in record.of["died"]:
        if not _may_die(record, line):
            yield f"death: {line['node']} ended by itself, with code {line['code']}"


def _may_die(record: Record, death: Line) -> bool:
    """A cheater may quit, or be told that it is evicted. A full disk may stop any node."""
    return any(line["node"] == death["node"] for line in record.of["cheat"]) or any(
        (line["do"], line["machine"]) == ("fill", death["machine"])
        and 0 <= death["at"] - line["at"] <= line["for_s"] + NOTICE_S
        for line in record.of["fault"]
    )


def epochs(record: Record) -> Iterator[str]:
    began = {line["version"][0]: line["at"] for line in reversed(record.of["roster"])}
    times = [*sorted(began.values()), *(line["at"] for line in record.of["roster"][-1:])]
    for span in record.of["punctual"]:
        for start, end in pairwise(times):
            due = max(start + span["epoch_s"], span["at"])
            if (late_s := min(end, span["until"]) - due) > LATE_EPOCH_S:
                yield f"roster: an epoch came {late_s:.1f} s late"


def amendments(record: Record) -> Iterator[str]:
    """Each comes into force within an epoch, and then new questions get its model."""
    for amended, following in pairwise([*record.of["amended"], {"at": math.inf}]):
        first_epoch = (amended["version"] - 1) * EPOCHS_PER_CONFIGURATION
        seen = (line["at"] for line in record.of["roster"] if line["version"][0] > first_epoch)
        in_force_at = min(seen, default=math.inf)
        if in_force_at > amended["at"] + amended["epoch_s"] + LATE_EPOCH_S:
            yield f"amendment: version {amended['version']} was not in force in time"
        for ask in record.asks if amended["model"] else ():
            is_under_it = in_force_at + REFRESH_S < ask.sent["at"] < following["at"]
            is_new = is_under_it and not ask.sent.get("again")
            if is_new and record.models_read[ask.sent["ask"]] - {amended["model"]}:
                yield f"amendment: {ask.name} was answered by another model"


def mirrors(record: Record) -> Iterator[str]:
    """One that lies to everyone. Once evicted, it is on no later roster."""
    lies = (line for line in reversed(record.of["falsehood"]) if line["role"] == "mirror")
    for machine, at in {line["machine"]: line["at"] for line in lies}.items():
        later = (line for line in record.of["roster"] if line["at"] > at + WATCHING_S)
        if any(machine in line["mirrors"] and machine not in line["struck"] for line in later):
            yield f"mirror: {machine[:8]} still served {WATCHING_S} s after it changed the page"


def privacy(record: Record) -> Iterator[str]:
    """The askers' own processes must be found to hold it, or the search has shown nothing."""
    by_place: dict[str, set[str]] = defaultdict(set)
    for line in record.of["searched"]:
        by_place[line.get("in", "memory")].update(line["holders"])
    for holders in by_place.values():
        askers = {holder for holder in holders if holder.startswith("asks-")}
        for holder in sorted(holders - askers):
            yield f"privacy: {holder} held the text of a prompt or an answer"
        if not askers:
            yield "record: the search did not find prompts even with their askers"


def substance(record: Record) -> Iterator[str]:
    if not any(ask.outcome == "answered" for ask in record.asks):
        yield "record: nothing was answered, so it proves nothing"
    elif not any(line["at"] > record.of["end"][-1]["at"] for line in record.of["ledger"]):
        yield "record: the ledger was not read after the last ask"
    if not record.of["roster"]:
        yield "record: the roster was never read"
    for line in record.of["mishap"]:
        yield f"record: the schedule was not followed, at {line['said']}"
    tried = {line["name"] for line in record.of["attack"]}
    for name in {line["name"] for line in record.of["attacker"]} - tried:
        yield f"record: the attack {name} never began"
    for role in {line["node"].split("/")[1] for line in record.of["liar"] if "/" in line["node"]}:
        if not any(line["role"] == role for line in record.of["falsehood"]):
            yield f"record: the lying {role} told no lie"


def judge(record: Record, reference: Reference) -> list[str]:
    accounts = (charges, continuations, debits, closings, durability, credit, revocations, majority)
    exclusions = (cheaters, stallers, evicted_work, rosters, epochs, amendments, mirrors)
    checks: tuple[Callable[[Record], Iterator[str]], ...]
    checks = (substance, privacy, endings, survival, committees, opinions, payouts, earnings)
    checks += (wages, closed_in_time, write_offs, double_charges, *accounts, *exclusions)
    checks += (service, unsigned_cheaters, suspensions, roster_order, health, seats, returns)
    checks += (restores, backups)
    found = [*answers(record, reference), *pages(record, reference)]
    return found + [each for check in checks for each in check(record)]


def figures(record: Record) -> dict[str, object]:
    accepted = [ask for ask in record.asks if ask.first("accepted") and ask.end]
    waits_s = [ask.end["at"] - ask.first("accepted")["at"] for ask in accepted]
    return {
        "outcomes": Counter(ask.outcome for ask in record.asks),
        "said": Counter(line["said"].split("; try")[0] for line in record.of["end"]),
        "accepted_and_failed": sum(
            ask.outcome == "failed" and not (ask.is_thief or ask.sent.get("again"))
            for ask in accepted
        ),
        "unconfirmed": sum(
            ask.outcome == "failed" and not (ask.accepted or ask.is_thief) for ask in record.asks
        ),
        "retried": sum(len(ask.every("attempt")) > 1 for ask in record.asks),
        "replays": sum(line["replay"] for line in record.of["token"]),
        "longest_after_acceptance_s": round(max(waits_s, default=0), 1),
        "charged_with_cover": len(record.meters),
        "still_open": sum(not meter.is_closed for meter in record.meters.values()),
        "shares_paid": sum(n for key, n in record.ledger.items() if key.startswith("payout/")),
        "attempts_by_gateway": Counter(line["gateway"][:8] for line in record.of["attempt"]),
        "seen_evicted": len(evicted_at(record)),
        "honest_suspended": len(honest_suspended(record)),
        "work_in_hand_s": round(max(work_in_hand_s(record).values(), default=0), 1),
        "ended_early": sum(map(_has_ended_early, record.asks)),
        "read_by_model": Counter(line["model"][:8] for line in record.of["read"]),
        "token_keys": sorted(
            {_key_epoch(key) for key in record.ledger if key.startswith("token/")}
        ),
        "lies": len(record.of["lie"]),
        "unsigned_lies": len(record.of["stall"]),
        "falsehoods": Counter(f"{line['role']}: {line['told']}" for line in record.of["falsehood"]),
        "attacks": Counter(f"{line['name']}: {line['tried']}" for line in record.of["attack"]),
        "faults": Counter(line["do"] for line in record.of["fault"]),
        "died_unbidden": Counter(line["node"] for line in record.of["died"]),
        "work_after_lying_s": [round(each, 1) for each in work_after_lying_s(record).values()],
    }


def _has_ended_early(ask: Ask) -> bool:
    return ask.outcome == "answered" and not ask.every("piece")[-1]["text"]


def references(record: Record) -> Reference:
    """Worked out on every core, since there are thousands."""
    questions = list({each for ask in record.asks for each in record.questions(ask)})
    questions += [tuple(line["question"]) for line in record.of["page"]]
    with Pool(len(os.sched_getaffinity(0))) as pool:
        known = dict(zip(questions, pool.starmap(_reference, questions, 8), strict=True))
    return known.__getitem__


def _reference(model: str, prompt: str, seed: int, length: int, temperature: float) -> str:
    return answer(catalogue.find(bytes.fromhex(model), Path()), prompt, seed, length, temperature)


def read_lines(paths: Iterable[Path]) -> list[Line]:
    """In order of time. A file's last line counts only once it is whole."""
    texts = (text for path in paths for text in path.read_text().split("\n")[:-1])
    return sorted(map(json.loads, texts), key=lambda line: line["at"])


def main(paths: list[str]) -> int:
    record = Record(read_lines(map(Path, paths)))
    broken = judge(record, references(record))
    verdict = {"broken_by_kind": Counter(each.split(":")[0] for each in broken), "broken": broken}
    sys.stdout.write(json.dumps(figures(record) | verdict, indent=1) + "\n")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
