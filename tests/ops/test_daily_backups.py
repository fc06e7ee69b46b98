"""Earlier copies stay until a later one has been seen to restore, and a lack of them shows."""

import os
import shutil
from contextlib import nullcontext
from datetime import date, timedelta
from functools import partial

import pytest

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput, Unavailable
from blindpair.ledger import records
from blindpair.ledger.restoring import Restore
from blindpair.ops import daily_backups
from blindpair.ops.backups import writing
from blindpair.ops.status import Status, assess_backups
from tests.support.backups import rows_of
from tests.support.federation import Federation

CONFIG = Federation().config
MONDAY, DAY_S = date(2027, 1, 4), 86400
TOKEN = records.token_key(records.TokenId(0, bytes(32)))


def accounts(*grants):
    values = {records.GRANTS + it * 64: encode(records.Transfer("alder", 5)) for it in grants}
    alder = records.Group(5 * len(grants))
    return values | {records.GROUPS + "alder": encode(alder), records.FLOOR: encode(0)}


def save(folder, day, values):
    with writing(file := folder / f"{MONDAY + timedelta(day)}.backup") as draft:
        draft.update(values)
    return file


def days_in(folder):
    return sorted((date.fromisoformat(it.name[:10]) - MONDAY).days for it in folder.iterdir())


def run(folder, days, values):
    for day in days:
        daily_backups.thin_out(daily_backups.check(save(folder, day, values), CONFIG))


def test_the_last_week_is_kept_and_one_of_each_week_before(tmp_path):
    run(tmp_path, [0, *range(60)], accounts("a"))  # The first day's has a `.previous` too.
    assert days_in(tmp_path) == [28, 35, 42, 49, *range(53, 60)]


def test_a_long_stop_or_a_clock_that_is_behind_costs_no_more_copies(tmp_path):
    run(tmp_path, [*range(7), 900], accounts("a"))
    assert days_in(tmp_path) == [*range(7), 900]
    run(tmp_path, [*range(901, 960), -5], accounts("a"))
    assert {-5, *range(953, 960)} <= set(days_in(tmp_path))


def test_another_ledgers_copy_and_other_files_are_never_deleted(tmp_path):
    other = save(tmp_path, 1, accounts("a", "b"))
    (notes := tmp_path / f"{MONDAY + timedelta(2)}.backup").write_text("notes")
    run(tmp_path, [0, *range(3, 60)], accounts("a"))
    assert other.exists()
    assert notes.read_text() == "notes"


def test_a_copy_that_was_set_aside_is_never_deleted(tmp_path):
    own = save(tmp_path, 1, accounts("a"))
    copies = [shutil.copy(own, f"{own}{end}") for end in (".keep", "-before-upgrade")]
    run(tmp_path, [0, *range(2, 20)], accounts("a"))
    assert (own.exists(), *map(os.path.exists, copies)) == (False, True, True)


def test_the_last_copy_of_a_draw_outlasts_a_ledger_that_has_all_its_grants(tmp_path):
    drawn = {records.GROUPS + "alder": encode(records.Group(5, 2))}
    drawn[f"{records.DRAWS}0/{'d' * 64}"] = encode(records.Transfer("alder", 2))
    last = save(tmp_path, 1, accounts("a") | drawn).read_bytes()
    other = save(tmp_path, 2, accounts("a") | drawn)
    run(tmp_path, [0, 1, 1, 1, *range(3, 20)], rows_of(Restore([accounts("a")])))
    assert other.exists()
    assert last in [each.read_bytes() for each in tmp_path.iterdir()]


@pytest.mark.parametrize("is_checked", [False, True])
def test_unsound_backups_replace_no_sound_one(tmp_path, is_checked):
    sound = (file := save(tmp_path, 0, accounts("a"))).read_bytes()
    check = partial(daily_backups.check, config=CONFIG) if is_checked else None
    for _ in range(3):
        refusal = pytest.raises(Unavailable, match="is saved as") if check else nullcontext()
        with refusal, writing(file, check) as draft:
            draft.update(accounts("a") | {TOKEN: b"rot"})
    assert sound in [it.read_bytes() for it in ([file] if check else tmp_path.iterdir())]
    assert len(list(tmp_path.glob("*.doubtful.*"))) == 3 * is_checked


def test_a_backup_that_is_lost_no_longer_counts(tmp_path):
    (folder := tmp_path / "backups").mkdir()
    os.utime(older := save(folder, 0, accounts("a")), (5, 5))
    daily_backups.note(tmp_path, 9, last := save(folder, 1, accounts("a")))
    assert daily_backups.last_at_s(tmp_path) == 9
    last.write_bytes(b"")
    assert daily_backups.last_at_s(tmp_path) == 5
    older.unlink()
    assert (daily_backups.last_at_s(tmp_path), daily_backups.noted_since_s(tmp_path, 7)) == (
        None,
        0,
    )


def test_after_the_upgrade_the_first_backup_is_not_yet_overdue(tmp_path):
    assert daily_backups.noted_since_s(tmp_path, 7) == 7
    daily_backups.note_upgrade(tmp_path)
    assess_backups(status := Status("test"), None, daily_backups.noted_since_s(tmp_path, 7))
    assert not status.problems


@pytest.mark.parametrize(
    ("change", "flaw"),
    [
        ({records.GROUPS + "alder": encode(records.Group(6))}, "grants do not match"),
        ({TOKEN: b"rot"}, "cannot be read"),
    ],
)
def test_a_copy_of_unsound_accounts_is_kept_but_fails_its_check(tmp_path, change, flaw):
    file = save(tmp_path, 0, accounts("a") | change)
    with pytest.raises(Unavailable, match=flaw):
        daily_backups.check(file, CONFIG)
    assert file.exists()


def test_a_copy_that_the_disk_has_damaged_fails_its_check(tmp_path):
    file = save(tmp_path, 0, accounts("a"))
    file.write_bytes(file.read_bytes().replace(b"alder", b"elder"))
    with pytest.raises(BadInput, match="damaged"):
        daily_backups.check(file, CONFIG)


@pytest.mark.parametrize(
    ("founded_days", "saved_days", "words"),
    [
        (1, None, None),
        (3, None, "never"),
        (90, 1.5, None),
        (90, 3, "3 days old"),
        (90, -3, "clock"),
    ],
)
def test_the_status_fails_without_a_recent_backup(founded_days, saved_days, words):
    status = Status("test")
    saved_at_s = None if saved_days is None else status.at_s - int(saved_days * DAY_S)
    assess_backups(status, saved_at_s, status.at_s - founded_days * DAY_S)
    assert words in status.problems["backup"] if words else not status.problems
