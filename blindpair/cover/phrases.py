"""The file in which a group writes the questions that its cover node borrows sentences from.

Colluders who read a question spare it if they take it for a canary. So these sentences must be
secret, and must reach a committee with no mark of the editor that saved them.
"""

import re
import unicodedata
from pathlib import Path

from blindpair.base.errors import BadInput
from blindpair.model.tokenizer import CONTEXT_TOKENS
from blindpair.net.folder import read_file

PHRASES_FILE = "phrases.txt"  # in the cover node's folder, as `read_phrases` tidied it
FEWEST_QUESTIONS = 20

# Latin, then the ellipsis, Arabic, Urdu, Devanagari and Ethiopic. CJK has no space after its own.
_STOPS, _WIDE_STOPS = ".?!\u2026\u061f\u06d4\u0964\u1362\u1367", "\u3002\uff1f\uff01"
_CLOSERS = "\"')\u2019\u201d\u00bb\u300d"
_SENTENCE_END = re.compile(rf"(?<=[{_STOPS}])\s+|(?<=[{_WIDE_STOPS}])\s*")
_WHOLE = re.compile(rf".*[{_STOPS}{_WIDE_STOPS}] ?[{_CLOSERS}]*")
_LIST_MARK = re.compile(r"\A(?:[-*\u2013\u2022]|\(?\d{1,4}[.)]) ")
_EMPTY_CELLS = " ,;"


def read_phrases(path: Path) -> list[str]:
    """One question to a line, as an editor or a spreadsheet saves them. Repeats count once."""
    try:
        lines = read_file(path).decode("utf-8-sig").splitlines()
    except UnicodeDecodeError:
        raise BadInput(f"{path} is not plain text in UTF-8; save it again as that") from None
    questions: dict[str, None] = {}
    for number, line in enumerate(lines, 1):
        if not (question := _tidied(line)):
            continue
        if any(unicodedata.category(each) == "Cc" for each in question):
            raise BadInput(f"line {number} of {path} is not plain text; save it again as UTF-8")
        # A heading or half a sentence would give away every canary that it turned up in.
        if not _WHOLE.fullmatch(question):
            raise BadInput(
                f"line {number} of {path} does not end as a sentence does: {question[-40:]!r}. "
                "Put each question on one line, end it with ? or a full stop, and have no headings"
            )
        questions[question] = None
    if len(questions) < FEWEST_QUESTIONS:
        raise BadInput(
            f"{path} has {len(questions)} different questions, and cover needs at least "
            f"{FEWEST_QUESTIONS}, one to a line"
        )
    sentences = {sentence for each in questions for sentence in sentences_of(each)}
    if len(" ".join(sentences).encode()) < CONTEXT_TOKENS:
        raise BadInput(
            f"the questions in {path} are too short, all together, to fill one long prompt; "
            "give each a few sentences of background"
        )
    return list(questions)


def sentences_of(question: str) -> list[str]:
    return [each for each in _SENTENCE_END.split(question.strip()) if each]


def _tidied(line: str) -> str:
    text = " ".join(unicodedata.normalize("NFC", line).lstrip("\ufeff").split()).strip(_EMPTY_CELLS)
    if re.fullmatch(r'"(?:[^"]|"")*"', text):  # as a spreadsheet saves a cell with a comma
        text = text[1:-1].replace('""', '"')
    return _LIST_MARK.sub("", text.strip())
