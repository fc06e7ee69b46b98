"""Judges records against the promises in docs/PROMISES.md: outside_check.py RECORD.jsonl ...

It takes only the plaintext reference from Blindpair, and excuses only what a promise excepts.
Besides what record.py writes, a record may say when no majority of the ledger could meet,
when a group's only code was revoked, and when the only faults were those under which new
questions must still be taken:
{"is": "outage", "at": FROM, "until": TO}
{"is": "revoked", "at": TIME, "group": NAME}
{"is": "bearable", "at": FROM, "until": TO}
It may also say when at most one registry was at fault, when an amendment was published, where the
text of prompts or answers was found, which node ended by itself, and which logged a bug:
{"is": "punctual", "at": FROM, "until": TO, "epoch_s": LENGTH}
{"is": "amended", "at": TIME, "version": NUMBER, "model": DIGEST_IF_NEW, "epoch_s": LENGTH}
{"is": "searched", "at": TIME, "holders": [PROCESS_OR_FILE, ...]}
{"is": "died", "at": TIME, "machine": NUMBER, "node": NAME, "code": NUMBER}
{"is": "bug", "at": TIME, "node": NAME, "said": TEXT}
If an amendment has retired every token key, all the pay must have been added up by the end:
{"is": "retired", "at": TIME}
A restored ledger lacks what came after its backup, until gateways and issuers send that again:
{"is": "restored", "at": FROM, "until": TO}
An accepted ask may fail only if it had no way to an answer for long enough. `Ways` works that out
from the players' notes of their nodes and faults, and from any cuts between machines:
{"is": "cut", "at": FROM, "until": TO, "sides": [[MACHINE, ...], ...]}
It may say when the only faults were of one gateway at a time, and which volunteers are homes:
{"is": "adoptable", "at": FROM, "until": TO}
{"is": "home", "at": TIME, "node": NAME, "router": "open", "punchable" or "strict"}
Each reading of the ledger must be just what the seats' own books held, which books.py reads:
{"is": "books", "at": TIME, "node": NAME, "ledger": NAME, "revision": NUMBER, "writes": [...]}
"""

import json
import math
import operator
import os
import re
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from fractions import Fraction
from itertools import groupby, pairwise
from multiprocessing import Pool
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

from blindpair.model import catalogue
from blindpair.model.reference import answer

DEADLINE_S = 90
ACCEPTANCE_S = 47  # 45 s, which a client looks at once a poll, and that poll may be late
UNSEALED_S = 27  # 25 s, likewise
MISSED_S = 4  # A gateway accepts no more after two boundaries, and the second may be late.
EXCLUSION_S = 30
VERDICT_DUE_S = 20  # A roster waits so long before it suspends anyone for a signed lie.
GROUP_SHARE = 0.05  # of the seats, or twice an even share. These two are copied from the documents.
HOST_PRICE = 3  # in seats, of a host in a failed check
WORK_IN_HAND_S = 10
REVOCATION_S = 5
# When each of a token's tickets opens, after its charge. This is the whole bound on a liar: 7
# attempts in 90 s, 11 in an hour, and 16 in all. It is copied from docs/protocol/polls.md.
OPENS_AFTER_S = (0, 0, 0, 0, 16, 32, 64, 128, 256, 512, 2048, 8192, 32768, 131072, 524288, 2097152)
ROUNDING_S = 1  # a record is dated in whole seconds
PARTS = 7
TRY_IN_PARTS_S = 600
COMMITTEES = 3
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
LEDGER_SILENCE_S = 10  # while replicas lie. The recorder reads every second.
BOOKS_LAG_S = 10  # They are read every second too, but not once a restore has set them aside.
COUNTED_S = 150  # A member hands in its count 120 s after it heard of the attempt.
STOPPING_S = 2  # for which hosts may work on, after their gateway has ended their attempt
LOT = 16  # of tokens, which hosts may have signed and not yet sent
VEIL = "#[A-Za-z0-9_-]{24}"
MEMBERS = 4
DOWNING = ("kill", "pause", "wipe", "rewind", "restart", "power")
IDENTITY_SIDE = ("relay", "issuer", "mirror")

Line = dict[str, Any]
Question = tuple[str, str, int, int, float]  # model's digest, prompt, seed, length, temperature
Reference = Callable[[Question], str]


class Ticket(NamedTuple):
    number: int
    length: int
    committee: tuple[str, ...]


RIVAL = "rival"


class Book(NamedTuple):
    """A token's record, as docs/protocol/ledger.md lays it out."""

    charged_at: int
    tickets: list[Ticket]
    counts: list[list[int]]  # of each ticket: what its members have signed that it gave at most

    @classmethod
    def of(cls, stored: Any) -> "Book":
        *_, charged_at, entries = stored
        return cls(
            charged_at,
            [Ticket(number, length, (*of,)) for (number, length, of, *_), *_ in entries],
            [[tokens for _seat, tokens, _signature in counts] for _, _, counts in entries],
        )

    @property
    def dues(self) -> list[int]:
        """All that a ticket was for, unless two of its members say less."""
        each = zip(self.tickets, self.counts, strict=True)
        return [sorted([*counts, it.length, it.length])[1] for it, counts in each]

    @property
    def pay(self) -> Counter[str]:
        shares: Counter[str] = Counter()
        for ticket, due in zip(self.tickets, self.dues, strict=True):
            shares.update(dict.fromkeys(ticket.committee, due))
        return shares


def books_in(reading: Line) -> dict[str, Book]:
    """By token, those that it found new or changed."""
    records = _under("token/", reading["changed"]).items()
    return {key.split("/")[-1]: Book.of(it) for key, it in records if it and it[0] != RIVAL}


def _with_rivals(stored: Any, rows: dict[str, Any]) -> Book:
    """A restore lost those tickets, whose numbers were then used again."""
    rivals = (it for it in rows.values() if it and it[:3] == [RIVAL, *stored[:2]])
    return Book.of([*stored[:-1], [entry for it in (*rivals, stored) for entry in it[-1]]])


def _rivals_in(rows: dict[str, Any]) -> dict[str, Any]:
    return {key: it for key, it in _under("token/", rows).items() if it and it[0] == RIVAL}


