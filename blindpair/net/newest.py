"""Asking a registry for the newest roster, as a stranger."""

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.net.links import Links
from blindpair.protocol import heartbeat
from blindpair.protocol.config import Registry
from blindpair.protocol.roster import MAX_ROSTER_BYTES

_ASKING_S = 10.0


async def newest_at(registry: Registry) -> bytes:
    """A signed roster, still unchecked."""
    with await Links(Signer.generate()).dial(registry.address, registry.key) as link:
        link.post(encode(heartbeat.Newest()))
        return await link.receive(_ASKING_S, MAX_ROSTER_BYTES)
