"""A cap holds whatever becomes of the issuers that share it."""

from msgspec.structs import replace

from blindpair.issuer.tallies import part_of_cap
from blindpair.protocol.config import Role
from tests.support.federation import Federation
from tests.support.known_bugs import known_bug


@known_bug("V-ledger-3", "the cap has grown")
def test_an_issuer_that_joins_sells_nothing_of_a_cap_that_is_used_up() -> None:
    federation, cap = Federation(), 20
    first = federation.add(Role.ISSUER, "front").key
    sold = part_of_cap(cap, federation.roster(), first)
    second = replace(federation.config.groups[0], name="second", key=bytes(32))
    federation.config = replace(federation.config, groups=(*federation.config.groups, second))
    newcomer = federation.add(Role.ISSUER, "second").key
    assert sold + part_of_cap(cap, federation.roster(), newcomer) == cap, "the cap has grown"
