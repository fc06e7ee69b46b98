"""Open bugs that operators and lenders meet. docs/KNOWN-ISSUES.md has each."""

import asyncio
import contextlib
import shutil
import socket
from unittest import mock

from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.ops.group import GroupFolder
from blindpair.volunteer.channels import Channel, Peer
from blindpair_lab.local.plan import Plan
from blindpair_lab.local.ports import LOOPBACK, Ports
from blindpair_lab.local.wiring import Wiring
from tests.ops import test_old_files
from tests.support.committee import LiveCommittee
from tests.support.known_bugs import known_bug

apart = test_old_files.apart


@known_bug("T-operators-13", "BadInput: .*old copy")
def test_a_copy_from_before_a_new_role_takes_that_role_back_without_new_keys(apart):
    larch = apart.root / "larch"
    apart.accept("larch")
    shutil.copytree(larch, apart.root / "copy")
    apart.apply("larch", "ledger,judge", GroupFolder(larch).application.host)
    apart.office("admit", larch / "larch.application")
    apart.accept("larch")
    shutil.rmtree(larch)
    (apart.root / "copy").rename(larch)
    apart.accept("larch")
    assert (larch / "ledger/ledger-certificate.pem").exists()


@known_bug("K-29", "Unavailable: the network needs .*, which is in use")
async def test_a_stopped_network_starts_though_a_registrys_port_was_taken(monkeypatch):
    monkeypatch.setattr("blindpair_lab.local.wiring._LINGER_S", 0)
    with socket.create_server((LOOPBACK, 0)) as other, contextlib.closing(Ports()) as ports:
        taken = {f"{LOOPBACK}:{other.getsockname()[1]}"}
        assert not await Wiring([], ports, Plan(4)).keep(taken, needed=taken)


class _Lending(LiveCommittee):
    def _fields(self, operator):
        return super()._fields(operator) | ({"memory_mb": 190} if "/" in operator else {})


@known_bug("K-37", "its partner has made it hold")
async def test_a_partner_cannot_fill_more_memory_than_is_lent(tmp_path):
    """By the guide, the program takes 135 of these 190 MB."""
    committee, is_over = _Lending(tmp_path), asyncio.Event()
    node, partner = next(iter(committee.nodes.values())), Links(Signer.generate())
    board, held_mb = node._switchboard, [0]

    def note(channel, frame):
        held_mb.append(len(frame) // 10**6)
        board.close(channel)

    async def converse(link):
        try:
            await board._converse(Channel(Peer.HOST_A, link.peer), link)
        finally:
            is_over.set()

    board.core = mock.Mock(receive=note, answer=lambda *_: None)
    with contextlib.closing(committee._ports):
        async with node.member.links.serve(f"{LOOPBACK}:0", converse) as port:
            with await partner.dial(f"{LOOPBACK}:{port}", node.member.signer.public) as link:
                link.post(bytes(66 * 10**6))
                await is_over.wait()
    assert max(held_mb) <= 190 - 135, f"its partner has made it hold {max(held_mb)} MB more"
