"""What registries tell each other through the ledger, and what follows from it.

Each has a `Statement` and an `Agenda` that only it writes. An agenda holds the signed claims that
justify it, so nobody leads, and nobody is believed.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import lru_cache
from statistics import median_high
from typing import Annotated, Generic, TypeVar

from msgspec import Meta

from blindpair.base.codec import Bytes32, Bytes64, Count, Decoder, Message, encode
from blindpair.base.hashing import digest
from blindpair.base.signing import Signer, is_signed
from blindpair.protocol.changes import PackedChanges
from blindpair.protocol.config import MAX_REGISTRIES, Config
from blindpair.protocol.log import witnesses
from blindpair.protocol.roster import Certificate, Publication

_MOST_CLAIM_BYTES = 1 << 15  # or a liar's could leave no room in the entries that quote it
_EACH_REGISTRY = Meta(max_length=MAX_REGISTRIES)


class Wish(Message, tag="wish"):
    """It is time for `epoch`."""

    epoch: Count


class Call(Message, tag="call"):
    """A majority wish for `epoch`. Here is whom I see, and a commitment to my part of the draw."""

    epoch: Count
    at_s: Count  # Unix time, by the caller's clock
    vote_digest: Bytes32
    commitment: Bytes32
    publication: Publication


class Receipt(Message, tag="receipt"):
    """I have copied these calls' votes after my own, so their makers cannot take them back."""

    epoch: Count
    vote_digest: Bytes32  # my own
    calls: Annotated[tuple[tuple[Count, Bytes32], ...], _EACH_REGISTRY]  # by `name_of`


class Reveal(Message, tag="reveal"):
    """Given only once the calls are fixed, so that nobody can fit the machines to the draw."""

    epoch: Count
    opening_digest: Bytes32
    secret: Bytes32


class Opinion(Message, tag="opinion", cache_hash=True):
    """How I would change this listing."""

    epoch: Count
    listing_digest: Bytes32
    changes: PackedChanges


Claim = TypeVar("Claim", Wish, Call, Receipt, Reveal, Opinion)


class Signed(Message, Generic[Claim]):
    registry: Count  # its position in the configuration
    claim: Claim
    signature: Bytes64


class Statement(Message):
    """The latest that one registry has said of each kind."""

    wish: Signed[Wish] | None = None
    call: Signed[Call] | None = None
    receipt: Signed[Receipt] | None = None
    reveal: Signed[Reveal] | None = None
    opinion: Signed[Opinion] | None = None
    partial: Certificate | None = None  # with this registry's signature alone
    grounds: Annotated[tuple[Signed[Opinion], ...], Meta(max_length=2 * MAX_REGISTRIES)] = ()
    bare: Certificate | None = None  # as `partial`, on version 0. See `Versions.sign_bare`.

    def only_of(self, registry: int) -> "Statement":
        """Less what it quotes of others. An old claim of theirs could pass for their latest."""

        def own(signed: Signed[Claim] | None) -> Signed[Claim] | None:
            return signed if signed and signed.registry == registry else None

        claims = own(self.wish), own(self.call), own(self.receipt), own(self.reveal)
        return Statement(*claims, own(self.opinion), self.partial, self.grounds, self.bare)


class Opening(Message):
    epoch: Count
    calls: Annotated[tuple[Signed[Call], ...], _EACH_REGISTRY]

    @property
    def at_s(self) -> int:
        """The median of a majority's clocks, so that no one registry can misdate an epoch."""
        return median_high(call.claim.at_s for call in self.calls)

    def digest(self) -> bytes:
        return digest("opening", encode(self))


class Agenda(Message):
    """An epoch is opened by a majority's `receipts`, and then drawn by its `reveals`."""

    opening: Opening
    receipts: Annotated[tuple[Signed[Receipt], ...], _EACH_REGISTRY] = ()
    reveals: Annotated[tuple[Signed[Reveal], ...], _EACH_REGISTRY] = ()

    @property
    def progress(self) -> tuple[int, bool]:
        return self.opening.epoch, bool(self.reveals)

    def randomness(self) -> bytes:
        """Agendas that agree in this lead to the same listing, whoever's receipts they hold."""
        secrets = [reveal.claim.secret for reveal in self.reveals]
        return digest("epoch randomness", self.opening.digest(), *secrets)


