"""One registry tells the volunteers of a verdict that no gateway and no other registry has.

Two judges have signed it. It may be true: a canary's judges leave it to the gateway to put
their signatures together, and that gateway can be of the registry's group.
"""

import dataclasses
from pathlib import Path

import pytest

from blindpair.judge import node as judge
from blindpair.net.member import Member
from blindpair.protocol.config import Role
from blindpair.protocol.notices import Notice, Verdict, convict
from blindpair.registry.server import Feed
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.workloads.workload import Ask
from tests.support.known_bugs import known_bug
from tests.support.staged import _with_one_ask


def _with_verdict(schedule: Schedule, *, is_hidden: bool) -> Schedule:
    judges: list[Member] = []
    verdicts: list[Verdict] = []
    run, relevant = judge.Node.run, Feed._relevant_notices

    async def note(node: judge.Node) -> None:
        judges.append(node.member)
        await run(node)

    def tell(feed: Feed) -> list[Notice]:
        directory = feed._directory
        is_liar = feed._signer.public == directory.config.registries[0].key
        if is_liar and not verdicts and directory.rosters:
            conviction = convict(directory.newest, directory.newest.pairs[0][0], bytes(32))
            first, second = (each.attest(conviction) for each in judges[:2])
            verdicts.append(Verdict(conviction, (first, second)))
        is_told = is_liar and (feed._machine.role is Role.VOLUNTEER or not is_hidden)
        return [*relevant(feed), *(verdicts if is_told else ())]

    substitute(judge.Node, run=note)
    substitute(Feed, _relevant_notices=tell)
    asks = [(5.0 + 10 * number, Ask("question", 16, number, 0)) for number in range(4)]
    return dataclasses.replace(_with_one_ask(schedule), registries=3, asks=asks)


def hidden(schedule: Schedule) -> Schedule:
    return _with_verdict(schedule, is_hidden=True)


def told_to_gateways_too(schedule: Schedule) -> Schedule:
    return _with_verdict(schedule, is_hidden=False)


@pytest.mark.parametrize(
    "verdict",
    [
        pytest.param("hidden", marks=known_bug("N-fuzz-1", "did not finish within 90 s")),
        "told_to_gateways_too",
    ],
)
def test_a_verdict_from_one_registry_fails_no_accepted_ask(
    monkeypatch: pytest.MonkeyPatch, verdict: str
) -> None:
    monkeypatch.setenv("PYTHONPATH", f"{Path(__file__).parent}:{Path.cwd()}")
    results = list(simulate(range(1, 6), 2, f"{Path(__file__).stem}:{verdict}"))
    assert any(each.tally.get("finished") for each in results)
    failures = [line for each in results for line in each.timeline if " ends: failed" in line]
    assert not failures, failures
