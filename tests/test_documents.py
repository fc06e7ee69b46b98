"""The documents point only at things that exist."""

import re
from collections import Counter
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
DOCUMENTS = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("deploy/*.md")]
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))
ENTRIES = [page for page in ROOT.glob("journal/*/*.md") if page.name != "README.md"]
BUGS = ROOT / "journal/bugs"

_FENCED = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
_LINK = re.compile(r"\]\((?!\w+://)([^)#\s]*)(?:#([^)]+))?\)")
_HEADING = re.compile(r"^#+ (.+)", re.MULTILINE)
_NAMED_FILE = re.compile(r"`([\w.-]+/[\w./-]+\.(?:py|ts|h|c|md))(?:::(\w+))?`")
_NAMED_PAGE = re.compile(r"\b(?:docs|journal)/[\w/-]+\.(?:md|txt)")
_KNOWN_BUG = re.compile(r'known_bug\(\s*"([^"]+)"')
_LISTED_BUG = re.compile(r"^- \[(.+?)\]\((bug-.+?)\): (.+)", re.MULTILINE)
_STATE = re.compile(r" (Fixed\.|Fixed, but for a gap\.|\*\*Partly fixed\.\*\*|\*\*Open\.\*\*)(.*)")
_STATUS = re.compile(r"# .+\n\n\*\*Status: (.+?)\*\*.*\n")
_FINDER = re.compile(_STATUS.pattern + r"\n\*\*Found by\*\* \S")
_MARKS = ("Unfixable", "Tried and failed", "Not reached")
_OLD_BUGS = {"C": 17, "D": 14, "E": 4, "F": 17, "G": 11, "H": 7, "L": 16, "O": 9, "S": 5, "X": 7}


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


def known_issues() -> str:
    return (ROOT / "docs/KNOWN-ISSUES.md").read_text()


def listed_bugs() -> list[tuple[str, str, str]]:
    """The names, the entry and the rest of each line in the journal's list."""
    return _LISTED_BUG.findall(prose(BUGS / "README.md"))


def outcome(line: str) -> str:
    """`Fixed`, or the last of the marks on what remains."""
    state = _STATE.search(line)
    assert state, f"it is neither fixed nor open: {line}"
    marks = re.findall(r"\*(.+?)[.:]\*", state[2])
    assert marks == [mark for mark in _MARKS if mark in marks], f"its marks are amiss: {line}"
    assert bool(marks) == (state[1] != "Fixed."), f"just what remains must have a mark: {line}"
    return str(marks[-1]) if marks else "Fixed"


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    assert [link for page in DOCUMENTS + JOURNAL for link in dead_links(page)] == []


def test_every_file_and_test_that_a_document_names_exists() -> None:
    """The journal is exempt, because an entry names the files of its own day."""
    assert [name for page in DOCUMENTS for name in missing_files(page)] == []


def test_the_indexes_list_every_entry_of_the_journal() -> None:
    assert [page.name for page in ROOT.glob("journal/*.md")] == ["README.md"]
    for folder in {entry.parent for entry in ENTRIES}:
        listed = {name for name, _ in _LINK.findall(prose(folder / "README.md"))}
        assert {entry.name for entry in folder.glob("*.md")} - listed == {"README.md"}


def test_every_entry_begins_with_whether_it_still_holds() -> None:
    assert [entry.name for entry in ENTRIES if not _STATUS.match(entry.read_text())] == []
    for names, entry, line in listed_bugs():
        state, status = _STATE.search(line), _STATUS.match((BUGS / entry).read_text())
        assert state
        assert status
        assert status[1] == state[1].strip("*").lower(), names


def test_the_known_issues_are_the_bugs_whose_tests_are_expected_to_fail() -> None:
    """A row may give a bug's other names too. X6 is a hang that nobody can bring about."""
    section = known_issues()
    rows = [set(names.split(", ")) for names in re.findall(r"(?m)^\| (?!Bug )(.+?) \|", section)]
    tests = (path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    marked = {name for text in tests for name in _KNOWN_BUG.findall(text)}
    assert marked - set().union(*rows) == set()
    assert [row for row in rows if not row & marked] == [{"X6", "K(g)"}]


def test_the_journal_lists_every_bug_once() -> None:
    names = [name for names, _, _ in listed_bugs() for name in names.split(", ")]
    old = {f"{letter}{at + 1}" for letter, count in _OLD_BUGS.items() for at in range(count)}
    old |= {"D15a", "D15b", *(f"K({letter})" for letter in "abcdefgh")}
    assert old - set(names) == set()
    assert len(names) == len(set(names))
    entries = [entry.name for entry in ENTRIES if entry.name.startswith("bug-")]
    assert sorted(entry for _, entry, _ in listed_bugs()) == sorted(entries)


def test_every_bugs_entry_says_under_its_title_who_found_it() -> None:
    entries = BUGS.glob("bug-*.md")
    assert [entry.name for entry in entries if not _FINDER.match(entry.read_text())] == []


def test_a_bug_is_listed_as_fixed_unless_it_is_a_known_issue() -> None:
    issues = re.findall(r"(?m)^(?:\| |- \*\*)(.+?)(?: \||:\*\*)", known_issues())
    known = {name for names in issues for name in names.split(", ")}
    for names, _, line in listed_bugs():
        assert (outcome(line) == "Fixed") == known.isdisjoint(names.split(", ")), names


def test_the_limits_are_just_the_issues_that_have_a_proof() -> None:
    limits = known_issues().split("## Limits that have a proof")[1]
    rows = re.findall(r"(?m)^\| (?!Bug )(.+?) \|", limits)
    listed = {name for names in rows for name in names.split(", ")}
    for names, _, line in listed_bugs():
        assert (outcome(line) == "Unfixable") != listed.isdisjoint(names.split(", ")), names


def age_of(names: str) -> str:
    ages = {"N": "New", **dict.fromkeys("TKU", "Of 0.5.0"), **dict.fromkeys("VWXSJREB", "Of 0.7.0")}
    return ages.get(names.partition("-")[0], "Old")


@pytest.mark.parametrize("age", ["Old", "New", "Of 0.5.0", "Of 0.7.0"])
def test_the_journals_totals_are_those_of_its_list(age: str) -> None:
    lines = [line for names, _, line in listed_bugs() if age_of(names) == age]
    counts = Counter(map(outcome, lines))
    cells = (age, len(lines), *(counts[each] for each in ("Fixed", *_MARKS)))
    row = f"| {' | '.join(map(str, cells))} |"
    is_there = row in prose(BUGS / "README.md").splitlines()
    assert is_there, f"the row should be {row}"


@pytest.mark.parametrize(
    "ending", ["", "**Open.**", "**Open.** *Put off.*", "Fixed. *Not reached.*"]
)
def test_a_planted_bug_with_a_missing_or_wrong_mark_is_found(ending: str) -> None:
    with pytest.raises(AssertionError):
        outcome(f"something broke. {ending}")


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
