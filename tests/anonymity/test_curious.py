"""Curious nodes, with all their credentials and clocks, beside people who use the stock `ask`."""

import asyncio
import time
from pathlib import Path

from blindpair.protocol.dispatch import Run
from blindpair_lab.linking.curious import Call, Write, read_calls, read_writes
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
        began_at_s = time.time()
        for _ in range(ASKS):
            asked = await asyncio.to_thread(
                blindpair, "ask", "--dir", tmp_path, "--max-tokens=8", "?"
            )
            assert asked.returncode == 0, asked.stderr
        # The same prying does work for those whose job it is to know.
        assert seen_by(network, "relay", began_at_s)[0]
        assert len({write.key for write in seen_by(network, "ledger", began_at_s)[1]}) == ASKS
        assert seen_by(network, "issuer", began_at_s) == ([], [])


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
