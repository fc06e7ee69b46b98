"""Real mirrors and registries, founded by the guide's commands. The tests follow in order."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from blindpair.base.errors import BlindpairError
from blindpair.net.http import Reply, Request, Route, serve
from blindpair.net.links import split_address
from blindpair.ops import page
from blindpair.ops.founding import urls_of
from blindpair.ops.office import Office
from blindpair.protocol.config import Role
from blindpair.protocol.launching import PROOF_PATH, Proof
from blindpair.protocol.roster import Roster, decode_signed_roster
from blindpair.registry.watcher import visit
from tests.support.apart import GROUPS, Apart
from tests.support.drivers import chromium
from tests.support.mirrors import mirror_of
from tests.support.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.story

EPOCH_S, GRACE_S = 2, 20
RULES = {"epoch_s": EPOCH_S, "roster_grace_s": GRACE_S, "deadline_s": 10, "aim_s": 10}
HONEST, LIAR = "holly", "ivies"


@pytest.fixture(scope="module")
def apart(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Apart]:
    with contextlib.closing(Apart(tmp_path_factory.mktemp("mirrors"))) as apart:
        for group, roles in (GROUPS | {LIAR: "mirror"}).items():
            apart.apply(group, roles)
        apart.found(*(f"--rule={name}={value}" for name, value in RULES.items()))
        for group in (*GROUPS, LIAR):
            apart.accept(group)
        apart.start(*apart.nodes("ledger", "registry", "issuer", "relay", "mirror"))
        apart.start(f"{LIAR}/mirror")
        yield apart


def urls(apart: Apart) -> list[str]:
    return urls_of(Office(apart.root / "office").applications(), "mirror")


async def served(url: str, holding: bytes = b"<html") -> tuple[bytes, bytes]:
    """The page and its proof, once the mirror serves a page with those bytes in it."""
    async with asyncio.timeout(PATIENCE_S):
        while holding not in (html := await visit(url)):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    return html, await visit(f"{url}{PROOF_PATH}?")


async def roster_after(apart: Apart, epochs: int) -> Roster:
    office, first = Office(apart.root / "office"), None
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(BlindpairError):
                roster = await office.roster()
                first = first or roster.epoch
                if roster.epoch >= first + epochs:
                    return roster
            await asyncio.sleep(0.2)


async def first_amended_roster(apart: Apart) -> Roster:
    """From the registries' disks, since a relay serves only the newest."""
    genesis = Office(apart.root / "office").config

    def saved() -> list[Path]:
        paths = apart.root.glob("*/registry/rosters/*.roster")
        return [path for path in paths if int(path.stem) >= genesis.epochs.stop]

    await eventually(saved)
    first = min(saved(), key=lambda path: int(path.stem))
    return Roster(genesis, decode_signed_roster(first.read_bytes()))


def mirrors_of(roster: Roster) -> set[str]:
    return {mirror.operator for mirror in roster.serving(Role.MIRROR)}


def accusers(apart: Apart, mirror: str) -> set[str]:
    return {path.parts[-4] for path in apart.root.glob(f"*/registry/caught/{mirror}")}


async def test_a_saved_launcher_runs_a_new_page_and_soon_refuses_the_old(
    apart: Apart, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = await served(urls(apart)[0])
    saved = tmp_path / "saved.html"
    saved.write_bytes((apart.root / "alder" / page.LAUNCHER_FILE).read_bytes())
    template = page.template
    monkeypatch.setattr(page, "template", lambda name: template(name).replace("<h2", "<h2 new"))
    await asyncio.to_thread(apart.amend, "page=release")
    # An amendment takes effect with a roster. We wait less than the five minutes promised for it.
    withdrawn_at_s = (await first_amended_roster(apart)).listing.starts_at_s
    assert withdrawn_at_s <= time.time()
    proofs = [(await served(url, b"<h2 new"))[1] for url in urls(apart)]

    old_hash = msgspec.json.decode(old[1], type=Proof).endorsements[0].page
    endorsements = msgspec.json.decode(proofs[0], type=Proof).endorsements
    last_s = max(each.expires_at_s for each in endorsements if each.page == old_hash)
    # An epoch that was being opened at that very moment may still name the old page.
    assert last_s <= withdrawn_at_s + EPOCH_S + GRACE_S + 2
    async with chromium(tmp_path) as driver, mirror_of(old[0], proofs[0]) as replayer:
        await driver.open(saved.as_uri())
        await driver.until("document.querySelector('h2[new]') !== null")
        await asyncio.sleep(last_s - time.time())
        saved.write_bytes(page.render_launcher(Office(apart.root / "office").config, [replayer]))
        await driver.open(saved.as_uri())
        await driver.until("document.body.dataset.state === 'expired'")
    assert not accusers(apart, "*")


async def test_a_launcher_does_without_a_registry_and_a_mirror(
    apart: Apart, tmp_path: Path
) -> None:
    apart.stop(*(stopped := ["gorse/registry", f"{HONEST}/mirror"]), f"{LIAR}/mirror")
    apart.start(f"{LIAR}/mirror")  # afresh, so it has no endorsement of that registry's
    await served(urls(apart)[1])
    async with chromium(tmp_path) as driver:
        await driver.open((apart.root / "alder" / page.LAUNCHER_FILE).as_uri())
        await driver.until("$('welcome')?.hidden === false")
    apart.start(*stopped)
    await served(urls(apart)[0])
    assert not accusers(apart, "*")


async def test_half_the_watchers_cannot_remove_an_honest_mirror(apart: Apart) -> None:
    for group in ("alder", "birch"):
        caught = apart.root / group / "registry" / "caught"
        await eventually(caught.exists)  # The registry may still be starting.
        (caught / HONEST).write_text("a false accusation")
    assert mirrors_of(await roster_after(apart, epochs=4)) == {HONEST, LIAR}
    assert accusers(apart, HONEST) == {"alder", "birch"}


async def test_a_mirror_that_lies_now_and_then_is_removed_and_stays_out(apart: Apart) -> None:
    genuine, _ = await served(urls(apart)[1])
    visits = 0

    async def lie_every_third_time(_: Request) -> Reply:
        nonlocal visits
        visits += 1
        return Reply(genuine if visits % 3 else genuine + b"<script>", "text/html")

    # The changed server takes the mirror's address, and the node keeps its place on the roster.
    apart.stop(f"{LIAR}/mirror")
    settings = apart.root / LIAR / "mirror" / "settings.toml"
    address = urls(apart)[1].removeprefix("http://")
    settings.write_text(settings.read_text().replace(f'"{address}"', f'"{apart.new_host()}:7400"'))
    apart.start(f"{LIAR}/mirror")
    async with (
        serve(*split_address(address), [Route("GET", "/", lie_every_third_time)]),
        asyncio.timeout(PATIENCE_S),
    ):
        while LIAR in mirrors_of(await roster_after(apart, epochs=1)):
            pass
    assert len(accusers(apart, LIAR)) >= 3

    apart.stop(*(restarted := [*apart.nodes("registry"), f"{LIAR}/mirror"]))
    (apart.root / LIAR / "mirror" / "signing.key").unlink()
    apart.start(*restarted)
    assert mirrors_of(await roster_after(apart, epochs=3)) == {HONEST}
    assert (await asyncio.to_thread(apart.status)).problems["mirror"].endswith(f"at: {LIAR}.")
