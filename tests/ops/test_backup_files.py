"""A backup goes where it is sent, and replaces nothing that could still be needed."""

import os

import pytest

from blindpair.base.errors import BadInput
from blindpair.ledger import records
from blindpair.ops.backups import Backup, writing


def save(path, *grants):
    with writing(path) as draft:
        draft.update({records.GRANTS + name: b"x" for name in grants})
    return draft


def test_a_backup_to_a_link_is_saved_behind_the_link(tmp_path):
    (disk := tmp_path / "other-disk").mkdir()
    (link := tmp_path / "link").symlink_to(disk / "backup")
    save(link, "a")
    assert save(link, "a", "b").former == disk / "backup.previous"
    assert link.is_symlink()
    assert len(dict(Backup(disk / "backup").items())) == 2
    assert (disk / "backup").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("name", ["backup", "backup.previous"])
def test_a_file_that_is_no_backup_outlasts_the_daily_ones(tmp_path, name):
    (tmp_path / name).write_text("the minutes of our meeting")
    for _ in range(4):
        save(tmp_path / "backup", "a")
    assert b"the minutes of our meeting" in [each.read_bytes() for each in tmp_path.iterdir()]
    assert len(list(tmp_path.iterdir())) == 3


def test_a_backup_that_fails_changes_nothing(tmp_path):
    save(file := tmp_path / "backup", "a")
    before = file.read_bytes()
    with pytest.raises(KeyboardInterrupt), writing(file):
        raise KeyboardInterrupt
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [before]


def test_a_pipe_and_a_second_writer_are_refused(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with pytest.raises(BadInput, match="plain file"):
        save(pipe)
    with writing(file := tmp_path / "backup"), pytest.raises(BadInput, match="another command"):
        save(file, "a")
    assert not dict(Backup(file).items())


def test_any_damage_shows(tmp_path):
    save(file := tmp_path / "backup", "a", "b")
    whole = file.read_bytes()
    for at in range(len(whole)):
        for damaged in (whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]):
            file.write_bytes(damaged)
            with pytest.raises(BadInput, match="damaged"):
                Backup(file)


def test_a_file_that_is_replaced_during_a_restore_is_not_mixed_in(tmp_path):
    save(file := tmp_path / "backup", "a")
    opened = Backup(file)
    save(file, "a", "b")
    with pytest.raises(BadInput, match="damaged"):
        next(opened.items())
