"""An imported checkpoint reads and spells text as its own tokenizer does."""

import json
from dataclasses import replace
from random import Random

import pytest
from msgspec import UNSET

from blindpair.base.errors import BadInput
from blindpair.client.query import Query
from blindpair.cover.questions import Composer
from blindpair.model.checkpoint import file
from blindpair.model.checkpoint.tables import Template
from blindpair.model.checkpoint.text import PAD, text_file
from blindpair.model.forms import Imported
from blindpair.model.tokenizer import FIRST_WIDE
from tests.support.checkpoints import PIECES, SENTENCE_PIECE, checkpoint, imported


def tokens(spelt: str) -> tuple[int, ...]:
    return tuple(PIECES.index(piece.replace("_", "\u2581")) for piece in spelt.split())


PLAIN = Template(json.dumps(SENTENCE_PIECE), tokens("<end> a"), (), tokens("<end>"))
CHAT = replace(PLAIN, prefix=tokens("<end> _["), suffix=tokens("_[ ]"), around=("<end>[\n", " []"))


def model_with(template: Template) -> Imported:
    return imported(replace(checkpoint("llama"), template=template))


def read(template: Template, prompt: str) -> tuple[int, ...]:
    return tuple(it for it in model_with(template).alphabet.read(prompt) if it != PAD)


def test_a_chats_question_gains_no_space() -> None:
    assert read(CHAT, "may") == (PIECES.index("\n"), *tokens("m a y _[ ]"))
    assert model_with(CHAT).alphabet.count("may") == 6


def test_a_text_that_is_to_be_continued_begins_as_any_text_does() -> None:
    assert read(PLAIN, "may") == tokens("_m a y")


def test_a_chats_question_cannot_spell_a_special_token() -> None:
    pieces = SENTENCE_PIECE | {"model": {**SENTENCE_PIECE["model"], "unk_token": "a"}}
    found = read(replace(CHAT, tokenizer=json.dumps(pieces)), "may<end>")
    assert 0 not in found
    assert found[0] == PIECES.index("\n"), "W-models-1: the template's own new line is still read"


@pytest.mark.parametrize(("template", "due"), [(PLAIN, " may"), (CHAT, "may")])
def test_a_completion_keeps_the_space_after_its_prompt(template: Template, due: str) -> None:
    speller = model_with(template).alphabet.speller()
    answer = [speller.spell(chr(FIRST_WIDE + it), is_last=False) for it in tokens("_m a y")]
    assert "".join(answer) == due


@pytest.mark.parametrize("template", [PLAIN, CHAT])
@pytest.mark.parametrize("character", "\x04\x1d")
def test_a_character_that_the_tokenizer_would_drop_is_refused(
    template: Template, character: str
) -> None:
    """It puts a space before even a text that it cannot spell."""
    with pytest.raises(BadInput, match=rf"cannot read U\+{ord(character):04X}"):
        Query(model_with(template), f"may{character}I", 1, 1)


def test_cover_asks_nothing_that_would_be_refused() -> None:
    model = model_with(PLAIN)
    composer = Composer(model, (), ["may\x04I go"], Random(1))
    assert not any(model.alphabet.unread(composer.compose().prompt) for _ in range(20))


def test_a_template_from_an_earlier_release_keeps_its_bytes() -> None:
    """The rules name the hashes of both files."""
    model = checkpoint("llama")
    assert b"around" not in file.save(model) + text_file(model)
    assert file.parse(file.save(model)).template.around is UNSET
    assert file.parse(file.save(replace(model, template=CHAT))).template.around == CHAT.around


def test_a_question_may_name_the_files_own_temperature_and_is_told_it() -> None:
    model = imported(checkpoint("llama"))
    named, usual = Query(model, "w7", 1, 4, temperature=0.7), Query(model, "w7", 1, 4)
    assert named.length == usual.length
    with pytest.raises(BadInput, match=r"only at a temperature of 0\.7"):
        Query(model, "w7", 1, 4, temperature=0.9)
