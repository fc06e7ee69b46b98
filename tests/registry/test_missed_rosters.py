"""The earlier rosters that a registry fetches. `test_catching_up.py` has real registries."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.net.links import Link, Links
from blindpair.net.member import background
from blindpair.protocol import heartbeat
from blindpair.protocol.directory import Directory
from blindpair.protocol.roster import SignedRoster
from blindpair.registry.missed_rosters import MissedRosters, missed_epochs
from blindpair_lab.local.ports import LOOPBACK, Ports
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug

NEWEST = 9
HONOURED = [6, 7, 8, 9]  # Epochs of 60 s, for two deadlines of 90 s after each has ended.


@pytest.fixture
def addresses() -> Iterator[list[str]]:
    with contextlib.closing(Ports()) as ports:
        yield [f"{LOOPBACK}:{ports.reserve()}" for _ in range(4)]


def rosters_of(federation: Federation) -> dict[int, SignedRoster]:
    now_s = int(time.time())
    starts = {epoch: now_s - 60 * (NEWEST - epoch) for epoch in range(1, NEWEST + 1)}
    return {
        epoch: federation.sign(
            replace(federation.listing(epoch), starts_at_s=at_s, expires_at_s=at_s + 900)
        )
        for epoch, at_s in starts.items()
    }


@pytest.mark.parametrize("held", [[9], [1, 9], [6, 7, 9], [7, 9]])
async def test_a_registry_gets_just_the_honoured_rosters_from_one_honest_other(
    held: list[int], addresses: list[str]
) -> None:
    """Of the other two, one replays a roster whose time is over, and one forges."""
    federation = Federation(addresses).populate(8)
    rosters, directory = rosters_of(federation), Directory(federation.config)
    for epoch in held:
        directory.add_roster(rosters[epoch])

    def other(
        index: int, reply: Callable[[int], SignedRoster], delay_s: float = 0
    ) -> contextlib.AbstractAsyncContextManager[int]:
        async def handle(link: Link) -> None:
            request = heartbeat.decode_request(await link.receive())
            assert isinstance(request, heartbeat.Fetch)
            await asyncio.sleep(delay_s)
            await link.send(encode(heartbeat.Fetched(reply(request.epoch))))

        return Links(federation.registries[index]).serve(addresses[index], handle)

    def forged(epoch: int) -> SignedRoster:
        return federation.sign(federation.listing(epoch), registries=[2])

    added = asyncio.Event()
    missed = MissedRosters(federation.registries[0], directory, added.set)
    missed.knows_newest.set()
    async with (
        other(1, lambda _: rosters[2]),
        other(2, forged),
        other(3, rosters.__getitem__, delay_s=0.2),
        background(missed.run()),
        asyncio.timeout(60),
    ):
        while missed_epochs(directory):
            await added.wait()
            added.clear()
    assert list(directory.rosters) == sorted({*held, *HONOURED})
    assert all(each.signed.listing == rosters[at].listing for at, each in directory.rosters.items())
    directory.forget(time.time())
    assert list(directory.rosters) == HONOURED
    assert not missed_epochs(directory)


async def test_a_disk_that_has_filled_does_not_end_the_asking(
    addresses: list[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    federation = Federation(addresses).populate(8)
    directory = Directory(federation.config)
    directory.add_roster(rosters_of(federation)[NEWEST])
    missed = MissedRosters(federation.registries[0], directory, lambda: None)
    missed.knows_newest.set()
    monkeypatch.setattr("tempfile.NamedTemporaryFile", Mock(side_effect=OSError("no room")))
    async with background(missed.run()):
        await asyncio.sleep(0.2)


def test_no_roster_is_missed_before_the_first() -> None:
    federation = Federation().populate(8)
    directory = Directory(federation.config)
    assert not missed_epochs(directory)
    directory.add_roster(federation.sign(federation.listing(1)))
    assert not missed_epochs(directory)


@known_bug("N-check-16", "it does not ask")
def test_a_registry_that_was_wiped_asks_for_the_last_roster_before_an_amendment() -> None:
    federation = Federation().populate(8)
    config, chain = amended(federation.config, federation.groups.values())
    directory = Directory(federation.config)
    directory.add_roster(roster_under(config, chain, federation.listing(), federation.registries))
    assert missed_epochs(directory), "it does not ask"


@known_bug("N-check-16", "it does not ask")
def test_a_registry_that_was_wiped_asks_for_the_roster_before_a_spoilt_epoch() -> None:
    """Epoch 8 was given up unsigned, so nobody has it, and 7 is still honoured."""
    federation = Federation().populate(8)
    directory = Directory(federation.config)
    directory.add_roster(rosters_of(federation)[NEWEST])
    assert 7 in missed_epochs(directory), "it does not ask"
