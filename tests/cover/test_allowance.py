from random import Random

import pytest
from msgspec.structs import replace

from blindpair.cover.pacing import SEATS_SHARE, Allowance, Pacer, Quota
from blindpair.protocol.config import Role
from blindpair.protocol.polls import GatewayStatus
from blindpair.protocol.roster import Roster
from blindpair_lab.local.plan import FULL_COVER_FLOOR
from tests.support.federation import Federation, operator_of


def roster_of(pairs: int, seats: int) -> Roster:
    federation = Federation()
    for number in range(2 * pairs):
        federation.add(Role.VOLUNTEER, operator_of(number), address="x:1", capacity=seats)
    return federation.roster()


def allowed(roster: Roster, pace_s: float) -> float:
    allowance = Allowance()
    for tokens in range(1, 300):
        allowance.observe(tokens, tokens * pace_s, 300)
    return allowance.questions_per_batch(roster)


@pytest.mark.parametrize("pace_s", [0.02, 0.18])
def test_on_a_small_network_cover_keeps_to_its_share_of_the_seats(pace_s: float) -> None:
    roster = roster_of(pairs=4, seats=24)
    rules, most = roster.config.rules, allowed(roster, pace_s)
    pacer, quota = Pacer(1, Random(1)), Quota(2 * FULL_COVER_FLOOR, most)
    per_s = sum(pacer.count(GatewayStatus(), quota) for _ in range(5000)) / (5000 * rules.batch_s)
    assert per_s * (2.5 + 300 * pace_s) == pytest.approx(SEATS_SHARE * 4 * 24, rel=0.05)


def test_a_real_federation_can_carry_the_whole_floor() -> None:
    roster = roster_of(pairs=200, seats=16)
    assert allowed(roster, 0.18) > 2 * FULL_COVER_FLOOR


def test_one_boastful_pair_cannot_have_cover_flood_the_others() -> None:
    federation = Federation()
    for number in range(8):
        federation.add(Role.VOLUNTEER, operator_of(number), address="x:1", capacity=24)
    honest = allowed(federation.roster(), 0.18)
    for at in federation.listing().pairs[0]:
        federation.machines[at] = replace(federation.machines[at], capacity=10**6)
    assert allowed(federation.roster(), 0.18) < 2 * honest
