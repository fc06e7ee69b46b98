"""A question's credit and committees outlive its agent, and are never on a disk."""

import asyncio
import functools
import shutil
from unittest import mock

import aiohttp
import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Refused, Unavailable
from blindpair.client import keepsakes
from blindpair.client.agent import Agent
from blindpair.client.agent_socket import SOCKET_FILE, listen, stop_in
from blindpair.client.client import Client
from blindpair.client.endpoint import Endpoint
from blindpair.client.events import Paused
from blindpair.client.keepsakes import Keepsakes
from blindpair.client.shortlist import MEMORY_S, Shortlist
from blindpair.client.vault import Vault
from blindpair.client.wallet import Wallet
from blindpair.model import reference
from blindpair.net import clock
from blindpair.ops import sign_in
from blindpair.protocol.polls import Reply
from blindpair_lab.cheating.fisher import Fisher
from tests.client.test_paying_once import LETTER
from tests.client.test_second_try import OTHER, amend
from tests.support.agents import process_of, processes_of
from tests.support.federation import Federation
from tests.support.front import ANSWER, answer, expected, run, signed_in, stock, withhold
from tests.support.known_bugs import known_bug
from tests.support.network import COMMAND
from tests.support.waiting import eventually


@pytest.fixture
def home(front, tmp_path):
    front.set_rules(poll_period_s=0.3, deadline_s=90.0)
    front.honest.pace = 75
    signed_in(front, home := tmp_path / "me")
    try:
        (store := Vault.make(home)).put("trial", b"", 60)
        store.erase()
    except OSError:
        pytest.skip("the kernel's keyring may not be used here")
    yield home
    store.erase()


async def next_client(front, home, tokens=0):
    mirror = (await front.client(tokens)).mirror
    return Client(mirror, front.wallet, front.caller, keepsakes=Keepsakes.of_folder(home))


def heal(front):
    front.say, front.honest.lost = front.honest.say, {*front.honest.accepted}


async def cut_short(front, home):
    client, put_off = await next_client(front, home, 4), withhold(front, from_index=1)
    asking = asyncio.create_task(answer(client, []))
    await eventually(lambda: len(put_off) > 1)
    client.hang_up()
    with pytest.raises(Paused):
        await asking
    heal(front)
    return client


@pytest.mark.parametrize("end", ["a kill", "a move to another disk"])
async def test_the_same_command_goes_on_with_its_credit(front, home, end):
    await stock(front, home, 2)
    put_off, words = withhold(front, from_index=1), ("--max-tokens=100", "why")
    first = await asyncio.create_subprocess_exec(*COMMAND, "ask", f"--dir={home}", *words)
    await eventually(lambda: put_off, 120)
    if end == "a kill":
        process_of(home).kill()
    else:
        moved = shutil.copytree(home, home.with_name("moved"), ignore=lambda *_: [SOCKET_FILE])
        shutil.rmtree(home)
        home = moved
    assert await first.wait() == 1
    await eventually(lambda: not processes_of(home))
    heal(front)
    again = await run("ask", f"--dir={home}", *words)
    seed = int(again.stderr.partition("--seed ")[2].split()[0])
    assert (again.stdout, front.honest.charges) == (expected(seed=seed), 1)
    await eventually(lambda: not Vault(home).read())


@pytest.mark.parametrize("opinions", [1, 2])
async def test_what_0_6_0_left_goes_on_with_its_credits(front, home, opinions):
    """Each half of a second opinion now buys an answer."""
    store, paid = Vault(home), []
    for _ in range(opinions):
        await cut_short(front, home)
        paid.append(Keepsakes(store).paid(("why", 100, 1), 1))
        store.erase(paid[-1].name)
    first, books = paid[0], [[it.book, ["alder/ana"]] for it in paid]
    old = ["paid", first.until_s, first.sent, first.seed, opinions, books, first.model, 100]
    store.put(first.name, encode(old), 3600)
    client = await next_client(front, home)
    for _ in range(opinions):
        assert await answer(client, []) == ANSWER
    client.hang_up()
    assert (front.honest.charges, await front.wallet.count()) == (opinions, 3 * opinions)


