"""An attempt outlives its gateway: whom we answer to, and the output that we keep for it. No I/O.

A request has one gateway at a time, which alone hears of it and may cancel it. When that link
breaks it has none, and runs on. Another gateway adopts it with the asker's signature. Each move of
the asker has a higher `turn`, so a gateway that was left cannot take the request back.

A host then sends all of its output again, from the start. So the adopter has the same evidence as
the first gateway had, and we do not learn how far the asker had read.
"""

from collections.abc import Callable
from dataclasses import dataclass

from blindpair.base.codec import Decoder, encode
from blindpair.mpc.transcript import Transcript, joined
from blindpair.protocol.dispatch import (
    Adopt,
    Adopted,
    Bundle,
    Draft,
    Ended,
    FromVolunteer,
    Outcome,
    Payment,
    Tokens,
)
from blindpair.volunteer.channels import NO_GATEWAY, Channel, Context, Request
from blindpair.volunteer.trust import Trust

MOST_ADOPTIONS = 16  # of one attempt, since each has us send its output again
_BYTES_PER_SEAT = (
    2**17
)  # of finished answers. A usual one has 55 kB, and a seat ends three in time.
_LEAST_BYTES = 2**21
_BYTES_PER_TICK = 2**19  # A gateway reads no faster, and a link that falls far behind is closed.

_decode_draft: Decoder[Draft] = Decoder(Draft)


@dataclass(repr=False)
class _Ward:
    request: Request
    sealed_input: bytes  # a host's
    payment: Payment | None = None
    turn: int = 0
    adoptions: int = 0
    answer: bytes = b""  # all of a host's output, encoded, once it has finished


class Custody:
    """`unsent` signs the output that a gateway's requests have yet to send."""

    def __init__(
        self, context: Context, seats: int, unsent: Callable[[Channel], list[Tokens]], trust: Trust
    ) -> None:
        self._context, self._unsent = context, unsent
        trust.on_paid.append(self._note_payment)
        self._room_bytes = max(_LEAST_BYTES, seats * _BYTES_PER_SEAT)
        self._wards: dict[bytes, _Ward] = {}  # by manifest, oldest first
        self._waiting: dict[bytes, tuple[Channel, Adopt]] = {}  # likewise
        self._kept_bytes = self._sent_bytes = 0

    def __len__(self) -> int:
        return len(self._wards)

    def kept_bytes(self) -> int:
        return self._kept_bytes

    def begin(self, request: Request, sealed_input: bytes) -> None:
        self._wards[request.id] = _Ward(request, sealed_input)

    def _note_payment(self, manifest: bytes, payment: Payment) -> None:
        if (ward := self._wards.get(manifest)) and ward.request.origin.key == payment.gateway:
            ward.payment = payment

    def note_end(self, request: Request, *, is_finished: bool) -> None:
        """Only a whole answer is kept. What has failed needs a retry in any case."""
        ward = self._wards[request.id]
        if is_finished and request.given:
            ward.answer = encode(_whole(request))
            self._kept_bytes += len(ward.answer)
        else:
            self._drop(ward)
        request.given.clear()
        while self._kept_bytes > self._room_bytes:
            self._drop(next(each for each in self._wards.values() if each.answer))

    def cancel(self, gateway: Channel, manifest: bytes) -> None:
        if (ward := self._wards.get(manifest)) and ward.answer and ward.request.gateway == gateway:
            self._drop(ward)

    def lose(self, gateway: Channel) -> None:
        """Its requests then count as another's load, also for that gateway if it comes back."""
        for ward in self._wards.values():
            if ward.request.gateway == gateway:
                ward.request.gateway = NO_GATEWAY

    def take(self, gateway: Channel, adopt: Adopt) -> None:
        """Without the holder's signature, a gateway cannot even learn whether we have it."""
        ward = self._wards.get(adopt.manifest)
        if adopt.is_for(gateway.key) and ward and self._may_move(ward, adopt):
            ward.turn, ward.adoptions = adopt.turn, ward.adoptions + 1
            self._waiting[adopt.manifest] = gateway, adopt
            self._hand_over()
        else:
            self._deny(gateway, adopt)

    def tick(self) -> None:
        oldest_s = self._context.clock.now_s() - self._context.directory.longest_deadline_s
        for ward in [it for it in self._wards.values() if it.request.started_at_s < oldest_s]:
            if ward.answer:
                self._drop(ward)
        self._sent_bytes = max(0, self._sent_bytes - _BYTES_PER_TICK)
        self._hand_over()

    def _may_move(self, ward: _Ward, adopt: Adopt) -> bool:
        is_holders = adopt.holder == ward.request.manifest.holder and adopt.turn >= ward.turn
        return is_holders and ward.payment is not None and ward.adoptions < MOST_ADOPTIONS

    def _deny(self, gateway: Channel, adopt: Adopt) -> None:
        self._context.outbox.send(gateway, Adopted(adopt.manifest, adopt.name, None))

    def _drop(self, ward: _Ward) -> None:
        del self._wards[ward.request.id]
        self._kept_bytes -= len(ward.answer)
        if waiting := self._waiting.pop(ward.request.id, None):
            self._deny(*waiting)

    def _hand_over(self) -> None:
        while self._waiting and self._sent_bytes < _BYTES_PER_TICK:
            gateway, adopt = self._waiting.pop(next(iter(self._waiting)))
            if gateway in self._context.watch:
                self._move(self._wards[adopt.manifest], gateway, adopt.name)

    def _move(self, ward: _Ward, gateway: Channel, name: int) -> None:
        request, outbox = ward.request, self._context.outbox
        if request.gateway != gateway and not ward.answer:
            outbox.send(request.gateway, Ended(request.id, Outcome.ADOPTED))
        request.gateway = gateway
        payment = ward.payment if request.seat.is_host else None
        news: list[FromVolunteer] = [Adopted(request.id, name, ward.sealed_input, payment)]
        if ward.answer or request.given:
            draft = _decode_draft(ward.answer) if ward.answer else _whole(request)
            news.append(Tokens.signed(self._context.signer, *draft))
        if ward.answer:
            news.append(Ended(request.id, Outcome.FINISHED))
        self._sent_bytes += len(encode(bundle := Bundle(tuple(news))))
        outbox.send(gateway, bundle)
        for tokens in self._unsent(gateway):
            outbox.send(gateway, tokens)


def _whole(request: Request) -> Draft:
    """As one message, which costs its gateway one signature."""
    transcripts = [it.transcript for it in request.given if isinstance(it.transcript, Transcript)]
    sealed = b"".join(each.sealed for each in request.given)
    return Draft(request.id, 0, sealed, joined(transcripts))
