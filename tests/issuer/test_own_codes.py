"""A group keeps its own codes, through real issuers, on one seat's books."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, PeerFault, Unavailable
from blindpair.client.wallet import OutOfCredit, Wallet
from blindpair.issuer.copier import CodeCopier
from blindpair.issuer.desk import Desk
from blindpair.issuer.folder import IssuerFolder, add_key, forget_good_codes
from blindpair.issuer.members import code_hash, new_code, open_half, seal_half
from blindpair.issuer.service import Issuer
from blindpair.issuer.tallies import Tallies, part_of_cap
from blindpair.ledger import backup, codes, layout, records, usage
from blindpair.ledger.accounts import COVER_ACCOUNT, Accounts
from blindpair.ledger.audit import read_audit, take_audit
from blindpair.ledger.calls import Denied
from blindpair.ledger.codes import REVOKED, Codes
from blindpair.ledger.records import Group, NoConsent, NoCredit, TakenBack
from blindpair.ledger.restoring import Restore
from blindpair.net.calls import Caller, Rejected
from blindpair.net.folder import Folder
from blindpair.net.http import serve
from blindpair.net.member import background
from blindpair.ops import affairs as asking
from blindpair.ops.accounts import Treasurer, _renew_mandates, kept_grants
from blindpair.ops.own_codes import OwnCodes
from blindpair.protocol import affairs, code_lists, drawing, privacy_pass
from blindpair.protocol.affairs import DRAWS_STEP, Visit
from blindpair.protocol.code_lists import CodeList
from blindpair.protocol.config import Replica, Role, Rules
from blindpair.protocol.roster import Publication
from tests.ledger.test_gate import is_allowed, step
from tests.support.books import BareLedger
from tests.support.federation import Federation
from tests.support.issuers import issuer_key
from tests.support.known_bugs import known_bug
from tests.support.waiting import PATIENCE_S, eventually

OURS, THEIRS = "keeper-1", "keeper-2"
DAY_S = 86400


class World:
    def __init__(self, root: Path, caller: Caller) -> None:
        self.root, self.caller, self.ledger = root, caller, BareLedger(root / "first")
        self.federation = Federation()
        ours = tuple(it for it in self.ledger.config.groups if it.name in (OURS, THEIRS))
        config = self.federation.config
        self.federation.config = replace(config, groups=config.groups + ours)
        self.federation.publication = Publication(
            (issuer_key(0).public.encoded,), token_key_since_s=int(time.time())
        )
        self.office = mock.Mock(
            departed=set, path=Folder(root / "office").path, config=self.federation.config
        )
        self.office.applications.return_value = ()
        self.office_key = Folder(self.office.path).signer().public

    @property
    def treasurer(self) -> Treasurer:
        return Treasurer(self.office, self.ledger.office.store)

    @contextlib.asynccontextmanager
    async def issuers(self):
        self.federation.machines.clear()
        self.tallies = list[Tallies]()
        async with contextlib.AsyncExitStack() as stack:
            for at in range(2):
                store, key = self.ledger.member("issuer", str(at)).store, bytes([at]) * 32
                store.watch = mock.AsyncMock(return_value=True)  # Bare books do not wait.
                add_key(folder := self.root / f"issuer-{at}", issuer_key(0))
                copier = CodeCopier(Codes(store, with_signatures=True), folder)
                self.tallies.append(copier.copy.tallies)
                stack.push_async_callback(copier.copy.tallies.save)
                issuer = Issuer(copier.copy, Accounts(store), lambda: self.roster, copier, key)
                desk = Desk(key, copier.copy, store, lambda: self.roster, copier)
                routes = issuer.routes() + desk.routes()
                port = await stack.enter_async_context(serve("127.0.0.1", 0, routes))
                await stack.enter_async_context(background(copier.run()))
                await eventually(partial(getattr, copier, "has_ledger"), PATIENCE_S)
                signer = SimpleNamespace(public=key)
                self.federation.add(Role.ISSUER, "front", signer, url=f"http://127.0.0.1:{port}")
            self.roster = self.federation.roster()
            yield

    async def codes(self, group=OURS) -> OwnCodes:
        folder, signer = Folder(self.root / group).path, self.ledger.signers[group]
        await (own := OwnCodes(group, signer, folder, self.office_key, self.roster)).refresh()
        return own

    async def draw(self, code: str, count: int = 1) -> int:
        await (wallet := Wallet(code, self.caller, batch=count)).top_up(self.roster)
        return await wallet.count()

    async def draw_at(self, issuer: int, code: str, seed: bytes, count: int, is_signed=True):
        key = issuer_key(0).public
        requests = privacy_pass.Draw(key.encoded, seed.ljust(32, b"."), count).requests()
        draw_id = privacy_pass.draw_id(key, key.blinded_messages(requests))
        signed = drawing.authorization(code, 0, count, draw_id)
        return await self.caller.post(
            self.roster.listed(Role.ISSUER)[issuer].url + privacy_pass.BATCH_PREFIX + key.id.hex(),
            privacy_pass.BATCH_REQUEST_TYPE,
            requests,
            timeout_s=PATIENCE_S,
            max_bytes=count * privacy_pass.RESPONSE_BYTES + 999,
            authorization=signed if is_signed else f"Bearer {drawing.shown_of(code)}",
        )

    def an_hour_passes(self) -> None:
        for tallies in self.tallies:
            tallies.of(OURS, self.roster.config.rules, time.time()).end_period()

    async def offer(self, wanted: CodeList, signer: str, under: str = "") -> dict[str, str]:
        """As an issuer with changed code would. Returns the ledger's codes."""
        held, signed = (
            Codes(self.ledger.issuer.store),
            wanted.signed_by(self.ledger.signers[signer]),
        )
        await held.offer_list(under or wanted.group, signed)
        return await held.list()

    def list_of(self, group, serial, **fields):
        sets = {k: frozenset(v) if isinstance(v, list) else v for k, v in fields.items()}
        return CodeList(group, self.ledger.signers[group].public, serial, **sets)

    def copy(self) -> dict[str, bytes]:
        name = self.ledger.books.snapshot().write(path := self.root / "checkpoint")
        backup.copy_rows(lambda: backup.read_checkpoint(path, name), values := dict[str, bytes]())
        return values

    def restore(self, *copies) -> None:
        Restore(copies).write(values := dict[str, bytes]())
        rows = [(key, 1, bytes(8) + value) for key, value in sorted(values.items())]
        signers = iter(self.ledger.signers.values())
        with mock.patch("tests.support.books.Signer", mock.Mock(generate=lambda: next(signers))):
            self.ledger = BareLedger(self.root / f"after-{len(self.ledger.blocks)}", rows, 1)
        for at in range(2):
            forget_good_codes(self.root / f"issuer-{at}", self.office_key)