class Ask:
    def __init__(self, lines: list[Line]) -> None:
        self.lines, self.sent, self.name = lines, lines[0], f"ask {lines[0]['ask']}"
        self.end = self.first("end")
        self.outcome = self.end.get("outcome", "unended")
        self.tokens = [line["token"] for line in self.every("token")]  # two if the first was bad
        self.accepted = self.first("accepted") or self._continued()
        self.was_served = self.outcome in ("answered", "left")
        self.is_thief = any(line.get("replay") for line in self.every("token"))

    def _continued(self) -> Line:
        """A second try cannot be refused. If it is never accepted, its time runs from its start."""
        return self.sent if self.sent.get("again") and self.outcome != "refused" else {}

    def every(self, kind: str) -> list[Line]:
        return [line for line in self.lines if line["is"] == kind]

    def first(self, kind: str) -> Line:
        return next(iter(self.every(kind)), {})

    def ticket(self, attempt: Line) -> Ticket:
        """What its client must have signed for that attempt: all that was still to come."""
        length = _padded(self.sent["max_tokens"]) - attempt["start"]
        return Ticket(attempt["ticket"], length, tuple(attempt["committee"]))

    @property
    def is_in_parts(self) -> bool:
        whole = _padded(self.sent["max_tokens"])
        return any(line["stop"] < whole for line in self.every("accepted"))

    def parts(self) -> Iterator[tuple[Line, Line]]:
        """Each one's acceptance, and its end or else the ask's."""
        for accepted in self.every("accepted"):
            ends = (
                line
                for line in self.every("part_ended")
                if (line["token"], line["stop"]) == (accepted["token"], accepted["stop"])
            )
            yield accepted, next(ends, self.end)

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
        self.books = {k: v for line in self.of["ledger"] for k, v in books_in(line).items()}
        self.saved: dict[str, dict[Ticket, float]] = defaultdict(dict)  # and when it was first read
        for line in self.of["ledger"]:
            for token, book in books_in(line).items():
                for ticket in book.tickets:
                    self.saved[token].setdefault(ticket, line["at"])
        self._add_rivals()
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
        self.ask_of = {ask.sent["ask"]: ask for ask in self.asks}
        self.asks_by_token: dict[str, list[Ask]] = defaultdict(list)
        for ask in self.asks:
            for token in ask.tokens or [""]:
                self.asks_by_token[token].append(ask)

    def _add_rivals(self) -> None:
        rivals = _rivals_in(self.ledger)
        for key, stored in _under("token/", self.ledger).items() if rivals else ():
            if key not in rivals:
                token = key.split("/")[-1]
                self.books[token] = _with_rivals(stored, rivals)
                for ticket in self.books[token].tickets:
                    self.saved[token].setdefault(ticket, self.of["restored"][-1]["until"])

    def paid_by(self, ask: Ask) -> set[str]:
        """The tokens with a ticket of this ask's in the ledger, whatever its client heard."""
        attempts = ask.every("attempt")
        return {it["token"] for it in attempts if ask.ticket(it) in self.saved[it["token"]]}

    def restores_before(self, at: float) -> int:
        return sum(line["until"] < at for line in self.of["restored"])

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
        is_cut = line["status"] in ("done", "cut") and line["text"] != right
        if is_cut or not all(map(right.startswith, line["shown"])):
            yield f"answer: the page showed a wrong one at {line['at']:.0f}"
        if line["status"] not in ("done", "cut", "stillBusy", "longAnswer"):  # two are refusals
            yield f"page: a question ended as {line['status']} at {line['at']:.0f}"


def endings(record: Record) -> Iterator[str]:
    for ask in record.asks:
        accepted = ask.accepted
        if ask.outcome in ("unended", "crashed"):
            yield f"ending: {ask.name} is {ask.outcome}"
        elif (took_s := _longest_accepted_s(ask)) > DEADLINE_S:
            yield f"ending: {ask.name} ended {took_s:.1f} s after it was accepted"
        decided = accepted or ask.end
        if decided and (took_s := decided["at"] - ask.sent["at"]) > ACCEPTANCE_S:
            yield f"waiting: {ask.name} was neither accepted nor ended for {took_s:.1f} s"
        limit_s = DEADLINE_S if ask.every("attempt") or ask.sent.get("again") else UNSEALED_S
        limit_s = TRY_IN_PARTS_S if ask.is_in_parts else limit_s
        if ask.end and (took_s := ask.end["at"] - ask.sent["at"]) > limit_s:
            yield f"waiting: {ask.name} ended {took_s:.1f} s after it was sent"
        if ask.outcome == "refused" and (accepted or ask.every("piece")):
            yield f"refusal: {ask.name} was accepted first"
        if ask.outcome == "refused" and not ask.end["retry_after_s"] > 0:
            yield f"refusal: {ask.name} has no hint"


def _longest_accepted_s(ask: Ask) -> float:
    """Only an answer in parts has a deadline for each."""
    spans = ask.parts() if ask.is_in_parts else [(ask.accepted, ask.end)]
    return max((end["at"] - start["at"] for start, end in spans if start and end), default=0.0)


def parts(record: Record) -> Iterator[str]:
    """The asker is told first, and each part follows the last within one deadline."""
    for ask in (each for each in record.asks if each.is_in_parts and each.end):
        whole, spans = _padded(ask.sent["max_tokens"]), list(ask.parts())
        short = next(accepted for accepted, _ in spans if accepted["stop"] < whole)
        tries = record.tries.get(ask.sent["prompt"], [ask])
        if not any(line["at"] <= short["at"] for it in tries for line in it.every("in_parts")):
            yield f"parts: {ask.name} was not told that its answer would come in parts"
        if whole <= 300 and record.models_read[ask.sent["ask"]] == {catalogue.SHIPPED["tiny"]}:
            yield f"parts: {ask.name} was split, though it had at most 300 tokens of tiny"
        for token in ask.tokens:
            own = [span for span in spans if span[0]["token"] == token]
            if len(own) > PARTS:
                yield f"parts: {ask.name} came in {len(own)}"
            nexts = [*(accepted for accepted, _ in own[1:]), ask.end]
            for (accepted, end), following in zip(own, nexts, strict=False):
                if accepted["stop"] < whole and following["at"] - end["at"] > DEADLINE_S:
                    yield f"parts: {ask.name} waited over {DEADLINE_S} s for its next"


def _paces_s(record: Record) -> list[float]:
    steps = (step for ask in record.asks for step in pairwise(ask.every("piece")))
    return [(b["at"] - a["at"]) / max(1, b["stop"] - b["index"]) for a, b in steps]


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
        self._pace_s = median(_paces_s(record) or [0])

    def were_too_few(self, ask: Ask) -> bool:
        """A record that does not say where its nodes ran excuses nothing."""
        last = ask.every("accepted")[-1] if ask.is_in_parts else ask.accepted
        since, served_s = last["at"], 0
        resumes_at = since
        for at in (since + second for second in range(DEADLINE_S)):
            if self._machines and not self._exists(at):
                resumes_at = at + RECOVERY_S
            served_s += at >= resumes_at
        return served_s < min(DEADLINE_S, START_S + _padded(ask.sent["max_tokens"]) * self._pace_s)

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
            and any(
                3 * len(near("ledger", each)) > 2 * replicas for each in near("ledger", gateway)
            )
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
            yield f"admission: {first.name} was neither accepted nor refused"
        elif first.was_served and not first.accepted:
            yield f"admission: {first.name} was served, and never accepted"
        is_paid = any(map(record.paid_by, (first, *later)))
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


