"""Judges and volunteers on real sockets. Verdicts stay with the judge, since no registry runs."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.gateway.node import Gateway
from blindpair.judge import node as judge_node
from blindpair.judge.standing import Case
from blindpair.judge.waiting import MEETING_S
from blindpair.model import catalogue
from blindpair.mpc.job import Side
from blindpair.net.judges import keeping_alive
from blindpair.net.links import Handler, Link, Links
from blindpair.protocol.assignment import AMPLE_JUDGES, HEARERS, View, panel
from blindpair.protocol.config import with_model
from blindpair.protocol.dispatch import Dispute, Tokens
from blindpair.protocol.envelopes import SEALED_TOKEN_BYTES, Seat
from blindpair.protocol.evidence import (
    CLOSED,
    KEEPALIVE,
    Proceed,
    ShowTo,
    Witness,
)
from blindpair.protocol.notices import Verdict, convict
from blindpair.protocol.roster import Roster
from blindpair.volunteer import node as volunteer
from blindpair_lab.cheating.orders import Orders, Trick
from tests.judge.test_rulings import bad_tag
from tests.support.amending import amended, roster_under
from tests.support.asking import Asking
from tests.support.committee import LiveCommittee
from tests.support.disks import full_disk
from tests.support.waiting import eventually


@pytest.fixture
async def live(tmp_path: Path) -> AsyncIterator[LiveCommittee]:
    async with LiveCommittee(tmp_path).running() as committee:
        yield committee


@pytest.mark.parametrize(
    ("seat", "trick", "view"),
    [
        (Seat.HOST_A, Trick.OPENING, View.HOST_A),
        (Seat.HOST_B, Trick.CHECK, View.HOST_B),
        (Seat.DEALER_B, Trick.PREPROCESSING, View.DEALERS),
    ],
)
async def test_two_judges_convict_the_cheater_alone(
    live: LiveCommittee, seat: Seat, trick: Trick, view: View
) -> None:
    committee = live.committee()
    live.orders[committee.members[seat]] = Orders(1, (trick,))
    live.ask(length=20)
    verdicts = [live.judges[key].member.follower.directory.verdicts for key in committee.judges]
    await eventually(lambda: verdicts[view])
    assert {key for each in verdicts for key in each} == {committee.members[seat]}
    signers = [
        judge.enrolment.machine.key for judge in verdicts[view][committee.members[seat]].judges
    ]
    assert signers == sorted(panel(live.roster, committee, view))


async def test_judges_convict_a_cheater_on_the_model_before_its_epochs(live: LiveCommittee) -> None:
    federation = live.federation
    rules = with_model(federation.config.rules, catalogue.load("small"))
    later, chain = amended(federation.config, federation.groups.values(), rules=rules)
    signed = roster_under(later, chain, live.roster.listing, federation.registries)
    for node in (live.nodes | live.judges).values():
        node.member.follower.directory.add_roster(signed)
    live.roster = Roster(federation.config, signed)
    committee = live.committee()
    live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
    verdicts = live.judges[committee.judges[View.HOST_A]].member.follower.directory.verdicts
    with mock.patch.object(volunteer.Node, "_prepare"):  # for `small`, which nobody asks
        live.ask(length=20)
        await eventually(lambda: verdicts)
    assert set(verdicts) == {committee.hosts[0]}


@pytest.mark.parametrize("is_convicted", [True, False])
async def test_a_convict_is_not_tried_again(live: LiveCommittee, is_convicted: bool) -> None:
    committee = live.committee()
    liar, judge = committee.hosts[0], live.judges[committee.judges[View.HOST_A]]
    if is_convicted:
        conviction = convict(live.roster, liar, bytes(32))
        word = judge.member.attest(conviction)
        judge.member.follower.directory.uphold(Verdict(conviction, (word, word)))
    take_turn, rulings = judge._take_turn, list[object]()

    async def note(*arguments: Any) -> Any:
        rulings.append(conviction := await take_turn(*arguments))
        return conviction

    live.orders[liar] = Orders(1, (Trick.OPENING,))
    with mock.patch.object(judge, "_take_turn", note):
        live.ask(length=20)
        await eventually(lambda: rulings)
    assert bool(rulings[0]) != is_convicted


async def test_judges_whose_disks_are_full_still_convict(live: LiveCommittee) -> None:
    committee = live.committee()
    live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
    verdicts = live.judges[committee.judges[View.HOST_A]].member.follower.directory.verdicts
    with full_disk():
        live.ask(length=20)
        await eventually(lambda: committee.hosts[0] in verdicts)


@pytest.mark.parametrize("absent", ["judge", "seconder", "witness"])
async def test_a_conviction_waits_for_whoever_is_away(live: LiveCommittee, absent: str) -> None:
    committee, view = live.committee(), View.HOST_A
    away = dict(zip(("judge", "seconder"), panel(live.roster, committee, view), strict=True)).get(
        absent
    )
    live.late = set() if away else set(committee.dealers)
    if away:
        await live.kill(away)
    live.orders[committee.hosts[view]] = Orders(1, (Trick.OPENING,))
    asking = live.ask(length=20)
    await eventually(lambda: len(asking.ended) >= 3)
    await asyncio.sleep(0 if away else MEETING_S + 1)
    live.catch_up()
    if away:
        await asyncio.sleep(2)
        verdicts = [judge.member.follower.directory.verdicts for judge in live.judges.values()]
        assert not any(verdicts)
        live.restart_judge(away)
    directory = live.judges[committee.judges[view]].member.follower.directory
    await eventually(lambda: committee.hosts[view] in directory.verdicts)


@pytest.mark.parametrize("dead", [0, 1])
async def test_the_rest_of_the_panel_convict_if_one_judge_is_dead(
    tmp_path: Path, dead: int
) -> None:
    async with LiveCommittee(tmp_path, AMPLE_JUDGES).running() as live:
        committee = live.committee()
        judges = panel(live.roster, committee, View.HOST_A)
        await live.kill(judges.pop(dead))
        live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
        live.ask(length=20)
        verdicts = live.judges[judges[0]].member.follower.directory.verdicts
        await eventually(lambda: verdicts)
        signers = [judge.enrolment.machine.key for judge in verdicts[committee.hosts[0]].judges]
        assert signers == sorted(judges)


async def _close_the_case(link: Link) -> None:
    link.post(CLOSED)


async def _sit_for_ever(link: Link) -> None:
    async with keeping_alive(link):
        await asyncio.Event().wait()


async def _talk_nonsense(link: Link) -> None:
    link.post(b"nonsense")


async def test_one_lying_judge_shields_no_cheater(tmp_path: Path) -> None:
    """Each lie, from the first hearer and from its seconder. They mostly wait, so run together."""

    async def convict_despite(lie: Handler, place: int) -> None:
        (folder := tmp_path / f"{lie.__name__}{place}").mkdir()
        async with LiveCommittee(folder, AMPLE_JUDGES).running() as live:
            committee = live.committee()
            judges = panel(live.roster, committee, View.HOST_A)
            liar = live.judges[judges.pop(place)].member
            await live.kill(liar.signer.public)

            async def attend(link: Link) -> None:
                await link.receive()
                link.post(KEEPALIVE)
                await lie(link)

            async with liar.links.serve(liar.enrolment.machine.address, attend):
                live.orders[committee.hosts[0]] = Orders(1, (Trick.OPENING,))
                live.ask(length=2)
                verdicts = live.judges[judges[0]].member.follower.directory.verdicts
                async with asyncio.timeout(30):  # the promise
                    await eventually(lambda: verdicts)
            signers = [judge.enrolment.machine.key for judge in verdicts[committee.hosts[0]].judges]
            assert signers == sorted(judges)

    lies = (_close_the_case, _sit_for_ever, _talk_nonsense)
    trials = (convict_despite(lie, place) for lie in lies for place in range(HEARERS))
    assert await asyncio.gather(*trials, return_exceptions=True) == [None] * 6


async def test_a_preprocessing_goes_to_one_seconder_though_both_dealers_bring_it(
    tmp_path: Path,
) -> None:
    async with LiveCommittee(tmp_path, AMPLE_JUDGES).running() as live:
        committee = live.committee()
        first, second, _ = panel(live.roster, committee, View.DEALERS)
        live.orders[committee.dealers[0]] = Orders(1, (Trick.PREPROCESSING,))
        live.ask(length=20)
        await eventually(lambda: live.judges[first].member.follower.directory.verdicts)
        await asyncio.sleep(2)
        assert {key for key, node in live.judges.items() if node._heard._epochs} == {
            first,
            second,
        }


async def test_a_true_objection_is_heard_behind_any_number_of_false_ones(
    live: LiveCommittee,
) -> None:
    """The client calls a right tag wrong in 80 attempts, and then host B signs a wrong one."""
    committee, askings = live.committee(), list[Asking]()
    while len(askings) < 80:
        askings.extend(live.ask(length=1) for _ in range(10))
        await eventually(lambda: all(asking.is_answered() for asking in askings))
    liar, last = committee.hosts[Side.B], askings[-1]
    lie = Tokens.signed(live.nodes[liar].member.signer, last.id, 0, bytes(SEALED_TOKEN_BYTES))
    for asking in askings:
        tokens = lie if asking is last else asking.tokens[Side.B][0]
        for member in committee.members:
            live.tell(member, Dispute(asking.id, bad_tag(asking, Side.B, tokens)))
    verdicts = live.judges[committee.judges[View.HOST_B]].member.follower.directory.verdicts
    await eventually(lambda: verdicts, 30)  # the promise
    assert list(verdicts) == [liar]


async def test_a_lying_judge_can_send_a_view_to_two_of_its_panel_and_no_further(
    live: LiveCommittee, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every judge names all the others. The rig has too few judges, so the panel is made up."""
    outsider, *judges = live.judges
    called: set[bytes] = set()
    monkeypatch.setattr("blindpair.volunteer.evidence.panel", lambda *_: judges)

    async def attend(key: bytes, link: Link) -> None:
        called.add(key)
        link.post(encode(Proceed(0)))
        for other in (outsider, *judges[2:]):
            link.post(encode(ShowTo(other)))
        await _sit_for_ever(link)

    async with contextlib.AsyncExitStack() as stack:
        for key, node in live.judges.items():
            await live.kill(key)
            address = node.member.enrolment.machine.address
            await stack.enter_async_context(node.member.links.serve(address, partial(attend, key)))
        live.orders[live.committee().hosts[0]] = Orders(1, (Trick.OPENING,))
        live.ask(length=2)
        await eventually(lambda: judges[1] in called)  # the second hearer is called last
    assert called == set(judges[:4])


