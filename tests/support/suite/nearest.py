"""Names the test files for `make quick`: the nearest to a change that fit into its time.

Changed tests come first. Then come the files that are nearest by imports and by folder, and the
cheaper the sooner. It is a guess, which `make test` does not rely on.
"""

import os
import re
import subprocess
import sys
from collections.abc import Mapping
from functools import cache
from pathlib import Path

from tests.support.suite import costs
from tests.support.suite.costs import Cost, Kind

_BUDGET_S = 50  # of each core. A run keeps about two thirds of them at work, and must collect too.
_LONGEST_S = 110
_FAR = 4
_FAR_CORE_S = 3  # Files that are far from the change run only if they cost next to nothing.
_DEARER_BY_STEP = 6  # A file that is one import nearer may cost this many times as much.
_NEW = Cost(Kind.OTHER, tests=1, wall_s=30, core_s=30, longest_s=30, memory_mb=0)
_TEST = re.compile(r"tests/(.*/)?test_\w+\.py")
_IMPORT = re.compile(r"^\s*(?:from ([\w.]+) import (\([^)]*\)|.*)|import ([\w.]+))", re.M)


def changed_files(root: Path) -> set[str]:
    """Uncommitted, or in commits that no remote has."""

    def git(*words: str) -> set[str]:
        return set(subprocess.check_output(["git", *words], cwd=root, text=True).split("\0")) - {""}

    files = git("diff", "-z", "--name-only", "HEAD")
    files |= git("ls-files", "-z", "--others", "--exclude-standard")
    if git("for-each-ref", "refs/remotes"):
        files |= git("log", "-z", "--name-only", "--format=", "HEAD", "--not", "--remotes")
    return files


@cache
def _imports(root: Path, file: str) -> set[str]:
    names = set()
    for package, members, module in _IMPORT.findall((root / file).read_text()):
        names |= {module or package, *(f"{package}.{it}" for it in re.findall(r"\w+", members))}
    stems = (name.replace(".", "/") for name in names)
    paths = (path for stem in stems for path in (f"{stem}.py", f"{stem}/__init__.py"))
    return {path for path in paths if (root / path).exists()}


def _distance(root: Path, test: str, changed: set[str]) -> float:
    """From 0, for a changed test, to `_FAR`. `tests/net` is the folder of `blindpair/net`."""
    if test in changed:
        return 0
    sources = (each for each in changed if not _TEST.fullmatch(each))
    folders = {part for each in sources for part in Path(each).parent.parts[:2]}
    folders |= {"lab"} if "blindpair_lab" in folders else set()
    bonus = 0.75 * (Path(test).parent.name in folders)
    reached = {test}
    for steps in range(1, _FAR):
        reached = {each for file in reached for each in _imports(root, file)}
        if reached & changed:
            return steps - bonus
    return _FAR - 3 * bonus


def pick(root: Path, changed: set[str], table: Mapping[str, Cost], cores: int) -> list[str]:
    tests = (str(each.relative_to(root)) for each in root.glob("tests/**/test_*.py"))
    away = {test: _distance(root, test, changed) for test in tests}

    def price(test: str) -> float:
        cost = table.get(test, _NEW)
        return cost.cores * cost.wall_s

    def rank(test: str) -> tuple[bool, float, str]:
        return away[test] > 0, (1 + price(test)) * _DEARER_BY_STEP ** away[test], test

    picked, left_s = [], float(_BUDGET_S * cores)
    for test in sorted(away, key=rank):
        cost = table.get(test, _NEW)
        # The tests of a federation or a ledger often share it, and then cannot be dealt out.
        takes_s = cost.wall_s if cost.kind in (Kind.FEDERATION, Kind.LEDGER) else cost.longest_s
        if takes_s <= _LONGEST_S and price(test) <= (
            left_s if away[test] < _FAR else min(left_s, _FAR_CORE_S)
        ):
            picked.append(test)
            left_s -= price(test)
    return picked


def main() -> None:
    root = Path.cwd()
    changed = changed_files(root)
    picked = pick(root, changed, costs.read(root / costs.TABLE), len(os.sched_getaffinity(0)))
    tests = filter(_TEST.fullmatch, changed)
    if left_out := sorted(each for each in tests if each not in picked and Path(each).exists()):
        sys.stderr.write(
            f'Changed, but too long for this: make suite TESTS="{" ".join(left_out)}"\n'
        )
    sys.stdout.writelines(f"{test}\n" for test in sorted(picked))


if __name__ == "__main__":
    main()