async def test_nothing_goes_to_another_question_or_to_the_disk_and_stop_forgets(front, home):
    def files():
        return {path: path.read_bytes() for path in home.iterdir()}

    before, store = files(), Vault(home)
    await cut_short(front, home)
    kept, sent = Keepsakes(store), ("why", 100, 1)
    assert kept.paid(sent, None)
    assert not any(kept.paid(*it) for it in [(("who", 100, 1), 1), (sent, 2)])
    assert files() == before
    stop_in(home)
    assert not store.read()


async def test_the_same_words_get_no_more_committees(front, home, monkeypatch):
    async def refusal():
        client = await next_client(front, home, 1)
        with pytest.raises(Refused):
            await answer(client, [])
        client.hang_up()

    front.say = (fisher := Fisher(tricks=("says UNAVAILABLE",))).say
    for front.epoch in (1, 1, 2):
        await refusal()
        assert len(fisher.offered) == 3
    monkeypatch.setattr(clock, "now_s", lambda now_s=clock.now_s: now_s() + MEMORY_S)
    await refusal()
    assert len(fisher.offered) > 3


def test_committees_whose_machines_have_left_count_for_just_as_long_as_the_hint_says():
    before, after = (Federation().populate(40).roster() for _ in range(2))
    earlier = Shortlist(before, bytes(32))
    assert all(earlier.choose(place, 10 * place) for place in range(3))
    later = Shortlist(after, bytes(32), earlier.counted_names(100))
    due_at_s = 100 + later.wait_for_a_place_s(100)
    assert not later.choose(0, due_at_s - 1)
    assert later.choose(0, due_at_s)


@known_bug("U-tally-5", "it must wait")
def test_a_question_goes_on_after_a_crash_though_each_of_its_committees_has_lost_a_machine():
    federation = Federation().populate(40)
    earlier = Shortlist(federation.roster(), bytes(32))
    gone = {earlier.choose(place, 0).committee.hosts[0] for place in range(3)}
    federation.machines = [each for each in federation.machines if each.key not in gone]
    later = Shortlist(federation.roster(2), bytes(32), earlier.counted_names(60))
    assert later.choose(0, 60), "it must wait"


async def test_credit_is_the_last_to_lose_its_room(front, home, monkeypatch):
    monkeypatch.setattr(keepsakes, "_ROOM_BYTES", 1000)
    await cut_short(front, home)
    kept = Keepsakes.of_folder(home)
    assert (bool(kept.paid(("why", 100, 1), 1)), kept.named("why")) == (True, ())


async def test_the_kernel_erases_an_entry_by_itself(home):
    (store := Vault(home)).put("lasting", b"a", 600)
    store.put("brief", b"b", 600)
    store.put("brief", b"c", 1)
    await eventually(lambda: store.read() == {"lasting": b"a"})


async def test_signing_in_again_forgets_no_credit(front, home, tmp_path, monkeypatch):
    await cut_short(front, home)
    (card := tmp_path / "card").write_bytes(encode(sign_in.Card(front.federation.config)))
    monkeypatch.setattr(sign_in, "_try_code", mock.AsyncMock())
    monkeypatch.setattr(sign_in, "_is_signed_in", lambda *_: False)  # as after an amendment
    await sign_in.sign_in(card, "code", home)
    assert Keepsakes.of_folder(home).paid(("why", 100, 1), 1)


async def test_a_try_that_fails_early_renews_what_an_earlier_agent_left(front, home, monkeypatch):
    await cut_short(front, home)
    client = await next_client(front, home)
    for _ in range(3):
        monkeypatch.setattr(clock, "now_s", lambda now_s=clock.now_s: now_s() + 3000)
        offline = mock.patch.object(client.mirror, "require_fresh", side_effect=Unavailable)
        with offline, pytest.raises(Paused):
            await answer(client, [])
    assert client.keepsakes.paid(("why", 100, 1), 1)


