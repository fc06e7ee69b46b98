"""What a gateway or a registry believes of the logs that registries tell it. One of four lies."""

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.base.signing import Signer
from blindpair.protocol import heartbeat
from blindpair.protocol.directory import MAX_UNCHECKED, Directory
from blindpair.protocol.log import MAX_WORDS, Word
from blindpair.protocol.notices import evict_mirror
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation
from tests.support.quarrels import Town

LIAR = 3


def tell(town: Town, reader: Directory, words: list[Word], *registries: int) -> None:
    for index in registries:
        reader.add_words(words, town.federation.registries[index].public)


def with_an_old_quarrel(registries: int = 4) -> Town:
    """Between 1 and 2. Its epoch's listing is no longer kept."""
    town = Town(federation=Federation([""] * registries)).accuse((1, 2)).turn(3000)
    assert list(town.directory.rosters) == [2]
    return town


@pytest.mark.parametrize("has_rosters", [True, False])
def test_one_registrys_word_is_enough_for_a_quarrel_that_we_can_check(has_rosters: bool) -> None:
    town = Town().accuse((1, 2))
    reader = town.reader(has_rosters=has_rosters)
    tell(town, reader, town.directory.log.in_order(), 0)
    reader.add_roster(town.directory.newest.signed)
    assert town.out(reader) == {1, 2}


def test_a_reader_that_starts_late_takes_the_log_from_two_registries_without_its_listings() -> None:
    town = with_an_old_quarrel()
    reader, words = town.reader(), town.directory.log.in_order()
    tell(town, reader, words, 0, 0)
    reader.add_words(words, Signer.generate().public)
    assert town.out(reader) == set()
    tell(town, reader, words, 1)
    assert town.out(reader) == {1, 2}


def test_of_two_registries_neither_is_believed_alone() -> None:
    town = with_an_old_quarrel(registries=2)
    tell(town, reader := town.reader(), town.directory.log.in_order(), 0)
    assert town.out(reader) == set()


@pytest.mark.parametrize("is_old", [True, False])
def test_one_registrys_word_neither_makes_nor_lifts_nor_lengthens_a_suspension(
    is_old: bool,
) -> None:
    town = with_an_old_quarrel() if is_old else Town().accuse((1, 2))
    reader, [true] = town.reader(), town.directory.log.in_order()
    lies = [
        Word(replace(true.entry, notice=town.complaint(5, 6, epoch=9)), 0),
        Word(replace(true.entry, operators=("gate/v0", "gate/v0")), 0),
        *(Word(replace(true.entry, until_s=until_s), 0) for until_s in (0, 2**32 - 1)),
    ]
    tell(town, reader, lies, LIAR)
    tell(town, reader, [true], 0, 1)
    tell(town, reader, lies, LIAR)
    assert reader.log.in_order() == [true]


def test_one_registry_can_neither_give_an_entry_its_place_nor_move_it() -> None:
    town = Town().accuse((1, 2))
    reader, [word] = town.reader(), town.directory.log.in_order()
    tell(town, reader, [replace(word, place=1)], LIAR)
    tell(town, reader, [replace(word, place=7)], 0)
    assert reader.log.in_order() == [word]
    tell(town, reader, [replace(word, place=7)], 1)
    tell(town, reader, [replace(word, place=1)], 2)  # misled by a lying replica
    assert reader.log.in_order() == [replace(word, place=7)]


def test_a_registry_cannot_put_a_void_notice_ahead_of_a_true_one() -> None:
    """An accomplice's complaint of the victim would then free the cheater."""
    town = Town().accuse((1, 2))
    (accomplice := town.reader()).add_notice(town.complaint(4, 1), 0)
    tell(town, town.directory, [replace(each, place=0) for each in accomplice.log.in_order()], LIAR)
    assert (town.out(), len(town.directory.log.words)) == ({1, 2}, 1)


def test_a_registry_is_charged_for_each_void_line_that_it_makes_us_check() -> None:
    town = Town().accuse((1, 2))
    (accomplice := town.reader()).add_notice(town.complaint(4, 1), 0)
    words = town.directory.log.in_order() * 5 + accomplice.log.in_order() * 3
    assert town.reader().add_words(words, town.federation.registries[LIAR].public) == 3


def test_a_registry_cannot_fill_our_memory() -> None:
    town = with_an_old_quarrel()
    reader, [true] = town.reader(), town.directory.log.in_order()
    flood = [Word(replace(true.entry, until_s=2**31 + at)) for at in range(MAX_WORDS + 10)]
    tell(town, reader, [true], 0)
    tell(town, reader, flood, LIAR)
    assert max(map(len, reader.log._heard.values())) == MAX_WORDS
    assert max(map(len, reader._unchecked.values())) == MAX_UNCHECKED
    tell(town, reader, [true], 1)
    assert reader.log.in_order() == [true]


def test_no_answer_is_long_enough_to_keep_a_registry_from_its_heartbeats() -> None:
    """A frame has room for millions of entries."""
    town, many = Town().accuse((1, 2)), 10_000
    [word] = town.directory.log.in_order()
    padded = ((word.entry.notice, ("gate",) * many, 0), None)
    for words in ((word,) * many, (padded,)):
        with pytest.raises(PeerFault):
            heartbeat.decode_reply(encode(heartbeat.Update(log=words)))  # type: ignore[arg-type]


def test_a_mirror_is_evicted_on_the_word_of_a_majority_until_it_is_pardoned() -> None:
    town, mirror = Town(), bytes(32)
    federation, directory = town.federation, town.directory
    with pytest.raises(PeerFault):
        town.hear(evict_mirror(Signer.generate(), "front", mirror))
    for registry in (0, 0, 1, 2):
        assert not directory.evicted_mirrors
        town.hear(evict_mirror(federation.registries[registry], "front", mirror))
    assert directory.evicted_mirrors == {"front": mirror}
    config, chain = amended(federation.config, federation.groups.values(), pardons=(mirror,))
    directory.add_roster(roster_under(config, chain, federation.listing(), federation.registries))
    assert not directory.evicted_mirrors