def charges(record: Record) -> Iterator[str]:
    """By the ledger, whether or not the client heard that it was accepted. Nothing is excused."""
    paid_for: dict[str, set[str]] = defaultdict(set)  # by token, the prompts
    for prompt, tries in record.tries.items():
        first, last = tries[0], tries[-1]
        paid = {token for ask in tries for token in record.paid_by(ask)}
        if len(paid) > 1:
            yield f"charge: the question of {first.name} was charged {len(paid)} times"
        if any(line["token"] not in paid for ask in tries for line in ask.every("charged")):
            yield f"charge: the question of {first.name} was told of a charge, and never charged"
        if any(ask.outcome == "refused" and ask.every("attempt") for ask in tries):
            yield f"charge: the question of {first.name} signed a ticket, and was refused"
        if last.is_free and paid:
            yield f"charge: {last.name} was refused, and charged"
        for token in paid:
            paid_for[token].add(prompt)
    for token, prompts in paid_for.items():
        if len(prompts) > 1:
            yield f"charge: token {token} has tickets of {len(prompts)} honest questions"


def continuations(record: Record) -> Iterator[str]:
    tries = {ask.sent["prompt"]: ask for ask in record.asks if not ask.sent.get("again")}
    for ask in (each for each in record.asks if each.sent.get("again")):
        first = tries[ask.sent["prompt"]]
        if first.accepted and not record.paid_by(first) <= {*ask.tokens}:
            yield f"continuation: {ask.name} did not go on with the token that was charged"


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


def _padded(max_tokens: int) -> int:
    return next(each for each in (16, 32, *range(50, 1100, 50)) if each >= max_tokens)


def bound(record: Record) -> Iterator[str]:
    """No ticket is saved before it opens, by the record's own clock and not by any gateway's.

    A charge cannot come before its ticket was signed. Cover's signing is not in the record.
    """
    signed = [line for line in record.of["attempt"] if line["ticket"] == 0]
    first_signed = {line["token"]: line["at"] - ROUNDING_S for line in reversed(signed)}
    for reading in record.of["ledger"]:
        for token, book in books_in(reading).items():
            age_s = max(0, reading["at"] - first_signed.get(token, book.charged_at))
            if [each.number for each in book.tickets] != list(range(len(book.tickets))):
                yield f"bound: token {token} has tickets out of order"
            if len(book.tickets) > sum(after_s <= age_s for after_s in OPENS_AFTER_S):
                yield f"bound: token {token} had {len(book.tickets)} attempts in {age_s:.0f} s"


def tickets(record: Record) -> Iterator[str]:
    """Output comes only on a ticket that was saved first, and one ticket starts one attempt."""
    readings, first_reads = record.of["ledger"], {}
    for line in reversed(record.of["read"]):
        first_reads[line["manifest"]] = line["at"]
    runs: Counter[tuple[str, int, int]] = Counter()
    for manifest, read_at in first_reads.items():
        attempt = record.attempts[manifest]
        token, ticket = attempt["token"], record.ask_of[attempt["ask"]].ticket(attempt)
        runs[token, ticket.number, record.restores_before(attempt["at"])] += 1
        due_at = next((line["at"] for line in readings if line["began"] > read_at), math.inf)
        if record.restores_before(due_at) != record.restores_before(attempt["at"]):
            due_at = math.inf  # That ledger was lost unread, so its gateway must send it again.
        if not (saved_at := record.saved[token].get(ticket)) or saved_at > due_at:
            yield f"ticket: token {token} gave output before the ledger had ticket {ticket.number}"
    for (token, number, _), count in runs.items():
        if count > 1:
            yield f"bound: ticket {number} of token {token} gave output in {count} attempts"
    if record.of["piece"] and not first_reads:
        yield "record: it does not say which committee gave what"


def payouts(record: Record) -> Iterator[str]:
    """No committee is paid on a ticket that its asker did not sign."""
    for token, asks in record.asks_by_token.items():
        signed = {ask.ticket(line) for ask in asks for line in ask.every("attempt")}
        if record.saved[token].keys() - signed:
            yield f"payout: token {token} has a ticket that its client never signed"


def wages(record: Record) -> Iterator[str]:
    """Nor for less than any client read, padding included, whatever became of its gateway."""
    read: dict[str, Counter[str]] = defaultdict(Counter)
    for line in record.of["read"]:
        attempt = record.attempts[line["manifest"]]
        read[attempt["token"]].update(dict.fromkeys(attempt["committee"], line["count"]))
    for token, gave in read.items():
        book = record.books.get(token)
        if book and (short := gave - book.pay):
            yield f"wage: on token {token}, a member went unpaid for {max(short.values())}"


def overpayments(record: Record) -> Iterator[str]:
    """Nor for more than it computed, unless a fault may have cost it its counts."""
    lead = LOT + STOPPING_S / (median(_paces_s(record) or [0]) or math.inf)
    for name, due, made in _counted_tickets(record):
        if due > made + lead:
            yield f"overpayment: {name} pays for {due}, and its committee gave {made}"


def _counted_tickets(record: Record) -> Iterator[tuple[str, int, int]]:
    """Each one's name, its pay, and the most output that any gateway or client had of it."""
    tokens = {line["holder"]: line["token"] for line in record.of["c_begin"]}
    ends = defaultdict(list)
    for line in record.of["g_end"]:
        ends[tokens.get(line["holder"]), line["number"]].append(line)
    read: Counter[tuple[str, int]] = Counter()
    for line in record.of["read"]:
        attempt = record.attempts[line["manifest"]]
        read[attempt["token"], attempt["ticket"]] += line["count"]
    signed_at = {(it["token"], it["ticket"]): it["at"] for it in reversed(record.of["attempt"])}
    folds = (line["at"] for line in record.of["ledger"] if line["changed"].get("floor"))
    last_at = max((line["began"] for line in record.of["ledger"]), default=0)
    last_at = min([last_at, *folds])
    for token, book in record.books.items():
        for ticket, due in zip(book.tickets, book.dues, strict=True):
            if not ends[key := (token, ticket.number)] or key not in signed_at:
                continue  # It is cover's, or its gateway died.
            span = signed_at[key], ends[key][-1]["at"] + STOPPING_S
            if span[1] + COUNTED_S <= last_at and _could_count(record, ticket.committee, *span):
                made = max(read[key], *(line["made"] for line in ends[key]))
                yield f"ticket {ticket.number} of token {token}", due, made


