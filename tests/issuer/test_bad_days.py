"""An issuer with a full disk, a slow line, a stalled ledger, or one that has been restored."""

import asyncio
import contextlib
import errno
import shutil
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import Refused, Unavailable
from blindpair.base.signing import Signer
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.members import code_hash
from blindpair.issuer.tallies import Tallies
from blindpair.ledger import calls
from blindpair.ledger.accounts import Accounts
from blindpair.ledger.codes import Codes
from blindpair.net.calls import Rejected
from blindpair.net.member import background
from blindpair.protocol.affairs import DRAWS_STEP
from blindpair.protocol.code_lists import MOST_CODES
from tests.issuer.test_own_codes import OURS, THEIRS, made_up
from tests.issuer.test_own_codes import world as world
from tests.support.books import KEEPERS
from tests.support.known_bugs import known_bug
from tests.support.waiting import PATIENCE_S, eventually


@contextlib.contextmanager
def full_disks():
    """Only the issuers'."""
    with contextlib.ExitStack() as stack:
        for module in ("folder", "saving"):
            error = OSError(errno.ENOSPC, "No space left on device")
            name = f"blindpair.issuer.{module}.write_atomically"
            stack.enter_context(mock.patch(name, side_effect=error))
        yield


async def test_codes_are_made_and_revoked_on_a_full_disk_and_saved_later(world):
    codes, folder = Codes(world.ledger.office.store), world.root / "copy"
    folder.mkdir()
    copier = CodeCopier(Codes(world.ledger.issuer.store), folder)
    wanted = world.list_of(OURS, 1, caps={made_up(1): 5})
    async with background(copier.run()):
        with full_disks():
            await world.offer(wanted, OURS)
            for group, payer in ((OURS, OURS), ("", None)):
                await codes.put({code_hash("hers"): group, code_hash("his"): OURS})
                await copier.catch_up()
                assert copier.copy.group_of("hers") == payer
        await copier.copy.save()
    restarted = IssuerFolder(folder)
    assert [restarted.group_of(code) for code in ("hers", "his")] == [None, OURS]
    assert restarted.lists.of(OURS).caps == wanted.caps


async def test_a_capped_code_waits_while_its_count_cannot_be_saved_and_none_is_forgotten(world):
    async with world.issuers():
        (hers,), (his,) = (
            await (await world.codes()).make(["ana"], cap=2 * DRAWS_STEP),
            await (await world.codes(THEIRS)).make(["ben"]),
        )
        with full_disks():
            paid = await world.draw_at(0, hers, b"a", DRAWS_STEP)
            await world.tallies[0].save()
            with pytest.raises((Refused, Unavailable), match="cannot save"):
                await world.draw_at(0, hers, b"b", 1)
            assert await world.draw_at(0, hers, b"a", DRAWS_STEP) == paid
            assert await world.draw_at(0, his, b"c", 1)
            await world.tallies[0].save()
    async with world.issuers():
        world.an_hour_passes()
        with pytest.raises(Rejected, match="cap"):
            await world.draw_at(0, hers, b"b", 1)


async def test_a_save_ends_though_draws_keep_coming(world, tmp_path):
    tallies, rules = Tallies(tmp_path / "tallies"), world.federation.config.rules
    saves = mock.Mock(side_effect=lambda *_: saves.call_count > 9 or tallies.of(OURS, rules, 0))
    tallies.of(OURS, rules, 0)
    with mock.patch("blindpair.issuer.tallies.is_saved", saves):
        await tallies.save()
    assert saves.call_count == 1


async def test_a_paid_draw_is_signed_at_the_cap_by_an_issuer_that_never_saw_it(world):
    async with world.issuers():
        (code,) = await (await world.codes()).make(["ana"], cap=2 * DRAWS_STEP)
        paid = await world.draw_at(0, code, b"a", 4)
        await world.draw_at(1, code, b"b", DRAWS_STEP)
        world.an_hour_passes()
        with pytest.raises(Rejected, match="cap"):
            await world.draw_at(1, code, b"c", 4)
        assert await world.draw_at(1, code, b"a", 4) == paid
    assert await Accounts(world.ledger.office.store).balance(OURS) == 1000 - DRAWS_STEP - 4


