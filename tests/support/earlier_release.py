"""The real earlier releases, built from this repository's history, for tests of the upgrade.

They run on the present release's libraries. A copy of the source that has no history skips them.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.etcd import find_etcd

COMMITS = {
    "0.4.0": "81686506fc5f57698ead3a73f2c554987a5acbde",
    "0.5.0": "b2b8c582677bc9b8348dd7eb3d4220e786b42d49",
    "0.5.0+fixes": "5daa205b3f6d9d506c25c16b8766d935afa9e2e4",  # It stores more, under protocol 6.
    "0.6.0": "ee59412305b210d6e33f0c25c5b0af7ed0339cdc",
    "0.7.0": "f22a852b477f62429a14b4fa7e87942d50bf7dab",
}
_PROTOCOLS = {"0.4.0": 5, "0.5.0": 6, "0.6.0": 7, "0.7.0": 8}
_ROOT = Path(__file__).parents[2]
_PARTS = ("blindpair", "blindpair_lab", "docs/guides", "pyproject.toml", "README.md", "LICENSE")


class EarlierRelease:
    def __init__(self, folder: Path, release: str = "0.4.0") -> None:
        _require_history()
        source, installed = folder / "source", folder / "installed"
        source.mkdir()
        archive = _run("git", "-C", _ROOT, "archive", COMMITS[release], *_PARTS)
        subprocess.run(["tar", "-xC", source], input=archive, check=True)
        pip = (sys.executable, "-m", "pip", "install", "--no-deps", "--no-index")
        _run(*pip, "--no-build-isolation", "--target", installed, source, source / "blindpair_lab")
        self.guides = source / "docs/guides"
        # Its child processes must find it too, and never the source in the working directory.
        paths = ("env", f"PYTHONPATH={installed}", "PYTHONSAFEPATH=1")
        # Our etcd may be in this tree's own folder of tools, where it would not look.
        programs = f"PATH={find_etcd().parent}{os.pathsep}{os.environ['PATH']}"
        self._python = (*paths, programs, sys.executable)
        self.command = (*self._python, "-m", "blindpair")
        self.protocol = _PROTOCOLS[release[:5]]
        said = f"blindpair {release[:5]} (protocol {self.protocol},"
        assert _run(*self.command, "--version").decode().startswith(said)

    def run(self, *arguments: object, within: Path = _ROOT) -> subprocess.CompletedProcess[str]:
        command = [*self.command, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=400, cwd=within)

    def output(self, *arguments: object, within: Path = _ROOT) -> str:
        done = self.run(*arguments, within=within)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def python(self, program: str, *arguments: object) -> None:
        _run(*self._python, "-c", program, *arguments)

    def end_session(self, member: Path) -> None:
        """Its `ask` leaves a process behind, which goes on polling for a while."""
        imports = "import pathlib; from blindpair.client.detach import stop_detached"
        self.python(f"{imports}; stop_detached(pathlib.Path({str(member)!r}))")


@pytest.fixture(scope="session")
def earlier(tmp_path_factory: pytest.TempPathFactory) -> EarlierRelease:
    return EarlierRelease(tmp_path_factory.mktemp("earlier"))


def earlier_file(path: str, release: str = "0.4.0") -> bytes:
    _require_history()
    return _run("git", "-C", _ROOT, "show", f"{COMMITS[release]}:{path}")


def _require_history() -> None:
    look = f"git cat-file -e {COMMITS['0.4.0']}"
    if subprocess.run(look, shell=True, cwd=_ROOT, capture_output=True).returncode:
        pytest.skip("release 0.4.0 is not in this copy's history; try `git fetch --unshallow`")


def _run(*command: object) -> bytes:
    done = subprocess.run(list(map(str, command)), capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout
