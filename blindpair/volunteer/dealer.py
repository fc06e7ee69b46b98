"""The dealer's half of a volunteer: each request's preprocessing, as far ahead as its host asks."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from blindpair.mpc.dealer import Chunk, Dealer
from blindpair.protocol.committee_messages import Preprocessing, Ready, Stop, Want
from blindpair.protocol.dispatch import Outcome
from blindpair.protocol.heartbeat import SUMMONS_S
from blindpair.protocol.log import witnesses
from blindpair.volunteer.channels import ARRIVAL_S, Channel, Context, Peer, Request
from blindpair.volunteer.complaints import Complaints
from blindpair.volunteer.haste import Haste


@dataclass(repr=False)
class Deal:
    request: Request
    host: Channel
    dealer: Dealer
    chunks: Iterator[Chunk]
    haste: Haste
    sent: int = 0
    limit: int = 0
    is_complete: bool = False

    @property
    def is_owed(self) -> bool:
        return self.sent < self.limit and not self.is_complete


@dataclass(repr=False)
class Order:
    """The next chunk of one deal. Only `compute` is slow, and any thread may call that."""

    deal: Deal
    chunk: Chunk | None = None  # which it stays if the deal has no more
    bug: Exception | None = None

    def compute(self) -> None:
        try:
            self.chunk = next(self.deal.chunks, None)
        except Exception as bug:
            self.bug = bug


class Dealing:
    def __init__(self, context: Context, complaints: Complaints) -> None:
        self._context, self._complaints = context, complaints
        self._deals: dict[bytes, Deal] = {}  # in the order of their turns
        self._summoned_until_s: dict[tuple[bytes, bytes], float] = {}  # by host and registry

    @property
    def summoners(self) -> list[Channel]:
        """One registry's word is not enough, or it could have all volunteers flood any one."""
        words = Counter(host for host, _ in self._summoned_until_s)
        directory = self._context.directory
        return [
            Channel(Peer.FED_HOST, host)
            for host, count in words.items()
            if count >= witnesses(directory.config)
            and any(roster.partner(host) for roster in directory.rosters.values())
        ]

    def take_summons(self, host: bytes, registry: bytes) -> None:
        """That host has an envelope that names us. A link shows it that we are not at fault."""
        self._summoned_until_s[host, registry] = self._context.clock.now_s() + SUMMONS_S

    def start(self, request: Request, master: bytes) -> None:
        context, host = self._context, request.feed
        model, job = request.model, request.terms.job
        dealer = context.engine.make_dealer(model, job, master, request.id, context.signer)
        chunks, haste = dealer.chunks(request.seat.side), Haste(request.started_at_s)
        self._deals[request.id] = Deal(request, host, dealer, chunks, haste)
        context.outbox.send(host, Ready(request.id))

    def stop(self, request: Request) -> int:
        """Returns for how many output tokens we have dealt."""
        if not (deal := self._deals.pop(request.id, None)):
            return 0
        self._context.outbox.send(deal.host, Stop(request.id, is_finished=False))
        return deal.dealer.tokens_in(deal.sent)

    def receive(self, host: Channel, message: Want | Stop) -> None:
        deal = self._deals.get(message.manifest)
        if deal is None or deal.host != host:
            return  # it has ended here, or not yet begun
        if isinstance(message, Want):
            deal.limit = max(deal.limit, message.limit)
            deal.haste.note_want(self._context.clock.now_s())
        else:
            self._context.end(
                deal.request, Outcome.FINISHED if message.is_finished else Outcome.ABANDONED
            )

    def hurried_feeds(self) -> set[Channel]:
        now_s, deals = self._context.clock.now_s(), self._deals.values()
        return {it.host for it in deals if it.haste.is_hurried(it.limit, it.sent, now_s)}

    def next_order(self, host: Channel) -> Order | None:
        owed = (deal for deal in self._deals.values() if deal.host == host and deal.is_owed)
        return next(map(Order, owed), None)

    def deliver(self, order: Order) -> Preprocessing | None:
        """Count its chunk as sent, and send the request to the back of the line."""
        deal, manifest = order.deal, order.deal.request.id
        if order.bug:
            raise order.bug
        if self._deals.get(manifest) is not deal:
            return None  # it ended while the chunk was computed
        self._deals[manifest] = self._deals.pop(manifest)
        deal.sent, deal.is_complete = deal.sent + 1, order.chunk is None
        if order.chunk is None:
            return None
        self._context.watch.spare_ping(deal.host)
        return Preprocessing(manifest, order.chunk)

    def lose(self, channel: Channel, outcome: Outcome) -> None:
        for deal in [deal for deal in self._deals.values() if deal.host == channel]:
            self._context.end(deal.request, outcome, deal.request.host_seat)

    def tick(self) -> None:
        now_s = self._context.clock.now_s()
        summonses = self._summoned_until_s.items()
        self._summoned_until_s = {word: at_s for word, at_s in summonses if now_s < at_s}
        for deal in list(self._deals.values()):
            is_overdue = now_s - deal.request.started_at_s > ARRIVAL_S
            if is_overdue and deal.host not in self._context.watch:
                self._complaints.of_absent_host(deal.request)
                self._context.end(deal.request, Outcome.SILENT, deal.request.host_seat)