async def test_a_restore_keeps_the_codes_of_a_groups_new_key(world):
    async with world.issuers():
        await (await world.codes()).make(["ana"])
    saved, world.ledger.signers[OURS] = world.copy(), (new := Signer.generate())
    config = world.federation.config
    groups = (replace(it, key=new.public) if it.name == OURS else it for it in config.groups)
    world.federation.config = replace(config, groups=tuple(groups))
    shutil.rmtree(world.root / OURS)
    world.restore(saved)  # So the ledger knows the new key.
    later = world.list_of(OURS, 1, made=[made_up(1)], caps={made_up(1): 5})
    await world.offer(later, OURS)
    async with world.issuers():
        pass
    world.restore(saved)
    async with world.issuers():
        assert (await Codes(world.ledger.office.store).list()).get(made_up(1)) == OURS
    assert IssuerFolder(world.root / "issuer-0").lists.of(OURS).caps == later.caps


@pytest.mark.parametrize("mbit_s", [30, 2])
async def test_an_issuer_with_a_real_federations_codes_starts_on_a_slow_line(world, mbit_s):
    """Seven seats send each reply, and a call fails if that would outlast its patience."""
    for at, group in enumerate(KEEPERS):
        codes = [made_up(at * MOST_CODES + number) for number in range(4600)]
        await world.offer(
            world.list_of(group, 1, made=codes, caps=dict.fromkeys(codes, 200)), group
        )
    line, call, lost = world.ledger.issuer, world.ledger.issuer.call, []

    async def slow_call(request, timeout_s):
        reply = await call(request, timeout_s)
        takes_s = 7 * 8 * len(encode(reply[0])) / (mbit_s * 1e6)
        if takes_s > calls.PATIENCE_S * timeout_s / calls.CALL_TIMEOUT_S:
            lost.append(request)
            assert len(lost) <= (0 if mbit_s == 30 else 3)
            raise Unavailable("the ledger has no majority")
        return reply

    (folder := world.root / "copy").mkdir()
    line.call, copier = slow_call, CodeCopier(Codes(line.store), folder)
    async with background(copier.run()):
        await eventually(lambda: copier.has_ledger, PATIENCE_S)
    assert len(copier.copy.lists.of(KEEPERS[-1]).caps) == 4600


async def test_a_callers_end_does_not_abandon_the_write_that_others_share(world):
    """Under a backlog each has only a moment's patience left, so no write would ever finish."""
    store, is_writing, may_end = world.ledger.issuer.store, asyncio.Event(), asyncio.Event()
    commit, commits = store.draw, []

    async def slow_commit(change):
        commits.append(change)
        is_writing.set()
        await may_end.wait()
        return await commit(change)

    await Accounts(world.ledger.office.store).grant("a", 2, b"")
    store.draw, payer = slow_commit, Accounts(store)
    oldest, other = (asyncio.create_task(payer.draw("a", 1, name, 0)) for name in (b"a", b"b"))
    await eventually(is_writing.is_set, PATIENCE_S)
    oldest.cancel()
    await asyncio.wait([oldest])
    may_end.set()
    await other
    assert len(commits) == 1


@known_bug("V-ledger-2", "the count is forgotten")
async def test_a_count_outlasts_a_restart_on_a_disk_that_has_just_filled(world):
    async with contextlib.AsyncExitStack() as disk, world.issuers():
        (hers,) = await (await world.codes()).make(["ana"], cap=2 * DRAWS_STEP)
        disk.enter_context(full_disks())
        await world.draw_at(0, hers, b"a", DRAWS_STEP)
    tally = Tallies(world.root / "issuer-0/tallies").of(
        OURS, world.roster.config.rules, time.time()
    )
    assert sum(tally.drawn.values()) == DRAWS_STEP, "the count is forgotten"
