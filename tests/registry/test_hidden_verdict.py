"""One registry tells the volunteers of a verdict that no gateway and no other registry has.

Two judges have signed it. It may be true: a canary's judges leave it to the gateway to put
their signatures together, and that gateway can be of the registry's group.
"""

import dataclasses
from pathlib import Path

import pytest

from blindpair.judge import node as judge
from blindpair.net.keeper import Keeper
from blindpair.net.links import Links
from blindpair.net.member import Member
from blindpair.protocol.config import Role
from blindpair.protocol.notices import Notice, Verdict, convict
from blindpair.registry.attendance import Attendance
from blindpair.registry.news import News
from blindpair.registry.server import Feed, Server
from blindpair_lab.simulation.runs import simulate
from blindpair_lab.simulation.schedule import Schedule
from blindpair_lab.simulation.seams import substitute
from blindpair_lab.workloads.workload import Ask
from tests.registry.test_archive import Ledger, Town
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
        role = feed._machine and feed._machine.role
        is_told = is_liar and role and (role is Role.VOLUNTEER or not is_hidden)
        return [*relevant(feed), *(verdicts if is_told else ())]

    substitute(judge.Node, run=note)
    substitute(Feed, _relevant_notices=tell)
    asks = [(5.0 + 10 * number, Ask("question", 16, number, 0)) for number in range(4)]
    return dataclasses.replace(_with_one_ask(schedule), registries=3, asks=asks)


def hidden(schedule: Schedule) -> Schedule:
    return _with_verdict(schedule, is_hidden=True)


def told_to_gateways_too(schedule: Schedule) -> Schedule:
    return _with_verdict(schedule, is_hidden=False)


@pytest.mark.parametrize("verdict", ["hidden", "told_to_gateways_too"])
def test_a_verdict_from_one_registry_fails_no_accepted_ask(
    monkeypatch: pytest.MonkeyPatch, verdict: str
) -> None:
    monkeypatch.setenv("PYTHONPATH", f"{Path(__file__).parent}:{Path.cwd()}")
    results = list(simulate(range(1, 6), 2, f"{Path(__file__).stem}:{verdict}"))
    assert all(each.tally.get("finished") for each in results)
    failures = [line for each in results for line in each.timeline if " ends: failed" in line]
    assert not failures, failures


async def test_a_verdict_that_does_not_hold_costs_its_reporter_no_link(tmp_path: Path) -> None:
    """The reporter may have had it from a lying registry, under judges who have just left."""
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    links, attendance = Links(town.folder.signer()), Attendance(directory, 0)
    server = Server(
        town.folder, links, attendance, News(), archive, Keeper(town.folder.path, attendance.config)
    )
    forged = Verdict(convict(town.roster, town.partner.key, bytes(32)), town.verdict().judges)
    assert (await server._rule_on(forged, town.partner.key)).objection
    assert not directory.verdicts
