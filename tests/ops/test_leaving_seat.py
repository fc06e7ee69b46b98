"""W-record-1. The seats change only once the ledger can do without the one that leaves."""

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger.calls import Seats
from blindpair.ledger.succession import Succession
from blindpair.ops.group import GroupFolder
from blindpair.ops.supervisor import _duties_now
from tests.ops.test_bundle import applied


def test_a_replaced_seat_runs_until_the_ledger_has_unseated_it(tmp_path):
    apart = applied(tmp_path)
    apart.found()
    apart.accept("cedar")
    cedar = GroupFolder(tmp_path / "cedar")
    seats = (
        replace(it, key=bytes(32)) if it.operator == "cedar" else it for it in cedar.config.replicas
    )
    amended = replace(cedar.config, replicas=tuple(seats))
    (cedar.path / "config").write_bytes(encode(amended))
    cedar = GroupFolder(cedar.path)
    assert "ledger" not in cedar.duties()
    assert "ledger" in _duties_now(cedar)
    first = Succession.read(cedar.path / "ledger").first
    without = replace(first, head=replace(first.head, seats=Seats.of(amended)))
    Succession(without).save(cedar.path / "ledger")
    assert "ledger" not in _duties_now(cedar)
