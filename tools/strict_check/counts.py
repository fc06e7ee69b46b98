"""The figures of docs/VERDICTS.md, and what makes a record prove nothing."""

import math
from collections import Counter
from collections.abc import Iterator

from tools.strict_check import answers, cheaters, ledger
from tools.strict_check.run import Run, Start


def counts(run: Run) -> dict[str, int]:
    """Of honest first tries, unless a name says otherwise."""
    firsts = [tries[0] for tries in run.questions.values()]
    outcomes = Counter(each.outcome for each in firsts)
    failed = [each for each in firsts if each.outcome == "failed"]
    starts = [each for each in run.starts if each.queued["number"] == 0]
    late = [each for each in starts if each.began_at - each.queued["at"] > 2]
    forgers = [bool(is_late) for is_late, _ in cheaters.caught_by_devices.cases(run)]
    return {
        "answered": outcomes["answered"],
        "hung up on purpose": outcomes["left"],
        "refused": outcomes["refused"],
        "accepted and failed": sum(each.is_accepted for each in failed),
        "neither accepted nor refused": sum(not each.is_accepted for each in failed),
        "failed again": sum(it.sent["again"] and it.outcome == "failed" for it in run.honest),
        "starts": len(starts),
        "starts over 2 s": len(late),
        "starts over 2 s while the ledger could serve": sum(
            _wait_with_a_ledger_s(run, each) > 2 for each in late
        ),
        "charges saved over 2 s after joining a batch": sum(
            2 < each.saved_at - each.queued["at"] < math.inf for each in starts
        ),
        "forgers that a device caught": len(forgers),
        "of those, with work after 30 s": sum(forgers),
        "records that a restore lost, or cut short": sum(
            bool(is_lost) for is_lost, _ in ledger.restored.cases(run)
        ),
        "asks on stolen tokens": len(run.tries) - len(run.honest),
        "asks on the page": len(run.of["page"]),
        "faults and cuts": len(run.of["fault"] + run.of["cut"]),
    }


def _wait_with_a_ledger_s(run: Run, start: Start) -> float:
    machine, queued_at = int(start.queued["noted_on"]), start.queued["at"]
    return ledger.serving_s(run, machine, queued_at, start.began_at)


def gaps(run: Run) -> Iterator[str]:
    for line in run.of["mishap"]:
        yield f"the schedule was not followed: {line['said']}"
    needed = {kind: run.of[kind] for kind in ("piece", "ledger", "roster")} | {"start": run.starts}
    yield from (f"it has no {kind}" for kind, found in needed.items() if not found)
    if not all(line["token"] for line in run.of["attempt"]):
        yield "it does not say which token each attempt was on"
    if not any(name.startswith("asks-") for line in run.of["searched"] for name in line["holders"]):
        yield "the search found no prompt even with its asker"
    if run.of["adoptable"] and not any(answers.adopted.cases(run)):
        yield "no answer was under way when its gateway was lost"
    if run.of["home"] and not any("addresses" in line for line in run.of["listing"]):
        yield "it does not say which addresses the roster shows"
    told_on = {line["noted_on"] for line in run.of["falsehood"] if line["role"] == "ledger"}
    for line in run.of["liar"]:
        if line["node"].endswith("/ledger") and line["noted_on"] not in told_on:
            yield f"{line['node']} told no lie"
