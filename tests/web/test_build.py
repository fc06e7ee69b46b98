"""The committed page and vectors are what the sources make, and the two clients agree."""

import gzip
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from blindpair.ops import page
from blindpair.protocol.launching import render_page
from tests.support.amending import with_relays
from tests.support.federation import Federation
from tests.web import vectors

WEB = Path(__file__).parents[2] / "web"
STALE = "run `make page`, and commit what it writes"


def node(*arguments: object) -> str:
    command = [str(Path(sys.executable).with_name("node")), *map(str, arguments)]
    result = subprocess.run(command, cwd=WEB, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_the_page_builds_the_same_twice_and_in_any_folder(tmp_path: Path) -> None:
    elsewhere = shutil.copytree(WEB, tmp_path / "elsewhere", symlinks=True)
    for source in (WEB, elsewhere):
        node(source / "build.ts", tmp_path)
        for name in (page.PAGE_FILE, page.LAUNCHER_FILE):
            is_same = (tmp_path / name).read_bytes() == page.template(name).encode()
            assert is_same, STALE
    shutil.rmtree(elsewhere)


def rendered(relay: str) -> bytes:
    config = with_relays(Federation().config, front=relay)
    return render_page(page.template(page.PAGE_FILE).encode(), config)


def test_the_page_is_small() -> None:
    assert len(gzip.compress(rendered("https://a.test"))) <= 200_000


@pytest.mark.parametrize(
    ("mirror", "reach"),
    [("https://a.test", "https:"), ("http://127.0.0.1:80", "http://127.0.0.1:*")],
)
def test_the_policy_allows_only_the_page_itself_and_its_calls(mirror: str, reach: str) -> None:
    html = rendered(mirror).decode()
    [policy] = re.findall(r'"Content-Security-Policy" content="(.*?)"', html)
    rules = dict(rule.split(" ", 1) for rule in policy.split("; "))
    assert rules["connect-src"] == reach
    assert rules["default-src"] == rules["base-uri"] == rules["form-action"] == "'none'"
    assert all(re.fullmatch(r"'sha256-\S+'", rules[kind]) for kind in ("script-src", "style-src"))


def test_the_vectors_are_what_the_python_client_does_now() -> None:
    is_same = vectors.generate() == (WEB / "test/vectors.json").read_text()
    assert is_same, f"the protocol has changed: {STALE}, and bring web/src into line"


def test_the_web_client_does_the_same() -> None:
    report = node("--test", "--test-concurrency=1", "--test-reporter=dot", "test/*.test.ts")
    assert report.count(".") > 50, "its tests did not run"