async def test_a_canarys_verdict_outlasts_its_gateway_and_that_gateways_disk(
    live: LiveCommittee,
) -> None:
    """No registry has answered, and the judges have restarted too."""
    judges = [live.judges[key].member for key in live.committee().judges[:2]]
    conviction = convict(live.roster, live.committee().hosts[0], bytes(32))
    verdict = Verdict(conviction, (judges[0].attest(conviction), judges[1].attest(conviction)))
    member = mock.Mock(config=live.federation.config, publish=mock.AsyncMock())
    member.links = Links(live.federation.signers[live.gateway.key])
    member.follower = live.nodes[live.committee().dealers[0]].member.follower
    with mock.patch("blindpair.gateway.node.Core"), mock.patch("blindpair.gateway.node.Copybook"):
        await Gateway(member, mock.Mock(), mock.Mock())._report(verdict)
    for judge in judges:
        await eventually(partial(len, judge.follower.directory.verdicts), 10)
        await live.kill(key := judge.signer.public)
        live.restart_judge(key)
        await eventually(partial(len, live.judges[key].member.follower.directory.verdicts), 10)


async def test_a_caller_without_a_case_gets_nothing(live: LiveCommittee) -> None:
    judge, links = (
        live.roster[live.committee().judges[0]],
        live.nodes[live.committee().hosts[0]].member.links,
    )

    async def call(opening: bytes) -> None:
        with await links.dial(judge.address, judge.key) as link:
            link.post(opening)
            with pytest.raises(Unavailable):
                await hear_out(link)

    async def hear_out(link: Link) -> None:
        while await link.receive(timeout_s=600) == KEEPALIVE:
            pass

    async with asyncio.timeout(60):
        await asyncio.gather(
            *map(call, [b"nonsense", bytes(2**20), encode(Witness(bytes(32), Side.A))])
        )


