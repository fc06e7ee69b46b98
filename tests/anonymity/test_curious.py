"""Curious nodes, with all their credentials and clocks, beside people who use the stock `ask`."""

import asyncio
from pathlib import Path
from random import Random

import numpy as np
import pytest

from blindpair.protocol.dispatch import Run
from blindpair_lab import clock
from blindpair_lab.linking.attacker import assess
from blindpair_lab.linking.curious import Call, Write, read_calls, read_writes, rest_of_mark_s
from blindpair_lab.linking.view import Packet, Stint, View, Visit
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.notes import Notes
from blindpair_lab.local.plan import Plan
from tests.support.network import blindpair
from tests.support.rehearsal import STEP_S, Rehearsal

ASKS = 4


def seen_by(network: Network, role: str, since_s: float) -> tuple[list[Call], list[Write]]:
    notes = [Notes(network.layout, node.name) for node in network.of_role(role)]
    calls = [call for each in notes for call in read_calls(each) if call.at_s > since_s]
    return sorted(calls), sorted(write for each in notes for write in read_writes(each))


async def test_an_issuer_hears_nothing_of_a_question_and_can_read_nothing_of_its_token(
    tmp_path: Path,
) -> None:
    async with launch(tmp_path, Plan(volunteers=8, curious=True, signed_in=True)) as network:
        began_at_s = clock.unix_s()
        for _ in range(ASKS):
            asked = await asyncio.to_thread(
                blindpair, "ask", "--dir", tmp_path, "--max-tokens=8", "?"
            )
            assert asked.returncode == 0, asked.stderr
        # The same prying does work for those whose job it is to know.
        assert seen_by(network, "relay", began_at_s)[0]
        assert len({write.key for write in seen_by(network, "ledger", began_at_s)[1]}) == ASKS
        assert seen_by(network, "issuer", began_at_s) == ([], [])


@pytest.mark.parametrize("follows_polls", [False, True])
def test_the_attacker_would_notice_if_what_a_dealer_hears_followed_its_clients_polls(
    follows_polls: bool,
) -> None:
    """Twenty batches of eight askers, whose polls a relay marks."""
    view, random = View([], [], list(range(160))), Random(0)
    for asker in view.truth:
        batch_s = 1.5 * (asker // 8)
        polls_s = batch_s + random.random() / 2 + np.arange(40)
        passed_s = sorted(at_s + rest_of_mark_s(asker, at_s) for at_s in polls_s)
        heard_s = [at_s + 0.01 for at_s in passed_s[2:]]
        if not follows_polls:
            heard_s = sorted(batch_s + random.uniform(2, 40) for _ in heard_s)
        view.visits.append(Visit(b"", [Packet(at_s, 1) for at_s in polls_s], passed_s=passed_s))
        view.stints.append(Stint(b"", b"", Packet(batch_s + 1.5, 1), heard_s=heard_s))
    rate = assess(view).request.rate
    assert rate > 0.9 if follows_polls else rate < 0.25


def test_members_cannot_use_their_nonces_as_a_clock() -> None:
    """They switch between two, both of which stay good, so as to split each batch by its polls."""
    world, nonces = Rehearsal(seats=100), (b"nonce: a", b"nonce: b")
    for step in range(80):
        for volunteer in world.volunteers.values():
            volunteer.nonce = nonces[step % 2]
            world.tell(world.core, volunteer, volunteer.advertise())
        world.ask(16)
        world.run(STEP_S)
    runs = (send.message for _, send in world.sent if isinstance(send.message, Run))
    assert len({nonce for run in runs for nonce in run.part.manifest.terms.nonces}) == 1