decode_agenda: Decoder[Agenda] = Decoder(Agenda)
decode_statement: Decoder[Statement] = Decoder(Statement)


def sign_claim(config: Config, signer: Signer, registry: int, claim: Claim) -> Signed[Claim]:
    return Signed(registry, claim, signer.sign("claim", config.digest(), encode(claim)))


def commit_to(secret: bytes) -> bytes:
    return digest("epoch commitment", secret)


def name_of(call: Signed[Call]) -> tuple[int, bytes]:
    return call.registry, digest("call", encode(call))


def genuine(
    config: Config, epoch: int, claims: Iterable[Signed[Claim] | None]
) -> tuple[Signed[Claim], ...]:
    """One for each registry, in the configuration's order: reordering must not make a new draw."""
    current = (each for each in claims if each and each.claim.epoch == epoch)
    by_registry = {each.registry: each for each in current if is_genuine(config, each)}
    return tuple(by_registry[registry] for registry in sorted(by_registry))


@lru_cache(maxsize=256)  # Every round reads the same ones.
def is_genuine(config: Config, signed: Signed[Claim]) -> bool:
    encoded = encode(signed.claim)
    if signed.registry >= len(config.registries) or len(encoded) > _MOST_CLAIM_BYTES:
        return False
    key = config.registries[signed.registry].key
    return is_signed(key, signed.signature, "claim", config.digest(), encoded)


def wished_epoch(config: Config, statements: Sequence[Statement]) -> int:
    """The last that a majority have wished for, or 0.

    A liar could show its wish to only some of the others. So two calls count as well, since one of
    them is honest, and has seen that majority.
    """
    wishes = _reached_by(config, config.majority, [each.wish for each in statements])
    return max(wishes, _reached_by(config, witnesses(config), [each.call for each in statements]))


def receipted(config: Config, receipts: Iterable[Signed[Receipt]]) -> set[tuple[int, bytes]]:
    """The calls whose votes some honest registry holds."""
    counts = Counter(name for receipt in receipts for name in set(receipt.claim.calls))
    return {name for name, count in counts.items() if count >= witnesses(config)}


def reveals_for(
    config: Config, opening: Opening, reveals: Iterable[Signed[Reveal] | None]
) -> tuple[Signed[Reveal], ...]:
    promised = {call.registry: call.claim.commitment for call in opening.calls}
    opening_digest = opening.digest()
    return tuple(
        reveal
        for reveal in genuine(config, opening.epoch, reveals)
        if reveal.claim.opening_digest == opening_digest
        and promised.get(reveal.registry) == commit_to(reveal.claim.secret)
    )


def is_justified(config: Config, agenda: Agenda) -> bool:
    """The opening has one call of each registry that is receipted, and no other.

    So a liar can leave out no honest call that came in time, and its own secret is never needed.
    """
    opening, names = agenda.opening, receipted(config, agenda.receipts)
    return (
        agenda.receipts == genuine(config, opening.epoch, agenda.receipts)
        and len(agenda.receipts) >= config.majority
        and opening.calls == genuine(config, opening.epoch, opening.calls)
        and names.issuperset(map(name_of, opening.calls))
        and len(opening.calls) == len(dict(names))
        and agreed_publication(config, opening.calls) is not None
        and agenda.reveals == reveals_for(config, opening, agenda.reveals)
        and (not agenda.reveals or len(agenda.reveals) >= config.majority)
    )


def agreed_publication(config: Config, calls: Sequence[Signed[Call]]) -> Publication | None:
    counts = Counter(call.claim.publication for call in calls)
    return next((each for each, count in counts.items() if count >= config.majority), None)


def _reached_by(config: Config, count: int, claims: Iterable[Signed[Claim] | None]) -> int:
    epochs = {it.registry: it.claim.epoch for it in claims if it and is_genuine(config, it)}
    return sorted(epochs.values())[-count] if len(epochs) >= count else 0
