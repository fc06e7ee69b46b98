"""Asks the other gateways whether they could take our clients. The asking is to open a link."""

import asyncio
import contextlib

from blindpair.base.errors import BlindpairError
from blindpair.net.links import Links
from blindpair.net.member import Member
from blindpair.protocol.charter import Role
from blindpair.protocol.gateways import READY
from blindpair.protocol.roster import Machine


async def is_another_ready(member: Member, within_s: float) -> bool:
    directory = member.follower.directory
    gateways = directory.newest.serving(Role.GATEWAY) if directory.rosters else []
    others = (each for each in gateways if each.key != member.signer.public)
    return any(await asyncio.gather(*(_is_ready(member.links, one, within_s) for one in others)))


async def _is_ready(links: Links, gateway: Machine, within_s: float) -> bool:
    with contextlib.suppress(BlindpairError, TimeoutError):
        async with asyncio.timeout(within_s):
            with await links.dial(gateway.address, gateway.key) as link:
                return await link.receive(within_s, len(READY)) == READY
    return False
