"""Amendments on paper, good and bad, for the tests of both languages."""

from collections.abc import Iterable
from typing import Any

from msgspec.structs import replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ops.review import former_groups
from blindpair.protocol import amendments
from blindpair.protocol.amendments import Chain
from blindpair.protocol.config import Config, Group, Registry
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from tests.support.federation import Federation


def amended(
    config: Config, signers: Iterable[Signer], chain: Chain | None = None, **changes: Any
) -> tuple[Config, Chain]:
    """`chain` is that of `config`, unless that is the genesis."""
    former = former_groups(config, changes.get("groups", config.groups))
    usual = {"previous": amendments.lineage(config), "former_groups": former}
    later = replace(config, **usual | changes)
    signatures = {k: v for each in signers for k, v in amendments.sign(each, later).items()}
    return later, amendments.extend(chain or amendments.extend(None, config, {}), later, signatures)


def with_relays(config: Config, **url_by_group: str) -> Config:
    """Each of those groups must have the role already."""
    groups = (replace(g, relay_url=url_by_group.get(g.name, g.relay_url)) for g in config.groups)
    return replace(config, groups=tuple(groups))


def roster_under(
    config: Config, chain: Chain, listing: Listing, registries: list[Signer], epoch: int = 0
) -> SignedRoster:
    encoded = encode(listing := replace(listing, epoch=epoch or config.epochs.start))
    version = RosterVersion(listing.epoch, 0, listing_digest(encoded))
    signatures = ((at, sign_version(config, each, version)) for at, each in enumerate(registries))
    return SignedRoster(encoded, Certificate(version, tuple(signatures)), chain)


def chains(federation: Federation, listing: Listing) -> dict[str, SignedRoster]:
    """Rosters under later configurations. Only those whose names begin "good" are genuine."""
    genesis, registries = federation.config, federation.registries
    groups = list(federation.groups.values())
    enough, thieves = groups[: genesis.threshold], [Signer.generate() for _ in range(3)]
    seized: dict[str, Any] = {
        "groups": tuple(Group(f"thief{at}", each.public) for at, each in enumerate(thieves)),
        "registries": tuple(Registry(each.public, "", f"t{at}") for at, each in enumerate(thieves)),
    }

    def roster(pair: tuple[Config, Chain], by: list[Signer] = registries) -> SignedRoster:
        return roster_under(*pair, listing, by)

    second, chain = amended(genesis, enough, name="second")
    other = replace(second, name="other")
    handover = amended(genesis, [*enough, *thieves], **seized)
    return {
        "good: one amendment": roster((second, chain)),
        "good: two amendments": roster(amended(second, groups, chain, name="third")),
        "good: every key is replaced": roster(handover, thieves),
        "one group too few": roster(amended(genesis, enough[1:])),
        "only the new groups signed": roster(amended(genesis, thieves, **seized), thieves),
        "only the old groups signed": roster(amended(genesis, groups, **seized), thieves),
        "the registries signed": roster(amended(genesis, registries)),
        "former registries sign the roster": roster(handover),
        "another configuration": roster((other, Chain(encode(other), chain.roots))),
        "an amendment is played twice": roster(
            amended(second, groups, chain, previous=second.previous)
        ),
        "another federation's": roster(amended(replace(genesis, **seized), thieves), thieves),
        "an epoch of a later configuration": roster_under(
            second, chain, listing, registries, second.epochs.stop + 1
        ),
        "the configuration has expired": roster(amended(genesis, groups, expires_at_s=1)),
        "a protocol of the future": roster(
            amended(genesis, groups, rules=replace(genesis.rules, protocol_version=99))
        ),
        "no roots": roster((second, Chain(chain.config, b"[]"))),
        "not JSON": roster((second, Chain(chain.config, b"\xff"))),
    }