def _could_count(record: Record, committee: tuple[str, ...], since: float, until: float) -> bool:
    """Its hosts were honest and stayed up, and nothing let them work on unheard meanwhile."""
    hosts = {record.listed.get(key, [""])[0].partition("/")[2] for key in committee[:2]}
    machines = {it["machine"] for it in record.of["playing"] if hosts & {*it.get("nodes", ())}}
    counted_at = until + COUNTED_S
    for line in record.of["fault"]:
        is_hosts = line["node"] in hosts or (not line["node"] and line["machine"] in machines)
        is_gateways = line["node"].endswith("/gateway") or line["do"] == "power"
        is_over = line["at"] + line["for_s"] + RECOVERY_S < since
        if not is_over and line["at"] < (counted_at if is_hosts else until if is_gateways else 0):
            return False
    liars = (it for it in record.of["liar"] if it["node"].endswith("/gateway"))
    return not (
        any(line["machine"] in committee[:2] for line in record.of["cheat"])
        or any(since <= line["at"] <= until for line in record.of["cut"])
        or any(it["at"] < counted_at and since < it["until"] for it in liars)
        or any(line["at"] < until and since < line["until"] for line in record.of["outage"])
    )


def earnings(record: Record) -> Iterator[str]:
    """Once a token key is retired, its records' pay is added to their committees' shares."""
    keys = {_key_epoch(key) for key in record.ledger if key.startswith("token/")}
    if record.of["retired"] and max(keys, default=-1) >= record.ledger.get("totals", [0])[0]:
        yield "payout: every token key was retired, and some pay was never added up"
    if record.ledger.get("totals", [0])[0] < record.ledger.get("floor", 0):
        yield "payout: the retired keys' records had not all been added up when the record ended"
    owed: Counter[str] = Counter()
    for key, stored in record.ledger.items():
        if key.startswith("token/") and _key_epoch(key) < record.ledger.get("floor", 0):
            owed += Book.of(stored).pay
    paid = {key: shares for key, shares in record.ledger.items() if key.startswith("payout/")}
    for key in paid.keys() | {f"payout/{machine}" for machine in owed}:
        if paid.get(key, 0) != (due := owed[key.removeprefix("payout/")]):
            yield f"payout: {key[:15]} has {paid.get(key, 0)} shares, and earned {due}"


def _key_epoch(key: str) -> int:
    return int(key.split("/")[1])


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
                if old and not (is_folded or (new and _follows(old, new))):
                    yield f"durability: {key} vanished, or lost or changed a ticket"
                if new and not old and _key_epoch(key) < earlier_floor:
                    yield f"durability: {key} was charged after its key was retired"
            elif key.startswith(("draw/", "share/")) and not new and _key_epoch(key) < floor:
                continue  # It is folded, and `refunds` accounts for it.
            elif old and _has_gone_back(*(_lasting(key, each) for each in (old, new))):
                yield f"durability: {key} went back from {old} to {new}"


def seats_books(record: Record) -> Iterator[str]:
    """The other rules judge what a caller read. That must be all that honest seats had written."""
    liars = {line["node"] for line in record.of["liar"]}
    writes: dict[str, dict[tuple[int, str], Any]] = defaultdict(dict)  # by ledger
    looks = [line for line in record.of["books"] if line["node"] not in liars]
    for look in looks:
        for revision, key, value in look["writes"]:
            if writes[look["ledger"]].setdefault((revision, key), value) != value:
                yield f"books: {look['node']} differs from another seat on {key}"
    for name, readings in groupby(record.of["ledger"], lambda line: line.get("ledger")):
        if name:
            revisions = (line["revision"] for line in looks if line["ledger"] == name)
            yield from _misreadings(record, [*readings], writes[name], max(revisions, default=-1))
    seen = {line["node"] for line in record.of["books"]}
    for node in sorted({it for line in record.of["playing"] for it in line.get("nodes", ())}):
        if node.endswith("/ledger") and node not in seen:
            yield f"record: the books of {node} were never read"


def _misreadings(
    record: Record, readings: list[Line], writes: dict[tuple[int, str], Any], furthest: int
) -> Iterator[str]:
    """Of one ledger, whose seats' books were read as far as revision `furthest`."""
    earlier = (line for line in record.of["ledger"] if line["at"] < readings[0]["at"])
    told = {key: value for line in earlier for key, value in line["changed"].items()}
    held: dict[str, Any] = {}
    pending, touched = deque(sorted(writes)), set(told)
    for line in readings:
        if line["revision"] > furthest:
            if readings[-1]["at"] - line["at"] > BOOKS_LAG_S:
                yield f"books: no seat had revision {line['revision']}, which was read"
            return
        while pending and pending[0][0] <= line["revision"]:
            revision, key = pending.popleft()
            held[key] = writes[revision, key]
            touched.add(key)
        told |= line["changed"]
        for key in sorted(touched.union(line["changed"])):
            if told.get(key) != held.get(key):
                yield f"books: a caller read {key} otherwise than the seats had written it"
        touched.clear()


def _lasting(key: str, value: Any) -> Any:
    """The totals' pools close, and `refunds` accounts for them."""
    return value[:4] if key == "totals" and value else value


def _has_gone_back(old: Any, new: Any) -> bool:
    """Every other account is a number that only rises, or a list of such."""
    if isinstance(old, list) and isinstance(new, list):
        return any(map(_has_gone_back, old, new))
    return old != new and not (isinstance(old, int) and isinstance(new, int) and old < new)


def _follows(old: Any, new: Any) -> bool:
    """Entries are added at the end, and nothing else ever changes but their counts, downwards."""
    was, now = ([entry[:2] for entry in each[-1]] for each in (old, new))
    is_lower = all(map(operator.ge, Book.of(old).dues, Book.of(new).dues))
    return bool(old[:-1] == new[:-1] and was == now[: len(was)] and is_lower)


def credit(record: Record) -> Iterator[str]:
    groups = [entry for key, entry in record.ledger.items() if key.startswith("group/")]
    used = record.books.keys() | {token for ask in record.asks for token in ask.tokens}
    if len(used) > sum(drawn for _, drawn, *_ in groups) + _forgotten_draws(record):
        yield "credit: more tokens exist than were paid for"
    if any(_balance(each) < 0 for each in groups):
        yield "credit: a group is overdrawn"


def _balance(account: list[int]) -> int:
    granted, drawn, *returned = account
    return granted - drawn + sum(returned)