@pytest.fixture
async def world(tmp_path, monkeypatch):
    monkeypatch.setattr("blindpair.issuer.copier._CATCH_UP_S", PATIENCE_S)
    monkeypatch.setattr("blindpair.issuer.copier._LOOK_EVERY_S", 0.05)
    monkeypatch.setattr("blindpair.issuer.service._ROUND_S", 0.01)
    monkeypatch.setattr("blindpair.protocol.affairs._EPOCHS_IN_A_PERIOD", 10**9)  # None ends alone.
    async with Caller() as caller:
        made = World(tmp_path, caller)
        for group in (OURS, THEIRS):
            await made.treasurer.grant(group, 1000, "opening")
        yield made


def made_up(number: int) -> str:
    return f"_{number:064x}"


async def test_a_group_makes_labels_lists_and_revokes_its_codes(world):
    async with world.issuers():
        (by_office,) = await world.treasurer.make_codes(OURS, 1)
        ana, ben = await (await world.codes()).make(["ana", "ben"])
        assert len(drawing.letters_of(ana)) == 40
        assert ana[-24:] == by_office[-24:], "a seat could tell whose codes draw"
        (own := await world.codes()).label(by_office.lower(), "cy")
        assert [await world.draw(code) for code in (ana, ben, by_office)] == [1, 1, 1]
        assert await own.revoke(["ana", "cy"]) == 2
        for code in (ana, by_office):
            with pytest.raises(BadInput, match="not known"):
                await world.draw(code)
        assert await world.draw(ben) == 1
        await world.treasurer.revoke(ben)
        await (own := await world.codes()).make(["ana"])
        lines = [(it.label, it.is_revoked) for it in own.lines()]
    assert lines == [("ana", False), ("ana", True), ("ben", True), ("cy", True)]
    assert all(it.consent for it in (await take_audit(world.ledger.office.store)).draws)


