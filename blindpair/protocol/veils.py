"""How the public roster names a volunteer's address without showing it.

It lists a *veil*: a salted hash. Registries give the address and the salt to listed volunteers,
who check them against the veil, so no one registry can aim them at a stranger.

The salt comes from the group's signature on the operator's invitation, which the roster does not
show. So every registry derives the same veil, and the machine has no say in it.
"""

from base64 import urlsafe_b64encode
from collections.abc import Mapping
from functools import lru_cache

from blindpair.base.codec import Bytes32, Message
from blindpair.base.hashing import digest
from blindpair.protocol.config import Address
from blindpair.protocol.enrolment import Invitation

_MARK = "#"  # which no address has
_VEIL_BYTES = 18


class Unveiled(Message):
    salt: Bytes32
    address: Address

    @property
    def veil(self) -> str:
        hashed = digest("veil", self.salt, self.address.encode())
        return _MARK + urlsafe_b64encode(hashed[:_VEIL_BYTES]).decode()


def unveiled(invitation: Invitation, address: str) -> Unveiled:
    """Each address has its own salt, so one who has left cannot search for an operator's next."""
    return Unveiled(digest("salt of a veil", invitation.signature, address.encode()), address)


@lru_cache(maxsize=2**15)  # a registry compares all of them with the roster several times a second
def veil(invitation: Invitation, address: str) -> str:
    return unveiled(invitation, address).veil if address else ""


def veil_outside(outside: Mapping[bytes, tuple[Invitation, str]]) -> dict[bytes, str]:
    """Such as "7:#...". A number stands for the router, since two behind one cannot punch."""
    routers: dict[str, int] = {}
    return {
        key: f"{routers.setdefault(at.rpartition(':')[0], len(routers))}:{veil(invitation, at)}"
        for key, (invitation, at) in outside.items()
    }


def veil_in(listed: str) -> str:
    """Nothing, if that address is listed as it is."""
    _, mark, rest = listed.partition(_MARK)
    return mark + rest


def stands_for(listed: str, invitation: Invitation, address: str) -> bool:
    return veil(invitation, address) == it if (it := veil_in(listed)) else listed == address
