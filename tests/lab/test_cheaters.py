"""Cheaters among real processes: no wrong answer, the guilty evicted, and nobody else."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from blindpair.client.events import Attempting, Event, Stopped
from blindpair.model import catalogue, reference
from blindpair.net.member import State, read_status
from blindpair.ops.evidence import describe_evidence
from blindpair.ops.office import Office
from blindpair.protocol.assignment import HEARERS, Committee
from blindpair.protocol.envelopes import Seat
from blindpair_lab import clock
from blindpair_lab.cheating.cheaters import framing_client
from blindpair_lab.cheating.orders import Orders, Trick
from blindpair_lab.local.notes import Notes
from tests.support.network import LocalNetwork, blindpair
from tests.support.waiting import wait_until

EXCLUSION_S = 30
PROMPT, SEED, LENGTH = "My landlord changed the locks.", 5, 30


class Trial:
    """Each test costs the network a pair, so it has more than the usual."""

    def __init__(self, root: Path) -> None:
        self.network = LocalNetwork(root, "--volunteers=20")
        self._folders = {node.name: Path(node.dir) for node in self.network.nodes("volunteer")}
        self.guilty: set[str] = set()

    def name_of(self, key: bytes) -> str:
        statuses = {name: read_status(folder) for name, folder in self._folders.items()}
        return next(name for name, status in statuses.items() if status and status.key == key.hex())

    def evicted(self) -> set[str]:
        statuses = {name: read_status(folder) for name, folder in self._folders.items()}
        return {name for name, s in statuses.items() if s and s.state is State.EVICTED}

    def serving(self) -> set[str]:
        statuses = {name: read_status(folder) for name, folder in self._folders.items()}
        return {name for name, s in statuses.items() if s and s.state is State.SERVING}

    def suspended(self) -> set[str]:
        """The starts of their keys, as any registry has logged them, less those it has freed."""
        logs = (self.network.layout.log(each.name) for each in self.network.nodes("registry"))
        lines = (
            re.findall(r'"(Rested|Freed|Evicted)", "machine": "(\w{8})"', log.read_text())
            for log in logs
        )
        latest = ({machine: event for event, machine in its} for its in lines)
        return {machine for its in latest for machine, event in its.items() if event == "Rested"}

    def cleared_count(self) -> int:
        logs = (self.network.layout.log(judge.name) for judge in self.network.nodes("judge"))
        return sum(log.read_text().count('"Cleared"') for log in logs)

    def notes(self, key: bytes) -> Notes:
        return Notes(self.network.layout, self.name_of(key))

    async def ask(self, seat: Seat | None = None, *tricks: Trick) -> list[Committee]:
        """The committees that it took. The member in that seat of the first one cheats."""
        committees: list[Committee] = []
        stops: list[Stopped] = []

        def follow(event: Event) -> None:
            if isinstance(event, Stopped):
                stops.append(event)
            if isinstance(event, Attempting):
                committees.append(event.committee)
                if seat is not None:
                    orders = Orders(1, tricks) if len(committees) == 1 else Orders()
                    self.notes(committees[0].members[seat]).orders = orders

        async with self.network.client() as client:
            pieces = client.ask(PROMPT, seed=SEED, max_tokens=LENGTH, on_progress=follow)
            answer = "".join([piece.text async for piece in pieces])
        assert answer == reference.answer(catalogue.load("tiny"), PROMPT, SEED, LENGTH)
        assert stops == []  # The MACs must have stopped it first.
        return committees


@pytest.fixture(scope="module")
def trial(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trial]:
    running = Trial(tmp_path_factory.mktemp("cheaters"))
    with contextlib.closing(running.network):
        yield running


async def test_a_client_cannot_frame_its_hosts(trial: Trial) -> None:
    cleared = trial.cleared_count()
    with framing_client():
        assert len(await trial.ask()) > 1
    wait_until(lambda: trial.cleared_count() == cleared + HEARERS)  # one acquittal is not final
    assert trial.evicted() == trial.guilty


async def test_a_false_accuser_evicts_nobody_and_opens_no_view(trial: Trial) -> None:
    cleared, suspended = trial.cleared_count(), trial.suspended()
    first, *retries = await trial.ask(Seat.HOST_A, Trick.ACCUSATION)
    assert retries[-1].hosts != first.hosts
    # The accused's denial frees the dealers.
    wait_until(lambda: trial.suspended() == suspended | {key.hex()[:8] for key in first.hosts})
    assert trial.cleared_count() == cleared
    assert trial.evicted() == trial.guilty


@pytest.mark.parametrize(
    ("seat", "trick", "victim"),
    [
        (Seat.HOST_B, Trick.UNSIGNED, Seat.HOST_A),
        (Seat.HOST_A, Trick.UNOPENED, Seat.HOST_B),
        (Seat.DEALER_A, Trick.UNSIGNED_PREPROCESSING, Seat.HOST_A),
    ],
)
async def test_a_member_that_never_signs_its_lie_is_suspended_with_its_victim(
    trial: Trial, seat: Seat, trick: Trick, victim: Seat
) -> None:
    suspended = trial.suspended()
    first, *retries = await trial.ask(seat, trick)
    # A lying dealer's pair stays on the roster, and may be drawn again, but not with that dealer.
    assert retries[-1].hosts != first.hosts or first.members[seat] not in retries[-1].members
    couple = {first.members[each] for each in (seat, victim)}
    names = set(map(trial.name_of, couple))
    wait_until(lambda: names.isdisjoint(trial.serving()))
    assert trial.suspended() == suspended | {key.hex()[:8] for key in couple}
    assert clock.unix_s() - trial.notes(first.members[seat]).corruptions()[-1][0] < EXCLUSION_S
    assert trial.evicted() == trial.guilty


@pytest.mark.parametrize(
    ("seat", "trick"),
    [
        (Seat.HOST_A, Trick.OPENING),
        (Seat.HOST_B, Trick.CHECK),
        (Seat.HOST_A, Trick.OUTPUT),
        (Seat.DEALER_B, Trick.PREPROCESSING),
    ],
)
async def test_a_signed_lie_evicts_the_liar(trial: Trial, seat: Seat, trick: Trick) -> None:
    first, *_ = await trial.ask(seat, trick)
    cheater = first.members[seat]
    trial.guilty.add(trial.name_of(cheater))
    wait_until(lambda: trial.name_of(cheater) in trial.evicted())
    assert clock.unix_s() - trial.notes(cheater).corruptions()[-1][0] < EXCLUSION_S
    assert trial.evicted() == trial.guilty


async def test_the_office_lists_an_eviction_and_its_judge_has_the_evidence(trial: Trial) -> None:
    first, *_ = await trial.ask(Seat.HOST_A, Trick.OPENING)
    trial.guilty.add(trial.name_of(first.hosts[0]))
    machine, office = first.hosts[0].hex()[:8], trial.network.layout.office
    wait_until(lambda: machine in blindpair("office", "evictions", "--dir", office).stdout)
    judges = [Path(judge.dir) for judge in trial.network.nodes("judge")]
    cases = [case for judge in judges for case in describe_evidence(Office(office).config, judge)]
    assert any(machine in case and "As a host" in case for case in cases)