async def test_no_label_leaves_the_groups_folder_and_no_code_is_kept(world):
    async with world.issuers():
        (code,) = await (await world.codes()).make(["Rosa at number nine"], cap=5)
        await world.draw(code)
    files = {it: it.read_bytes() for it in world.root.rglob("*") if it.is_file()}
    assert [it.parent.name for it in files if b"Rosa" in files[it]] == [OURS]
    assert not any(code[:24].encode() in it or code[25:].encode() in it for it in files.values())


async def test_bad_input_changes_nothing(world):
    async with world.issuers():
        (theirs,) = await (await world.codes(THEIRS)).make([""])
        await (own := await world.codes()).make(["ana"])
        before = own.lines()
        for labels in (["ana"], ["bo", "bo"], ["two\nlines"], [" "], ["x" * 61], [before[0].id]):
            with pytest.raises(BadInput, match="label"):
                await own.make(labels)
        for name in ("anna", "", theirs):
            with pytest.raises(BadInput, match="no one code"):
                await own.revoke(["ana", name])
        with pytest.raises(BadInput, match="at most"):
            await own.make([""] * code_lists.MOST_CODES)
        assert (await world.codes()).lines() == before


async def test_a_cap_holds_across_issuers_and_their_restarts_and_can_be_raised(world):
    async with world.issuers():
        (code,) = await (await world.codes()).make(["ana"], cap=2 * DRAWS_STEP)
        await world.draw_at(0, code, b"a", DRAWS_STEP)
        await world.draw_at(1, code, b"b", DRAWS_STEP - 1)
    async with world.issuers():
        world.an_hour_passes()
        assert await world.draw(code) == 1
        await world.draw_at(1, code, b"c", DRAWS_STEP)
        world.an_hour_passes()
        with pytest.raises(OutOfCredit, match="capped"):
            await world.draw(code, 4)
        await (await world.codes()).cap("ana", None)
        assert await world.draw(code, 4) == 4
    assert await Accounts(world.ledger.office.store).balance(OURS) == 1000 - 3 * DRAWS_STEP - 4


async def test_a_draw_that_was_paid_for_is_finished_at_the_cap_and_counts_once(world):
    async with world.issuers():
        (code,) = await (own := await world.codes()).make(["ana"], cap=2 * DRAWS_STEP)

        def send(at, seed, count=DRAWS_STEP):
            return world.draw_at(at, code, seed, count)

        assert await send(0, b"a") == await send(0, b"a") == await send(1, b"a")
        await asyncio.gather(*(send(1, b"b") for _ in range(5)))
        with pytest.raises(Rejected, match="not known"):
            await world.draw_at(0, code, b"c", DRAWS_STEP, is_signed=False)
        world.an_hour_passes()
        await own.refresh()
        assert [it.drawn for it in own.lines()] == [2 * DRAWS_STEP]
        with mock.patch.object(CodeCopier, "catch_up", side_effect=AssertionError):
            for at in range(2):  # The seats hear of no group.
                with pytest.raises(Rejected, match="cap"):
                    await send(at, b"c", 1)
    async with world.issuers():
        assert await send(0, b"a")
    assert await Accounts(world.ledger.office.store).balance(OURS) == 1000 - 2 * DRAWS_STEP


@pytest.mark.parametrize("cap", [0, 1, 2, 7, 100])
def test_the_issuers_parts_add_up_to_the_cap(cap):
    federation = Federation()
    second = replace(federation.config.groups[0], name="second", key=bytes(32))
    federation.config = replace(federation.config, groups=(*federation.config.groups, second))
    keys = [federation.add(Role.ISSUER, name).key for name in ("front", "front", "second")]
    assert sum(part_of_cap(cap, federation.roster(), key) for key in keys) == cap
    federation.machines.pop()
    assert sum(part_of_cap(cap, federation.roster(), key) for key in keys) == cap // 2


def test_the_view_shows_only_heavy_codes_and_dates_no_draw(tmp_path):
    tallies, rules, start_s = Tallies(tmp_path), Rules("", bytes(32)), 1_800_000_000

    def at(hours):
        return tallies.of(OURS, rules, start_s + hours * 3600)

    at(0).add("light", b"1", DRAWS_STEP - 1)
    at(0).add("heavy", b"2", 3 * DRAWS_STEP - 1)
    assert at(0.9).view() == {}
    assert at(1).view() == {code_hash("heavy"): 2 * DRAWS_STEP}
    at(1).add("light", b"3", 1)
    assert at(9).view() == {code_hash("heavy"): 2 * DRAWS_STEP}, (
        "that hour's one draw was the light code's"
    )
    assert (at(24 * 31).view(), at(24 * 31).drawn) == ({}, {})


async def test_the_books_take_only_a_groups_own_list_and_only_forwards(world):
    one, two, three = map(made_up, (1, 2, 3))
    first = world.list_of(OURS, 1, made=[one, two], caps={one: 5})
    assert await world.offer(first, "issuer") == {}
    assert await world.offer(replace(first, key=world.ledger.signers[THEIRS].public), THEIRS) == {}
    assert await world.offer(world.list_of(THEIRS, 1, made=[one]), THEIRS, under=OURS) == {}
    assert await world.offer(first, OURS) == {one: OURS, two: OURS}
    second = world.list_of(OURS, 2, made=[one, two], revoked=[two], caps={one: 1})
    assert await world.offer(second, OURS) == (held := {one: OURS, two: REVOKED})
    forgetful = replace(first, serial=3, made=first.made | {three})
    for stale in (first, forgetful, replace(second, caps={})):
        assert await world.offer(stale, OURS) == held
    lists = await Codes(world.ledger.issuer.store).lists_since(0)
    assert codes.list_in(lists[OURS]) == second


async def test_no_list_takes_revokes_or_revives_a_code_that_is_not_its_groups(world):
    one, two = map(made_up, (1, 2))
    held = await world.offer(world.list_of(OURS, 1, made=[one, two], revoked=[two]), OURS)
    assert await world.offer(world.list_of(THEIRS, 1, made=[one, two]), THEIRS) == held
    greedy = world.list_of(THEIRS, 2, made=[one, two], revoked=[one])
    assert await world.offer(greedy, THEIRS) == held == {one: OURS, two: REVOKED}


async def test_another_groups_list_neither_caps_nor_stops_a_code_at_the_issuers(world):
    async with world.issuers():
        made = await (await world.codes()).make(["ana", "ben"])
        ana, ben = map(code_hash, made)
        await world.offer(world.list_of(THEIRS, 1, revoked=[ana], caps={ben: 0}), THEIRS)
        assert [await world.draw(code) for code in made] == [1, 1]


@pytest.mark.parametrize("key", [layout.CODE_LISTS, layout.HALVES, layout.USAGE, layout.PAY])
async def test_who_may_write_the_new_rows(world, key):
    writer = {layout.CODE_LISTS: "issuer", layout.USAGE: ""}.get(key, "office")
    for role in {"issuer", "office", "gateway", "registry", "replica"} - {writer}:
        with pytest.raises(Denied):
            await getattr(world.ledger, role).store.put(key + OURS * key.endswith("/"), b"x")


async def test_only_the_group_itself_can_visit_an_issuer_or_read_its_credit(world):
    config, now_s, signers = world.federation.config, int(time.time()), world.ledger.signers
    visit = Visit(OURS, bytes(32), now_s)
    assert affairs.open_visit(config, bytes(32), now_s, visit.signed_by(signers[OURS])) == visit
    for issuer, at_s, signer in (
        (b"1" * 32, now_s, OURS),
        (bytes(32), 0, OURS),
        (bytes(32), now_s, THEIRS),
    ):
        with pytest.raises(PeerFault):
            affairs.open_visit(config, issuer, at_s, visit.signed_by(signers[signer]))
    with pytest.raises(PeerFault):
        affairs.open_credit_pass(config, affairs.credit_pass(OURS, signers[THEIRS]))
    forged = seal_half(signers["issuer"], signers[OURS].public, "0" * 20)
    assert open_half(world.office_key, signers[OURS], forged) is None


async def test_a_group_is_told_if_no_issuer_entered_its_list(world):
    async with world.issuers():
        await (own := await world.codes()).make(["ana"])
        with mock.patch.object(Codes, "offer_list"), pytest.raises(Unavailable, match="confirm"):
            await own.revoke(["ana"])


