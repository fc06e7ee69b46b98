"""A wiped seat's fetcher, before four honest sources and two that try to hold it up."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindpair.ledger import wire
from blindpair.ledger.calls import Head
from blindpair.ledger.seat.checkpoints import PIECE_BYTES, piece_hash
from blindpair.ledger.seat.disk import Disk, Part, Worker
from blindpair.ledger.seat.fetching import Fetcher
from blindpair.ledger.seat.pulse import Pulse
from blindpair.ledger.succession import Signed, Succession
from blindpair.net.member import background
from tests.seats.test_parts import FIRST, decision, seats
from tests.support.ledger import PATIENCE_S

FAR = 10**9


def offer(height, content):
    pieces = [content[at : at + PIECE_BYTES] for at in range(0, len(content), PIECE_BYTES)]
    hashes = b"".join(map(piece_hash, pieces))
    head, name = Head(height, bytes(32), 0, seats(1)), piece_hash(content)
    checkpoint = replace(FIRST, head=head, hash=name, size_bytes=len(content))
    signed = Signed(replace(checkpoint, pieces=piece_hash(hashes)), dict.fromkeys(range(5)))
    return signed, [hashes, *pieces]


TRICKS = "silent", "forges", "trickles blocks", "trickles an old one", "withholds a later one"


@pytest.mark.parametrize("trick", TRICKS)
async def test_no_source_holds_a_refill_up(tmp_path, trick):  # noqa: C901
    latest, pieces = offer(FAR, content := os.urandom(5 * PIECE_BYTES + 9))
    old, old_pieces = offer(FAR - 1, bytes(64 * PIECE_BYTES))
    offers, copied = [old if trick == "trickles an old one" else latest], asyncio.Future()
    if trick == "withholds a later one":  # Only the liars have seen a quorum sign it.
        offers.append(offer(FAR + 1, b"later")[0])

    async def honest(request, _):
        await asyncio.sleep(0.15)
        if isinstance(request, wire.AskBlocks):
            return []
        offers.append(latest)
        return pieces[request.number] if request.hash == latest.checkpoint.hash else None

    async def liar(request, _):
        await asyncio.sleep(0.01)
        is_for_blocks = isinstance(request, wire.AskBlocks)
        if is_for_blocks and trick == "trickles blocks":
            return [decision(request.height, by=())]
        if not is_for_blocks and trick == "forges":
            return pieces[request.number][::-1]
        if not is_for_blocks and request.hash == old.checkpoint.hash:
            await asyncio.sleep(5 * bool(request.number))
            return old_pieces[request.number]
        return await asyncio.Future()

    async def nothing(*_):
        pass

    async def take_copy(signed, _):
        holdings.height = signed.height
        copied.set_result(disk.copy.read_bytes())

    def learn(found):
        holdings.height = max(holdings.height, found.certificate.height)

    (disk := Disk(tmp_path)).prepare()
    sources = {key: SimpleNamespace(key=key, ask=liar if key < 2 else honest) for key in range(6)}
    standings = dict.fromkeys(sources, SimpleNamespace(height=FAR, version=1))
    peers = SimpleNamespace(diallers=sources, standings=standings, news=Pulse())
    peers.checkpoints = lambda: offers
    holdings = SimpleNamespace(height=0, succession=Succession(FIRST), disk=disk, make_room=nothing)
    voting = SimpleNamespace(ahead=set(), learn=learn, skip_to=lambda _: None)
    worker = Worker(copied.set_exception, Part.CHECKPOINTS)
    shelf = SimpleNamespace(certified=Signed(FIRST, {}), has_file=True, worker=worker)
    shelf.take_copy = take_copy
    fetcher = Fetcher(holdings, peers, voting, shelf)
    async with background(fetcher.keep_fetching_blocks(), fetcher.keep_copying_checkpoints()):
        assert await asyncio.wait_for(copied, PATIENCE_S) == content
    await worker.close()
