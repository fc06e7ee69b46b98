"""The outside check reads a seat's own books, while the seat has them open."""

from pathlib import Path

from blindpair.base.codec import encode
from blindpair.ledger.books.table import Draft, Table
from blindpair.ledger.calls import Head, Seats
from blindpair.ledger.seat.disk import Disk
from tools.books import Reader


def write(table: Table, values: dict[str, object]) -> None:
    with table.changing():
        draft = Draft(table, 0)
        draft.put({key: None if it is None else encode(it) for key, it in values.items()})
        draft.save()


def test_each_write_is_told_once_though_it_was_replaced_between_two_looks(tmp_path: Path) -> None:
    (disk := Disk(tmp_path)).prepare()
    table, reader = Table(file := disk.books_file(bytes(32))), Reader(tmp_path)
    assert list(reader.look()) == []
    table.fill(Head(0, b"", 7, Seats(1, ())), [])
    write(table, {"accounts/group/g": [9, 1], "accounts/token/0/t": [b"\1"], "codes/c": 1})
    write(table, {"accounts/group/g": [9, 2], "accounts/batch/b": 1})
    files = sorted(file.parent.iterdir())

    writes = [[8, "group/g", [9, 1]], [8, "token/0/t", ["01"]], [9, "group/g", [9, 2]]]
    assert list(reader.look()) == [{"ledger": "0" * 16, "revision": 9, "writes": writes}]
    assert sorted(file.parent.iterdir()) == files
    write(table, {"accounts/token/0/t": None})
    table.close()
    assert [each["writes"] for each in reader.look()] == [[[10, "token/0/t", None]]]

    file.write_bytes(bytes(4096))
    assert list(reader.look()) == []
