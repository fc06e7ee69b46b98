"""`status` goes by whether a service does its work."""

import contextlib
import errno
import os
import socket

from msgspec.structs import replace

from blindpair.ledger.succession import Succession
from blindpair.net.links import split_address
from blindpair.ops import roles
from blindpair.ops.office import Office
from blindpair.ops.volunteering import QUOTA_FILE
from tests.support.apart import GROUPS, Apart
from tests.support.waiting import PATIENCE_S, eventually, wait_until


def test_a_gateway_and_an_issuer_that_run_without_the_ledger_are_named(tmp_path):
    with contextlib.closing(Apart(tmp_path)) as apart:
        for group, runs in GROUPS.items():
            apart.apply(group, runs)
        apart.found("--rule=min_operators=4", "--rule=cover_floor=0")
        for group in GROUPS:
            apart.accept(group)
        apart.start(*apart.nodes("ledger", "registry", "gateway", "issuer", "relay"))

        def named():
            problems = apart.status().problems
            return {role: problems.get(role) for role in ("roster", "relay", "gateway", "issuer")}

        def cut_off(*nodes):
            for node in nodes:
                apart.running[node].kill()
                apart.running[node].wait()
                first = Succession.read(tmp_path / node).first
                seats = first.head.seats.members
                wrong = tuple((at.replace(":7400", ":7398"), key) for at, key in seats)
                head = replace(first.head, seats=replace(first.head.seats, members=wrong))
                Succession(replace(first, head=head)).save(tmp_path / node)
                (tmp_path / node / "status.json").unlink()
            apart.start(*nodes)

        wait_until(lambda: not any(named().values()))
        cut_off(*(cut := ("alder/gateway", "dunes/issuer")))
        for status in (tmp_path / node / "status.json" for node in cut):
            wait_until(lambda it=status: it.exists() and '"state":"serving"' in it.read_text())
        lacks = {
            "gateway": "No gateway answers at: alder.",
            "issuer": "No issuer answers at: dunes.",
        }
        wait_until(lambda: named() == {"roster": None, "relay": None, **lacks})

        wait_until(lambda: "registry" not in apart.status().problems)
        cut_off("cedar/registry")
        registry = next(
            it for it in Office(tmp_path / "office").config.registries if it.operator == "cedar"
        )
        wait_until(lambda: is_open(registry.address))
        assert "cedar" in apart.status().problems["registry"]


def is_open(address):
    with contextlib.suppress(OSError), socket.create_connection(split_address(address)):
        return True
    return False


def test_a_read_only_disk_is_named_in_the_log_and_the_status(tmp_path, monkeypatch, capsys):
    def refuse(**_):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    monkeypatch.setattr(roles, "tempfile", type("_", (), {"TemporaryFile": refuse}))
    logged = eventually(lambda: "Read-only file system" in capsys.readouterr().err, PATIENCE_S)
    roles.run_until_signalled("relay", logged, tmp_path)
    (tmp_path / QUOTA_FILE).touch()
    assert "read-only file system" in Apart(tmp_path).status(".").problems["disk"]
