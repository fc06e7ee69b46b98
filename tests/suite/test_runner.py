"""`pytest --cells`, run for real on small suites that are written here."""

import os
import re
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import psutil
import pytest

from tests.support.suite import cell, costs
from tests.support.suite.costs import Cost, Kind
from tests.support.waiting import PATIENCE_S, wait_until

ROOT = Path(__file__).parents[2]
SMALL = Cost(Kind.OTHER, tests=1, wall_s=1, core_s=0, longest_s=1, memory_mb=1)
# It leaves a process behind that has no parent, group or session of ours, and tells it a name.
STRAY = """
import os, subprocess, time
def stray():
    name = os.environ["SHARED"] + "/stray"
    subprocess.run(["setsid", "--fork", "bash", "-c", f"touch {name}; exec -a {name} sleep 900"])
    while not os.path.exists(name):
        time.sleep(0.01)
"""


class Suite:
    def __init__(self, folder, is_walled):
        self.folder, self.temporary, self.table = folder, folder / "tmp", folder / costs.TABLE
        self.temporary.mkdir()
        self.table.parent.mkdir(parents=True)
        (folder / "pytest.ini").touch()
        no_walls = "from tests.support.suite import cell\ncell.can_wall_in = lambda: False\n"
        (folder / "conftest.py").write_text("" if is_walled else no_walls)

    def write(self, name, source, cost=SMALL):
        (self.folder / name).write_text(textwrap.dedent(source))
        if cost:
            costs.write(self.table, costs.read(self.table) | {name: cost})

    def start(self, *options):
        plugins = ("-p", "tests.support.suite.runner", "-p", "pytest_timeout")
        ours = {"PYTHONPATH": ROOT, "TMPDIR": self.temporary, "SHARED": self.folder}
        ours |= {"PYTEST_ADDOPTS": "", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
        return subprocess.Popen(
            [
                sys.executable,
                "-P",
                "-m",
                "pytest",
                *plugins,
                "--cells",
                "--timed-share=9",
                *options,
            ],
            cwd=self.folder,
            env=os.environ | {name: str(value) for name, value in ours.items()},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run(self, *options):
        """Returns the exit code, the counts of the closing line, and all that was said."""
        process = self.start(*options)
        said, _ = process.communicate(timeout=PATIENCE_S)
        closing = re.fullmatch(r"=+ (.*) in [\d.]+s.* =+", said.splitlines()[-1])
        return process.returncode, closing and closing[1], said

    def strays(self):
        psutil.process_iter.cache_clear()
        commands = (each.info["cmdline"] or () for each in psutil.process_iter(["cmdline"]))
        return [each for each in commands if f"{self.folder}/stray" in " ".join(each)]


@pytest.fixture(params=[True, False], ids=["walled", "without root"])
def suite(request, tmp_path_factory):
    if request.param and not cell.can_wall_in():
        pytest.skip("only root can make namespaces")
    return Suite(tmp_path_factory.mktemp("s"), request.param)


def test_a_passing_run_ends_as_any_other_and_leaves_nothing(suite):
    suite.write("test_a.py", STRAY + "def test_one(tmp_path): stray(); (tmp_path / 'x').touch()")
    source = """
        import pytest, warnings
        def test_warns(): warnings.warn("mind the gap")
        def test_skips(): pytest.skip()
        @pytest.mark.xfail(strict=True)
        def test_known(): assert False
    """
    suite.write("test_new.py", source, cost=None)
    code, counts, said = suite.run()
    assert (code, counts) == (0, "2 passed, 1 skipped, 1 xfailed, 1 warning"), said
    assert "mind the gap" in said
    assert not suite.strays()
    assert not list(suite.temporary.iterdir())


def test_in_ci_a_test_that_cannot_run_fails_and_says_why(suite):
    source = """
        import pytest
        @pytest.mark.skipif(True, reason="needs root")
        def test_marked(): pass
        def test_skips(): pytest.skip("needs strace")
        def test_long(): pytest.skip("only a thorough run plays it")
        @pytest.mark.xfail(strict=True)
        def test_known(): assert False
    """
    suite.write("test_new.py", source, cost=None)
    code, counts, said = suite.run("-p", "tests.support.suite.skips", "--no-skips")
    assert (code, counts) == (1, "1 failed, 1 skipped, 1 xfailed, 1 error"), said
    assert "may not be skipped. Skipped: needs root" in said
    assert "may not be skipped. Skipped: needs strace" in said


def test_a_failure_is_shown_while_the_run_goes_on_and_its_files_are_kept(suite):
    source = """
        import os, time
        def test_fails(tmp_path):
            (tmp_path / "evidence").write_text("left behind")
            assert 6 * 7 == 41
        def test_waits():
            while not os.path.exists(os.environ["SHARED"] + "/seen"):
                time.sleep(0.01)
    """
    suite.write("test_a.py", source)
    with suite.start() as process:
        assert any("assert (6 * 7) == 41" in line for line in process.stdout)
        (suite.folder / "seen").touch()
        said = process.stdout.read()
    assert process.returncode == 1
    assert "1 failed, 1 passed" in said.splitlines()[-1]
    [evidence] = suite.temporary.glob("*/*/t/test_fails0/evidence")
    assert evidence.read_text() == "left behind"
    assert str(evidence.parents[2]) in said


@pytest.mark.parametrize("death", ["os._exit(0)", "os.kill(os.getpid(), 9)", "pytest.exit('', 0)"])
def test_a_cell_that_dies_fails_the_run(suite, death):
    tests = f"def test_a(): stray()\ndef test_b(): {death}\ndef test_c(): pass"
    suite.write("test_a.py", f"import pytest{STRAY}{tests}")
    suite.write("test_b.py", "def test_other(): pass")
    code, counts, said = suite.run()
    assert (code, counts) == (1, "1 failed, 2 passed"), said
    assert "FAILED test_a.py::test_b" in said
    assert "after 1 of its 3 tests" in said
    assert not suite.strays()


def test_a_hang_that_the_time_limit_cannot_stop_is_ended_and_shown(suite):
    source = """
        import pytest, signal, time
        @pytest.mark.timeout(2)
        def test_deaf():
            signal.alarm(0)
            time.sleep(900)
    """
    suite.write("test_a.py", source)
    code, counts, said = suite.run()
    assert (code, counts) == (1, "1 failed"), said


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_a_run_that_is_stopped(suite, number):
    suite.write("test_a.py", STRAY + "def test_long(): stray(); time.sleep(900)")
    process = suite.start()
    wait_until((suite.folder / "stray").exists)
    assert suite.strays()
    process.send_signal(number)
    process.communicate(timeout=PATIENCE_S)  # The keepers hold its output until they have ended.
    assert not suite.strays()
    if number != signal.SIGKILL:
        assert process.returncode == pytest.ExitCode.INTERRUPTED
        assert not list(suite.temporary.iterdir())


def test_the_first_failure_ends_the_run_if_that_is_asked(suite):
    suite.write("test_a.py", "import time\ndef test_a(): 1 / 0\ndef test_b(): time.sleep(900)")
    assert suite.run("-x")[:2] == (1, "1 failed")


def test_a_file_that_cannot_be_collected_fails_the_run(suite):
    suite.write("test_a.py", "def test_a(): pass")
    suite.write("test_b.py", "import nowhere")
    assert suite.run()[:2] == (pytest.ExitCode.INTERRUPTED, "1 error")


@pytest.mark.parametrize("suite", [True], indirect=True)
def test_walled_cells_hold_the_same_port_at_once(suite):
    source = """
        import os, pathlib, socket, time
        def test_port():
            shared = pathlib.Path(os.environ["SHARED"])
            with socket.create_server(("127.0.0.1", 7000)):
                socket.create_connection(("127.0.0.1", 7000)).close()
                (shared / f"{__name__}.holds").touch()
                while len(list(shared.glob("*.holds"))) < 2:
                    time.sleep(0.01)
    """
    suite.write("test_a.py", source)
    suite.write("test_b.py", source)
    assert suite.run()[:2] == (0, "2 passed")


def test_a_record_measures_the_files_that_passed_and_light_then_knows_them(suite):
    starts = """
        import asyncio
        from blindpair_lab.local.turns import turn_to_start
        async def start():
            async with turn_to_start():
                pass
        def test_starts(): asyncio.run(start())
    """
    burns = """
        import subprocess, sys
        def test_burns():
            loop = "import time\\nwhile time.process_time() < 0.5: pass"
            subprocess.run([sys.executable, "-c", loop])
    """
    suite.write("test_starts.py", starts)
    suite.write("test_burns.py", burns, cost=None)
    suite.write("test_fails.py", "def test_fails(): 1 / 0", cost=None)
    suite.write("test_gone.py", "")
    (suite.folder / "test_gone.py").unlink()
    assert suite.run("--record")[:2] == (1, "1 failed, 2 passed")
    table = costs.read(suite.table)
    kinds = {file: cost.kind for file, cost in table.items()}
    assert kinds == {"test_starts.py": Kind.FEDERATION, "test_burns.py": Kind.OTHER}
    assert table["test_burns.py"].core_s >= 0.5
    assert suite.run("--light")[:2] == (0, "1 passed, 2 deselected")
    assert suite.run("--record", "-k", "burns")[0] == pytest.ExitCode.USAGE_ERROR


@pytest.mark.parametrize("suite", [False], indirect=True)
@pytest.mark.parametrize("choice", [["test_a.py::test_grown"], ["-k", "grown"]])
def test_a_test_of_a_story_is_run_after_those_that_lead_up_to_it(suite, choice):
    source = """
        import pytest
        pytestmark = pytest.mark.story
        @pytest.fixture(scope="module")
        def life(): return []
        def test_born(life): life.append("born")
        def test_grown(life): assert life == ["born"]
        def test_old(): assert False
    """
    suite.write("test_a.py", source)
    code, counts, said = suite.run("-p", "tests.support.stories", *choice)
    assert (code, counts.split(",")[0]) == (0, "2 passed"), said
