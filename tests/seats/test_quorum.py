"""A caller before seven seats that say what the test tells them to."""

import asyncio
import contextlib
import time

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import Unavailable
from blindpair.ledger import wire
from blindpair.ledger.calls import (
    Batch,
    Denied,
    Glance,
    Listing,
    Outcome,
    Outcomes,
    Page,
    Part,
    Reason,
    Refusal,
    decode_call,
)
from blindpair.ledger.seat.guests import Guest
from blindpair.ledger.wire import Order, Read, Word
from blindpair.net.folder import Folder
from blindpair.net.links import Links
from blindpair.protocol.receipts import sign_reply
from blindpair.protocol.tickets import CLOCK_SLACK_S
from tests.support.ledger import EVERYONE, LocalLedger
from tests.support.waiting import eventually

READ, WRITE = Batch([Part(reads=["key"])]), Batch([Part(writes={"key": bytes(8)})])
YES, NO = Outcomes([Outcome(True)]), Outcomes([Outcome(False)])
BRIEF_S, AMPLE_S = 0.1, 12.0  # for one try


class Script:
    """`reply` gives a seat's reply to a request, or None for silence."""

    def __init__(self, ledger, reply):
        self.ledger, self._reply = ledger, reply
        self.signers = [Folder(ledger.folder(index)).signer() for index in EVERYONE]
        self.versions, self.guests = [1] * 7, [Guest(1, 100) for _ in EVERYONE]
        self.heard = [[] for _ in EVERYONE]
        self.clocks_s = [0] * 7

    async def serve(self, index, link):
        async def answer(request):
            self.heard[index].append(request)
            if isinstance(request, wire.AskChanges):
                return []
            if isinstance(request, Read) and request.request == Batch([]):
                reply = Outcomes([])
            elif (reply := await self._reply(index, request)) is None:
                await asyncio.Future()
            return self._word(index, request, reply)

        await link.receive()
        hear = self.heard[index].append
        await self.guests[index].serve(link, wire.decode_from_caller, hear, answer)

    def _word(self, index, request, reply):
        ledger, is_call = self.ledger.succession.ledger, isinstance(request, Order)
        name = decode_call(request.call).name(ledger) if is_call else request.name
        fields = 9, self.versions[index], bytes(32 * is_call), encode(reply), b""
        said = Word(*fields, b"").statement(name).said(ledger)
        return Word(*fields, sign_reply(self.signers[index], said, b""), self.clocks_s[index])


@contextlib.asynccontextmanager
async def scripted(folder, reply):
    async with contextlib.AsyncExitStack() as stack:
        ledger = stack.enter_context(LocalLedger(folder))
        script = Script(ledger, reply)
        for index, signer in enumerate(script.signers):
            address = ledger.replicas[index].address
            serve = lambda link, index=index: script.serve(index, link)  # noqa: E731
            await stack.enter_async_context(Links(signer).serve(address, serve))
        yield await stack.enter_async_context(ledger.line()), script


def saying(*replies):
    async def reply(index, _):
        return replies[index]

    return reply


@pytest.mark.parametrize("request_", [READ, WRITE])
async def test_five_alike_are_believed_and_four_are_not(tmp_path, request_):
    replies = [NO, None, YES, YES, YES, YES, None]

    async def reply(index, _):
        return replies[index]

    async with scripted(tmp_path, reply) as (line, _):
        with pytest.raises(Unavailable, match="no majority"):
            await line.call(request_, BRIEF_S)
        replies[-1] = YES
        assert await line.call(request_, AMPLE_S) == (YES, False)


@pytest.mark.parametrize(
    ("too_few", "enough"),
    [
        ([YES, YES, YES, YES], [YES, YES, YES, YES, NO]),
        ([YES, YES, NO, NO, Outcomes([])], [YES, YES, NO, NO, YES]),
    ],
)
async def test_a_glance_needs_five_replies_of_which_three_are_alike(tmp_path, too_few, enough):
    replies, glance = dict(enumerate(too_few)), Glance(READ.parts)

    async def reply(index, request):
        return replies.get(index) if isinstance(request, Read) else None

    async with scripted(tmp_path, reply) as (line, _):
        with pytest.raises(Unavailable, match="no majority"):
            await line.call(glance, BRIEF_S)
        replies.update(enumerate(enough))
        assert await line.call(glance, AMPLE_S) == (YES, False)


