"""The dealer's half of a volunteer: each request's preprocessing, as far ahead as its host asks."""

from collections.abc import Iterator
from dataclasses import dataclass

from blindpair.mpc.dealer import Chunk
from blindpair.protocol.committee_messages import Preprocessing, Ready, Stop, Want
from blindpair.protocol.dispatch import Outcome
from blindpair.volunteer.channels import ARRIVAL_S, Channel, Context, Request


@dataclass(repr=False)
class Deal:
    request: Request
    host: Channel
    chunks: Iterator[Chunk]
    sent: int = 0
    limit: int = 0
    is_complete: bool = False

    @property
    def is_owed(self) -> bool:
        return self.sent < self.limit and not self.is_complete


class Dealing:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._deals: dict[bytes, Deal] = {}  # in the order of their turns

    def start(self, request: Request, master: bytes) -> None:
        context, host = self._context, request.feed
        model, job = request.model, request.terms.job
        dealer = context.engine.make_dealer(model, job, master, request.id, context.signer)
        self._deals[request.id] = Deal(request, host, dealer.chunks(request.seat.side))
        context.outbox.send(host, Ready(request.id))

    def stop(self, request: Request) -> None:
        if deal := self._deals.pop(request.id, None):
            self._context.outbox.send(deal.host, Stop(request.id, is_finished=False))

    def receive(self, host: Channel, message: Want | Stop) -> None:
        deal = self._deals.get(message.manifest)
        if deal is None or deal.host != host:
            return  # it has ended here, or not yet begun
        if isinstance(message, Want):
            deal.limit = max(deal.limit, message.limit)
        else:
            self._context.end(
                deal.request, Outcome.FINISHED if message.is_finished else Outcome.ABANDONED
            )

    def next_turn(self, host: Channel) -> Request | None:
        owed = (deal for deal in self._deals.values() if deal.host == host and deal.is_owed)
        return next((deal.request for deal in owed), None)

    def deal(self, request: Request) -> Preprocessing | None:
        """Compute one chunk, and send the request to the back of the line."""
        deal = self._deals[request.id] = self._deals.pop(request.id)
        chunk = next(deal.chunks, None)
        deal.sent, deal.is_complete = deal.sent + 1, chunk is None
        if chunk is None:
            return None
        self._context.watch.spare_ping(deal.host)
        return Preprocessing(request.id, chunk)

    def lose(self, channel: Channel, outcome: Outcome) -> None:
        for deal in [deal for deal in self._deals.values() if deal.host == channel]:
            self._context.end(deal.request, outcome, deal.request.host_seat)

    def tick(self) -> None:
        now_s = self._context.clock.now_s()
        for deal in list(self._deals.values()):
            is_overdue = now_s - deal.request.started_at_s > ARRIVAL_S
            if is_overdue and deal.host not in self._context.watch:
                self._context.end(deal.request, Outcome.SILENT, deal.request.host_seat)
