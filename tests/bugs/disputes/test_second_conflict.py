"""A host that signs a lie must answer for it, whatever its partner did before."""

from pathlib import Path
from typing import cast

import pytest

from blindpair.ledger.store import Store
from blindpair.protocol.directory import Directory
from blindpair.registry.archive import Archive
from blindpair.registry.suspension import VERDICT_DUE_S, Suspensions
from tests.registry.test_archive import Ledger, Town


@pytest.mark.parametrize("is_partner_evicted", [False, True])
async def test_a_liar_answers_for_its_pairs_second_conflict(
    tmp_path: Path, is_partner_evicted: bool
) -> None:
    """One host lies, then the other, and then the first is convicted."""
    town = Town(tmp_path)
    directory = Directory(town.federation.config)
    suspensions = Suspensions(directory)
    archive = Archive(town.folder, cast(Store, Ledger()), suspensions, lambda: None)
    directory.add_roster(town.roster.signed)
    first, second = town.conflict(), town.conflict()
    hosts = first.manifest.terms.committee.hosts
    town.host, liar = (town.roster[key] for key in hosts)
    for conflict in (first, second):
        for reporter in hosts:
            await archive.take(conflict, reporter)
    assert first.name in directory.conflicts
    if is_partner_evicted:
        await archive.take(town.verdict(first.name), b"")
    suspensions.tick(VERDICT_DUE_S, [town.host, liar])
    is_answerable = second.name in directory.conflicts or suspensions.holds(liar)
    assert is_answerable, "the second liar is neither judged nor suspended"


@pytest.mark.parametrize("is_late", [False, True])
async def test_a_liar_answers_for_a_lie_beside_a_partner_that_is_evicted_for_another(
    tmp_path: Path, is_late: bool
) -> None:
    """No view is opened once a host is evicted, since it would pay nothing more for that."""
    town = Town(tmp_path)
    archive, directory = town.start(Ledger())
    conflict = town.conflict()
    members = [town.roster[key] for key in conflict.manifest.terms.committee.members]
    town.host, liar = members[:2]
    if not is_late:
        await archive.take(conflict, town.host.key)
    await archive.take(town.verdict(), b"")
    await archive.take(conflict, town.host.key)
    assert town.suspensions.tick(VERDICT_DUE_S, members).keys() == {liar.key}
    assert bool(directory.conflicts) != is_late