@pytest.mark.parametrize("wrong_s", [-3600, 3600])
@pytest.mark.parametrize("liars_s", [0, 2**31])
async def test_a_caller_with_a_wrong_clock_goes_by_the_ledgers(tmp_path, wrong_s, liars_s):
    """Two of the five that answer lie about the time."""
    async with scripted(tmp_path, saying(*[YES] * 5, None, None)) as (line, script):
        true_s = int(time.time()) - wrong_s
        script.clocks_s = [liars_s, liars_s, *[true_s] * 5]
        await line.call(READ, AMPLE_S)
        await line.call(WRITE, AMPLE_S)
        assert abs(line.clock_s() - true_s) < CLOCK_SLACK_S


async def test_a_word_under_another_key_does_not_count(tmp_path):
    async with scripted(tmp_path, saying(*[YES] * 5, None, None)) as (line, script):
        script.signers[0] = script.signers[6]
        with pytest.raises(Unavailable):
            await line.call(WRITE, BRIEF_S)


async def test_a_read_counts_only_from_books_with_the_seats_that_we_know(tmp_path):
    async with scripted(tmp_path, saying(*[YES] * 5, None, None)) as (line, script):
        script.versions[0] = 2  # which it cannot prove
        with pytest.raises(Unavailable):
            await line.call(READ, BRIEF_S)


async def test_a_read_on_which_the_seats_differ_goes_into_a_block(tmp_path):
    async def reply(index, request):
        return None if index > 4 else YES if isinstance(request, Order) or index % 2 else NO

    async with scripted(tmp_path, reply) as (line, _):
        assert await line.call(READ, AMPLE_S) == (YES, False)


async def test_two_quick_liars_do_not_end_a_listing_that_slower_seats_would_settle(tmp_path):
    async def reply(index, _):
        await asyncio.sleep(0.5 * (index > 4))
        return Page({}, 0 if index > 1 else 666)

    async with scripted(tmp_path, reply) as (line, _):
        assert await line.call(Listing(b"a", b"b", revision=1), AMPLE_S) == (Page({}, 0), False)


@pytest.mark.parametrize(("reason", "repeated"), [(Reason.AGAIN, False), (Reason.EXPIRED, True)])
async def test_a_call_that_must_be_signed_again_says_if_it_may_have_applied(
    tmp_path, reason, repeated
):
    calls = []

    async def reply(_, request):
        calls.append(request.call)
        return Refusal(reason) if request.call == calls[0] else YES

    async with scripted(tmp_path, reply) as (line, _):
        assert await line.call(WRITE, AMPLE_S) == (YES, repeated)


async def test_a_new_link_is_first_shown_the_last_confirmed_block(tmp_path):
    async with scripted(tmp_path, saying(None, *[YES] * 6)) as (line, script):
        await line.call(WRITE, AMPLE_S)
        await eventually(lambda: any(isinstance(each, Order) for each in script.heard[0]))
        script.guests[0].dismiss()
        await eventually(lambda: isinstance(script.heard[0][-1], wire.Confirmed))
        assert script.heard[0][-1].statement.height == 9
        assert len(script.heard[0][-1].signatures) == 5


@pytest.mark.parametrize("part", [Part(reads=["cl\xe9"]), Part(writes={"key": bytes(6 << 20)})])
async def test_a_request_that_no_seat_could_take_is_refused_unsent(tmp_path, part):
    async with scripted(tmp_path, saying(*[YES] * 7)) as (line, script):
        with pytest.raises(Denied, match="too large, or has a key"):
            await line.call(Batch([part]), AMPLE_S)
        assert not any(script.heard)
