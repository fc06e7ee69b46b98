"""What an imported model asks of a machine: its file, and the memory."""

import asyncio
import errno
from itertools import chain
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from blindpair.base.errors import BadInput, ClientFault, ModelFault
from blindpair.model import catalogue
from blindpair.model.checkpoint import file
from blindpair.mpc.engines import engine_for
from blindpair.mpc.footprint import footprint
from blindpair.mpc.job import Job
from blindpair.net import member
from blindpair.net.files import Files
from blindpair.ops import forecasts, volunteering
from blindpair.ops.commands.machine import join
from blindpair.ops.models import install
from blindpair.ops.sites import CONFIG_FILE
from blindpair.protocol.config import Rules, model_to_run, with_model
from blindpair.protocol.needs import need
from blindpair.volunteer.means import means_for
from blindpair.volunteer.memory import Lent, require_room_to_load
from blindpair.volunteer.node import Node, Settings
from tests.support.checkpoints import checkpoint, imported
from tests.support.waiting import eventually


@pytest.fixture
def rules() -> Rules:
    return with_model(Rules("", bytes(32)), imported(checkpoint("llama")))


def installed(form: str, group: Path) -> bytes:
    for role in ("judge", "cover"):
        (group / role).mkdir(exist_ok=True)
        (group / role / CONFIG_FILE).touch()
    (group / form).write_bytes(file.save(checkpoint(form)))
    return install(group / form, group)


async def test_a_machine_declines_until_its_owner_installs_the_right_file(
    rules: Rules, tmp_path: Path
) -> None:
    machine = mock.Mock(declined={}, follower=mock.Mock(ready_version=0))
    files, config = Files(tmp_path / "judge"), mock.Mock(version=2, rules=rules)
    assert installed("gpt2", tmp_path) != rules.model_digest
    preparing = asyncio.create_task(
        member._prepare_for(machine, config, lambda it: files.model(it, mock.Mock()))
    )
    await eventually(lambda: machine.declined)
    assert "blindpair install-model" in machine.declined[2]
    assert installed("llama", tmp_path) == rules.model_digest
    await preparing
    assert (machine.declined, machine.follower.ready_version) == ({}, 2)
    assert model_to_run(rules, tmp_path / "cover").digest == rules.model_digest


@pytest.mark.parametrize("reason", ["its hash differs", "cannot read"])
async def test_a_file_that_is_half_copied_or_unreadable_can_be_mended_while_the_machine_runs(
    reason: str, rules: Rules, tmp_path: Path
) -> None:
    machine = mock.Mock(declined={}, follower=mock.Mock(ready_version=0))
    files, config = Files(tmp_path / "judge"), mock.Mock(version=2, rules=rules)
    path = files.path(installed("llama", tmp_path))
    path.write_bytes(path.read_bytes()[:9999])
    if reason == "cannot read":  # No permission would stop a test that runs as root.
        path.unlink()
        path.symlink_to(path)
    preparing = asyncio.create_task(
        member._prepare_for(machine, config, lambda it: files.model(it, mock.Mock()))
    )
    await eventually(lambda: machine.declined)
    assert reason in machine.declined[2]
    installed("llama", tmp_path)
    await preparing
    assert (machine.declined, machine.follower.ready_version) == ({}, 2)


def test_a_newcomer_can_follow_the_estimates_advice(rules: Rules, tmp_path: Path) -> None:
    roster, folder = mock.Mock(config=mock.Mock(rules=rules)), tmp_path / "lend"
    (model := tmp_path / "llama").write_bytes(file.save(checkpoint("llama")))
    with (
        mock.patch.object(volunteering, "config_of"),
        mock.patch.object(forecasts, "newest_roster", return_value=roster),
        mock.patch.object(forecasts, "dearness_of"),
        mock.patch.object(forecasts, "Costs") as costs,
        mock.patch.object(forecasts, "for_volunteer"),
    ):
        with pytest.raises(catalogue.NotInstalled, match=f"--dir {folder}`"):
            join(folder, estimate=True)
        install(model, folder)
        join(folder, estimate=True)
    costs.of.assert_called_once()


def test_a_role_on_another_disk_gets_a_copy(rules: Rules, tmp_path: Path) -> None:
    with mock.patch.object(Path, "hardlink_to", side_effect=OSError(errno.EXDEV, "")):
        installed("llama", tmp_path)
    assert all(Files(tmp_path / role).get(rules.model_digest) for role in ("judge", "cover"))


def test_a_damaged_file_or_another_tokenizer_is_refused(rules: Rules, tmp_path: Path) -> None:
    digest, folder = installed("llama", tmp_path), tmp_path / "judge"
    assert rules.imported
    other = replace(rules, imported=replace(rules.imported, text_digest=bytes(32)))
    with pytest.raises(ModelFault, match="misdescribe"):
        model_to_run(other, folder)
    Files(folder).path(digest).write_bytes(file.save(checkpoint("gpt2")))
    with pytest.raises(ModelFault, match="its hash differs"):
        model_to_run(rules, folder)
    with pytest.raises(BadInput, match="is not the folder"):
        install(tmp_path / "llama", tmp_path / "elsewhere")


async def test_a_volunteer_that_lends_too_little_declines_before_it_reads_the_file(
    rules: Rules,
) -> None:
    node = object.__new__(Node)
    node._settings = Settings(dir="", config="", credential="", memory_mb=150)
    node._models = {}
    node.member = machine = mock.Mock()
    with pytest.raises(BadInput, match="needs more memory"):
        await node._prepare(mock.Mock(rules=rules))
    machine.files.model.assert_not_called()


def test_an_earlier_model_counts_against_the_memory_too(rules: Rules) -> None:
    lent = Lent(250 * 10**6, 1)
    require_room_to_load(lent, rules, [imported(checkpoint("llama"))])
    with pytest.raises(BadInput, match="beside the last"):
        require_room_to_load(lent, rules, [imported(checkpoint("gpt2"))])


@pytest.mark.parametrize("job", [Job(33, 2), Job(32, 3), Job(32, 62)])
def test_a_gateway_needs_only_the_rules_to_refuse_a_job(rules: Rules, job: Job) -> None:
    rules.check_job(Job(32, 60))
    with pytest.raises(ClientFault):
        rules.check_job(job)


def test_a_model_that_machines_fetch_is_not_installed(tmp_path: Path) -> None:
    (tmp_path / CONFIG_FILE).touch()
    (tmp_path / "own").write_bytes(catalogue.load("tiny").file)
    with pytest.raises(BadInput, match="not an imported model"):
        install(tmp_path / "own", tmp_path)


def test_the_table_for_gateways_covers_every_job_and_its_memory() -> None:
    model = imported(checkpoint("llama"))
    [means], engine = means_for(model, None, 1e6, 1e6), engine_for(model)
    for job in (Job(32, 2), Job(32, 32), Job(32, 60), Job(64, 28), Job(90, 2)):
        host, dealer = (need(means, job, is_host=it) for it in (True, False))
        assert host
        assert dealer
        assert 1000 * host.held_kb >= footprint(engine, job).hosted
        assert 1000 * dealer.held_kb >= footprint(engine, job).dealt
        dealt_s = sum(step.size for step in chain(*engine.chunks(job))) / 1e6
        assert dealt_s <= dealer.upload_s <= 2 * dealt_s
    assert not need(means, Job(64, 30), is_host=True)