async def test_a_group_ends_its_short_codes(world):
    store, short = world.ledger.office.store, new_code()
    mandate = records.mandate((await store.get(key := records.MANDATES + OURS)).value)
    await store.put(key, encode(replace(mandate, has_short_codes=True)))
    await Codes(store).put({code_hash(short): OURS})
    async with world.issuers():
        (new,) = await (own := await world.codes()).make(["ana"])
        assert (await world.draw(short), own.takes_short_codes) == (1, True)
        assert await own.end_short_codes() == 1
        await world.treasurer.grant(OURS, 1, "which renews the mandate")
        with pytest.raises(BadInput, match="not known"):
            await world.draw(short)
        assert (await world.draw(new), own.takes_short_codes) == (1, False)
    with pytest.raises(NoConsent):
        await Accounts(world.ledger.issuer.store).draw(OURS, 1, bytes(32), 0)


@pytest.mark.parametrize("survivor", ["a salvage", "the issuers", "the group"])
async def test_after_a_restore_from_before_it_a_revocation_stands(world, survivor):
    async with world.issuers():
        (leaked,) = await (own := await world.codes()).make(["ana"])
        copies = [world.copy()]
        await own.revoke(["ana"])
        (later,) = await own.make(["ben"], cap=2)
    world.restore(*copies, *[world.copy()] * (survivor == "a salvage"))
    for path in world.root.glob("issuer-*/lists/*") if survivor != "the issuers" else ():
        path.unlink()
    async with world.issuers():
        if survivor == "the group":
            await world.codes()
        with pytest.raises(BadInput, match="not known"):
            await world.draw(leaked)
        for at in range(2):
            await world.draw_at(at, later, bytes([at]), DRAWS_STEP)
        world.an_hour_passes()
        with pytest.raises(OutOfCredit, match="capped"):
            await world.draw(later)
    assert (await Codes(world.ledger.office.store).list())[code_hash(leaked)] == REVOKED


async def test_a_restore_gives_no_short_codes_to_a_group_whose_first_grant_the_backup_lacks(world):
    """W-gate-2. With them, an issuer could debit it with no member's signature."""
    backup = {records.FLOOR: encode(0), records.TOTALS: encode(records.Totals())}
    Restore([backup, kept_grants(world.office.path)]).write(values := dict[str, bytes]())
    _renew_mandates(world.office, values)
    assert records.decode_group(values[records.GROUPS + OURS]).granted
    assert not records.mandate(values[records.MANDATES + OURS]).has_short_codes


async def test_the_office_takes_back_only_what_is_left_and_a_restore_keeps_that(world):
    before = world.copy()
    await world.treasurer.grant(OURS, 9000, "a slip")
    async with world.issuers():
        await world.draw((await world.treasurer.make_codes(OURS, 1))[0], 10)
    for _ in range(2):
        assert await world.treasurer.take_back(OURS, 9000, "a slip") == (9000, 990)
    assert await world.treasurer.take_back(THEIRS, 5000, "all") == (1000, 0)
    with pytest.raises(NoCredit):
        await world.treasurer.take_back(THEIRS, 1, "more")
    with pytest.raises(BadInput, match="positive"):
        await world.treasurer.take_back(OURS, -5, "less")
    assert not (await take_audit(world.ledger.office.store)).violations()
    kept = kept_grants(world.office.path)
    Restore([before, kept]).write(values := dict[str, bytes]())
    assert not (restored := read_audit(0, values)).violations()
    assert [restored.groups[name].balance for name in (OURS, THEIRS)] == [1000, 0]


@pytest.mark.parametrize(
    ("role", "prefix", "after", "may"),
    [
        ("office", records.GRANTS, Group(4, 4), True),
        ("office", records.GRANTS, Group(3, 4), False),
        ("issuer", records.GRANTS, Group(4, 4), False),
        ("issuer", records.DRAWS + "0/", Group(10, 0), False),
    ],
)
def test_who_may_take_credit_back(role, prefix, after, may):
    count = after.granted - 10 or after.drawn - 4
    steps = {
        records.GROUPS + "a": (Group(10, 4), after),
        prefix + "0" * 64: (None, TakenBack("a", count)),
        records.MANDATES + "a": (None, None),
        records.FLOOR: (None, None),
    }
    assert is_allowed(role, step(steps)) == may


