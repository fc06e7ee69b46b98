"""A gateway adopts an attempt only on a claim that comes with an ask and a token."""

from blindpair.protocol.polls import Ask, Poll, Reply
from tests.support.person import Person
from tests.web.world import World


def test_a_claim_is_whole_though_no_committee_could_be_drawn() -> None:
    person, claims = Person(world := World()), list[Poll]()
    first = person.gateway

    def lose_the_gateway(poll: Poll) -> Reply:
        if person.gateway == first:
            person.gateway = world.gateways[1]
            vars(person.shortlist)["choose"] = lambda *_: None
            return Reply()
        if poll.claim and isinstance(poll.step, Ask) and poll.step.token:
            claims.append(poll)
            assert [poll.step.committee] == person.committees
        return person.honest.say(poll) if claims else Reply()

    assert person.ask(person.midway(lose_the_gateway)) is None
    assert (len(person.signed), len(claims)) == (1, 1)
