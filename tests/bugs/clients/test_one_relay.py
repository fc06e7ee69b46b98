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
from blindpair.protocol.roster import CERTIFICATE_PATH, MIRROR_PATH
from tests.bugs.clients.conftest import Stage
from tests.client.test_client import ANSWER, answer
from tests.support.amending import amended, roster_under, with_relays
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


def serving(signed: Any, *prefixes: str) -> Any:
    async def reply(request: http.Request) -> http.Reply:
        asked = signed() if request.path.endswith(MIRROR_PATH) else signed().certificate
        return http.Reply(encode(asked), "application/octet-stream")

    paths = [
        prefix + path for prefix in ("", *prefixes) for path in (MIRROR_PATH, CERTIFICATE_PATH)
    ]
    return http.serve("127.0.0.1", 0, [http.Route("GET", path, reply) for path in paths])


@pytest.mark.parametrize("entries", [1, 50])
@known_bug("C5", "")
async def test_one_relay_is_never_both_of_the_two_that_a_client_hears(
    stage: Stage, entries: int
) -> None:
    """ "Two relays" are two URLs, and a relay enrols under any URL, as often as it likes."""
    federation, aliases = stage.federation, [f"/{number}" for number in range(entries)]
    rosters = {}  # type: ignore[var-annotated]
    async with serving(lambda: rosters[1], *aliases) as bad, serving(lambda: rosters[2]) as good:
        liar, honest = f"http://127.0.0.1:{bad}", f"http://127.0.0.1:{good}"
        stage.name_relays(liar, honest)
        federation.machines = [m for m in federation.machines if m.role is not Role.RELAY]
        federation.add(Role.RELAY, "honest", url=honest)
        for alias in aliases:
            machine = federation.add(Role.RELAY, "front", url=liar + alias)
            check_enrolment(federation.config, federation.enrolment(machine))
        rosters |= {epoch: federation.sign(federation.listing(epoch)) for epoch in (1, 2)}
        mirrors = [Mirror(federation.config, [], stage.caller) for _ in range(200)]
        marked = sum([(await each.refresh()).epoch == 1 for each in mirrors])
    assert not marked, f"{marked} of 200 clients start in the previous epoch"


@known_bug("C5", "")
async def test_one_group_cannot_hide_the_honest_relay_among_dead_entries(stage: Stage) -> None:
    """A session picks among machines, not groups, and tries one for each poll."""
    for _number in range(500):
        stage.federation.add(Role.RELAY, "other")
    listing = stage.federation.listing(stage.epoch)
    config = stage.key.config.encode()
    machines = tuple(
        replace(
            m, url="http://127.0.0.1:1" if m.operator == "other" else stage.url, ohttp_config=config
        )
        for m in listing.machines
    )
    stage.listings[stage.epoch] = replace(listing, machines=machines)
    outcomes = []
    for _ in range(5):
        client = await stage.client(tokens=1)
        try:
            outcomes.append(await answer(client, []) == ANSWER)
        except BlindpairError as error:
            outcomes.append(str(error))  # type: ignore[arg-type]
        client.hang_up()
    assert outcomes == [True] * 5


@known_bug("C15", "")
async def test_a_replay_from_before_a_change_of_protocol_does_not_stop_the_client(
    stage: Stage,
) -> None:
    """`open_chain` raises `Outdated` for an ancestor too, and `Mirror` never forgets that error."""
    federation = Federation(protocol_version=2).populate(
        8
    )  # a protocol that this release has dropped
    genesis, listing = federation.config, federation.listing()
    rules = replace(genesis.rules, protocol_version=3)
    present, chain = amended(genesis, federation.groups.values(), rules=rules)
    current = roster_under(present, chain, listing, federation.registries)
    first = amendments.extend(None, genesis, {})
    replayed = replace(
        federation.sign(listing, registries=()), chain=first
    )  # It needs no signature.
    async with serving(lambda: replayed) as bad, serving(lambda: current) as good:
        mirror = Mirror(present, [f"http://127.0.0.1:{port}" for port in (bad, good)], stage.caller)
        assert (await mirror.refresh()).config == present
        await mirror.require_fresh()  # Every ask begins with this.


@known_bug("C16", "")
async def test_a_relay_that_was_amended_away_hears_no_more_of_a_client(
    stage: Stage, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The card's URLs are asked for ever. That group may since have been expelled, or run a
    gateway.
    """
    monkeypatch.setattr("blindpair.client.mirror._LEAST_GAP_S", 0)
    federation, calls = stage.federation, []

    def noted() -> Any:
        calls.append(1)
        return current  # type: ignore[has-type]

    async with serving(noted) as old, serving(lambda: current) as new:  # type: ignore[has-type]
        former, present = f"http://127.0.0.1:{old}", f"http://127.0.0.1:{new}"
        stage.name_relays(former)
        groups = with_relays(federation.config, front=present).groups
        config, chain = amended(federation.config, federation.groups.values(), groups=groups)
        federation.machines = [m for m in federation.machines if m.role is not Role.RELAY]
        federation.add(Role.RELAY, "front", url=present)
        current = roster_under(config, chain, federation.listing(), federation.registries)
        mirror = Mirror(config, [former], stage.caller)  # as client.toml and the saved config give
        await mirror.refresh()
        calls.clear()
        for _ in range(40):
            await mirror.refresh()
    assert not calls, f"the former relay got {len(calls)} of 40 refreshes"