def refunds(record: Record) -> Iterator[str]:
    """What was drawn under a folded key and bought nothing goes back, in proportion."""
    state: dict[str, Any] = {}
    for line in record.of["ledger"]:
        state = {key: value for key, value in (state | line["changed"]).items() if value}
        if missing := _unaccounted(state):
            yield f"credit: {missing} of what was granted is nowhere"
            return
    if record.of["restored"]:
        return
    draws: dict[int, Counter[str]] = defaultdict(Counter)
    for key, (group, count, *_) in _under("draw/", record.ledger).items():
        draws[_key_epoch(key)][group] += count
    books = _under("token/", record.ledger).items()
    charges = Counter(_key_epoch(key) for key, it in books if any(Book.of(it).dues))
    folded = [at for at in draws if at < record.ledger.get("totals", [0])[0]]
    unspent = {at: max(0, draws[at].total() - charges[at]) for at in folded}
    got = {key: sum(account[2:]) for key, account in _under("group/", record.ledger).items()}
    if sum(got.values()) != sum(unspent.values()):
        yield f"credit: {sum(got.values())} came back, and {sum(unspent.values())} expired unspent"
    for key, count in got.items():
        name = key.removeprefix("group/")
        parts = [_part(name, draws[at], unspent[at]) for at in folded]
        if not sum(map(math.floor, parts)) <= count <= sum(map(math.ceil, parts)):
            yield f"credit: {key} got back {count}, which is not its part"


def _part(name: str, draws: Counter[str], unspent: int) -> Fraction:
    """Cover gets only what is left once the groups have all their draws back."""
    of_groups = draws.total() - draws["federation/cover"]
    if name == "federation/cover":
        return Fraction(max(0, unspent - of_groups))
    return Fraction(min(unspent, of_groups) * draws[name], of_groups or 1)


def _unaccounted(state: dict[str, Any]) -> int:
    """Grants, less balances, charges, and what is drawn and uncharged under the keys in use."""
    match state.get("totals"):
        case [first, _, charged, _, [pools, _, unpaid, cancelled]]:
            accounts = _under("group/", state).values()
            drawn = sum(draw[1] for draw in _under("draw/", state).values())
            pooled = (pool for at, pool in pools.items() if int(at) >= first)
            unspent = drawn + sum(pool[0] - pool[1] - pool[3] for pool in pooled)
            # A record that is not folded yet would count as a charge, and against the draws.
            held = sum(map(_balance, accounts)) + charged - cancelled + unspent
            return int(sum(account[0] for account in accounts) + unpaid - held)
    return 0


def _under(prefix: str, accounts: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in accounts.items() if key.startswith(prefix)}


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
    """A restore keeps every draw and all the pay that its backup had, but for later counts."""
    for restored in record.of["restored"]:
        readings, at = record.of["ledger"], restored["at"]
        saved = _last_values(line for line in readings if line["at"] < at - BACKUP_AGE_S)
        after = _last_values(line for line in reversed(readings) if line["at"] > at)  # the first
        owed, rivals = Counter[str](), _rivals_in(record.ledger)
        for key, old in saved.items():
            if key.startswith("group/") and after.get(key, old)[1] < old[1]:
                yield f"restore: {key} got back credit that it had drawn"
            if key.startswith("token/"):
                owed += _recounted(Book.of(old), _with_rivals(record.ledger[key], rivals)).pay
        unfolded = _unfolded_pay(record)
        for machine, due in owed.items():
            if (paid := record.ledger.get(f"payout/{machine}", 0) + unfolded[machine]) < due:
                yield f"restore: {machine[:8]} has {paid} shares, and had earned {due}"


def _unfolded_pay(record: Record) -> Counter[str]:
    rows = {key: value for line in record.of["ledger"] for key, value in line["changed"].items()}
    books = (Book.of(each) for each in _under("token/", rows).values() if each)
    return sum((book.pay for book in books), Counter[str]())


def _recounted(old: Book, last: Book) -> Book:
    """`wages` holds these counts to what was read."""
    counts = dict(zip(last.tickets, last.counts, strict=True))
    each = zip(old.tickets, old.counts, strict=True)
    return old._replace(counts=[counts.get(ticket, had) for ticket, had in each])


def restores(record: Record) -> Iterator[str]:
    """No grant is lost, nor any ticket, since gateways send again what a backup lacks."""
    for restored in record.of["restored"]:
        before: dict[str, Any] = {}
        after: dict[str, Any] = {}
        for line in record.of["ledger"]:
            after |= line["changed"]
            before |= line["changed"] if line["at"] < restored["at"] else {}
        for key, old in before.items():
            if old and key.startswith("group/") and (after[key] or [0])[0] < old[0]:
                yield f"restore: {key} lost a grant"
        yield from _lost_tickets(record, restored, _under("token/", before))


def _lost_tickets(record: Record, restored: Line, before: dict[str, Any]) -> Iterator[str]:
    readings = record.of["ledger"]
    count = 1 + sum(line["began"] <= restored["until"] for line in readings)
    first = {key: value for line in readings[:count] for key, value in line["changed"].items()}
    kept = first | _last_values(readings[count:])
    rivals = _rivals_in(kept)
    for key, old in before.items():
        had = Book.of(old).tickets if old else []
        has = _with_rivals(kept[key], rivals).tickets if kept[key] else []
        has_rivals = kept[key] and has != Book.of(kept[key]).tickets
        is_lost = Counter(had) - Counter(has) if has_rivals else has[: len(had)] != had
        if is_lost and _key_epoch(key) >= (first.get("floor") or 0):
            yield f"restore: {key} lost a ticket"


def rejections(record: Record) -> Iterator[str]:
    """The device must not hide a fault of the MACs, which stop any one cheater by themselves."""
    dishonest = {line["machine"] for kind in ("cheat", "falsehood") for line in record.of[kind]}
    for line in (*record.of["rejected"], *record.of["canary"]):
        if len(dishonest.intersection(line["committee"])) < 2:
            yield f"replay: a committee without two cheaters got past the MACs at {line['at']:.0f}"
    for line in record.of["rejected"]:
        ask = record.ask_of[line["ask"]]
        tries = record.tries.get(ask.sent["prompt"], [ask])
        later = (it for each in tries for it in each.every("attempt") if it["at"] > line["at"])
        if any(it["committee"] == line["committee"] for it in later):
            yield f"replay: {ask.name} went back to a committee that had forged"
    ring = [line for line in record.of["cheat"] if line["manner"] == "colludes"]
    if ring and not record.of["forgery"]:
        yield "record: the colluders forged nothing"


def forgers(record: Record) -> Iterator[str]:
    for machine, lasted_s in work_after_forging_s(record, "canary").items():
        if lasted_s > EXCLUSION_S:
            yield f"forger: {machine[:8]} got work {lasted_s:.1f} s after a canary caught it"


