"""A wallet drops a token only on proof about that token, and nothing in it blocks the rest."""

import asyncio
import errno
import os
import threading
from itertools import product
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Refused
from blindpair.client.pocket import Pocket
from blindpair.client.purse import Contents, Purse
from blindpair.client.wallet import Wallet
from blindpair.protocol.privacy_pass import Draw, keyring
from tests.client.test_wallet import lose, plead_poverty, wallet_of
from tests.support.issuers import GROUP, OPENING_CREDIT, issuer_key
from tests.support.tokens import mint
from tests.support.waiting import PATIENCE_S, eventually


async def test_keys_that_turn_back_lock_nothing_and_void_nothing(issuers, tmp_path):
    wallet = wallet_of(issuers, tmp_path)
    issuers.publish(0, 1)
    await wallet.top_up(issuers.roster)
    issuers.publish(0)
    assert (await wallet.take(issuers.roster)).token.key_id == issuer_key(0).public.id
    issuers.publish(1)
    assert (await wallet.take(issuers.roster)).token.key_id == issuer_key(1).public.id
    assert (await wallet.count(), await issuers.paid()) == (7, 16)


async def test_a_paid_draw_outlives_a_roster_that_lacks_its_key(issuers, tmp_path):
    wallet = wallet_of(issuers, tmp_path)
    issuers.publish(0, 1)
    issuers.tampers += [lose, lose]
    with pytest.raises(Refused):
        await wallet.take(issuers.roster)
    issuers.publish(0)
    await wallet.take(issuers.roster)
    issuers.publish(1)
    await wallet.take(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (7, 16)


async def test_a_bad_bit_costs_only_what_it_is_in(issuers, tmp_path):
    first, second = mint(issuer_key(0)), mint(issuer_key(0))
    draw = Draw(issuer_key(0).public.encoded, bytes(32), 1)
    sound, token = encode(((first, second), draw, 0)), first.token
    for part in (token.key_id, token.nonce, token.signature, first.holder_secret, draw.key):
        (tmp_path / "wallet").write_bytes(sound.replace(part, bytes([part[0] ^ 1]) + part[1:], 1))
        wallet = wallet_of(issuers, tmp_path)
        taken = [await wallet.take(issuers.roster) for _ in range(3)]
        assert second in taken
        for each in taken:
            keyring(issuers.roster.listing.publication).verify(each.token, each.holder.public)


def with_each_bad_bit(path, data):
    """Flips one after another in the file, and yields which byte it is in."""
    path.write_bytes(data)
    with path.open("r+b", buffering=0) as file:
        for at, bit in product(range(len(data)), range(8)):
            os.pwrite(file.fileno(), bytes([data[at] ^ 1 << bit]), at)
            yield at
            os.pwrite(file.fileno(), data[at : at + 1], at)


def is_hit(data, part, at):
    return 0 <= at - data.index(encode(part)) < len(encode(part))


def test_so_does_any_in_the_files_structure(tmp_path):
    key, held = issuer_key(0).public, (mint(issuer_key(0)), mint(issuer_key(0)))
    draws = Draw(key.encoded, bytes(32), 8), Draw(key.encoded, bytes(range(32)), 64)
    marked = frozenset([held[0].token.id])
    data = encode(Contents(held, draws[0], 1, draws[1:], marked, marked, {key.id: 1}, 2))
    for at in with_each_bad_bit(tmp_path / "wallet", data):
        read = Purse(tmp_path / "wallet").read()
        lost = {*held, *draws} - {*read.credits, read.pending, *read.set_aside}
        assert all(is_hit(data, each, at) for each in lost)


def test_or_in_the_pocket(tmp_path):
    (pocket := Pocket(tmp_path / "wallet")).empty()
    pocket.add(held := (mint(issuer_key(0)), mint(issuer_key(0))))
    data = pocket.path.read_bytes()[:1000]
    for at in with_each_bad_bit(pocket.path, data):
        assert all(is_hit(data, each, at) for each in {*held} - {*pocket.read()})


async def test_a_damaged_wallet_is_spent_whole_and_its_paid_draw_is_collected(issuers, tmp_path):
    wallet, path = wallet_of(issuers, tmp_path), tmp_path / "wallet"
    await wallet.top_up(issuers.roster)
    issuers.tampers += [lose, lose]
    with pytest.raises(Refused):
        await wallet.draw_up_to(issuers.roster, 9)
    path.write_bytes(b"\xc1" + path.read_bytes()[1:])
    taken = {await wallet_of(issuers, tmp_path).take(issuers.roster) for _ in range(16)}
    assert (len(taken), await issuers.paid(), await wallet.count()) == (16, 16, 0)


async def test_a_file_in_which_nothing_is_whole_is_left_as_it_is(issuers, tmp_path):
    (tmp_path / "wallet").write_bytes(b"something else")
    with pytest.raises(BadInput, match="damaged"):
        await wallet_of(issuers, tmp_path).take(issuers.roster)
    assert (tmp_path / "wallet").read_bytes() == b"something else"


async def test_a_token_that_a_full_disk_refuses_is_kept_and_saved_later(issuers, tmp_path):
    wallet = wallet_of(issuers, tmp_path)
    credit = await wallet.take(issuers.roster)
    with mock.patch.object(os, "fsync", side_effect=OSError(errno.ENOSPC, "full")):
        await wallet.give_back(credit)
        assert await wallet.take(issuers.roster) == credit
        await wallet.give_back(credit)
        assert not wallet.is_saved
    await wallet.save()
    assert await wallet_of(issuers, tmp_path).take(issuers.roster) == credit
    assert await wallet.count() == 7


@pytest.mark.parametrize("failing", ["os.fsync", "tempfile.mkstemp"])
async def test_a_token_given_back_on_a_full_disk_outlives_the_agent(issuers, tmp_path, failing):
    wallet = wallet_of(issuers, tmp_path)
    returned = {await wallet.take(issuers.roster) for _ in range(2)}
    with mock.patch(failing, side_effect=OSError(errno.ENOSPC, "full")):
        for credit in returned:
            await wallet.give_back(credit)
    restarted = wallet_of(issuers, tmp_path)
    assert await restarted.count() == 8
    assert {await restarted.take(issuers.roster) for _ in range(2)} == returned
    assert await restarted.count() == 6
    files = b"".join(path.read_bytes() for path in tmp_path.glob("wallet*"))
    assert not any(credit.holder_secret in files for credit in returned)


async def test_a_slow_disk_stops_no_other_task_and_a_cancelled_take_loses_nothing(
    issuers, tmp_path
):
    await (wallet := wallet_of(issuers, tmp_path)).top_up(issuers.roster)
    is_syncing, may_end, loops_thread = threading.Event(), threading.Event(), threading.get_ident()

    def sync(_):
        assert threading.get_ident() != loops_thread, "the polls would wait for the disk"
        is_syncing.set()
        may_end.wait(PATIENCE_S)

    with mock.patch.object(os, "fsync", sync):
        taking = asyncio.create_task(wallet.take(issuers.roster))
        await eventually(lambda: is_syncing.is_set() or taking.done())
        taking.cancel()
        may_end.set()
        with pytest.raises(asyncio.CancelledError):
            await taking
    assert await wallet_of(issuers, tmp_path).count() == 8


async def test_with_an_issuer_dead_a_groups_last_credits_are_spent_and_no_batches_pile_up(issuers):
    async with issuers.one_more():
        pass
    wallet = wallet_of(issuers, batch=48)
    assert len({await wallet.take(issuers.roster) for _ in range(OPENING_CREDIT)}) == OPENING_CREDIT
    await issuers.accounts.grant(GROUP, 1000, b"more")
    await wallet.top_up(issuers.roster)
    assert await wallet.count() == 48


async def test_a_paid_batch_that_one_issuer_denies_is_collected_later(issuers):
    issuers.tampers += [plead_poverty, lose]
    wallet = wallet_of(issuers)
    await wallet.take(issuers.roster)
    await wallet.top_up(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (8, 9)


async def test_a_persons_wallet_draws_more_only_as_it_is_used(issuers, tmp_path):
    paid = []
    for _ in range(10):
        wallet = Wallet(issuers.code, issuers.caller, tmp_path / "wallet", 32, first_batch=2)
        await wallet.top_up(issuers.roster)
        paid.append(await issuers.paid())
        await wallet.take(issuers.roster)
    assert paid == [2, 2, 10, 10, 10, 10, 10, 10, 42, 42]
    issuers.publish(1)  # The rest expire unused.
    await wallet.top_up(issuers.roster)
    await wallet.top_up(issuers.roster)
    assert await issuers.paid() == 44


async def test_nor_does_a_keys_last_day_make_it_draw_again_and_again(issuers):
    wallet = Wallet(issuers.code, issuers.caller, None, 32, first_batch=2)
    for _ in range(11):
        await wallet.take(issuers.roster)
    issuers.publish(0, 1)
    federation = issuers.federation
    federation.publication = replace(federation.publication, token_key_since_s=1)
    for _ in range(5):
        await wallet.top_up(federation.roster())
    assert await issuers.paid() == 44


async def test_a_code_is_taken_as_messengers_and_word_processors_give_it(issuers):
    code = issuers.code
    for pasted in (
        f"\u200e{code}\u200b",
        f"Code: {code}",
        f"Tu código:\n{code}:",
        f"\u201c{code}\u201d.\n",
        *(code.replace("-", gap) for gap in "\u2013\u2011\u2212\u00a0\t"),
    ):
        await Wallet(pasted, issuers.caller, batch=1).take(issuers.roster)
    for wrong in ("...", "\u0416" + code):
        with pytest.raises(BadInput, match="not a member's code"):
            Wallet(wrong, issuers.caller)
