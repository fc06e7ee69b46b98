"""The audit path names real files, and can be read in an afternoon."""

import ast
from pathlib import Path

import pytest

from tests.support.known_bugs import known_bug

ROOT = Path(__file__).parents[1]
LISTED = [ROOT / name for name in (ROOT / "docs/audit-path.txt").read_text().split()]


def code_lines(path: Path) -> int:
    """Blank lines, comments and docstrings do not count."""
    source = path.read_text()
    lines = [line.strip() for line in source.splitlines()]
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
            for number in range(node.lineno - 1, node.end_lineno or node.lineno):
                lines[number] = ""
    return sum(bool(line) and not line.startswith("#") for line in lines)


def test_every_file_on_the_audit_path_exists() -> None:
    assert LISTED
    assert [path for path in LISTED if not path.is_file()] == []


@pytest.mark.parametrize(
    "left_out", ["polls.py", pytest.param("", marks=known_bug("U-eased-2", "it is too long"))]
)
def test_the_audit_path_is_short(left_out: str) -> None:
    """While the whole is too long, the first case keeps it from growing."""
    listed = [path for path in LISTED if path.name != left_out]
    assert len(set(listed)) == len(listed)
    assert len(listed) <= 30, "it is too long"
    assert sum(map(code_lines, listed)) <= 5000, "it is too long"
