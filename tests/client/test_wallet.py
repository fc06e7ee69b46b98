import asyncio
import contextlib
import dataclasses
import stat
import sys
import time
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client.purse import Contents, Purse
from blindpair.client.wallet import OutOfCredit, Wallet
from blindpair.issuer.folder import IssuerFolder
from blindpair.issuer.members import new_code
from blindpair.net.http import Reply
from blindpair.protocol.privacy_pass import Draw, TokenKey, keyring
from tests.support.issuers import OPENING_CREDIT, Issuers, issuer_key
from tests.support.tokens import mint

TAKER = """
import asyncio, pathlib, sys, time
from blindpair.client.wallet import Wallet
from blindpair.net.calls import Caller
from blindpair.protocol.config import decode_config
from blindpair.protocol.roster import open_roster

async def main(folder, code, count):
    config = decode_config((folder / "config").read_bytes())
    roster = open_roster(config, (folder / "roster").read_bytes(), time.time())
    async with Caller() as caller:
        wallet = Wallet(code, caller, folder / "wallet", batch=8)
        for _ in range(count):
            print((await wallet.take(roster)).token.id.hex())

asyncio.run(main(pathlib.Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])))
"""


async def start_taker(issuers: Issuers, folder: Path, count: int) -> asyncio.subprocess.Process:
    if not (folder / "roster").exists():
        (folder / "config").write_bytes(encode(issuers.federation.config))
        (folder / "roster").write_bytes(encode(issuers.roster.signed))
    command = [sys.executable, "-c", TAKER, str(folder), issuers.code, str(count)]
    return await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)


def wallet_of(issuers: Issuers, folder: Path | None = None, batch: int = 8) -> Wallet:
    return Wallet(issuers.code, issuers.caller, folder and folder / "wallet", batch)


async def lose(_: Reply) -> Reply:
    raise ConnectionError


async def spoil(reply: Reply) -> Reply:
    return dataclasses.replace(reply, body=reply.body[::-1])


async def plead_poverty(_: Reply) -> Reply:
    return Reply.error(402, "no credit")


def without_key(key_epoch: int) -> contextlib.AbstractContextManager[object]:
    held = IssuerFolder.key

    def key(folder: IssuerFolder, public: TokenKey) -> object:
        if public.id == issuer_key(key_epoch).public.id:
            raise Unavailable("this issuer has not yet received that token key")
        return held(folder, public)

    return mock.patch.object(IssuerFolder, "key", key)


async def test_tokens_are_drawn_ahead_and_taking_one_calls_nobody(issuers: Issuers) -> None:
    wallet = wallet_of(issuers)
    await wallet.top_up(issuers.roster)
    await wallet.top_up(issuers.roster)
    for _ in range(8):
        credit = await wallet.take(issuers.roster)
        keyring(issuers.roster.listing.publication).verify(credit.token, credit.holder.public)
    assert (await wallet.count(), await issuers.paid()) == (0, 8)


async def test_concurrent_takers_get_different_tokens(issuers: Issuers) -> None:
    wallet = wallet_of(issuers)
    taken = await asyncio.gather(*(wallet.take(issuers.roster) for _ in range(20)))
    assert len(set(taken)) == 20
    assert (await wallet.count(), await issuers.paid()) == (4, 24)


async def test_processes_share_a_private_file(issuers: Issuers, tmp_path: Path) -> None:
    takers = [await start_taker(issuers, tmp_path, 15) for _ in range(4)]
    taken = [line for taker in takers for line in (await taker.communicate())[0].split()]
    assert len(taken) == len(set(taken)) == 60
    assert (await wallet_of(issuers, tmp_path).count(), await issuers.paid()) == (4, 64)
    assert stat.S_IMODE((tmp_path / "wallet").stat().st_mode) == 0o600


