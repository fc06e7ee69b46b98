"""The audit path names real files, and can be read in an afternoon."""

import ast
from pathlib import Path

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


def test_the_audit_path_is_short() -> None:
    assert len(set(LISTED)) == len(LISTED) <= 30
    assert sum(map(code_lines, LISTED)) <= 5000
