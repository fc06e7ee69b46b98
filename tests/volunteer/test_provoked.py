"""No gateway, dealer or partner can make honest volunteers complain of each other.

Each such complaint would part an honest pair for the epoch, or rest it for an hour.
"""

import asyncio
import os
import time
import tracemalloc
from functools import partial
from pathlib import Path

import pytest

from blindpair.base.codec import encode
from blindpair.mpc import host as engine
from blindpair.mpc.dealer import Chunk, SignedDigest
from blindpair.mpc.transcript import Transcript
from blindpair.protocol.committee_messages import MAX_CHUNK_BYTES, SILENCE_S, Frame, Preprocessing
from blindpair.protocol.dispatch import Dispute, TokenConflict, Tokens
from blindpair.protocol.envelopes import Seat
from blindpair.volunteer import node as volunteer
from blindpair.volunteer.channels import Channel, Peer
from blindpair.volunteer.switchboard import _MAX_BYTES
from tests.support.committee import LiveCommittee
from tests.support.rig import Rig
from tests.support.waiting import eventually


def complaints(live: LiveCommittee, but: bytes = b"") -> list[tuple[str, str]]:
    names = {key: seat.name for key, seat in zip(live.committee().members, Seat, strict=True)}
    made = (each.accusation for each in live.complaints)
    return [(names[a.accuser], names[a.accused]) for a in made if but not in a.couple]


def test_a_gateway_cannot_run_up_a_hosts_debt_until_it_accuses_its_partner(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """What a gateway sends is charged to the download limit, and only its own link may pay."""
    monkeypatch.setattr(volunteer, "Settings", partial(volunteer.Settings, download_mbit_s=50))
    padded = Tokens(bytes(32), 0, b"", bytes(64), Transcript((bytes(45_000),)))
    junk = encode(Dispute(bytes(32), TokenConflict((padded, padded))))

    async def play() -> None:
        async with LiveCommittee(tmp_path).running() as live:
            asking = live.ask(length=900)
            await eventually(asking.text)
            for _ in range(500):  # 45 MB, once
                await live._links[asking.committee.hosts[0]].send(junk)
            await asyncio.sleep(15)
            assert not complaints(live)

    asyncio.run(play())


def test_a_dealer_cannot_make_two_honest_hosts_accuse_each_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """By one message, of an attempt that does not exist, which is not even held against it."""
    monkeypatch.setattr(volunteer, "Settings", partial(volunteer.Settings, download_mbit_s=10))
    junk = Preprocessing(bytes(32), Chunk(0, bytes(MAX_CHUNK_BYTES - 200), bytes(64)))

    async def play() -> None:
        async with LiveCommittee(tmp_path).running() as live:
            asking = live.ask(length=900)
            await eventually(asking.text)
            host, dealer = asking.committee.hosts[0], asking.committee.dealers[0]
            link = live.nodes[dealer]._switchboard._links[Channel(Peer.FED_HOST, host)]
            live.nodes[dealer]._switchboard._throttle.upload_bytes_per_s = 2**30
            link.pace(2**30)
            link.post(encode(junk))
            await asyncio.sleep(15)
            assert not complaints(live, but=dealer)

    asyncio.run(play())


def test_one_frame_of_a_partners_neither_freezes_a_host_nor_takes_its_memory() -> None:
    """`dropped` once had no limit. The frame was lawful, so it could be sent again and again."""
    rig = Rig()
    host, partner = rig.member(Seat.HOST_A), Channel(Peer.HOST_B, rig.member(Seat.HOST_B).key)
    noise = os.urandom(32 * (_MAX_BYTES[partner.peer] // 34 - 10))
    names = tuple(noise[at : at + 32] for at in range(0, len(noise), 32))
    data = encode(Frame(encode(engine.Frame(b"", (), None, (), names))))
    assert len(data) <= _MAX_BYTES[partner.peer]

    started_s = time.process_time()
    host.core.receive(partner, data)
    took_s = time.process_time() - started_s
    tracemalloc.start()
    host.core.receive(partner, data) if partner in host.ends else None
    peak_mb = (tracemalloc.get_traced_memory()[1] + len(data)) / 1e6
    tracemalloc.stop()
    said = f"{took_s:.1f} s and {peak_mb:.0f} MB; link kept: {partner in host.ends}"
    assert took_s < SILENCE_S / 3, said
    assert peak_mb < 200, said  # the guide asks for 200 MB in all


def test_the_longest_lists_of_an_honest_frame_are_within_the_limit() -> None:
    seats, name = engine.MAX_SEATS, bytes(32)
    offered = (SignedDigest(name, 2**16, name, bytes(64)),) * (engine.CHUNKS_AHEAD * seats)
    notes = (bytes(max(engine._NOTE_BYTES)),) * seats
    frame = engine.Frame(b"", notes, bytes(64), offered, (name,) * seats)
    assert engine.decode_frame(encode(frame)) == frame
    assert len(encode(frame)) + 8 <= engine._MOST_BESIDES_WORDS
