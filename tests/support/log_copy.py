"""A way to catch up before voting that was tried for L12, and why the supervisors do not use it.

    python -m tests.support.log_copy ROUNDS

While all three are stopped, the furthest replica's files are copied to the helper, under the
helper's member id. That is done under load, and then once beside a flipped bit.
"""

import asyncio
import shutil
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import google_crc32c

from blindpair.ledger.replica import wal
from blindpair_lab.bench.ledger_load import loaded
from tests.ledger.test_comparison import VALUE, read, save
from tests.support.ledger_faults import EVERYONE, PERIOD_S, Rig, progress, rigged


def _varint(number: int) -> bytes:
    rest, low = divmod(number, 128)
    return bytes([low | 128]) + _varint(rest) if rest else bytes([low])


def encode_segments(segments: Iterable[Iterable[tuple[int, bytes]]]) -> Iterator[bytes]:
    """From the kind and data of each record."""
    checksum = 0
    for records in segments:
        frames = []
        for kind, data in records:
            checksum = google_crc32c.extend(checksum, data)
            record = b"\x08" + _varint(kind) + b"\x10" + _varint(checksum)
            record += b"\x1a" + _varint(len(data)) + data
            padding = -len(record) % 8
            header = len(record) | ((128 | padding) << 56 if padding else 0)
            frames.append(header.to_bytes(8, "little") + record + bytes(padding))
        yield b"".join(frames)


def _renamed(segment: Path, member: int) -> Iterator[tuple[int, bytes]]:
    for frame, _ in wal._frames(segment.read_bytes()):
        kind, data = wal._Fields(frame).number(1), wal._Fields(frame).data(3)
        if kind == wal._METADATA:
            data = b"\x08" + _varint(member) + b"\x10" + _varint(wal._Fields(data).number(2))
        yield kind, data


def _stop_and_rank(rig: Rig) -> list[int]:
    rig.ledger.kill(*EVERYONE)
    logs = {index: log for index in EVERYONE if (log := rig.disk(index).log())}
    return sorted(logs, key=lambda index: logs[index].reach, reverse=True)


def _copy(rig: Rig, furthest: int, helper: int) -> None:
    disk = rig.disk(helper)
    own = disk.log()
    assert own
    disk.set_aside()
    shutil.copytree(rig.disk(furthest).data, disk.data)
    files = sorted(disk.data.glob("member/wal/*.wal"))
    images = encode_segments(_renamed(file, own.member) for file in files)
    for file, image in zip(files, images, strict=True):
        file.write_bytes(image)


async def _under_load(folder: Path, rounds: int) -> object:
    async with rigged(folder) as rig, loaded(rig.ledger.settings, 100, PERIOD_S) as load:
        for _ in range(rounds):
            await progress(load)
            _copy(rig, *_stop_and_rank(rig)[:2])
            rig.ledger.start(*EVERYONE)
            await rig.ledger.serving(*EVERYONE)
        return await load.finish()


async def _beside_a_flipped_bit(folder: Path, *, copies: bool) -> object:
    async with rigged(folder) as rig:
        await save(rig)
        furthest, helper, _ = _stop_and_rank(rig)
        rig.misspell(furthest, VALUE)
        if copies:
            _copy(rig, furthest, helper)
        rig.ledger.start(*EVERYONE)
        await rig.ledger.serving(helper)
        return await read(rig, helper)


async def _main(rounds: str) -> None:
    with tempfile.TemporaryDirectory(prefix="copy-") as folder:
        sys.stdout.write(f"{await _under_load(Path(folder, 'load'), int(rounds))}\n")
        for copies in (False, True):
            value = await _beside_a_flipped_bit(Path(folder, str(copies)), copies=copies)
            sys.stdout.write(f"{copies=}: saved {VALUE!r}, and read {value!r}\n")


if __name__ == "__main__":
    asyncio.run(_main(*sys.argv[1:]))
