"""The committed page and vectors are what the sources make, and the two clients agree."""

import gzip
import json
import re
import shutil
from pathlib import Path

import pytest

from blindpair.ops import page
from blindpair.protocol.launching import render_page
from tests.support.amending import with_relays
from tests.support.federation import Federation
from tests.web import scenes, vectors
from tests.web.node import WEB, node
from tests.web.world import World, fixed_randomness

RAMBLES = 60
STALE = "run `make page`, and commit what it writes"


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


def test_it_does_the_same_whatever_a_gateway_says(tmp_path: Path) -> None:
    with fixed_randomness():
        world = World()
        rambles = [scenes.rambling(world, seed) for seed in range(RAMBLES)]
    (file := tmp_path / "conversations").write_text(json.dumps(rambles, default=bytes.hex))
    report = node("--test", "--test-reporter=tap", "test/question.test.ts", CONVERSATIONS=str(file))
    assert f"# pass {RAMBLES}\n" in report
