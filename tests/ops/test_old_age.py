"""A federation that has amended its configuration too often, or too seldom."""

import time

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BadInput
from blindpair.ops import amendments
from blindpair.protocol.amendments import extend, roots_of
from blindpair.protocol.roster import open_roster
from tests.support.amending import amended, roster_under
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


def test_no_amendment_is_published_that_would_leave_a_roster_no_room() -> None:
    federation = Federation().populate(4)
    genesis = federation.config

    def ratify(pardons: int) -> None:
        config, chain = amended(genesis, federation.groups.values(), pardons=(bytes(32),) * pardons)
        proposal = amendments.Amendment(extend(None, genesis, {}), config, ())
        amendments.ratify([replace(proposal, signatures=roots_of(chain)[-1].signatures)], genesis)

    ratify(80_000)
    with pytest.raises(BadInput, match="no room"):
        ratify(120_000)


@known_bug("K-28", "the roster has expired")
def test_people_can_ask_although_the_groups_have_not_amended_for_two_years() -> None:
    federation, now_s = Federation().populate(4), time.time()
    neglected = amended(federation.config, federation.groups.values(), expires_at_s=int(now_s) - 1)
    signed = roster_under(*neglected, federation.listing(), federation.registries)
    assert open_roster(federation.config, encode(signed), now_s)