def work_after_forging_s(record: Record, caught_by: str) -> dict[str, float]:
    """From when a `canary`, or a person's device, first `rejected` what each had forged."""
    work, lasted_s = list(_work_given(record)), dict[str, float]()
    for line in record.of[caught_by]:
        for forgery in record.of["forgery"]:
            if forgery["committee"] == line["committee"] and forgery["at"] <= line["at"]:
                last_at = _last_work_at(work, forgery["machine"])
                lasted_s.setdefault(forgery["machine"], max(0, last_at - line["at"]))
    return lasted_s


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
            account = (line["changed"].get(key) or [])[:2] or known  # A return is no draw.
            if account != known and before["began"] > revoked["at"] + REVOCATION_S:
                yield f"revocation: {key} changed after its code was revoked"
            known = account


def majority(record: Record) -> Iterator[str]:
    """A second try may hear of, and read, an attempt that was saved before the outage."""
    for outage in record.of["outage"]:
        since, until = outage["at"], outage["until"]
        for ask in record.asks:
            charged_at, accepted_at = (ask.first(it).get("at", 0) for it in ("charged", "accepted"))
            is_charged = charged_at and since < ask.sent["at"] <= charged_at < until
            if is_charged and not _only_reads_on(record, ask, outage, ask.first("charged")):
                yield f"majority: {ask.name} was charged while the ledger had none"
            is_accepted = accepted_at and since + MISSED_S < ask.sent["at"] <= accepted_at < until
            if is_accepted and not _only_reads_on(record, ask, outage, ask.first("accepted")):
                yield f"majority: {ask.name} was accepted while the ledger had none"
        last_reads = {
            it["manifest"]: it["at"] for it in record.of["read"] if since < it["at"] < until
        }
        for manifest in last_reads:
            attempt = record.attempts[manifest]
            asker = record.ask_of[attempt["ask"]]
            is_read_on = asker.end.get("at", math.inf) < last_reads[manifest]  # by a second try
            if attempt["at"] > since or (is_read_on and _saved_at(record, asker, attempt) > since):
                yield f"majority: attempt {manifest[:8]} gave output while the ledger had none"


def _only_reads_on(record: Record, ask: Ask, outage: Line, heard: Line) -> bool:
    """It had signed nothing when it `heard` that, and its attempt was saved before the outage.

    That is any of its first try's that it then read, or else the last.
    """
    first = record.tries.get(ask.sent["prompt"], [ask])[0]
    if first is ask or any(line["at"] <= heard["at"] for line in ask.every("attempt")):
        return False
    read = {
        it["manifest"] for it in record.of["read"] if ask.sent["at"] < it["at"] < outage["until"]
    }
    signed = first.every("attempt")
    carried = [line for line in signed if line["manifest"] in read] or signed[-1:]
    return bool(carried) and all(
        line["token"] == heard["token"] and _saved_at(record, first, line) < outage["at"]
        for line in carried
    )


def _saved_at(record: Record, ask: Ask, attempt: Line) -> float:
    """At the latest: by a reading of the ledger, its output, or its gateway's note."""
    token, number = attempt["token"], attempt["ticket"]
    if (read_at := record.saved[token].get(ask.ticket(attempt))) is None:
        return math.inf
    holders = {line["holder"] for line in record.of["c_begin"] if line["token"] == token}
    notes = (line for line in record.of["g_ledger"] if line["holder"] in holders)
    signs = [line for line in notes if (line["number"], line["result"]) == (number, "saved")]
    signs += [line for line in record.of["read"] if line["manifest"] == attempt["manifest"]]
    return float(min([read_at, *(line["at"] for line in signs)]))


def adoptions(record: Record) -> Iterator[str]:
    """An answer that was streaming when a gateway was lost goes on in the same attempt."""
    first_reads = {line["manifest"]: line["at"] for line in reversed(record.of["read"])}
    for span in record.of["adoptable"]:
        faults = (it for it in record.of["fault"] if span["at"] <= it["at"] <= span["until"])
        losses = [it["at"] for it in faults if it["node"].endswith("/gateway")]
        streaming = [
            (ask, attempt, at)
            for at in losses
            for ask in record.asks
            if not ask.is_thief and ask.end.get("at", math.inf) > at
            for attempt in [line for line in ask.every("attempt") if line["at"] < at][-1:]
            if first_reads.get(attempt["manifest"], math.inf) < at
        ]
        if not streaming:
            yield "record: no answer was streaming when a gateway was lost"
        for ask, attempt, at in streaming:
            ends = (line["stop"] for line in ask.every("part_ended") if line["at"] > attempt["at"])
            stop = next(ends, math.inf)  # The next part has a ticket of its own.
            if any(it["at"] > at and it["start"] < stop for it in ask.every("attempt")):
                yield f"adoption: {ask.name} took a new ticket after its gateway was lost"
            elif not ask.was_served:
                yield f"adoption: {ask.name} did not finish after its gateway was lost"


def lying_replicas(record: Record) -> Iterator[str]:
    """`durability` finds what they alter. Nor may they stop the ledger."""
    liars = [line for line in record.of["liar"] if line["node"].endswith("/ledger")]
    for old, new in pairwise(line["at"] for line in record.of["ledger"]):
        if any(
            min(new, span["until"], lie["until"]) - max(old, span["at"], lie["at"])
            > LEDGER_SILENCE_S
            for span in record.of["bearable"]
            for lie in liars
        ):
            yield f"service: while replicas lied, the ledger was silent for {new - old:.1f} s"


def homes(record: Record) -> Iterator[str]:
    """Each kind of router lets a home work, and no roster says where any volunteer is."""
    routers = {line["node"]: line["router"] for line in record.of["home"]}
    idle = set(routers.values())
    for manifest in {line["manifest"] for line in record.of["read"]} if routers else ():
        for place, member in enumerate(record.attempts[manifest]["committee"]):
            router = routers.get(record.listed.get(member, [""])[0].partition("/")[2])
            idle -= {router} if place < 2 or router != "punchable" else set()
    for router in sorted(idle):
        yield f"home: none that is {router} gave output"
    addresses = {each for it in record.of["listing"] for each in it.get("addresses", {}).items()}
    for key, address in sorted(addresses):
        if record.listed[key][1] == "volunteer" and address and not re.fullmatch(VEIL, address):
            yield f"home: the roster shows that {key[:8]} is at {address}"
    places = {each for it in record.of["listing"] for each in it.get("outside", {}).items()}
    for key, place in sorted(places):
        if not re.fullmatch(f"[0-9]+:{VEIL}", place):  # its router's number, and a hash
            yield f"home: the roster shows that {key[:8]} is behind {place}"
    if routers and not addresses:
        yield "record: it does not say which addresses the roster shows"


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
    """Such a lie counts as detected as it is told.

    A forging dealer's line marks only the start of its attempt. So every lie also counts from when
    the roster parts its teller from anyone, or removes it.
    """
    work, forgers = list(_work_given(record)), _forging_dealers(record)
    told = {line["machine"]: line for line in reversed(record.of["stall"]) if line.get("committee")}
    for machine in sorted(told.keys() - forgers):
        if (lasted_s := _last_work_at(work, machine) - told[machine]["at"]) > EXCLUSION_S:
            cause = "" if _had_its_victim_a_voice(record, told[machine]) else ", to one who was out"
            yield f"staller: {machine[:8]} got work {lasted_s:.1f} s after it lied{cause}"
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


