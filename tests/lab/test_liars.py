"""A liar that only crashed would make its runs easier than they claim to be."""

from random import Random
from unittest import mock

import pytest

from blindpair.registry.server import Feed
from blindpair_lab.cheating.liars import Liar


@pytest.mark.parametrize("is_lying", [False, True])
def test_a_lying_registry_passes_on_the_arguments_of_its_feed(
    is_lying: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    honest = mock.create_autospec(Feed.take, return_value=None)
    monkeypatch.setattr(Feed, "take", honest)
    feed, patch = mock.Mock(), mock.Mock()
    patch.object = lambda *what: mock.Mock(start=lambda: monkeypatch.setattr(*what))
    with mock.patch("blindpair_lab.cheating.liars.mock", mock.Mock(patch=patch)):
        Liar(lambda: is_lying, print, Random(1)).registry()
    assert Feed.take(feed, gives_rosters=True) is None
    honest.assert_called_once_with(feed, gives_rosters=True)
