import contextlib
import socket

from blindpair.ledger.seat.node import Settings
from blindpair.net.links import split_address
from blindpair.ops.sites import read_settings
from tests.support.apart import GROUPS, Apart
from tests.support.waiting import PATIENCE_S


def test_a_replica_whose_port_is_taken_says_so(tmp_path):
    with contextlib.closing(Apart(tmp_path)) as apart:
        for group, roles in GROUPS.items():
            apart.apply(group, roles)
        apart.found()
        apart.accept("alder")
        address = read_settings(tmp_path / "alder/ledger/settings.toml", Settings).listen
        with socket.create_server(split_address(address)):
            apart.start("alder/ledger")
            assert apart.running["alder/ledger"].wait(PATIENCE_S)
        assert f"cannot listen on {address}" in apart.said("alder/ledger")
        assert "stopped on a bug" not in apart.said("alder/ledger")