async def test_a_reading_of_credit_dates_no_draw_but_shows_a_grant_or_a_drain(world):
    async def left():
        signed = affairs.credit_pass(OURS, world.ledger.signers[OURS])
        return (await asking.credit(world.roster, signed)).left

    await world.treasurer.take_back(OURS, 990, "")
    async with world.issuers():
        (code,) = await (await world.codes()).make([""])
        assert await left() == 10
        await world.draw(code, 2)
        assert await left() == 10
        await world.draw(code, 3)
        assert await left() == 5
        await world.treasurer.grant(OURS, 1, "one more")
        assert await left() == 6
    credit = await usage.read_credit(world.ledger.office.store, OURS, world.ledger.now_s)
    assert (credit.drawn_a_day, credit.days_left) == (5, 1)


def test_the_rate_is_that_of_the_last_week():
    stored = None
    for day in range(100, 130):
        stored = usage.with_draw(stored, 1000 if day < 120 else 10, day * DAY_S)
    assert usage.drawn_a_day(stored, 130 * DAY_S) == 10
    assert usage.drawn_a_day(usage.with_draw(stored, 70, 140 * DAY_S), 140 * DAY_S) == 10
    assert usage.drawn_a_day(stored, 140 * DAY_S) == usage.drawn_a_day(None, 0) == 0


async def test_the_pay_sheet_is_coarse_and_reaches_anyone(world, monkeypatch):
    monkeypatch.setattr("blindpair.issuer.desk._PAY_KEPT_S", -1)
    payouts = {records.payout_key(bytes([at]) * 32): n for at, n in enumerate((999, 2999))}
    rows = [(key, 1, bytes(8) + encode(count)) for key, count in payouts.items()]
    async with world.issuers():
        assert await asking.pay_sheet(world.roster) is None
        with mock.patch.object(backup, "fetch_rows", mock.AsyncMock(return_value=lambda: rows)):
            await world.treasurer.sums()
        sheet = await asking.pay_sheet(world.roster)
    assert [sheet.of(bytes([at]) * 32) for at in range(3)] == [0, 2000, 0]
    assert layout.PAY in world.copy()


async def test_no_list_bars_a_cover_nodes_code_before_the_office_has_entered_it(world):
    """Its hash is in the bundle that every group gets."""
    covers = code_hash(new_code())
    assert await world.offer(world.list_of(THEIRS, 1, revoked=[covers]), THEIRS) == {}


async def test_a_lying_issuer_cannot_stop_a_label_from_naming_its_code(world):
    async with world.issuers():
        (old,) = await (own := await world.codes()).make(["ana"])
        await own.revoke(["ana"])
        (leaked,) = await own.make(["ana"])
        with mock.patch.object(
            IssuerFolder, "codes_of", return_value={*map(code_hash, (old, leaked))}
        ):
            assert await (await world.codes()).revoke(["ana"]) == 1
        with pytest.raises(BadInput, match="not known"):
            await world.draw(leaked)


async def test_a_label_is_the_same_in_any_case(world):
    async with world.issuers():
        await (own := await world.codes()).make(["Rosa"])
        with pytest.raises(BadInput, match="taken"):
            await own.make(["rosa"])
        own.label("ROSA", "rosa")
        assert await own.revoke(["Rosa"]) == 1


async def test_a_label_is_the_same_in_any_unicode_form_and_may_be_persian(world):
    async with world.issuers():
        await (own := await world.codes()).make(
            ["Jos\u00e9", persian := "\u0639\u0644\u06cc\u200c\u0631"]
        )
        for alike in ("Jose\u0301", "\u200eJos\u00e9", persian.replace("\u200c", "")):
            with pytest.raises(BadInput, match="taken"):
                await own.make([alike])
        assert persian in [line.label for line in own.lines()]
        assert await own.revoke(["jose\u0301", persian]) == 2


@pytest.mark.parametrize("form", ["Code: {}", "\u200e{}", "{}  rosa"])
async def test_a_code_is_named_as_it_was_pasted(world, form):
    async with world.issuers():
        (code,) = await (own := await world.codes()).make([""])
        own.label(pasted := form.format(code.replace("-", "\u2013")), "ana")
        await own.cap(pasted, 100)
        assert await own.revoke([pasted]) == 1


