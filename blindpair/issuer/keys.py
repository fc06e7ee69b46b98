"""An issuer's part in rotation: it makes token keys, votes, and shares them with other issuers.

No other role ever holds a private token key. A new or wiped issuer gets them from the others.
"""

import contextlib
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from nacl.exceptions import CryptoError
from nacl.public import PrivateKey, PublicKey, SealedBox

from blindpair.base.errors import BadInput
from blindpair.issuer.folder import IssuerFolder, add_key
from blindpair.net.folder import write_atomically
from blindpair.protocol.config import Role
from blindpair.protocol.privacy_pass import IssuerKey, keyring
from blindpair.protocol.roster import Roster
from blindpair.protocol.rotation import Ballot, due_key_epoch

_MOST_SHARED = 3  # the two keys that may be spent, and a candidate


class Voter:
    def __init__(self, folder: Path, issuer: bytes, sealing_secret: bytes) -> None:
        self._path, self._folder, self._issuer = folder, IssuerFolder(folder), issuer
        self._box = SealedBox(PrivateKey(sealing_secret))
        # Sealing is random and checking an RSA key is slow, so neither is repeated each round.
        self._sealed: dict[tuple[bytes, bytes], bytes] = {}
        self._opened: dict[bytes, IssuerKey | None] = {}

    def ballot(self, roster: Roster, ballots: Collection[Ballot]) -> Ballot:
        """Ours, given everyone's. Every key that it names is on our disk when this returns."""
        published = keyring(roster.listing.publication).keys
        offered = {key.public.encoded: key for key in self._receive(ballots)}
        for key in published:
            if key.encoded in offered and not self._folder.holds(key):
                add_key(self._path, offered[key.encoded])
        shared = [self._folder.key(key) for key in published if self._folder.holds(key)]
        if (key_epoch := due_key_epoch(roster)) is None:
            return Ballot(0, b"", self._seal(roster, shared))
        votes = {ballot.vote for ballot in ballots if ballot.key_epoch == key_epoch}
        vote = self._vote(key_epoch, [offered[each] for each in votes & offered.keys()])
        return Ballot(key_epoch, vote.public.encoded, self._seal(roster, [*shared, vote]))

    def _vote(self, key_epoch: int, offered: list[IssuerKey]) -> IssuerKey:
        """The lowest id wins. It is a hash, so a liar can make us change our vote only a few dozen
        times, and honest issuers converge without a leader."""
        path = self._path / f"vote-{key_epoch}.pem"
        earlier = IssuerKey(path.read_bytes()) if path.exists() else None
        # A key that we have used is no candidate: under a new number, its spent tokens would all
        # be good again.
        fresh = [key for key in offered if not self._folder.holds(key.public)]
        vote = min([earlier or IssuerKey.generate(), *fresh], key=lambda key: key.public.id)
        if vote is not earlier:
            write_atomically(path, vote.pem())
        if not self._folder.holds(vote.public):
            add_key(self._path, vote)
        return vote

    def _receive(self, ballots: Iterable[Ballot]) -> Iterator[IssuerKey]:
        boxes = [box for b in ballots for box in b.sealed.get(self._issuer, ())[:_MOST_SHARED]]
        known = self._opened
        self._opened = {box: known[box] if box in known else self._open(box) for box in boxes}
        return filter(None, self._opened.values())

    def _open(self, box: bytes) -> IssuerKey | None:
        with contextlib.suppress(CryptoError, BadInput):
            return IssuerKey(self._box.decrypt(box))
        return None

    def _seal(self, roster: Roster, keys: list[IssuerKey]) -> dict[bytes, tuple[bytes, ...]]:
        others = [each for each in roster.listed(Role.ISSUER) if each.key != self._issuer]
        wanted = [(other.sealing_key, key.pem()) for other in others for key in keys]
        self._sealed = {
            (to, pem): self._sealed.get((to, pem)) or SealedBox(PublicKey(to)).encrypt(pem)
            for to, pem in wanted
        }
        return {
            other.key: tuple(self._sealed[other.sealing_key, key.pem()] for key in keys)
            for other in others
        }
