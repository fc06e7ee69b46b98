"""Which services do their work, as seen from outside. A port that merely opens does not count."""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import replace

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError
from blindpair.base.signing import Signer
from blindpair.net.calls import Caller
from blindpair.net.links import Links
from blindpair.protocol import heartbeat, ohttp, polls
from blindpair.protocol.config import LISTED_ROLES, Config, Registry, Role
from blindpair.protocol.launching import PROOF_PATH
from blindpair.protocol.privacy_pass import READY_PATH
from blindpair.protocol.roster import CERTIFICATE_PATH, MAX_ROSTER_BYTES, Machine, Roster

_TIMEOUT_S = 5.0
_POLLS = 3
_PATHS = {Role.RELAY: CERTIFICATE_PATH, Role.ISSUER: READY_PATH, Role.MIRROR: PROOF_PATH}


async def missing(config: Config, roster: Roster | None, only: str = "") -> dict[str, list[str]]:
    """For each role, the groups that should run it and have no machine in service that works."""
    duties = [duty for duty in _duties(config, roster) if only in ("", duty[1])]
    carries_polls = any(role in ("relay", "gateway") for role, _, _ in duties)
    failing = await _failing_polls(roster) if roster and carries_polls else set()
    probes = (
        asyncio.gather(*(_answers(each) for each in machines if each.key not in failing))
        for _, _, machines in duties
    )
    found: dict[str, list[str]] = {}
    for (role, name, _), answers in zip(duties, await asyncio.gather(*probes), strict=True):
        if not any(answers):
            found.setdefault(role, []).append(name)
    return found


def _duties(
    config: Config, roster: Roster | None
) -> Iterator[tuple[str, str, Sequence[Machine | Registry]]]:
    for registry in config.registries:
        yield "registry", registry.operator, [registry]
    if roster is None:
        return
    for group in config.groups:
        for role in (role for role in group.roles if role in LISTED_ROLES):
            ours = [each for each in roster.serving(role) if each.operator == group.name]
            yield role.value, group.name, ours


async def _failing_polls(roster: Roster) -> set[bytes]:
    """The gateways that could serve no asker, and the relays that miss every one that could."""
    relays, gateways = roster.serving(Role.RELAY), roster.serving(Role.GATEWAY)
    routes = [(relay, gateway) for relay in relays for gateway in gateways]
    async with Caller() as caller:
        serves = await asyncio.gather(*(_serves(caller, roster, *route) for route in routes))
    good = {end.key for route, works in zip(routes, serves, strict=True) if works for end in route}
    suspects = [*gateways, *relays] if good else gateways
    return {each.key for each in suspects} - good


async def _serves(caller: Caller, roster: Roster, relay: Machine, gateway: Machine) -> bool:
    """One poll may meet a gateway just as an epoch begins, which no asker would notice."""
    for _ in range(_POLLS - 1):
        if await _poll(caller, roster, relay, gateway):
            return True
        await asyncio.sleep(roster.config.rules.batch_s)  # Its status changes no sooner.
    return await _poll(caller, roster, relay, gateway)


async def _poll(caller: Caller, roster: Roster, relay: Machine, gateway: Machine) -> bool:
    """An idle one, such as any client sends."""
    with contextlib.suppress(BlindpairError):
        config = ohttp.KeyConfig.decode(gateway.ohttp_config)
        request, exchange = ohttp.seal_request(config, polls.pack_poll(roster.config.rules, None))
        url = relay.url + ohttp.relay_path(gateway.key)
        reply = await caller.post(
            url, ohttp.REQUEST_TYPE, request, timeout_s=_TIMEOUT_S, max_bytes=MAX_ROSTER_BYTES
        )
        status = polls.unpack_status(exchange.open_response(reply))
        if not roster.working_pairs():  # Then it is volunteers that are lacking, and no gateway.
            status = replace(status, lacks_pairs=False)
        return status.can_serve(roster.epoch)
    return False


async def _answers(machine: Machine | Registry) -> bool:
    with contextlib.suppress(BlindpairError):
        if isinstance(machine, Machine) and machine.role in _PATHS:
            async with Caller() as caller:
                url = machine.url + _PATHS[machine.role]
                await caller.get(url, timeout_s=_TIMEOUT_S, max_bytes=MAX_ROSTER_BYTES)
        else:
            links = Links(Signer.generate())
            with await links.dial(machine.address, machine.key, _TIMEOUT_S) as link:
                if isinstance(machine, Registry):
                    link.post(encode(heartbeat.Ready()))
                    return await link.receive(_TIMEOUT_S) == encode(heartbeat.Ruling())
        return True
    return False
