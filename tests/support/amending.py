"""Amendments on paper, good and bad, for the tests of both languages."""

from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

from msgspec.structs import force_setattr, replace

from blindpair.base.codec import encode
from blindpair.base.signing import Signer
from blindpair.ops.review import former_groups
from blindpair.protocol import amendments
from blindpair.protocol.amendments import Chain
from blindpair.protocol.config import Config, Group, Registry, Role
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from tests.support.federation import Federation

Forced = TypeVar("Forced", Config, Group)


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
        "good: old launchers are retired": roster(amended(genesis, enough, retires_launchers=True)),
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
        "the number before a configuration's first epoch": roster_under(
            second, chain, listing, registries, second.epochs.start - 1
        ),
        **{f"all signed for {name}": roster(each) for name, each in _unsound(federation, second)},
    }


def _unsound(federation: Federation, sound: Config) -> Iterator[tuple[str, tuple[Config, Chain]]]:
    """Amendments to the genesis that no `Config` would hold. Only changed code could sign them."""
    first, second, *others = sound.registries
    front = sound.groups[0]
    relay = Group("new", bytes(32), (Role.RELAY,), "https://relay.test")

    def adding(*groups: Group) -> dict[str, Any]:
        return {"groups": (*sound.groups, *groups)}

    cases: dict[str, dict[str, Any]] = {
        "two registries with one key": {
            "registries": (*sound.registries, replace(first, operator="new"))
        },
        "two registries of one group": {
            "registries": (first, replace(second, operator=f"{first.operator}/x"), *others)
        },
        "two groups of one name": adding(replace(front, key=bytes(32))),
        "two groups with one key": adding(replace(front, name="new")),
        "two groups with one relay": adding(relay, replace(relay, name="two", key=b"2" * 32)),
        "a slash in a group's name": adding(Group("new/x", bytes(32))),
        "an issuer that serves the page": adding(Group("n", bytes(32), (Role.ISSUER, Role.MIRROR))),
        "a relay's URL without the role": adding(_forced(relay, roles=(Role.GATEWAY,))),
        "a malformed URL": adding(_forced(relay, relay_url="https://relay.test/?")),
        "a port that cannot be": adding(_forced(relay, relay_url="https://relay.test:65536")),
        "a name that changes sides": {"former_groups": (replace(relay, name="gate"),)},
        "a key that changes sides": {"former_groups": (Group("old", front.key),)},
    }
    signers, genesis = federation.groups.values(), amendments.extend(None, federation.config, {})
    for name, changes in cases.items():
        config = _forced(sound, **changes)
        signatures = {k: v for each in signers for k, v in amendments.sign(each, config).items()}
        yield name, (config, amendments.extend(genesis, config, signatures))


def _forced(message: Forced, **changes: Any) -> Forced:
    message = replace(message)
    for name, value in changes.items():
        force_setattr(message, name, value)
    return message