@pytest.mark.parametrize("has_signed", [False, True])
async def test_a_token_that_had_yet_to_sign_goes_back_to_the_wallet(front, home, has_signed):
    client, put_off = await next_client(front, home, 2), withhold(front, from_index=1)
    if not has_signed:
        front.say = lambda poll: put_off.append(poll) or Reply()
    asking = asyncio.create_task(answer(client, []))
    await eventually(lambda: put_off)
    for due in (0 if has_signed else 1, 0):
        await Keepsakes.of_folder(home).refill(wallet := Wallet("code", front.caller))
        assert await wallet.count() == due
    client.hang_up()
    await asyncio.gather(asking, return_exceptions=True)


async def test_words_that_are_cut_to_fit_a_new_model_go_on_with_their_credit(front, home):
    async def ask(client, prompt):
        return "".join([piece.text async for piece in client.ask(prompt, seed=1, max_tokens=100)])

    client, put_off = await next_client(front, home, 4), withhold(front, from_index=1)
    asking = asyncio.create_task(ask(client, LETTER))
    await eventually(lambda: put_off)
    client.hang_up()
    with pytest.raises(Paused):
        await asking
    await amend(front, client := await next_client(front, home))
    heal(front)
    with pytest.raises(BadInput) as told:
        await ask(client, LETTER)
    assert await ask(client, LETTER[:500]) == reference.answer(OTHER, LETTER[:500], 1, 100)
    client.hang_up()
    assert (front.honest.charges, "goes on with that credit" in str(told.value)) == (1, True)


async def test_so_do_those_of_a_caller_of_serve(front, home):
    async def post(client, prompt):
        with listen(home) as listener:
            async with (
                Agent(client, is_local=True).listening(listener),
                Endpoint(home).listen(0) as url,
                aiohttp.ClientSession() as session,
            ):
                body = {"prompt": prompt, "seed": 1, "max_tokens": 100}
                async with session.post(f"{url}/completions", json=body) as reply:
                    return reply.status, await reply.text()

    client, put_off = await next_client(front, home, 4), withhold(front, from_index=1)
    asking = asyncio.create_task(post(client, LETTER))
    await eventually(lambda: put_off)
    client.hang_up()
    assert "on this credit" in (await asking)[1]
    await amend(front, client := await next_client(front, home))
    heal(front)
    (refused, told), (status, _) = await post(client, LETTER), await post(client, LETTER[:500])
    client.hang_up()
    assert (refused, status, front.honest.charges) == (400, 200, 1)
    assert "goes on with that credit" in told


@pytest.mark.parametrize(("room_bytes", "count"), [(None, 12), (1700, 3)])
async def test_like_questions_that_come_again_at_once_each_find_their_own(
    front, home, monkeypatch, room_bytes, count
):
    """If the vault has had to drop one of them, that costs no other."""

    async def ask(client):
        pieces = client.ask("why", seed=None, max_tokens=16, on_seed=seeds.add)
        assert [piece async for piece in pieces]

    entries = {}  # in place of the keyring, whose room all tests share
    store = mock.Mock(read=entries.copy, erase=lambda name: entries.pop(name, None))
    store.put = lambda name, data, _: entries.update({name: data})
    monkeypatch.setattr(Vault, "make", lambda _: store)
    front.set_rules(poll_period_s=1.0)
    monkeypatch.setattr(keepsakes, "_ROOM_BYTES", room_bytes or keepsakes._ROOM_BYTES)
    for _ in range(2):
        client, seeds = await next_client(front, home, 2 * count), set()
        client._replay_by = functools.partial(slowly, client._replay_by)
        await asyncio.gather(*(ask(client) for _ in range(count)))
        client.hang_up()
        heal(front)
    assert (len(seeds), front.honest.charges) == (count, count + bool(room_bytes))


async def slowly(replay_by, *arguments):
    await asyncio.sleep(0.01)
    return await replay_by(*arguments)


async def test_its_committees_serve_it_though_an_epoch_has_begun_since(front, home):
    await cut_short(front, home)
    front.epoch += 1
    client = await next_client(front, home)
    assert await answer(client, []) == ANSWER
    client.hang_up()
    epochs = [it.question.manifest.terms.epoch for it in front.honest.accepted.values()]
    assert (client.mirror.roster.epoch, front.honest.charges) == (2, 1)
    assert 1 in epochs[1:]
