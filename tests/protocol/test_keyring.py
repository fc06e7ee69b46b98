import pytest

from blindpair.base.errors import ClientFault, Unavailable
from blindpair.protocol.privacy_pass import IssuerKey, keyring
from blindpair.protocol.roster import Publication
from tests.support.tokens import mint


def test_a_token_keeps_its_key_epoch_until_the_floor_passes_it() -> None:
    keys = [IssuerKey.generate() for _ in range(3)]
    encoded = tuple(key.public.encoded for key in keys)
    old, middle = mint(keys[0]), mint(keys[1])
    before = keyring(Publication(encoded[:2]))
    after = keyring(Publication(encoded[1:], token_key_floor=1))
    assert before.verify(old.token, old.holder.public) == 0
    assert before.verify(middle.token, middle.holder.public) == 1
    assert after.verify(middle.token, middle.holder.public) == 1
    assert (after.current.id, after.key_epoch(after.current)) == (keys[2].public.id, 2)
    with pytest.raises(ClientFault, match="expired"):
        after.verify(old.token, old.holder.public)


def test_nothing_can_be_drawn_without_a_key() -> None:
    with pytest.raises(Unavailable):
        _ = keyring(Publication()).current
