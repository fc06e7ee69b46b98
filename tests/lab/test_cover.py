"""Cover on real processes: it is paid for, makes a crowd, and is kept out of the lab's counts."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.ledger.accounts import COVER_ACCOUNT
from blindpair_lab.local.network import OPENING_CREDIT, OPENING_TOKENS
from blindpair_lab.local.notes import Notes
from tests.support import trials
from tests.support.network import LocalNetwork, blindpair
from tests.support.waiting import wait_until


@pytest.fixture
def covered(tmp_path: Path) -> Iterator[LocalNetwork]:
    with contextlib.closing(LocalNetwork(tmp_path, "--volunteers=8", "--cover-floor=0.3")) as up:
        yield up


async def test_the_federation_pays_for_cover_and_status_does_not_count_it(
    covered: LocalNetwork,
) -> None:
    def has_asked_thrice() -> bool:
        assert not any(node.hosting for node in covered.nodes("volunteer"))
        return len(Notes(covered.layout, "cover-0").cover_attempts()) >= 3

    wait_until(has_asked_thrice)
    audit = await covered.audit(until=lambda audit: audit.paid > 0)
    assert audit.groups[COVER_ACCOUNT].balance == OPENING_CREDIT - (audit.drawn - OPENING_TOKENS)
    assert audit.payouts.total() == 4 * audit.paid > 0
    refused = blindpair("ask", "--dir", covered.root, "--min-crowd=8", "--patience-s=3", "Hello?")
    assert (refused.returncode, refused.stdout) == (75, "")


def test_a_trial_keeps_its_books_with_cover(tmp_path: Path) -> None:
    asks = trials.asks(4, 3.0, max_tokens=8)
    trial = trials.play(tmp_path, asks, "--volunteers=8", "--cover-floor=1")
    trials.assert_promises_held(trial)
    assert trial.report["finished"] == len(asks)
    assert trial.report["cover_charged"] > 0
