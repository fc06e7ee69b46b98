"""What one caller that runs changed code can take of a seat."""

import asyncio
import contextlib
import re
from pathlib import Path
from unittest import mock

import pytest

from blindpair.base.codec import encode
from blindpair.ledger import layout, records, wire
from blindpair.ledger.calls import Batch, Call, Denied, Part
from blindpair.ledger.seat.guests import Guest
from blindpair.ledger.store import Store
from blindpair.net.member import background
from tests.support.known_bugs import known_bug
from tests.support.ledger import EVERYONE, PATIENCE_S, LocalLedger
from tests.support.waiting import eventually, patiently


def peak_bytes(pid):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


async def test_a_large_reply_is_not_copied_for_all_who_wait_for_it_at_once(tmp_path):
    key = layout.AGENDAS + "registry:1"
    with LocalLedger(tmp_path) as ledger:
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        settings = ledger.settings_of("registry")
        async with ledger.line(settings) as line, Store(settings, line=line) as store:
            await patiently(lambda: store.put(key, bytes(2_000_000)))
            height, read = line._confirmed.statement.height, Batch([Part(reads=[key])] * 4)
            call = Call.signed(line.ledger, read, height, line._certificate, line._sign)
            # Alone, a seat that is not the next proposer begins no round.
            index = height % len(EVERYONE)
            victim, order = (
                line.seats.by_key[ledger.config.replicas[index].key],
                wire.Order(encode(call)),
            )
            before = peak_bytes(ledger.pid(index))
            waiting = [asyncio.create_task(victim.ask(order, wire.decode_word)) for _ in range(100)]
            await asyncio.sleep(0)
            await victim.ask(wire.AskStanding(), wire.decode_standing)
            for seat in line.seats.by_key.values():
                if seat is not victim:
                    waiting.append(asyncio.create_task(seat.ask(order, wire.decode_word)))
            await asyncio.wait(waiting[:100], timeout=PATIENCE_S, return_when="FIRST_COMPLETED")
            for each in waiting:
                each.cancel()
            assert peak_bytes(ledger.pid(index)) - before < 200 << 20


async def test_a_link_that_has_lost_its_place_keeps_no_frame():
    """Or a caller in debt could leave a large one with each link that it opens."""
    guest, serving = Guest(most_links=2, most_open=8), []
    guest.allowance.owe(3600)
    for _ in range(5):
        link = mock.Mock(receive=mock.AsyncMock(return_value=bytes(1000)))
        serving.append(asyncio.create_task(guest.serve(link, bytes, mock.Mock(), mock.AsyncMock())))
        await eventually(lambda: link.receive.called)  # noqa: B023
    await eventually(lambda: all(each.done() for each in serving[:3]), PATIENCE_S)
    assert not any(each.done() for each in serving[3:])
    for each in serving:
        each.cancel()


async def test_a_link_is_welcomed_once_and_only_when_its_holder_has_paid():
    """The door paces strangers. One that it welcomed unpaid could shake hands without end."""
    guests, links = [Guest(2, 8), Guest(2, 8)], []
    guests[1].allowance.owe(3600)
    for _ in guests:
        links.append(mock.Mock(receive=mock.AsyncMock(return_value=bytes(9))))
    pairs = zip(guests, links, strict=True)
    async with background(*(it.serve(link, bytes, len, mock.AsyncMock()) for it, link in pairs)):
        await eventually(lambda: links[0].receive.call_count > 3)
    assert [link.welcome.call_count for link in links] == [1, 0]


def comparison(key):
    return Part({key: 1}, {key: bytes(5_000_000)})


@pytest.mark.parametrize(
    ("role", "part"),
    [
        ("issuer", Part(writes={"large": bytes(5_000_000)})),
        ("registry", Part(writes={"large": bytes(5_000_000)})),
        ("issuer", comparison(layout.COVER_DREW_AT)),
        ("gateway", comparison(records.FLOOR)),
        pytest.param(
            "registry",
            comparison(layout.AGENDAS + "registry:1"),
            marks=known_bug("S-1", "it took a block"),
        ),
    ],
    ids=["issuer-forbidden", "registry-forbidden", "issuer", "gateway", "registry"],
)
async def test_a_call_of_5_mb_gets_no_block(ledger, role, part):
    """S-1. Such a block holds up every write on a narrow line."""
    async with ledger.line(ledger.settings_of(role)) as line:
        with contextlib.suppress(Denied):
            await line.call(Batch([part]), PATIENCE_S)
        assert not line._confirmed, "it took a block"