async def test_a_liar_gains_nothing_if_two_judges_each_hold_other_lies_of_its(
    live: LiveCommittee, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each has as many cases open as it keeps, as when the seconder has been away for a while."""
    monkeypatch.setattr("blindpair.volunteer.evidence.PATIENCE_S", 0.5)
    committee, most = live.committee(), judge_node._MOST_UNSECONDED
    liar = live.nodes[committee.hosts[Side.B]].member.signer
    first, second = (live.judges[key] for key in panel(live.roster, committee, View.HOST_B))
    askings = [live.ask(length=1) for _ in range(2 * most)]
    await eventually(lambda: all(asking.is_answered() for asking in askings))
    shares = {first: askings[:most], second: askings[most:]}
    are_full, honest = asyncio.Event(), judge_node.Node._try

    async def try_own_first(node: judge_node.Node, case: Case, accuser: Link) -> None:
        if not are_full.is_set() and case.charge.manifest.id() not in (a.id for a in shares[node]):
            raise Unavailable("the link broke")
        await honest(node, case, accuser)

    monkeypatch.setattr(judge_node.Node, "_try", try_own_first)
    for asking in askings:
        lie = Tokens.signed(liar, asking.id, 0, bytes(SEALED_TOKEN_BYTES))
        for member in committee.members:
            live.tell(member, Dispute(asking.id, bad_tag(asking, Side.B, lie)))
    await eventually(lambda: len(first._findings) == len(second._findings) == most)
    are_full.set()
    # One is enough, since it tells the registries.
    held = [node.member.follower.directory.verdicts for node in (first, second)]
    await eventually(lambda: any(liar.public in each for each in held), 30)


@pytest.mark.parametrize("party", [0, 1], ids=["accuser", "witness"])
async def test_a_link_that_breaks_after_a_conviction_frees_nobody(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, party: int
) -> None:
    """The second judge is dead, so only the first can send the parties to the third."""
    honest, broken = judge_node.Node._conclude, list[Link]()

    async def conclude(node: judge_node.Node, case: Case, conviction: Any, *parties: Link) -> Any:
        if not broken:
            broken.append(parties[party])
            parties[party].close()
        return await honest(node, case, conviction, *parties)

    monkeypatch.setattr(judge_node.Node, "_conclude", conclude)
    async with LiveCommittee(tmp_path, AMPLE_JUDGES).running() as live:
        committee = live.committee()
        first, second, _ = panel(live.roster, committee, View.HOST_A)
        await live.kill(second)
        liar = committee.hosts[0]
        live.orders[liar] = Orders(1, (Trick.OPENING,))
        live.ask(length=2)
        await eventually(lambda: liar in live.judges[first].member.follower.directory.verdicts, 30)
