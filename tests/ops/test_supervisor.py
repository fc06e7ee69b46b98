"""`blindpair run` keeps a group's roles going, whatever else in its folder has gone wrong."""

import asyncio
import contextlib
import errno
import json
import shutil
import socket

import pytest

from blindpair.base.codec import encode
from blindpair.net.links import split_address
from blindpair.net.member import background, read_config
from blindpair.ops import amendments, supervisor
from blindpair.ops.group import GroupFolder
from blindpair.ops.supervisor import Supervisor
from blindpair.protocol.amendments import extend
from tests.support.apart import GROUPS, Apart
from tests.support.waiting import PATIENCE_S, wait_until


@pytest.fixture(scope="module")
def founded(tmp_path_factory):
    apart = Apart(tmp_path_factory.mktemp("founded"))
    for group, roles in GROUPS.items():
        apart.apply(group, roles)
    apart.found()
    for group in ("holly", "dunes", "alder"):
        apart.accept(group)
    return apart


@pytest.fixture
def holly(founded, tmp_path):
    """It runs a mirror."""
    return shutil.copytree(founded.root / "holly", tmp_path / "holly")


class Watched:
    """A supervisor in this process, which looks about it a hundred times as often."""

    def __init__(self, monkeypatch, capfd):
        self._capfd, self.events, self.rounds = capfd, [], 0
        monkeypatch.setattr(supervisor, "_LOOK_EVERY_S", 0.01)
        monkeypatch.setattr(supervisor, "_ROSTER_EVERY_S", 0.01)
        monkeypatch.setattr(supervisor.Mirror, "refresh", self._refresh)

    async def _refresh(self):
        self.rounds += 1
        raise supervisor.Unavailable("no relay runs")

    def logged(self, name):
        lines = self._capfd.readouterr().err.splitlines()
        self.events += [json.loads(line) for line in lines if line.startswith("{")]
        return [each for each in self.events if each["event"] == name]

    async def until(self, holds):
        async with asyncio.timeout(PATIENCE_S):
            while not holds():  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    async def some_rounds(self):
        due = self.rounds + 20
        await self.until(lambda: self.rounds > due)

    @contextlib.asynccontextmanager
    async def running(self, folder):
        async with background(Supervisor(folder).run()):
            await self.until(lambda: self.logged("RoleStarted"))
            await self.until((folder / "mirror/status.json").exists)
            yield self


@pytest.fixture
def watched(monkeypatch, capfd):
    return Watched(monkeypatch, capfd)


def make_unreadable(path):
    """A folder stands in for a bad sector, since root can read any file."""
    path.unlink()
    path.mkdir()


NOT_NEEDED_BY_A_RUNNING_ROLE = ["card.html", "group.json", "config", "accepted-bundle"]


@pytest.mark.parametrize("name", [*NOT_NEEDED_BY_A_RUNNING_ROLE, "mirror/settings.toml"])
async def test_a_file_that_cannot_be_read_stops_no_role(holly, watched, name, monkeypatch):
    read_bytes = type(holly).read_bytes

    def fails(path):
        if path == holly / name:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    async with watched.running(holly):
        monkeypatch.setattr(type(holly), "read_bytes", fails)
        await watched.some_rounds()
        assert watched.logged("RoleExited") == []


@pytest.mark.parametrize("name", ["card.html", "accepted-bundle", "credit-pass"])
async def test_roles_start_without_the_files_that_they_do_not_need(holly, watched, name):
    make_unreadable(holly / name)
    async with watched.running(holly):
        await watched.some_rounds()
        assert watched.logged("RoleExited") == []


def test_a_role_whose_folder_cannot_be_read_keeps_no_other_from_starting(founded, monkeypatch):
    """W-models-2."""

    def refusing(call):
        def refuse(path, *arguments, **options):
            if path.parent.name == "gateway":
                raise PermissionError(errno.EACCES, "Permission denied")
            return call(path, *arguments, **options)

        return refuse

    for name in ("stat", "open"):
        monkeypatch.setattr(type(founded.root), name, refusing(getattr(type(founded.root), name)))
    assert {*Supervisor(founded.root / "alder")._duties} == {*GROUPS["alder"].split(",")}


async def test_roles_start_though_the_port_for_the_metrics_is_taken(holly, watched):
    with socket.create_server(split_address(GroupFolder(holly).metrics_listen("supervisor"))):
        async with watched.running(holly):
            assert [it["chore"] for it in watched.logged("ChoreFailed")] == ["serving the metrics"]


async def test_a_chore_that_keeps_failing_is_logged_once_with_its_file(holly, watched):
    async with watched.running(holly):
        (holly / "group.json").write_text("{")
        await watched.some_rounds()
        (said,) = watched.logged("ChoreFailed")
        assert f"{holly / 'group.json'} is damaged" in said["reason"]


async def test_a_role_that_cannot_be_started_is_tried_again(holly, watched, monkeypatch):
    start, failures = asyncio.create_subprocess_exec, [BlockingIOError(errno.EAGAIN, "no process")]

    async def fails_once(*arguments, **options):
        if failures:
            raise failures.pop()
        return await start(*arguments, **options)

    monkeypatch.setattr(asyncio, "create_subprocess_exec", fails_once)
    async with watched.running(holly):
        assert [it["chore"] for it in watched.logged("ChoreFailed")] == ["starting the mirror"]


@pytest.mark.parametrize("name", ["config", "mirror/config"])
def test_one_bad_bit_anywhere_in_a_configuration_is_mended(holly, name):
    """Most leave a file that can be read, and that belongs to no federation."""
    sound = (path := holly / name).read_bytes()
    for at in range(0, len(sound), 7):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :])
        (group := GroupFolder(holly)).mend()
        group.prepare("mirror")
        assert read_config(path).stored == read_config(holly / "config").stored, at
        assert encode(read_config(path)) == sound, at


async def test_a_service_starts_with_both_copies_damaged(holly, watched):
    for name in ("config", "mirror/config"):
        (holly / name).write_bytes(b"\0" * 512)
    async with watched.running(holly):
        assert watched.logged("RoleExited") == []


def test_mending_forgets_no_amendment_that_a_role_has_kept(holly):
    genesis = (group := GroupFolder(holly)).config
    second = amendments.propose(genesis, extend(None, genesis, {}), ["cover_floor=3"]).config
    (holly / "mirror/config").write_bytes(encode(second))
    group.prepare("mirror")
    (holly / "config").write_bytes(b"")
    group.mend()
    assert group.config == second == read_config(holly / "mirror/config")


def test_under_its_unit_a_group_that_joins_with_cover_starts_it(founded, tmp_path):
    shutil.copytree(founded.root / "office", tmp_path / "office")
    with contextlib.closing(Apart(tmp_path, is_confined=True)) as apart:
        apart.apply("ferns", "cover")
        apart.office("admit", tmp_path / "ferns/ferns.application")
        apart.accept("ferns")
        genesis = GroupFolder(tmp_path / "ferns").config
        join = [f"join={tmp_path / 'ferns/ferns.application'}"]
        second = amendments.propose(genesis, extend(None, genesis, {}), join).config
        apart.supervise("ferns")
        (tmp_path / "ferns/config").write_bytes(encode(second))  # as a roster would
        settings = tmp_path / "ferns/cover/settings.toml"
        wait_until(lambda: "RoleStarted" in apart.said("ferns"))
        wait_until(lambda: "cannot read" in apart.said("ferns") or "nodes = 2" in read(settings))
        assert "cannot read" not in apart.said("ferns")
        assert "ChoreFailed" not in apart.said("ferns")


def read(path):
    return path.read_text() if path.exists() else ""
