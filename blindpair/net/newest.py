"""Asking a registry for the newest roster, as a stranger."""

import random

from blindpair.base.codec import encode
from blindpair.base.errors import BlindpairError, NotUpgraded, PeerFault, Unavailable
from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Config, Registry
from blindpair.protocol.roster import MAX_ROSTER_BYTES, Roster, decode_signed_roster

_ASKING_S = 10.0


async def newest_at(registry: Registry) -> bytes:
    """A signed roster, still unchecked."""
    with await Links(Signer.generate()).dial(registry.address, registry.key) as link:
        link.post(encode(heartbeat.Newest()))
        return await link.receive(_ASKING_S, MAX_ROSTER_BYTES)


async def newest_roster(config: Config) -> Roster:
    """From one registry at a time, since a roster is large. It may have expired."""
    trouble: BlindpairError = Unavailable("cannot reach the federation's registries")
    for registry in random.sample(config.registries, len(config.registries)):
        try:
            return Roster(config, decode_signed_roster(await newest_at(registry)))
        except NotUpgraded as error:
            trouble = error
        except (PeerFault, Unavailable):
            pass
    raise trouble
