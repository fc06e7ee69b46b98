"""The rules on what an asker gets, and when."""

import os
from multiprocessing import Pool
from pathlib import Path
from typing import Any

from blindpair.model import catalogue
from blindpair.model.reference import answer
from tools.strict_check.rule import Cases, rule
from tools.strict_check.run import Run, Try, rounded

_POLL_SLACK_S = 2  # A client looks at the time once a poll. B5's 90 s get no slack.
_WORTH_A_POOL = 50  # questions
_PAGE_ENDINGS = ("done", "stillBusy", "longAnswer")  # The last two are refusals.
_GATEWAY_LOSSES = ("kill", "pause", "wipe")


def _reference(model: str, *question: Any) -> str:
    return answer(catalogue.find(bytes.fromhex(model), Path()), *question)


def _references(questions: list[Any]) -> list[str]:
    if len(questions) < _WORTH_A_POOL:
        return [_reference(*each) for each in questions]
    with Pool(len(os.sched_getaffinity(0))) as pool:
        return pool.starmap(_reference, questions, 16)


@rule("B1, B2, D27, D29", "all text equals the reference, under one model")
def right_text(run: Run) -> Cases:
    for each in (it for it in run.tries if it.of["piece"] and not it.models):
        yield True, f"{each} has text that no committee gave"
    read = [each for each in run.tries if each.of["piece"] and each.models]
    fields = ("prompt", "seed", "max_tokens")
    asked = [
        (min(it.models), *map(it.sent.get, fields), it.sent.get("temperature", 1)) for it in read
    ]
    rights = _references(asked + [line["question"] for line in run.of["page"]])
    for each, right in zip(read, rights, strict=False):
        good = each.text == right if each.outcome == "answered" else right.startswith(each.text)
        yield not good or len(each.models) > 1, f"{each} is wrong"
    for line, right in zip(run.of["page"], rights[len(read) :], strict=True):
        is_cut = line["status"] == "done" and line["text"] != right
        is_wrong = is_cut or not all(map(right.startswith, line["shown"]))
        yield is_wrong, f"the page was wrong at {line['at']:.0f} s"


@rule("B4", "no gap or duplicate, and the full length")
def in_order(run: Run) -> Cases:
    for each in (it for it in run.tries if it.of["piece"] or it.outcome == "answered"):
        stops = [0, *(line["stop"] for line in each.of["piece"])]
        has_gap = [line["index"] for line in each.of["piece"]] != stops[:-1]
        is_short = each.outcome == "answered" and stops[-1] != each.sent["max_tokens"]
        yield has_gap or is_short, f"{each} is out of order, or short"


@rule("B5", "an end within 90 s of the first acceptance")
def deadline(run: Run) -> Cases:
    for each in (it for it in run.honest if it.is_accepted):
        took_s, how = each.ended_at - each.accepted_at, ", in parts" * bool(each.of["in_parts"])
        yield took_s > 90, f"{each} {each.outcome} {took_s:.1f} s after acceptance{how}"


@rule("B7", "every ask ends with an answer or a stated error")
def no_silence(run: Run) -> Cases:
    for each in run.tries:
        yield each.outcome in ("unended", "crashed"), f"{each} is {each.outcome}"


@rule("B6", "an ask that is not accepted is refused, with a hint")
def decided(run: Run) -> Cases:
    for first, *_ in run.questions.values():
        if first.outcome == "refused":
            is_bad = first.is_accepted or not first.end["retry_after_s"] > 0
            yield is_bad, f"{first} is no proper refusal"
        elif not first.is_accepted:
            is_paid = any(run.charged_at[it] < first.ended_at for it in run.charges([first]))
            yield True, f"{first} was neither accepted nor refused" + ", and charged" * is_paid


@rule("B2, B14, D9 to D13, D25, D40", "an accepted ask is answered without being asked again")
def goes_on(run: Run) -> Cases:
    for first in (tries[0] for tries in run.questions.values() if tries[0].is_accepted):
        yield first.outcome == "failed", f"{first} failed: {first.end.get('said')}"
    for line in run.of["page"]:
        status = line["status"]
        yield status not in _PAGE_ENDINGS, f"the page said {status} at {line['at']:.0f} s"


@rule("D74", "an answer that loses only its gateway needs no new attempt or ticket")
def adopted(run: Run) -> Cases:
    for span in run.of["adoptable"]:
        for fault in run.of["fault"]:
            is_loss = fault["do"] in _GATEWAY_LOSSES and fault["node"].endswith("/gateway")
            if is_loss and span["at"] <= fault["at"] <= span["until"]:
                for each in (it for it in run.honest if _is_running(run, it, fault["at"])):
                    yield _has_restarted(each, fault["at"]), f"{each} was not adopted"


def _is_running(run: Run, each: Try, at: float) -> bool:
    """Its client had heard from the last attempt that it signed, and wanted more."""
    signed = [it for it in each.of["attempt"] if it["at"] < at]
    if not signed or each.ended_at < at:
        return False
    heard = run.reads[signed[-1]["manifest"]] + each.of["charged"]
    return any(signed[-1]["at"] <= line["at"] < at for line in heard)


def _has_restarted(each: Try, at: float) -> bool:
    """A ticket that nobody signed is `bound`'s to find. The next part has one of its own."""
    until = min((it["at"] for it in each.of["part_ended"] if it["at"] > at), default=each.ended_at)
    return each.outcome == "failed" or any(at < it["at"] < until for it in each.of["attempt"])


@rule("D37", "refused in 25 s, or accepted or paused in 45 s")
def patience(run: Run) -> Cases:
    for each in (it for it in run.honest if it.end):
        took_s = min(each.accepted_at, each.ended_at) - each.sent["at"]
        limit_s = 25 if each.outcome == "refused" else 45
        yield took_s > limit_s + _POLL_SLACK_S, f"{each} waited {took_s:.1f} s"


@rule("D37", "an ask in one part takes at most 88 s in all")
def whole_time(run: Run) -> Cases:
    for each in (it for it in run.honest if it.end):
        took_s = each.ended_at - each.sent["at"]
        limit_s = 600 if each.of["in_parts"] else 88 + _POLL_SLACK_S
        yield took_s > limit_s, f"{each} took {took_s:.1f} s"


@rule("B13", "a first attempt starts within 2 s of joining its batch")
def batching(run: Run) -> Cases:
    for start in (it for it in run.starts if it.queued["number"] == 0):
        at, waited_s = start.queued["at"], start.began_at - start.queued["at"]
        yield waited_s > 2, f"queued at {at:.0f} s, and started {waited_s:.1f} s later"


@rule("D58", "at most 7 parts, and the asker is told first")
def parts(run: Run) -> Cases:
    for tries in run.questions.values():
        accepted = [line for each in tries for line in each.of["accepted"]]
        if short := [it for it in accepted if it["stop"] < rounded(tries[0].sent["max_tokens"])]:
            told = any(it["at"] <= short[0]["at"] for each in tries for it in each.of["in_parts"])
            count = len({it["stop"] for it in accepted})
            yield not told or count > 7, f"{tries[0]} came in parts wrongly"


RULES = (
    right_text,
    in_order,
    deadline,
    no_silence,
    decided,
    goes_on,
    adopted,
    patience,
    whole_time,
    batching,
    parts,
)
