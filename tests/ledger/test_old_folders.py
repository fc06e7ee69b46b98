"""An old replica's folder may be outvoted, doubled or damaged. No wrong copy may be taken."""

import contextlib
import mmap
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from aetcd import rpc

from blindpair.base.errors import BadInput
from blindpair.ledger.database import Damaged
from blindpair.ledger.etcd import exports, replica
from blindpair.ledger.etcd.exports import Export
from blindpair.ledger.salvage import salvage
from tests.ledger.test_exports import CONFIG, SIGNERS, put, real_etcd
from tests.ledger.test_old_accounts import VALUES

CODES = [f"codes/hash/{number:064}" for number in range(300)]
EARLY, LATE = frozenset(CODES[:200]), frozenset(CODES)
DATABASE = "member/snap/db"
Spoil = Callable[[bytes], bytes]


@pytest.fixture(scope="module")
def copies(tmp_path_factory: pytest.TempPathFactory) -> dict[frozenset[str], Path]:
    """One replica's data at two times, by the codes that it then had."""
    root, found = tmp_path_factory.mktemp("old"), {}
    for codes, new in ((EARLY, [*VALUES, *CODES[:200]]), (LATE, CODES[200:])):
        with real_etcd(root, snapshot_count=50) as keys:
            for key in new:
                keys.Txn(rpc.TxnRequest(success=[put(key, bytes(8) + VALUES.get(key, b"alder"))]))
        found[codes] = root / f"copy-{len(codes)}"
        shutil.copytree(root / "etcd-0", found[codes], ignore=shutil.ignore_patterns("*.tmp"))
    return found


def folder_of(tmp_path: Path, *data: Path) -> Path:
    for port, each in enumerate(data):
        copy = tmp_path / replica.ROOT / f"etcd-{port}"
        shutil.copytree(each, copy, copy_function=lambda old, new: Path(new).hardlink_to(old))
    return tmp_path


def spoil_database(folder: Path, port: int, spoil: Spoil) -> None:
    image = (file := folder / replica.ROOT / f"etcd-{port}" / DATABASE).read_bytes()
    file.unlink()  # It is linked to the sound one.
    file.write_bytes(spoil(image))


def outvote(folder: Path, port: int) -> None:
    (folder / replica.ROOT / f"etcd-{port}" / "own-since").write_text("outvoted")


def exported(folder: Path) -> frozenset[str]:
    exports.export(folder, folder / "a.export", CONFIG, "a", SIGNERS["a"])
    return LATE.intersection(each.key for each in Export(folder / "a.export", CONFIG).writes())


def salvaged(folder: Path) -> frozenset[str]:
    found: dict[str, bytes] = {}
    salvage(folder / replica.ROOT, None, found, folder / "salvaging")
    return LATE.intersection(found)


def holed(image: bytes) -> bytes:
    """Every page that has one code in the middle."""
    pages = (image[at : at + mmap.PAGESIZE] for at in range(0, len(image), mmap.PAGESIZE))
    return b"".join(bytes(len(it)) if CODES[50].encode() in it else it for it in pages)


SPOILS: dict[str, Spoil] = {
    "zeroed": lambda image: bytes(len(image)),
    "holed": holed,
    "cut": lambda image: image[: 4 * mmap.PAGESIZE],
}
both_ways = pytest.mark.parametrize("read", [exported, salvaged])
Read = Callable[[Path], frozenset[str]]
Copies = dict[frozenset[str], Path]


@both_ways
@pytest.mark.parametrize("order", [(EARLY, LATE), (LATE, EARLY)])
def test_the_further_of_two_copies_is_taken(
    tmp_path: Path, copies: Copies, read: Read, order: tuple[frozenset[str], ...]
) -> None:
    assert read(folder_of(tmp_path, *(copies[each] for each in order))) == LATE


@both_ways
def test_a_copy_that_was_outvoted_is_never_taken(
    tmp_path: Path, copies: Copies, read: Read
) -> None:
    outvote(folder := folder_of(tmp_path, copies[LATE], copies[EARLY]), 0)
    assert read(folder) == EARLY
    outvote(folder, 1)
    with pytest.raises((BadInput, Damaged), match="found its database to be wrong"):
        read(folder)


@both_ways
@pytest.mark.parametrize("damage", SPOILS)
def test_a_damaged_database_is_refused(
    tmp_path: Path, copies: Copies, read: Read, damage: str
) -> None:
    spoil_database(folder := folder_of(tmp_path, copies[LATE]), 0, SPOILS[damage])
    with pytest.raises((BadInput, Damaged), match="database is damaged"):
        read(folder)


@pytest.mark.parametrize("damage", SPOILS)
def test_a_damaged_database_gives_way_to_a_sound_copy(
    tmp_path: Path, copies: Copies, damage: str
) -> None:
    """But an export meets a hole only as it reads, and then leaves it to the other replicas."""
    spoil_database(folder := folder_of(tmp_path, copies[LATE], copies[LATE]), 0, SPOILS[damage])
    assert salvaged(folder) == LATE
    with pytest.raises(Damaged) if damage == "holed" else contextlib.nullcontext():
        assert exported(folder) == LATE


@both_ways
def test_a_database_that_is_cut_to_nothing_is_made_again_from_a_whole_log(
    tmp_path: Path, copies: Copies, read: Read
) -> None:
    spoil_database(folder := folder_of(tmp_path, copies[LATE]), 0, lambda _: b"")
    assert read(folder) == LATE
