"""Times one seat's books, with a ledger of that size: charges, a checkpoint, and the worst blocks.

python -m tests.support.books_cost FOLDER MEBIBYTES
"""

import asyncio
import contextlib
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.ledger import layout, records
from blindpair.ledger.books import Books
from blindpair.ledger.calls import MAX_BLOCK_BYTES, Batch, Part
from blindpair_lab.bench.books import MEMBERS, Book
from tests.support.books import BareLedger, charge
from tests.support.charges import issued


def say(line):
    sys.stdout.write(line + "\n")


@contextlib.contextmanager
def timed(what):
    wall_s, cpu_s = time.perf_counter(), time.thread_time()
    yield
    wall_s, cpu_s = time.perf_counter() - wall_s, time.thread_time() - cpu_s
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    say(f"{what}: {wall_s:.3f} s, {cpu_s:.3f} s of processor; peak so far {peak_mb} MiB")


def old_rows(size_bytes):
    stored = bytes(8) + encode(Book.made_up().record())
    count = size_bytes // (len(stored) + 210)
    for at in range(count):
        yield f"{records.TOKENS}0/{(at << 256) // count:064x}", 1, stored


def charges(ledger, count):
    books = [issued(1) for _ in range(count)]
    return [charge(book, book.use(), ledger.now_s) for book in books]


def time_charges(ledger):
    for size, blocks in ((1, 200), (100, 10), (750, 2)):
        calls = [ledger.gateway.signed(Batch(charges(ledger, size))) for _ in range(blocks)]
        with timed(f"{size * blocks} charges, in batches of {size}"):
            changed = sum(len(ledger.apply(each).changed) for each in calls)
        assert changed == size * blocks


def time_checkpoint(ledger):
    """Beside 1,000 writes a second, each of which replaces a row."""
    snapshot, path, waits_s = ledger.books.snapshot(), ledger.folder / "checkpoint", []
    rows = {f"load/{at}": bytes(700) for at in range(100)}

    def write():
        with timed("a checkpoint, among blocks"):
            return snapshot.write(path)

    with ThreadPoolExecutor(1) as pool:
        name = pool.submit(write)
        while not name.done():
            call, started_s = ledger.replica.signed(Batch([Part(writes=rows)])), time.perf_counter()
            ledger.apply(call)
            waits_s.append(time.perf_counter() - started_s)
            ledger.blocks.clear()
            time.sleep(0.1)
    waits_s.sort()
    median_s = waits_s[len(waits_s) // 2]
    say(f"its {len(waits_s)} blocks: median {median_s:.3f} s, slowest {waits_s[-1]:.3f} s")
    with timed("loading it over the old rows"):
        ledger.books.load(path, name.result())
    ledger.books.close()
    with timed("a restart"):
        ledger.books = Books(ledger.folder / "books.db", ledger.name)


def time_worst_blocks(ledger):
    (good,) = charges(ledger, 1)
    ((key, stored),) = good.writes.items()
    forged = replace(good, writes={key: stored[:-30] + bytes(1) + stored[-29:]})
    short = [f"{at:x}" for at in range(2048)]
    batches = {
        "keys that it may not read": Batch([Part(reads=short)] * 28),
        "more keys than a batch may name": Batch([Part(reads=short)] * 600),
        "reads of tokens": Batch(
            [Part(reads=[f"{records.TOKENS}0/{at:064x}" for at in range(8)])] * 1024
        ),
        "forged tickets": Batch([forged]),
        "forged charges": Batch(
            [replace(forged, writes={f"{key[:-4]}{at:04x}": stored}) for at in range(1024)]
        ),
    }
    for name, batch in batches.items():
        count = min(256, MAX_BLOCK_BYTES // (len(encode(batch)) + 2000))
        calls = [ledger.gateway.signed(batch) for _ in range(count)]
        with timed(f"a block full of {name}"):
            ledger.apply(*calls)


async def main(folder: Path, size_bytes: int) -> None:
    with timed("the first checkpoint, and loading it"):
        ledger = BareLedger(folder, old_rows(size_bytes), 1, is_for_tests=True)
    await ledger.registry.store.put(layout.STATEMENTS + "registry:1", b"")
    await ledger.publish(0, 1, seated=MEMBERS)
    time_charges(ledger)
    time_checkpoint(ledger)
    time_worst_blocks(ledger)
    await ledger.publish(1)
    ledger.now_s += 100
    with timed("100 blocks that each fold 100 records"):
        assert all(ledger.apply().is_folding for _ in range(100))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]) << 20))
