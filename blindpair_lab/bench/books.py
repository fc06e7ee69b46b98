"""A token's holder, as the ledger sees it: it signs whatever tickets it is asked for."""

import os
from typing import Self

from blindpair.base.signing import Signer
from blindpair.ledger.records import TokenId
from blindpair.protocol.blind_rsa import MODULUS_BYTES
from blindpair.protocol.privacy_pass import Credit, Draw, IssuerKey, Token
from blindpair.protocol.tickets import NONCE_BYTES, Entry, Members, Record, Ticket, Use

LENGTH = 300
MEMBERS: Members = (b"a" * 32, b"b" * 32, b"c" * 32, b"d" * 32)


class Book:
    def __init__(self, credit: Credit, epoch: int = 0) -> None:
        self.token = credit.token
        self.id = TokenId(epoch, credit.token.id)
        self.holder: Signer = credit.holder

    @classmethod
    def made_up(cls, epoch: int = 0) -> Self:
        """No issuer has signed it, so only a test's ledger takes it, from a replica."""
        token = Token(bytes(32), os.urandom(32), os.urandom(MODULUS_BYTES))
        return cls(Credit(token, os.urandom(32)), epoch)

    def use(self, number: int = 0, length: int = LENGTH, members: Members = MEMBERS) -> Use:
        """With a new nonce each time, as from another gateway."""
        ticket = Ticket.signed(self.holder, number, length, members)
        return Use(self.token, self.holder.public, Entry(ticket, os.urandom(NONCE_BYTES), ()))

    def record(self, *uses: Use, charged_at_s: int = 0) -> Record:
        """By default, with nothing but a charge."""
        entries = tuple(use.entry for use in uses or [self.use()])
        return Record(self.token, self.holder.public, charged_at_s, entries)


def mint(key: IssuerKey) -> Credit:
    """Play both client and issuer. No account pays for the result."""
    draw = Draw(key.public.encoded, os.urandom(32), 1)
    [blinded] = key.public.blinded_messages(draw.requests())
    return draw.finalize(key.sign(blinded))[0]