def _had_its_victim_a_voice(record: Record, stall: Line) -> bool:
    """One in another's quarrel has none. That explains a broken promise, and does not excuse it."""
    victim = _victim_of(stall)
    others = (each for each in _quarrels(record) if each.liar != stall["machine"])
    return punished_at(record).get(victim, math.inf) > stall["at"] and not any(
        victim in {each.liar, *each.others} and abs(each.at - stall["at"]) < VERDICT_DUE_S
        for each in others
    )


def _last_work_at(work: list[tuple[float, list[str]]], machine: str) -> float:
    return max((at for at, committee in work if machine in committee), default=-math.inf)


def _punished(roster: Line) -> list[str]:
    return [key for key, strike in roster["struck"].items() if strike in ("evicted", "suspended")]


def punished_at(record: Record) -> dict[str, float]:
    return {key: line["at"] for line in reversed(record.of["roster"]) for key in _punished(line)}


class Quarrel(NamedTuple):
    """Whom one lie may rest beside its teller, by docs/protocol/disputes.md."""

    at: float
    liar: str
    others: frozenset[str]
    is_signed: bool
    dear: frozenset[str] = frozenset()  # the hosts of a failed check


def _quarrels(record: Record) -> Iterator[Quarrel]:
    for line in (it for it in (*record.of["stall"], *record.of["lie"]) if it.get("committee")):
        at, liar, committee = line["at"], line["machine"], line["committee"]
        hosts, dealers = frozenset(committee[:2]), frozenset(committee[2:])
        if line["is"] == "stall":
            yield Quarrel(at, liar, frozenset([_victim_of(line)]), is_signed=False)
        elif liar in hosts:
            yield Quarrel(at, liar, (hosts | dealers) - {liar}, is_signed=True, dear=hosts)
        if liar in dealers and (line["is"] == "lie" or liar in _forging_dealers(record)):
            yield Quarrel(at, liar, dealers - {liar}, is_signed=True)


def _victim_of(stall: Line) -> str:
    a, b, *dealers = stall["committee"]
    return str({a: b, b: a, dealers[0]: a, dealers[1]: b}[stall["machine"]])


def _forging_dealers(record: Record) -> set[str]:
    return {line["machine"] for line in record.of["falsehood"] if line["role"] == "dealer"}


def suspensions(record: Record) -> Iterator[str]:
    """One for one: whoever never lied may be suspended only in a quarrel, and each liar has one."""
    work, punished = list(_work_given(record)), punished_at(record)
    for machine, at in punished.items():
        freed_at = _freed_at(record, machine) - ROSTER_LAG_S
        unfreed = [each for each in work if each[0] < freed_at]
        if (lasted_s := _last_work_at(unfreed, machine) - at) > EXCLUSION_S:
            yield f"exclusion: {machine[:8]} got work {lasted_s:.1f} s after it was struck off"
    paid_for: dict[str, list[Quarrel]] = {}
    for machine in sorted(honest_suspended(record), key=lambda key: (punished[key], key)):
        if _has_no_seat_left(record, machine) and not _grounds(record, machine):
            yield f"suspension: {machine[:8]} was in no quarrel, and fell with its group"
            continue
        wishes = paid_for | {machine: _grounds(record, machine)}
        if _can_be_paid_for(wishes):
            paid_for = wishes
        else:
            yield f"suspension: {machine[:8]} was suspended, and never lied"


def _grounds(record: Record, machine: str) -> list[Quarrel]:
    """The quarrels that can have had it suspended. Their liars must have gone out no later.

    A signed lie does so only if its verdict is late. Judges who never give one are at fault.
    """
    punished, evicted, found = punished_at(record), evicted_at(record), []
    for each in (it for it in _quarrels(record) if machine in it.others):
        due_at = each.at + VERDICT_DUE_S * each.is_signed
        is_paid = punished.get(each.liar, math.inf) <= punished[machine] + ROSTER_LAG_S
        is_open = not each.is_signed or evicted.get(each.liar, -math.inf) > due_at
        found += [each] * (is_paid and is_open and due_at <= punished[machine])
    return found


def _can_be_paid_for(wishes: dict[str, list[Quarrel]]) -> bool:
    """Whether there is a choice of one quarrel for each liar, by which all these machines rest."""
    if not wishes:
        return True
    for liar, others in {(each.liar, each.others) for each in min(wishes.values(), key=len)}:
        left = {
            machine: [each for each in grounds if each.liar != liar]
            for machine, grounds in wishes.items()
            if all((each.liar, each.others) != (liar, others) for each in grounds)
        }
        if _can_be_paid_for(left):
            return True
    return False


def _freed_at(record: Record, machine: str) -> float:
    """A rest outlasts any record, unless a verdict ends its quarrel, or gives its group seats."""
    evicted, punished = evicted_at(record), punished_at(record)
    held = _kin_out(record, machine) if _has_no_seat_left(record, machine) else []
    liars = [it.liar for key in (machine, *held) for it in _grounds(record, key)] + held
    times = (evicted[key] for key in liars if evicted.get(key, -math.inf) > punished[machine])
    return math.inf if machine in evicted else min(times, default=math.inf)


def _kin_out(record: Record, machine: str) -> list[str]:
    """The others of its group that went out no later, each for a lie or a quarrel of its own."""
    punished, liars = punished_at(record), _liars(record, "lie", "stall", "falsehood")
    kin = (key for key, group in record.groups.items() if group == record.groups.get(machine))
    out = (key for key in kin if punished.get(key, math.inf) <= punished[machine])
    return [key for key in out if key != machine and (key in liars or _grounds(record, key))]


def _has_no_seat_left(record: Record, machine: str) -> bool:
    """Its group's cap is the most seats that are within its share of all that the cap leaves."""
    at, evicted = punished_at(record)[machine], evicted_at(record)
    listings = [line["machines"] for line in record.of["listing"] if line["at"] <= at]
    if not (listings and (kin := _kin_out(record, machine))):
        return False
    seated = (key for key, (_, role) in listings[-1].items() if role == "volunteer")
    sizes = Counter(record.groups[key] for key in {*seated, *kin}).values()
    share = max(GROUP_SHARE, 2 / max(MEMBERS, len(sizes)))
    fits = (n for n in range(sum(sizes)) if n <= share * sum(min(size, n) for size in sizes))
    unjudged = (each for each in _quarrels(record) if evicted.get(each.liar, math.inf) > at)
    dear = {key for each in unjudged if each.at <= at for key in each.dear}
    return sum(HOST_PRICE if key in dear else 1 for key in kin) >= max(fits)


