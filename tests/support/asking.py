"""A client and a gateway in miniature: one attempt, sealed for a committee and read back."""

import os
import time
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from blindpair.base.signing import Signer
from blindpair.model import catalogue, reference
from blindpair.mpc.asker import Asker
from blindpair.protocol import receipts
from blindpair.protocol.assignment import Committee
from blindpair.protocol.config import Replica, Role
from blindpair.protocol.dispatch import (
    Adopt,
    Adopted,
    Ended,
    FromVolunteer,
    Outcome,
    Run,
    Tokens,
    Voucher,
)
from blindpair.protocol.envelopes import Part, Seat, Terms, open_tokens, seal_question
from blindpair.protocol.roster import Roster
from blindpair.protocol.tickets import Entry, Ticket

MODEL = catalogue.load("tiny")
TOKEN = bytes(32)
KEEPERS = [Signer(bytes([200 + at]) * 32) for at in range(7)]


def with_seats(config):
    """A ledger whose receipts a test can make."""
    seats = (Replica(f"seat{at}", f"seat:{at + 1}", key=it.public) for at, it in enumerate(KEEPERS))
    return replace(config, replicas=tuple(seats))


def receipt_for(members, length, nonce, signers=KEEPERS[:5], age_s=0, mark=b""):
    entry = Entry(Ticket(0, length, members, mark or os.urandom(8), bytes(64)), nonce, ())
    tree = receipts.Tree([receipts.stamp(entry, int(time.time()) - age_s)], b"")
    signatures = {it.public: receipts.sign_reply(it, bytes(32), tree.root) for it in signers}
    return tree.receipt(entry, bytes(32), signatures)


def paid_run(part: Part, gateway: bytes, **receipt: Any) -> Run:
    salt = receipt.pop("salt", b"")
    terms, nonce = part.manifest.terms, receipts.nonce_for(gateway, part.manifest.id(), salt)
    length = receipt.pop("length", terms.job.answer_length)
    return Run(
        part,
        Voucher(TOKEN, salt, length),
        receipt_for(terms.committee.members, length, nonce, **receipt),
    )


class Asking:
    def __init__(
        self,
        roster: Roster,
        committee: Committee,
        nonces: Mapping[bytes, bytes],
        length: int = 8,
        prompt: str = "",
        master: bytes = b"",
    ) -> None:
        self.committee, self.master = committee, master or os.urandom(32)
        prompt = prompt or os.urandom(8).hex()
        self._asker = asker = Asker(MODEL.alphabet, prompt, 7, length, "", self.master)
        self.expected = reference.answer(MODEL, prompt, 7, length)
        a, b, c, d = (nonces[member] for member in committee.members)
        terms = Terms(MODEL.digest, roster.epoch, asker.job, committee, (a, b, c, d))
        keys = [roster[member].sealing_key for member in committee.members]
        self.holder = Signer.generate()
        self.sealed = seal_question(terms, self.holder, keys, self.master, asker.masked_input)
        self.id = self.sealed.question.manifest.id()
        self.gateway = min((each.key for each in roster.listed(Role.GATEWAY)), default=b"")
        self.ended: dict[Seat, Ended] = {}
        self.tokens: tuple[list[Tokens], list[Tokens]] = ([], [])

    def run(self, seat: Seat, gateway: bytes = b"") -> Run:
        return paid_run(self.sealed.question.part(seat), gateway or self.gateway)

    def hear(self, member: bytes, message: FromVolunteer) -> None:
        seat = Seat(self.committee.members.index(member))
        if isinstance(message, Tokens) and message.is_from(member):
            self.tokens[seat].append(message)
        elif isinstance(message, Ended):
            self.ended[seat] = message
        elif isinstance(message, Adopted) and message.sealed_input:
            self.tokens[seat].clear()

    def adopt(self, gateway: bytes, turn: int = 1) -> Adopt:
        signature = Adopt.sign(self.holder, gateway, self.id, turn)
        return Adopt(self.id, self.holder.public, turn, signature, 0)

    def text(self) -> str:
        from_a, from_b = (b"".join(each.sealed for each in sent) for sent in self.tokens)
        masked = open_tokens(self.sealed.reply_keys, 0, from_a, from_b)
        return "".join(self._asker.unmask(index, token) for index, token in enumerate(masked))

    def has_ended(self) -> bool:
        return len(self.ended) == len(Seat)

    def is_answered(self) -> bool:
        outcomes = [ended.outcome for ended in self.ended.values()]
        return outcomes == [Outcome.FINISHED] * len(Seat) and self.text() == self.expected

    def report(self, seat: Seat) -> tuple[Outcome, Seat | None]:
        return self.ended[seat].outcome, self.ended[seat].suspect
