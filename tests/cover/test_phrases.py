"""A group's questions for cover, as people save them."""

from pathlib import Path

import pytest

from blindpair.base.errors import BadInput
from blindpair.cover.phrases import read_phrases, sentences_of

QUESTIONS = [
    *(f"I am {months} months behind, and he knows. Can he evict me?" for months in range(30)),
    'He said "get out." Is that notice?',
    "Mi casero cortó el agua. ¿Qué hago?",
    "房东换了锁。我该怎么办\uff1f",
]
PLAIN = "\n".join(QUESTIONS)
SAVED = {
    "plain": PLAIN,
    "notepad": "\ufeff" + PLAIN.replace("\n", "\r\n") + "\r\n",
    "old mac": PLAIN.replace("\n", "\r"),
    "spaced out": "\n \n" + PLAIN.replace("\n", " \t\n\n  ").replace(". ", ".\xa0 "),
    "decomposed": PLAIN.replace("ó", "o\u0301"),
    "numbered": "\n".join(f"{at}.\t{each}" for at, each in enumerate(QUESTIONS, 1)),
    "bulleted": "\n".join(f"\u2022 {each}" for each in QUESTIONS),
    "spreadsheet": "\n".join('"{}",,\n,,'.format(each.replace('"', '""')) for each in QUESTIONS),
    "pasted twice": f"{PLAIN}\n\ufeff{PLAIN}",
}
REFUSED = {
    "not plain text in UTF-8": PLAIN.encode("utf-16"),
    "UTF-8; save": "\n".join(QUESTIONS[:-1]).encode("cp1252"),
    "line 1 .* not plain text": "\n".join(QUESTIONS[:17]).encode("utf-16-le"),
    "line 1 .*'Our questions'": f"Our questions\n{PLAIN}".encode(),
    "line 4 .*'I am 3'": PLAIN.replace("I am 3 ", "I am 3\n").encode(),
    "too short": "\n".join(f"Is rule {number} legal?" for number in range(30)).encode(),
    "has 0 different": b"",
    "has 1 different": b"Is that legal?\n" * 30,
}


@pytest.mark.parametrize("form", SAVED)
def test_no_mark_of_the_editor_reaches_a_canary(tmp_path: Path, form: str) -> None:
    (path := tmp_path / "questions").write_bytes(SAVED[form].encode())
    assert read_phrases(path) == QUESTIONS


@pytest.mark.parametrize("complaint", REFUSED)
def test_what_cannot_be_read_for_certain_is_refused(tmp_path: Path, complaint: str) -> None:
    (path := tmp_path / "questions").write_bytes(REFUSED[complaint])
    with pytest.raises(BadInput, match=complaint):
        read_phrases(path)


def test_sentences_end_in_other_scripts_too() -> None:
    assert [len(sentences_of(each)) for each in QUESTIONS[-2:]] == [2, 2]