async def test_a_client_killed_after_paying_still_gets_its_tokens(
    issuers: Issuers, tmp_path: Path
) -> None:
    async def kill_the_client(reply: Reply) -> Reply:
        taker.kill()
        await taker.wait()
        return reply

    issuers.tampers.append(kill_the_client)
    taker = await start_taker(issuers, tmp_path, 1)
    await taker.communicate()
    wallet = wallet_of(issuers, tmp_path)
    assert (await wallet.count(), await issuers.paid()) == (0, 8)
    await wallet.top_up(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (8, 8)


@pytest.mark.parametrize("fault", ["lose", "spoil", "plead_poverty"])
async def test_the_other_issuer_finishes_a_draw_that_one_was_paid_for(
    issuers: Issuers, fault: str
) -> None:
    issuers.tampers.append({"lose": lose, "spoil": spoil, "plead_poverty": plead_poverty}[fault])
    wallet = wallet_of(issuers)
    await wallet.top_up(issuers.roster)
    assert (await wallet.count(), await issuers.paid(), issuers.tampers) == (8, 8, [])


async def test_a_dead_issuer_is_passed_over(issuers: Issuers) -> None:
    async with issuers.one_more():
        pass
    wallet = wallet_of(issuers, batch=1)
    assert len({await wallet.take(issuers.roster) for _ in range(30)}) == await issuers.paid() == 30


async def test_a_draw_outlives_an_outage_and_a_new_key(issuers: Issuers) -> None:
    issuers.tampers += [lose, lose]
    wallet = wallet_of(issuers)
    with pytest.raises(Refused, match="no issuer gave us tokens") as refusal:
        await wallet.take(issuers.roster)
    assert refusal.value.retry_after_s > 0
    issuers.publish(0, 1)
    assert (await wallet.take(issuers.roster)).token.key_id == issuer_key(0).public.id
    assert (await wallet.count(), await issuers.paid()) == (7, 8)


@pytest.mark.parametrize("was_paid", [False, True])
async def test_a_draw_whose_key_no_issuer_has_holds_up_no_other(
    issuers: Issuers, tmp_path: Path, was_paid: bool
) -> None:
    """The issuers have been replaced. Should the key turn up, what was paid for still comes."""
    issuers.tampers += [lose, lose]
    with contextlib.ExitStack() as stack:
        if not was_paid:
            stack.enter_context(without_key(0))
        with pytest.raises(Refused):
            await wallet_of(issuers, tmp_path).take(issuers.roster)
    issuers.tampers.clear()
    issuers.publish(0, 1)
    with without_key(0):
        taken = [await wallet_of(issuers, tmp_path).take(issuers.roster) for _ in range(16)]
    taken += [await wallet_of(issuers, tmp_path).take(issuers.roster) for _ in range(16)]
    assert len(set(taken)) == await issuers.paid() == 32
    assert sum(each.token.key_id == issuer_key(0).public.id for each in taken) == 8


async def test_an_old_roster_does_not_drop_a_draw_that_was_set_aside(issuers: Issuers) -> None:
    wallet, old_roster = wallet_of(issuers), issuers.roster
    issuers.tampers += [lose, lose]
    with pytest.raises(Refused):
        await wallet.take(old_roster)
    issuers.publish(0, 1)
    with mock.patch.object(wallet, "_post", side_effect=TimeoutError), pytest.raises(Refused):
        await wallet.take(issuers.roster)
    await wallet.take(old_roster)
    await wallet.take(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (6, 8)


@pytest.mark.parametrize("has_set_aside", [False, True])
async def test_a_wallet_of_the_last_release_opens_whole(
    issuers: Issuers, tmp_path: Path, has_set_aside: bool
) -> None:
    """It left out its last field while that was empty."""
    held = (mint(issuer_key(0)), mint(issuer_key(0)))
    draw = Draw(issuer_key(0).public.encoded, bytes(32), 8)
    fields = (held, None, 0, (draw,)) if has_set_aside else (held, draw, 0)
    (tmp_path / "wallet").write_bytes(encode(fields))
    wallet = wallet_of(issuers, tmp_path, batch=1)
    await wallet.top_up(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (10, 8)
    assert (await wallet.take(issuers.roster), await wallet.take(issuers.roster)) == held


async def test_a_paid_draw_that_was_set_aside_is_collected_by_a_wallet_that_is_full(
    issuers: Issuers, tmp_path: Path
) -> None:
    """A member who seldom asks might not draw again before its key is retired."""
    issuers.tampers += [lose, lose]
    with pytest.raises(Refused):
        await wallet_of(issuers, tmp_path).take(issuers.roster)
    issuers.publish(0, 1)
    with without_key(0):
        await wallet_of(issuers, tmp_path).top_up(issuers.roster)
    wallet = wallet_of(issuers, tmp_path)
    assert (await wallet.count(), await issuers.paid()) == (8, 16)
    await wallet.top_up(issuers.roster)
    assert (await wallet.count(), await issuers.paid()) == (16, 16)
    assert (await wallet.take(issuers.roster)).token.key_id == issuer_key(0).public.id


@pytest.mark.parametrize(("hours_left", "key_epoch"), [(25, 0), (23, 1), (-1, 1)])
async def test_no_question_starts_under_a_key_in_its_last_day(
    issuers: Issuers, hours_left: int, key_epoch: int
) -> None:
    """So a second try, even hours later, never finds that its token's key has gone."""
    wallet, federation = wallet_of(issuers), issuers.federation
    await wallet.top_up(issuers.roster)
    issuers.publish(0, 1)
    since_s = time.time() - federation.config.rules.token_key_s + 3600 * hours_left
    federation.publication = replace(federation.publication, token_key_since_s=int(since_s))
    await wallet.top_up(roster := federation.roster())
    assert await issuers.paid() == 8 * (1 + key_epoch)  # ahead of the question
    assert (await wallet.take(roster)).token.key_id == issuer_key(key_epoch).public.id


async def test_a_wallet_that_has_a_token_does_not_need_an_issuer(issuers: Issuers) -> None:
    wallet = wallet_of(issuers)
    for _ in range(7):
        await wallet.take(issuers.roster)
    issuers.tampers += [lose, lose]
    await wallet.top_up(issuers.roster)
    await wallet.take(issuers.roster)
    assert not issuers.tampers


async def test_a_token_given_back_is_the_next_taken(issuers: Issuers, tmp_path: Path) -> None:
    wallet = wallet_of(issuers, tmp_path)
    credit = await wallet.take(issuers.roster)
    await wallet.give_back(credit)
    await wallet.give_back(credit)
    assert await wallet.count() == 8
    assert await wallet.take(issuers.roster) == credit


async def test_expired_tokens_are_dropped_but_not_by_an_old_roster(issuers: Issuers) -> None:
    wallet, old_roster = wallet_of(issuers), issuers.roster
    await wallet.top_up(old_roster)
    issuers.publish(1)
    assert (await wallet.take(issuers.roster)).token.key_id == issuer_key(1).public.id
    with pytest.raises(Refused, match="no issuer gave us tokens"):
        await wallet.take(old_roster)
    assert (await wallet.count(), await issuers.paid()) == (7, 16)


async def test_a_groups_last_credits_can_be_spent(issuers: Issuers) -> None:
    wallet = wallet_of(issuers, batch=48)
    assert len({await wallet.take(issuers.roster) for _ in range(OPENING_CREDIT)}) == OPENING_CREDIT
    with pytest.raises(OutOfCredit):
        await wallet.take(issuers.roster)


async def test_a_wrong_code_is_bad_input(issuers: Issuers) -> None:
    with pytest.raises(BadInput, match="not known"):
        await Wallet(new_code(), issuers.caller).take(issuers.roster)
    with pytest.raises(BadInput):
        Wallet("a\r\nb", issuers.caller)


@given(noise=st.binary(), at=st.integers(0, 400))
def test_fuzz(tmp_path_factory: pytest.TempPathFactory, noise: bytes, at: int) -> None:
    valid, path = encode(Contents((mint(issuer_key(0)),))), tmp_path_factory.getbasetemp() / "fuzz"
    path.write_bytes(valid[:at] + noise + valid[at + len(noise) :])
    with contextlib.suppress(BadInput):
        Purse(path).read()


@pytest.mark.parametrize("spent", [1, 2, 5, 7, 8])
async def test_a_backup_shows_two_spent_tokens_at_most_and_loses_no_other(
    issuers: Issuers, tmp_path: Path, spent: int
) -> None:
    await (wallet := wallet_of(issuers, tmp_path)).top_up(issuers.roster)
    backup, held = (tmp_path / "wallet").read_bytes(), Purse(tmp_path / "wallet").read().credits
    used = [await wallet.take(issuers.roster) for _ in range(spent)]
    (tmp_path / "wallet").write_bytes(backup)
    shown = []
    while await (wallet := wallet_of(issuers, tmp_path)).count():  # a new agent each time
        shown.append(credit := await wallet.take(issuers.roster))
        assert credit.token.id not in (tmp_path / "wallet").read_bytes()
        if credit in used:
            await wallet.note_spent(credit)
    assert len(set(shown) & set(used)) == min(spent, 2)
    assert {*shown, *used} == set(held)


async def test_a_gateway_that_charges_what_it_refused_costs_no_other_token(
    issuers: Issuers, tmp_path: Path
) -> None:
    for left in (7, 6, 5):
        wallet = wallet_of(issuers, tmp_path)
        await wallet.give_back(refused := await wallet.take(issuers.roster))
        wallet = wallet_of(issuers, tmp_path)
        assert await wallet.take(issuers.roster) == refused
        await wallet.note_spent(refused)
        assert await wallet.count() == left
