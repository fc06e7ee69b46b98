"""A federation that answers questions throughout is changed in every way that an amendment can."""

import asyncio
import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.model import catalogue, reference
from blindpair.model.model import save
from blindpair.net.member import read_config
from blindpair.ops.amendments import Amendment
from blindpair.ops.page import LAUNCHER_FILE
from blindpair.protocol.amendments import extend
from blindpair.registry.amendments import CHAIN_FILE
from blindpair.registry.watcher import visit
from blindpair_lab.bench.upgrade import PAGE_MARK, Load, Upgrade
from blindpair_lab.local import amending, control
from blindpair_lab.local.network import Network, launch
from blindpair_lab.local.plan import Plan
from tests.support import models
from tests.support.drivers import chromium
from tests.support.network import blindpair
from tests.support.waiting import eventually


async def test_everything_changes_and_no_answer_fails(tmp_path: Path) -> None:
    (model := tmp_path / "model").write_bytes(save(models.model("one layer")))
    async with launch(tmp_path / "network", Plan(volunteers=8, signed_in=True)) as network:
        saved = tmp_path / "saved.html"
        saved.write_bytes((network.layout.office / LAUNCHER_FILE).read_bytes())
        early = amending.signed(network.layout, ["min_operators=5"])

        upgrade = Upgrade(network, str(model), Load(0.7, 20, 30), epoch_s=5)
        report = await upgrade.run(within_s=540)  # before pytest's own limit, which shows less

        outcomes, versions = report["outcomes"], report["finished_by_config_version"]
        assert isinstance(outcomes, dict)
        assert isinstance(versions, dict)
        assert set(outcomes) <= {"finished", "refused"}, report
        assert outcomes["refused"] <= outcomes["finished"] / 10, report
        assert not report["wrong"]
        assert {"1", "4"} <= versions.keys()
        assert report["finished_at_new_gateway"]
        await _a_saved_launcher_runs_the_new_page(network, saved)
        await _forged_and_replayed_amendments_change_nothing(network, early)
        await _the_local_command_returns_when_it_is_in_force(network)


async def _a_saved_launcher_runs_the_new_page(network: Network, saved: Path) -> None:
    status = control.status(network.layout)
    assert (await visit(str(status.page_url).rstrip("/"))).endswith(PAGE_MARK.encode())
    async with chromium(saved.parent) as driver:
        await driver.open(saved.as_uri())
        await driver.until("$('welcome')?.hidden === false")
        assert "amended" in str(await driver.evaluate("document.lastChild.data"))
        # To draw tokens, the page must accept a roster of the new registries.
        await driver.evaluate(f"$('code').value = '{status.member_code}', $('enter').click()")
        await driver.until("!$('compose').hidden")


async def _forged_and_replayed_amendments_change_nothing(
    network: Network, replayed: Amendment
) -> None:
    """The command refuses them. So do the registries, if one of them is given them by hand."""
    genuine = amending.signed(network.layout, ["min_operators=5"])
    too_few = dict(list(genuine.signatures.items())[: genuine.config.threshold - 1])
    altered = replace(genuine, config=replace(genuine.config, name="forged"))
    file = network.of_role("registry")[0].site.folder / CHAIN_FILE
    honest = file.read_bytes()
    for bad in (replayed, replace(genuine, signatures=too_few), altered):
        with pytest.raises(BadInput):
            amending.publish(network.layout, bad)
        file.write_bytes(encode(extend(bad.earlier, bad.config, bad.signatures)))
        await eventually(lambda: file.read_bytes() == honest)
    nodes = (node for node in network.nodes if node.role != "ledger")
    assert {read_config(node.site.folder / "config").version for node in nodes} == {4}


async def _the_local_command_returns_when_it_is_in_force(network: Network) -> None:
    async def run(*arguments: object) -> str:
        done = await asyncio.to_thread(blindpair, *arguments, "--dir", network.layout.root)
        assert done.returncode == 0, done.stderr
        return done.stdout

    await run("amend", "model=tiny")
    assert json.loads(await run("status", "--json"))["config_version"] == 5
    answer = await run("ask", "--seed=1", "--max-tokens=8", "Hello?")
    assert answer == reference.answer(catalogue.load("tiny"), "Hello?", 1, 8)
