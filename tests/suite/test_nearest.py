import subprocess

from tests.support.suite.costs import Cost, Kind
from tests.support.suite.nearest import changed_files, pick


def write(root, files):
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)


def costing(seconds, kind=Kind.OTHER):
    return Cost(kind, tests=9, wall_s=seconds, core_s=seconds, longest_s=1, memory_mb=1)


def test_the_nearest_files_come_first_and_only_while_they_fit(tmp_path):
    write(tmp_path, {"app/net/links.py": "", "app/client/ask.py": "from app.net import links"})
    tests = {
        "tests/other/test_changed.py": ("", costing(20)),
        "tests/other/test_far_and_free.py": ("", costing(1)),
        "tests/other/test_direct.py": ("from app.net import (\n    links,\n)", costing(20)),
        "tests/net/test_same_folder.py": ("", costing(20)),
        "tests/other/test_indirect.py": ("import app.client.ask", costing(20)),
        "tests/other/test_far.py": ("", costing(20)),
        "tests/net/test_long.py": ("import app.net.links", costing(300, Kind.FEDERATION)),
    }
    write(tmp_path, {name: text for name, (text, _) in tests.items()})
    table = {name: cost for name, (_, cost) in tests.items()}
    changed = {"app/net/links.py", "tests/other/test_changed.py", "tests/test_removed.py"}
    first, free, direct, same_folder, indirect, *_ = tests
    assert pick(tmp_path, changed, table, cores=32) == [first, direct, same_folder, indirect, free]
    assert pick(tmp_path, changed, table, cores=1) == [first, direct, free]


def test_a_change_is_whatever_is_uncommitted_or_on_no_remote(tmp_path):
    def git(*words):
        author = ("-c", "user.name=A", "-c", "user.email=a@example.org")
        subprocess.run(["git", *author, *words], cwd=tmp_path, check=True, capture_output=True)

    def commit(*names):
        write(tmp_path, dict.fromkeys(names, ""))
        git("add", ".")
        git("commit", "-m", "Add")

    git("init")
    commit("pushed", "edited")
    assert changed_files(tmp_path) == set()  # With no remote, the history is no change.
    git("update-ref", "refs/remotes/origin/main", "HEAD")
    commit("first unpushed")
    commit("second")
    write(tmp_path, {"edited": "more", "tests/new.py": ""})
    assert changed_files(tmp_path) == {"first unpushed", "second", "edited", "tests/new.py"}
