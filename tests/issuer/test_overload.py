"""An issuer takes only what the ledger is seen to finish. The test plays the ledger's pace."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.errors import Refused, Unavailable
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.members import code_hash, new_code
from blindpair.issuer.service import Issuer
from blindpair.ledger import draw_queue, layout
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.calls import MAX_DRAWS, Draws, Verdict
from blindpair.ledger.codes import Codes, list_in
from blindpair.net.calls import Rejected
from tests.issuer.test_own_codes import OURS, THEIRS
from tests.issuer.test_own_codes import world as world
from tests.support.books import Member
from tests.support.waiting import PATIENCE_S, eventually


class Paced:
    """A store whose calls end when the test says, and an issuer in front of it."""

    def __init__(self):
        self.now_s, self.calls, self.is_down = 0.0, list[int](), False
        self._ends = asyncio.Queue()
        folder = mock.Mock(group_of=lambda code, _: code)
        folder.lists.of.return_value.caps = {}
        roster, self.accounts = mock.MagicMock(), Accounts(self)
        self.issuer = Issuer(folder, self.accounts, lambda: roster, mock.Mock(version=0))
        self.issuer._await_round, self.issuer._tally = mock.AsyncMock(), mock.Mock()
        self.key = mock.Mock(sign=bytes, **{"public.id": bytes(32)})

    async def get(self, _key):
        return None

    async def revision(self):
        if self.is_down:
            raise Unavailable("the ledger has no majority")

    async def draw(self, draws):
        self.calls.append(len(draws))
        took_s = await self._ends.get()
        self.now_s += took_s
        await self.revision()
        return [(Verdict.PAID, None)] * len(draws)

    async def offer(self, count, group="a"):
        sales = (self.issuer._sell(group, group, self.key, 0, [b"x"], b"") for _ in range(count))
        tasks = list(map(asyncio.create_task, sales))
        await self._settle()
        return tasks

    async def end_call(self, took_s):
        self._ends.put_nowait(took_s)
        await self._settle()

    async def _settle(self):
        for _ in range(9):
            await asyncio.sleep(0)


@pytest.fixture
async def paced(monkeypatch):
    paced = Paced()
    monkeypatch.setattr(draw_queue, "time", mock.Mock(monotonic=lambda: paced.now_s))
    monkeypatch.setattr("blindpair.issuer.service.counts_by_code", lambda *_: True)
    return paced


def refused(tasks, kind=Refused):
    return sum(it.done() and isinstance(it.exception(), kind) for it in tasks)


async def test_a_slow_ledger_gets_less_the_rest_are_refused_at_once_and_it_recovers(paced):
    await paced.offer(900)
    await paced.end_call(4.0)
    flood, other = await paced.offer(1000), await paced.offer(1, "b")
    assert (refused(flood), refused(other)) == (1000 - paced.calls[-1], 0)
    assert 300 < paced.calls[-1] <= 384
    for _ in range(10):  # five seconds' rounds
        await paced.offer(1, "b")
        await paced.end_call(0.1)
    assert paced.accounts.queue.places == MAX_DRAWS


async def test_one_slow_call_of_a_few_draws_has_none_of_the_peak_refused(paced):
    await paced.offer(5)
    await paced.end_call(3.0)
    assert not refused(await paced.offer(450))
    await paced.end_call(0.1)


async def test_a_draw_with_too_little_time_left_is_not_sent(paced):
    await paced.offer(1)
    late = await paced.offer(5)
    paced.now_s += 3.0
    await paced.offer(2)
    await paced.end_call(1.0)
    assert (paced.calls, refused(late, Unavailable)) == ([1, 2], 5)
    await paced.end_call(0.1)


async def test_a_pause_in_the_middle_of_a_call_stops_no_later_draw(paced):
    """X-money-1. Only a call can show that the ledger is quick again."""
    await paced.offer(1)
    await paced.end_call(60.0)
    (later,) = await paced.offer(1)
    await paced.end_call(0.1)
    assert await later


async def test_an_outage_leaves_one_call_in_doubt_and_counts_no_other_draw(paced):
    paced.is_down, first = True, await paced.offer(2)
    await paced.end_call(5.0)
    assert refused([*first, *await paced.offer(9)], Unavailable) == 11
    assert (paced.calls, paced.issuer._tally().add.call_count) == ([2], 2)
    paced.is_down = False
    (later,) = await paced.offer(1)
    await paced.end_call(0.1)
    assert await later


async def test_a_draw_is_one_call_with_or_without_a_cap_and_a_forged_one_enters_no_block(world):
    async with world.issuers():
        own = await world.codes()
        codes = [*await own.make(["ana"], cap=1000), *await own.make(["ben"])]
        await world.draw_at(0, codes[0], b"first", 1)
        with mock.patch.object(Member, "call", autospec=True, side_effect=Member.call) as call:

            def draws():
                return [it.args[1] for it in call.call_args_list if isinstance(it.args[1], Draws)]

            with (
                mock.patch.object(CodeCopier, "catch_up", side_effect=AssertionError),
                mock.patch.object(Accounts, "_read_mandate", side_effect=AssertionError),
                mock.patch.object(Accounts, "is_paid", side_effect=AssertionError),
            ):
                for code in codes:
                    await world.draw_at(0, code, code.encode()[:32], 1)
            with pytest.raises(Rejected, match="not known"):
                await world.draw_at(0, codes[0], b"forged", 1, is_signed=False)
            capped, free = (it.draws[0] for it in draws())
    assert (capped.is_sparing, capped.codes) == (free.is_sparing, free.codes)


def revoking(world, group):
    old = list_in(world.copy()[layout.CODE_LISTS + group])
    return replace(old, serial=old.serial + 1, revoked=old.made)


async def test_a_draw_waits_for_no_copy_but_of_a_revocation_that_may_be_its_own(world):
    """With very many codes, a copy took longer than a wallet waits (U-chores-3)."""
    async with world.issuers():
        ours, theirs = await world.codes(), await world.codes(THEIRS)
        (code,), _ = await ours.make(["ana"]), await theirs.make(["ben"])
        await world.draw_at(0, code, b"first", 1)
        copy, may_copy = CodeCopier._copy_up_to, asyncio.Event()

        async def slow_copy(*arguments):
            await may_copy.wait()
            await copy(*arguments)

        with mock.patch.object(CodeCopier, "_copy_up_to", slow_copy):
            await Codes(world.ledger.office.store).put({code_hash(new_code()): OURS})
            await world.offer(revoking(world, THEIRS), THEIRS)
            assert await world.draw_at(0, code, b"second", 1)
            await world.offer(revoking(world, OURS), OURS)
            thief = asyncio.create_task(world.draw_at(0, code, b"third", 1))
            blocks = len(world.ledger.blocks)
            await eventually(lambda: len(world.ledger.blocks) > blocks, PATIENCE_S)
            may_copy.set()
            with pytest.raises(Rejected, match="not known"):
                await thief
    assert await Accounts(world.ledger.office.store).balance(OURS) == 1000 - 2