def give(world, role: Role | str) -> None:
    """By an amendment that is in force at once."""
    config = world.federation.config
    if isinstance(role, Role):
        groups = (replace(it, roles=(role,)) if it.name == OURS else it for it in config.groups)
        world.federation.config = replace(config, groups=tuple(groups))
    else:
        world.federation.config = replace(config, replicas=(Replica(f"{OURS}/{role}", ""),))
    world.roster = world.federation.roster()


async def probes(world, hers: str, paid: Sequence[bytes] = ()) -> list[str]:
    """The group has kept a copy of her code. Under each cap, it tries draws that bear no signature
    and so cost nothing, and repeats those that it has `paid` for."""
    replies, own = [], await world.codes()
    for cap in (0, 2, 4, 2 * len(paid) + 2, 2 * DRAWS_STEP, None):
        await own._enter(replace(own._list, caps={} if cap is None else {code_hash(hers): cap}))
        for at, seed in itertools.product(range(2), (b"?", *paid[:1])):
            try:
                await world.draw_at(at, hers, seed, 1, is_signed=seed in paid)
                replies.append("sold")
            except Rejected as refusal:
                replies.append(str(refusal))
    return replies


@pytest.mark.parametrize("role", [Role.GATEWAY, Role.JUDGE])
async def test_no_group_can_time_a_members_draw_by_probing_her_cap(world, role):
    give(world, role)
    async with world.issuers():
        (hers,) = await (await world.codes()).make(["ana"])
        before = await probes(world, hers)
        await world.draw(hers)
        assert await probes(world, hers) == before, "its probe shows her draw"
        world.an_hour_passes()
        assert await probes(world, hers) == before, "it shows more than the list of codes does"


async def test_nor_by_repeating_draws_of_its_own_which_hers_might_displace(world):
    async with world.issuers():
        (hers,) = await (await world.codes()).make(["ana"])
        for seed in (paid := [bytes([number]) for number in range(8)]):
            await world.draw_at(0, hers, seed, 1)
        before = await probes(world, hers, paid)
        for number in range(8, 30):
            await world.draw_at(0, hers, bytes([number]), 1)
        assert await probes(world, hers, paid) == before


@pytest.mark.parametrize("role", [Role.GATEWAY, "ledger"])
async def test_a_group_loses_its_caps_and_counts_when_it_gains_a_gateway_or_a_seat(world, role):
    async with world.issuers():
        (code,) = await (await world.codes()).make(["ana"], cap=2)
        await world.draw_at(0, code, b"a", DRAWS_STEP)
        world.an_hour_passes()
        assert [(it.cap, it.drawn) for it in (await world.codes()).lines()] == [(2, DRAWS_STEP)]
        give(world, role)
        await world.draw_at(0, code, b"b", 1)
        own = await world.codes()
        for capping in (partial(own.cap, "ana"), partial(own.make, ["cy"])):
            with pytest.raises(BadInput, match="gateway or a ledger replica"):
                await capping(5)
    assert [(it.label, it.cap, it.drawn) for it in own.lines()] == [("ana", None, 0)]


@known_bug("U-affairs-1", "the list shows the hour of her draw")
async def test_a_group_that_spends_with_her_code_learns_nothing_either(world):
    async with world.issuers():
        (hers,) = await (await world.codes()).make(["ana"])
        await world.draw_at(0, hers, b"the group's", DRAWS_STEP - 1)
        world.an_hour_passes()
        before = (await world.codes()).lines()
        await world.draw_at(0, hers, b"her own", 1)
        world.an_hour_passes()
        assert (await world.codes()).lines() == before, "the list shows the hour of her draw"


async def test_the_office_takes_back_a_grant_to_each(world):
    await world.treasurer.take_back(THEIRS, 1000, "all")
    await world.treasurer.grant(COVER_ACCOUNT, 7, "cover")
    for _ in range(2):
        assert await world.treasurer.take_back_each(600, "a slip") == (600, 1)
    left = {name: it.balance for name, it in (await world.treasurer.balances()).items()}
    assert (left[OURS], left[THEIRS], left[COVER_ACCOUNT]) == (400, 0, 7)
