"""Promises of docs/PROMISES.md that the code was built not to keep."""

from random import Random

from blindpair.mpc.job import Side
from blindpair.protocol.envelopes import Seat
from blindpair_lab.cheating.cheaters import Cheater
from blindpair_lab.cheating.colluders import Coalition, Colluder, Ring
from blindpair_lab.cheating.orders import Orders, Trick
from tests.judge.test_rulings import dossiers
from tests.support.known_bugs import known_bug
from tests.support.quarrels import Town
from tests.support.rig import Rig


@known_bug("K-20", "is in no quarrel")
def test_a_machine_in_no_quarrel_does_not_rest_with_its_group():
    town = Town(cap=3)
    bystander = town.add(f"{town.volunteers[0].group}/bystander")
    town.turn(after_s=1)
    assert town.out() == set()
    town.fail_check(1, 0, 2, 3)
    assert town.out() >= {0, 1, 2, 3}
    assert bystander not in town.out(), "it is in no quarrel"


@known_bug("K-33", "BadEvidence: this is not the view that the accused signed")
def test_a_signed_lie_beside_two_forging_dealers_is_convicted(tmp_path):
    rig, ring, lies = Rig(), Ring(tmp_path / "ring"), []
    committee = rig.committee()
    ring.recruit(Coalition.DEALERS, committee.dealers)
    for dealer in committee.dealers:
        rig.restart(dealer, Colluder(ring, lambda _: committee, lambda _: None).engine)
    liar = committee.members[Seat.HOST_A]
    rig.restart(liar, Cheater(lambda: Orders(1, (Trick.OPENING,)), lies.append, Random(0)).engine)
    asking = rig.ask(committee)
    rig.until(lambda: len(asking.ended) >= 3)
    rig.wait(0.5)
    assert lies
    assert dossiers(rig, asking)[Side.A].rule() == liar


@known_bug("U-eased-5", "it still rests")
def test_a_resting_machine_is_taken_back_within_the_hour():
    town = Town().accuse((0, 1))
    assert town.turn(after_s=3599).out() == {0, 1}
    assert town.turn(after_s=3601).out() == set(), "it still rests"
