"""A write that is killed leaves no copy of a secret behind for good."""

import fcntl
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from blindpair.net.folder import Folder, remove_drafts, write_atomically
from blindpair.net.sealing_keys import SealingKeys

WRITER = """
import os, pathlib, sys
from blindpair.net.folder import write_atomically
os.fsync = lambda _: os.kill(os.getpid(), int(sys.argv[2]))
write_atomically(pathlib.Path(sys.argv[1]), b"secret")
"""


def writer(path: Path, number: signal.Signals) -> subprocess.Popen[bytes]:
    return subprocess.Popen([sys.executable, "-c", WRITER, path, str(int(number))])


def contents(folder: Path) -> list[bytes]:
    return sorted(it.read_bytes() for it in folder.iterdir())


def test_the_next_write_in_its_folder_removes_a_dead_draft(tmp_path: Path) -> None:
    assert writer(tmp_path / "key", signal.SIGKILL).wait() == -signal.SIGKILL
    assert contents(tmp_path) == [b"secret"]
    write_atomically(tmp_path / "status", b"other")
    assert contents(tmp_path) == [b"other"]


def test_a_paused_writer_keeps_its_draft_and_holds_up_nobody(tmp_path: Path) -> None:
    with writer(path := tmp_path / "key", signal.SIGSTOP) as paused:
        for _ in ("its draft's sync", "its folder's"):
            os.waitid(os.P_PID, paused.pid, os.WSTOPPED)
            write_atomically(tmp_path / "status", b"other")
            assert contents(tmp_path) == [b"other", b"secret"]
            paused.send_signal(signal.SIGCONT)
    assert (paused.returncode, path.read_bytes()) == (0, b"secret")


def test_a_draft_that_is_removed_before_it_is_locked_is_made_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def late_lock(descriptor: int, how: int) -> None:
        monkeypatch.undo()
        remove_drafts(tmp_path)
        assert not contents(tmp_path)
        fcntl.flock(descriptor, how)

    monkeypatch.setattr(fcntl, "flock", late_lock)
    write_atomically(tmp_path / "key", b"secret")
    assert [it.name for it in tmp_path.iterdir()] == ["key"]


def test_an_earlier_releases_copy_of_sealing_keys_is_removed_and_nothing_else(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(memory := Folder(tmp_path / "memory").path))
    SealingKeys(folder := Folder(tmp_path / "node"))._save()
    (memory / ".k3_x9a0b").write_bytes(*contents(memory))
    (memory / ".zprofile").write_bytes(b"a person's own")
    os.mkfifo(memory / ".blindpair-draft-pipe")
    (memory / ".blindpair-draft-link").symlink_to(".zprofile")
    SealingKeys(folder)
    hidden = {it.name for it in memory.glob(".*")}
    assert hidden == {".zprofile", ".blindpair-draft-pipe", ".blindpair-draft-link"}


@pytest.mark.parametrize("within", ["", "inner"])
def test_a_link_to_a_disk_that_is_away_is_named(tmp_path: Path, within: str) -> None:
    (link := tmp_path / "backups").symlink_to(tmp_path / "unplugged")
    with pytest.raises(FileNotFoundError, match=r"link to .*unplugged, which is missing") as error:
        Folder(link / within)
    assert error.value.filename == str(link)