def returns(record: Record) -> Iterator[str]:
    """No later roster may have them in service, even for a moment, unless a verdict freed them."""
    first = {
        key: line["version"] for line in reversed(record.of["roster"]) for key in _punished(line)
    }
    listings = {line.get("epoch"): line["machines"] for line in record.of["listing"]}
    for machine, version in first.items():
        freed_at = _freed_at(record, machine)
        later = (
            it for it in record.of["roster"] if it["version"] > version and it["at"] < freed_at
        )
        if any(
            machine in listings.get(line["version"][0], ()) and machine not in line["struck"]
            for line in later
        ):
            yield f"exclusion: {machine[:8]} was struck off, and then in service again"


def _liars(record: Record, *kinds: str) -> set[str]:
    """With every colluder that sat in a forging committee, if only to give its seeds away."""
    ring = {line["machine"] for line in record.of["cheat"] if line["manner"] == "colludes"}
    forged = {member for line in record.of["forgery"] for member in line["committee"]}
    return {line["machine"] for kind in kinds for line in record.of[kind]} | (ring & forged)


def honest_suspended(record: Record) -> set[str]:
    liars = _liars(record, "lie", "stall", "falsehood")
    # A group that makes up machines answers for them with all that it has invited.
    groups = record.groups
    rogues = {groups.get(it["machine"]) for it in record.of["falsehood"] if it["role"] == "dealer"}
    liars |= {machine for machine, group in groups.items() if group in rogues}
    return punished_at(record).keys() - evicted_at(record).keys() - liars


def _work_given(record: Record) -> Iterator[tuple[float, list[str]]]:
    """Every committee that a gateway offered, or whose ticket the ledger saved, and when."""
    for saved in record.saved.values():
        for ticket, at in saved.items():
            yield at, list(ticket.committee)
    for line in record.of["attempt"]:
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
    """A piece is of the attempt that was last read, since a later one may never have started."""
    lasted_s: dict[str, float] = {}
    evicted = evicted_at(record)
    reads = defaultdict(list)  # by the ask that signed their attempt
    for line in record.of["read"]:
        reads[record.attempts[line["manifest"]]["ask"]].append(line)
    for ask in record.asks:
        giver: Line = {}
        has_read = False
        for line in sorted(reads[ask.sent["ask"]] + ask.lines, key=lambda line: line["at"]):
            has_read |= line["is"] == "read"
            if line["is"] == "read" or (line["is"] == "attempt" and not has_read):
                giver = record.attempts[line["manifest"]]
            if line["is"] in ("read", "piece") and giver:
                since = min(evicted.get(member, math.inf) for member in giver["committee"])
                if line["at"] > since:
                    lasted_s[ask.name] = max(lasted_s.get(ask.name, 0), line["at"] - since)
    return lasted_s


def _evicted(roster: Line) -> list[str]:
    return [machine for machine, strike in roster["struck"].items() if strike == "evicted"]


def rosters(record: Record) -> Iterator[str]:
    for machine in evicted_at(record).keys() - _liars(record, "lie", "falsehood"):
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
    accounts = (charges, continuations, bound, tickets, durability, credit, revocations, majority)
    exclusions = (cheaters, stallers, evicted_work, rosters, epochs, amendments, mirrors)
    checks: tuple[Callable[[Record], Iterator[str]], ...]
    checks = (substance, privacy, endings, survival, committees, payouts, earnings)
    checks += (wages, parts, rejections, forgers, *accounts, *exclusions)
    checks += (service, unsigned_cheaters, suspensions, roster_order, health, seats, returns)
    checks += (restores, backups, refunds, adoptions, lying_replicas, homes)
    checks += (overpayments, seats_books)
    found = [*answers(record, reference), *pages(record, reference)]
    return found + [each for check in checks for each in check(record)]


def figures(record: Record) -> dict[str, object]:
    accepted = [ask for ask in record.asks if ask.first("accepted") and ask.end]
    books = record.books.values()
    first_tries = [tries[0] for tries in record.tries.values()]
    return {
        "outcomes": Counter(ask.outcome for ask in record.asks),
        "on_stolen_tokens": Counter(ask.outcome for ask in record.asks if ask.is_thief),
        "second_tries": Counter(ask.outcome for ask in record.asks if ask.sent.get("again")),
        "said": Counter(line["said"].split("; ")[0] for line in record.of["end"]),
        "accepted_and_failed": sum(
            ask.outcome == "failed" and not (ask.is_thief or ask.sent.get("again"))
            for ask in accepted
        ),
        "unconfirmed": sum(
            ask.outcome == "failed" and not (ask.accepted or ask.is_thief) for ask in record.asks
        ),
        "retried": sum(len(ask.every("attempt")) > 1 for ask in record.asks),
        "replays": sum(line["replay"] for line in record.of["token"]),
        "longest_after_acceptance_s": round(max(map(_longest_accepted_s, accepted), default=0), 1),
        "in_parts": sum(ask.is_in_parts for ask in record.asks),
        "questions_charged": sum(bool(record.paid_by(ask)) for ask in first_tries),
        "charged_with_cover": len(record.books),
        "tokens_by_tickets": dict(sorted(Counter(len(it.tickets) for it in books).items())),
        "shares_paid": sum(n for key, n in record.ledger.items() if key.startswith("payout/")),
        "tickets_held_from_above": sum(1 for _ in _counted_tickets(record)),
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
        "forgeries": len({line["manifest"] for line in record.of["forgery"]}),
        "rejected_by_devices": len(record.of["rejected"]),
        "rejected_by_canaries": len(record.of["canary"]),
        "work_after_a_canary_s": _rounded(work_after_forging_s(record, "canary")),
        "work_after_a_device_s": _rounded(work_after_forging_s(record, "rejected")),
        "unsigned_lies": len(record.of["stall"]),
        "falsehoods": Counter(f"{line['role']}: {line['told']}" for line in record.of["falsehood"]),
        "attacks": Counter(f"{line['name']}: {line['tried']}" for line in record.of["attack"]),
        "faults": Counter(line["do"] for line in record.of["fault"]),
        "died_unbidden": Counter(line["node"] for line in record.of["died"]),
        "work_after_lying_s": _rounded(work_after_lying_s(record)),
    }


def _rounded(by_machine: dict[str, float]) -> list[float]:
    return [round(each, 1) for each in by_machine.values()]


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
