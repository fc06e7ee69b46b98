"""A roster's changes: their code, how they join, and the part of them that a reply carries."""

import contextlib
import copy
import random

from hypothesis import given
from hypothesis import strategies as st

from blindpair.base.errors import PeerFault
from blindpair.protocol import polls
from blindpair.protocol.changes import Changes, PackedChanges, Removal
from blindpair.protocol.roster import Roster
from tests.support.federation import Federation

MACHINES = 20_000
POSITIONS = st.integers(0, 20) | st.integers(0, MACHINES - 1)
CHANGES = st.builds(
    Changes,
    st.dictionaries(POSITIONS, st.sampled_from(Removal)),
    st.sets(st.tuples(POSITIONS, POSITIONS)),
)


@given(CHANGES)
def test_changes_come_back_as_they_were_packed(changes: Changes) -> None:
    assert changes.packed().unpacked(MACHINES) == changes


@given(CHANGES, CHANGES)
def test_changes_join_to_the_same_bytes_in_either_order(one: Changes, other: Changes) -> None:
    both = one.joined(other)
    assert both.packed() == other.joined(one).packed() == one.joined(both.beyond(one)).packed()
    assert both.includes(one)
    assert one.includes(both) == (one == both)


@given(st.binary(max_size=50))
def test_any_bytes_name_listed_machines_or_are_blamed_on_their_sender(data: bytes) -> None:
    with contextlib.suppress(PeerFault):
        assert set(PackedChanges((data, b"", b"", b""), ()).unpacked(99).removals) <= set(range(99))


def test_a_reply_holds_a_twentieth_of_10_000_that_die_at_the_end_of_an_epoch() -> None:
    """At 30% an hour, 3% have left by then. The client lacks the last 15 s of those too."""
    federation, chance = Federation([""] * 4).populate(10_000), random.Random(0)
    listing = federation.listing()
    keys = chance.sample([machine.key for machine in listing.machines], 900)
    left = [(key, chance.choice(list(Removal))) for key in keys[:300]]
    dead = dict.fromkeys(keys[300:800], Removal.GONE)
    couples = list(zip(keys[800:850], keys[850:], strict=True))
    known = federation.sign(listing, dict(left[:285]), separated=couples[:45])
    gateways = copy.copy(clients := Roster(federation.config, known))
    gateways.amend(federation.sign(listing, dict(left) | dead, separated=couples).certificate)

    news = polls.removals_for_reply(gateways, gateways.version, clients.version)
    assert news
    clients.amend(news.certificate(clients))
    assert (clients.removals, clients.separated) == (gateways.removals, gateways.separated)
    assert len(clients.removals) == 800
