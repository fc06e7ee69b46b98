"""Tokens that a ledger will take from a gateway, without issuers or registries."""

import contextlib
import functools
import time
from collections.abc import Sequence

from blindpair.base.codec import encode
from blindpair.base.errors import ClientFault
from blindpair.ledger import layout, vetting
from blindpair.ledger.calls import Part
from blindpair.ledger.charging import Found, write_batch
from blindpair.ledger.store import Store
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import IssuerKey
from blindpair.protocol.roster import (
    Certificate,
    Listing,
    Machine,
    Publication,
    RosterVersion,
    SignedRoster,
    listing_digest,
    sign_version,
)
from blindpair_lab.bench.books import Book
from tests.support.ledger import LocalLedger
from tests.support.tokens import mint


@functools.cache
def token_key(epoch: int) -> IssuerKey:
    return IssuerKey.generate(epoch)


def issued(epoch: int = 0) -> Book:
    return Book(mint(token_key(epoch)), epoch)


def publication(*epochs: int) -> Publication:
    keys = tuple(token_key(epoch).public.encoded for epoch in epochs)
    return Publication(keys, token_key_floor=epochs[0])


def signed_roster(
    ledger,
    *epochs: int,
    signer: str = "registry",
    seated: Sequence[bytes] = (),
    since_s: int = 0,
) -> bytes:
    """With these token keys, and those machines as dealers."""
    machines = tuple(Machine(key, key, "lenders/ana", Role.VOLUNTEER) for key in seated)
    dealers = tuple(range(len(machines)))
    listing = encode(Listing(1, 0, since_s, bytes(32), publication(*epochs), machines, (), dealers))
    version = RosterVersion(1, 0, listing_digest(listing))
    signature = sign_version(ledger.config, ledger.signers[signer], version)
    return encode(SignedRoster(listing, Certificate(version, ((0, signature),))))


async def publish_keys(ledger: LocalLedger, *epochs: int) -> None:
    """As a registry does. By default, the first two."""
    async with Store(ledger.settings_of("registry")) as registry:
        roster = signed_roster(ledger, *epochs or (0, 1))
        await registry.put(layout.HANDOVERS + registry.name, roster)


async def seat(ledger: LocalLedger, *machines: bytes, since_s: int = 0) -> None:
    """As a registry does."""
    async with Store(ledger.settings_of("registry")) as registry:
        roster = signed_roster(ledger, 0, 1, seated=machines, since_s=since_s)
        await registry.put(layout.HANDOVERS + registry.name, roster)


def is_vetted(part: Part, keys: vetting.Keys, now_s: float) -> bool:
    with contextlib.suppress(ClientFault):
        return vetting.vet(part, keys, now_s)
    return False


async def enter(store: Store, *books: Book, number: int = 0) -> list[Found]:
    """One batch, with that ticket of each book."""
    found = await write_batch(store, {it.id: it.use(number) for it in books}, int(time.time()))
    return [found[book.id] for book in books]
