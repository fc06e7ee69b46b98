"""What one relay can do to a client that can reach an honest one too."""

from typing import Any

import pytest
from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.client.mirror import Mirror
from blindpair.net import http
from blindpair.protocol import amendments
from blindpair.protocol.config import Role
from blindpair.protocol.enrolment import check_enrolment
from blindpair.protocol.roster import CERTIFICATE_PATH, MIRROR_PATH, SignedRoster
from tests.support.amending import amended, roster_under, with_relays
from tests.support.front import ANSWER, Front, answer


def serving(signed: Any, *prefixes: str) -> Any:
    async def reply(request: http.Request) -> http.Reply:
        asked = signed() if request.path.endswith(MIRROR_PATH) else signed().certificate
        return http.Reply(encode(asked), "application/octet-stream")

    paths = [
        prefix + path for prefix in ("", *prefixes) for path in (MIRROR_PATH, CERTIFICATE_PATH)
    ]
    return http.serve("127.0.0.1", 0, [http.Route("GET", path, reply) for path in paths])


@pytest.mark.parametrize("entries", [1, 50])
async def test_one_relay_is_never_both_of_the_two_that_a_client_hears(
    front: Front, entries: int
) -> None:
    """However many URLs its group has in the roster."""
    federation, aliases = front.federation, [f"/{number}" for number in range(entries)]
    rosters: dict[int, SignedRoster] = {}
    async with serving(lambda: rosters[1], *aliases) as bad, serving(lambda: rosters[2]) as good:
        liar, honest = f"http://127.0.0.1:{bad}", f"http://127.0.0.1:{good}"
        front.name_relays(liar, honest)
        federation.machines = [m for m in federation.machines if m.role is not Role.RELAY]
        federation.add(Role.RELAY, "honest", url=honest)
        for alias in aliases:
            machine = federation.add(Role.RELAY, "front", url=liar + alias)
            check_enrolment(federation.config, federation.enrolment(machine))
        rosters |= {epoch: federation.sign(federation.listing(epoch)) for epoch in (1, 2)}
        mirrors = [Mirror(federation.config, front.caller) for _ in range(200)]
        marked = sum([(await each.refresh()).epoch == 1 for each in mirrors])
    assert not marked, f"{marked} of 200 clients start in the previous epoch"


async def test_one_group_cannot_hide_the_honest_relay_among_dead_entries(front: Front) -> None:
    """A session tries one relay for each poll, so it must pick among groups."""
    for _number in range(500):
        front.federation.add(Role.RELAY, "other")
    listing = front.federation.listing(front.epoch)
    config = front.key.config.encode()
    machines = tuple(
        replace(
            m, url="http://127.0.0.1:1" if m.operator == "other" else front.url, ohttp_config=config
        )
        for m in listing.machines
    )
    front.listings[front.epoch] = replace(listing, machines=machines)
    outcomes: list[bool | str] = []
    for _ in range(5):
        client = await front.client(tokens=1)
        try:
            outcomes.append(await answer(client, []) == ANSWER)
        except BlindpairError as error:
            outcomes.append(str(error))
        client.hang_up()
    assert outcomes == [True] * 5


async def test_a_replay_from_before_a_change_of_protocol_does_not_stop_the_client(
    front: Front,
) -> None:
    """Only a descendant of the client's configuration can show that its release is too old."""
    current: SignedRoster
    replayed: SignedRoster
    async with serving(lambda: replayed) as bad, serving(lambda: current) as good:
        front.name_relays(*(f"http://127.0.0.1:{port}" for port in (bad, good)))
        federation, rules = front.federation, front.federation.config.rules
        front.set_rules(protocol_version=2)  # which this release has dropped
        genesis, listing = federation.config, federation.listing()
        present, chain = amended(genesis, federation.groups.values(), rules=rules)
        current = roster_under(present, chain, listing, federation.registries)
        unsigned = federation.sign(listing, registries=())
        replayed = replace(unsigned, chain=amendments.extend(None, genesis, {}))
        mirror = Mirror(present, front.caller)
        assert (await mirror.refresh()).config == present
        await mirror.require_fresh()  # Every ask begins with this.


async def test_a_relay_that_was_amended_away_hears_no_more_of_a_client(
    front: Front, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its group may since have been expelled."""
    monkeypatch.setattr("blindpair.client.mirror._LEAST_GAP_S", 0)
    federation, calls = front.federation, list[int]()
    current: SignedRoster

    def noted() -> Any:
        calls.append(1)
        return current

    async with serving(noted) as old, serving(lambda: current) as new:
        former, present = f"http://127.0.0.1:{old}", f"http://127.0.0.1:{new}"
        front.name_relays(former)
        groups = with_relays(federation.config, front=present).groups
        config, chain = amended(federation.config, federation.groups.values(), groups=groups)
        federation.machines = [m for m in federation.machines if m.role is not Role.RELAY]
        federation.add(Role.RELAY, "front", url=present)
        current = roster_under(config, chain, federation.listing(), federation.registries)
        mirror = Mirror(federation.config, front.caller)  # as the card gives it
        assert (await mirror.refresh()).config == config
        calls.clear()
        for _ in range(40):
            await mirror.refresh()
    assert not calls, f"the former relay got {len(calls)} of 40 refreshes"
