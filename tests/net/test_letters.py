"""What a host takes of the letters that registries bring it."""

from unittest.mock import Mock

from blindpair.net.follower import Follower
from blindpair.protocol.directory import MAX_MAIL_PER_SENDER
from blindpair.protocol.notices import write_letter
from tests.support.quarrels import Town


def test_a_registry_cannot_have_a_host_answer_old_letters_again_and_again() -> None:
    """The answers would crowd out one that its partner waits for, and both would rest."""
    town = Town()
    federation = town.federation
    follower = Follower(federation.config, Mock(), federation.enrolment(town.volunteers[1]))
    follower.directory.add_roster(town.directory.newest.signed)
    signer = federation.signers[town.keys[0]]
    letters = [write_letter(signer, 1, bytes([at])) for at in range(MAX_MAIL_PER_SENDER + 1)]
    for letter in letters * 3:
        follower._take_told(letter, federation.registries[0].public)
    assert follower.letters.qsize() == len(letters)
