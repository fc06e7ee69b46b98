"""The documents point only at things that exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("deploy/*.md")]
ENTRIES = sorted(ROOT.glob("journal/*.md"))

_FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
_LINK = re.compile(r"\]\((?!\w+://)([^)#\s]*)(?:#([^)]+))?\)")
_HEADING = re.compile(r"^#+ (.+)", re.MULTILINE)
_NAMED_FILE = re.compile(r"`([\w.-]+/[\w./-]+\.(?:py|ts|h|c|md))(?:::(\w+))?`")
_NAMED_PAGE = re.compile(r"\bdocs/[\w/-]+\.(?:md|txt)")
_KNOWN_BUG = re.compile(r'known_bug\(\s*"([^"]+)"')


def prose(page: Path) -> str:
    return _FENCED.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    titles = _HEADING.findall(prose(page))
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def dead_links(page: Path) -> list[str]:
    dead = []
    for name, anchor in _LINK.findall(prose(page)):
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            dead.append(f"{page.name}: {name}#{anchor}")
    return dead


def missing_files(page: Path) -> list[str]:
    """A path may start at the root, in the package or among the tests. `::` names a test in it."""
    missing = []
    for name, test in _NAMED_FILE.findall(page.read_text()):
        places = [ROOT / folder / name for folder in (".", "blindpair", "tests")]
        found = [place for place in places if place.exists()]
        if not found or (test and f"def {test}(" not in found[0].read_text()):
            missing.append(f"{page.name}: {name} {test}")
    return missing


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    assert [link for page in DOCUMENTS + ENTRIES for link in dead_links(page)] == []


def test_every_file_and_test_that_a_document_names_exists() -> None:
    """The journal is exempt, because an entry names the files of its own day."""
    assert [name for page in DOCUMENTS for name in missing_files(page)] == []


def test_the_index_lists_every_entry_of_the_journal() -> None:
    listed = {name for name, _ in _LINK.findall(prose(ROOT / "journal/README.md"))}
    assert {entry.name for entry in ENTRIES} - listed == {"README.md"}


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail() -> None:
    """A row may give a bug's other names too. X6 is a hang that nobody can bring about."""
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    rows = [set(names.split(", ")) for names in re.findall(r"(?m)^\| (?!Bug )(.+?) \|", section)]
    tests = (path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    marked = {name for text in tests for name in _KNOWN_BUG.findall(text)}
    assert marked - set().union(*rows) == set()
    assert [row for row in rows if not row & marked] == [{"X6", "K(g)"}]


@pytest.mark.parametrize("folder", ["blindpair", "blindpair_lab", "tools", "web/src"])
def test_the_code_cites_only_pages_that_exist(folder: str) -> None:
    sources = [path for path in (ROOT / folder).rglob("*") if path.suffix in (".py", ".ts")]
    cited = {
        (path.name, page) for path in sources for page in _NAMED_PAGE.findall(path.read_text())
    }
    assert {(source, page) for source, page in cited if not (ROOT / page).exists()} == set()


def test_a_planted_dead_link_heading_file_and_test_are_all_found(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text(
        "# A title\n[a](#a-title) [b](#another) [c](gone.md)\n"
        "`tests/conftest.py` `tests/gone.py` `tests/conftest.py::test_gone`\n"
    )
    assert len(dead_links(page)) == 2
    assert len(missing_files(page)) == 2
