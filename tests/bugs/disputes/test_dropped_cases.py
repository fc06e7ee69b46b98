"""True evidence must be heard, however busy or full the gateway and the judges are."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from blindpair.gateway.disputes import Prosecute
from blindpair.gateway.node import Gateway
from blindpair.judge import node as judge
from blindpair.judge.standing import Case
from blindpair.judge.waiting import DisputeQueue
from blindpair.protocol.assignment import View, panel
from blindpair.protocol.config import Role
from blindpair.protocol.envelopes import Seat
from blindpair.protocol.evidence import HostCharge
from blindpair_lab.cheating.orders import Orders, Trick
from tests.judge.test_rulings import play
from tests.support.asking import MODEL
from tests.support.committee import LiveCommittee
from tests.support.federation import LENDERS
from tests.support.paper import on_paper
from tests.support.waiting import eventually

HEARING_S = 1.0


@pytest.mark.parametrize("false_alarms", [4, 5, 8, 100])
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
        [accusation] = self.rig.member(Seat.HOST_B).submissions
        assert isinstance(accusation.opening, HostCharge)
        self.charge = accusation.opening
        self.case = Case(self.charge, self.rig.roster, self.rig.member(Seat.HOST_B).key)
        member = mock.Mock()
        member.folder.path, member.follower.directory = folder, self.rig.directory
        member.files.model = mock.AsyncMock(return_value=MODEL)
        with mock.patch.object(judge, "make_member", return_value=member):
            self.node = judge.Node(mock.Mock())


@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EIO])
async def test_a_judge_with_no_room_for_a_spool_still_convicts(tmp_path: Path, error: int) -> None:
    """Real judges, in a process that can no longer open, make or list any file."""
    broken = mock.Mock(side_effect=OSError(error, os.strerror(error)))
    async with LiveCommittee(tmp_path).running() as live:
        committee = live.committee()
        judges = [live.judges[key] for key in panel(live.roster, committee, View.HOST_A)]
        await eventually(lambda: all(node.member.follower.ready_version for node in judges))
        live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
        with contextlib.ExitStack() as stack:
            for name in ("os.open", "io.open", "os.mkdir", "os.scandir"):
                stack.enter_context(mock.patch(name, broken))
            bug = stack.enter_context(mock.patch("blindpair.net.logs.log_bug"))
            live.ask(length=20)
            held = [node.member.follower.directory.verdicts for node in judges]
            await eventually(lambda: bug.called or all(committee.hosts[0] in each for each in held))
        bug.assert_not_called()


@pytest.mark.parametrize("names", [1, 20])
def test_made_up_operators_take_no_further_places_at_a_judge(tmp_path: Path, names: int) -> None:
    """One group's 20 machines bring false charges. Under one name, they have one hearing."""
    court = Court(tmp_path)
    federation, entry = court.rig.federation, {"address": "x:1", "sealing_key": os.urandom(32)}
    liars = [
        federation.add(Role.VOLUNTEER, f"{LENDERS[-1]}/made-up-{at % names}", None, **entry).key
        for at in range(20)
    ]
    roster, honest, heard = federation.roster(), court.case.bringer, list[bytes]()

    async def hear(case: Case, *_: object) -> None:
        heard.append(case.bringer)
        await asyncio.sleep(HEARING_S)

    async def bring() -> None:
        cases = [Case(court.charge, roster, key) for key in (*liars, honest)]
        turns = (court.node._take_turn(case, mock.Mock(), mock.Mock()) for case in cases)
        await asyncio.gather(*turns, return_exceptions=True)

    with mock.patch.object(court.node, "_hear", hear):
        on_paper(bring())
    ahead = heard.index(honest)
    assert ahead <= 3, f"the honest host waited behind {ahead} cases of one group"
