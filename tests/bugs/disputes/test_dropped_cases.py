"""True evidence must be heard, however busy or full the gateway and the judges are."""

import asyncio
import os
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any
from unittest import mock

import pytest

from blindpair.gateway.disputes import Prosecute
from blindpair.gateway.node import Gateway
from blindpair.judge import node as judge
from blindpair.judge.standing import Case
from blindpair.judge.waiting import HEARINGS_AT_ONCE, DisputeQueue
from blindpair.mpc.replay import chunks_needed
from blindpair.protocol.config import Role
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import HostCharge, Witness
from blindpair_lab.cheating.orders import Trick
from tests.judge.test_rulings import play
from tests.support.asking import MODEL
from tests.support.known_bugs import known_bug
from tests.support.paper import on_paper

HEARING_S = 1.0


@pytest.mark.parametrize(
    "false_alarms",
    [
        4,
        pytest.param(5, marks=known_bug("X3", "true canary was dropped after 1 calls")),
        pytest.param(8, marks=known_bug("X3", "true canary was dropped after 0 calls")),
    ],
)
def test_false_alarms_crowd_out_no_canary(false_alarms: int) -> None:
    """Any client may expose its own answer. Five fill a judge's queue, and eight the gateway's."""
    *false, true = canaries = [mock.Mock() for _ in range(false_alarms + 1)]
    queue, called, heard = DisputeQueue(), list[object](), list[object]()

    async def call(canary: object, *_: object) -> None:
        called.append(canary)
        async with queue.take_turn("the gateway's group"):
            await asyncio.sleep(HEARING_S)
            heard.append(canary)

    member, link = mock.MagicMock(), mock.MagicMock()
    link.__enter__.return_value = mock.AsyncMock(call=call)
    member.links.dial = mock.AsyncMock(return_value=link)
    member.follower.identify = mock.AsyncMock()

    async def prosecute() -> None:
        async with asyncio.TaskGroup() as tasks:
            gateway = Gateway(member, mock.Mock(), tasks)
            for canary in canaries:
                tasks.create_task(gateway._prosecute(Prosecute({b"judge": canary}, ((), ()))))

    with (
        mock.patch("blindpair.gateway.node.Core"),
        mock.patch("blindpair.gateway.node.meter"),
        mock.patch("blindpair.gateway.node.decode_findings", return_value=()),
    ):
        on_paper(prosecute())
    assert heard[:4] == false[:4]
    assert true in heard, f"the true canary was dropped after {called.count(true)} calls"


class Court:
    """A judge without sockets, and the evidence of real volunteers against a host that lied."""

    def __init__(self, folder: Path) -> None:
        self.rig, _ = play(Seat.HOST_A, Trick.OPENING)
        self.rig.pass_on()
        [self.accusation] = self.rig.member(Seat.HOST_B).submissions
        [self.testimony] = (
            each
            for each in self.rig.member(Seat.DEALER_B).submissions
            if isinstance(each.opening, Witness)
        )
        assert isinstance(self.accusation.opening, HostCharge)
        self.charge = self.accusation.opening
        self.case = Case(self.charge, self.rig.roster, self.rig.member(Seat.HOST_B).key, False)
        member = mock.Mock()
        member.folder.path, member.follower.directory = folder, self.rig.directory
        member.files.model = mock.AsyncMock(return_value=MODEL)
        with mock.patch.object(judge, "make_member", return_value=member):
            self.node = judge.Node(mock.Mock())


def link_that_gives(frames: Iterator[bytes]) -> Any:
    return mock.AsyncMock(receive=mock.AsyncMock(side_effect=frames))


@pytest.mark.parametrize(
    "is_full",
    [False, pytest.param(True, marks=known_bug("X3", r"OSError: \[Errno 28\] No space left"))],
)
def test_a_judge_with_no_room_for_a_spool_still_convicts(tmp_path: Path, is_full: bool) -> None:
    court = Court(tmp_path)
    count = chunks_needed(MODEL, court.charge.manifest.terms.job, court.charge.signed)
    accuser = link_that_gives(court.accusation.exhibits(count))
    witness = link_that_gives(court.testimony.exhibits(count))

    def spool(**_: object) -> IO[bytes]:
        return Path("/dev/full" if is_full else tmp_path / "spool").open("w+b")

    async def hear() -> None:
        await court.node._take_turn(court.case, accuser, witness)

    with (
        mock.patch("tempfile.TemporaryFile", spool),
        mock.patch.object(court.node, "_conclude") as conclude,
    ):
        on_paper(hear())
    assert conclude.call_args.args[1].key == court.rig.member(Seat.HOST_A).key


@pytest.mark.parametrize(
    "names", [1, pytest.param(20, marks=known_bug("X3", "waited behind 20 cases of one group"))]
)
def test_made_up_operators_take_no_further_places_at_a_judge(tmp_path: Path, names: int) -> None:
    """One group's 20 machines bring false charges. Under one name, they have one hearing."""
    court = Court(tmp_path)
    federation, entry = court.rig.federation, {"address": "x:1", "sealing_key": os.urandom(32)}
    liars = [
        federation.add(Role.VOLUNTEER, f"gate/made-up-{at % names}", None, **entry).key
        for at in range(20)
    ]
    roster, honest, heard = federation.roster(), court.case.bringer, list[bytes]()

    async def hear(case: Case, *_: object) -> None:
        heard.append(case.bringer)
        await asyncio.sleep(HEARING_S)

    async def bring() -> None:
        cases = [Case(court.charge, roster, key, False) for key in (*liars, honest)]
        turns = (court.node._take_turn(case, mock.Mock(), mock.Mock()) for case in cases)
        await asyncio.gather(*turns, return_exceptions=True)

    with mock.patch.object(court.node, "_hear", hear):
        on_paper(bring())
    ahead = heard.index(honest)
    assert ahead <= HEARINGS_AT_ONCE, f"the honest host waited behind {ahead} cases of one group"
