"""How a volunteer shares its room among the gateways, ahead of any arrival."""

import math
from collections import Counter

from blindpair.protocol.dispatch import ADVERTISE_EVERY_S, AdvertisedCapacity
from blindpair.volunteer.capacity import Capacity, seats_for
from blindpair.volunteer.channels import PARTNERS, Channel, Peer
from blindpair.volunteer.clock import TICK_S
from blindpair.volunteer.context import Context, Request
from blindpair.volunteer.nonces import Nonces

PROMISE_S = 4.0
"""From a gateway's offer to a client until the envelope arrives: a few polls and a batch."""


class Seats:
    """The seats of one kind, or the tokens of the answers in them.

    A gateway is offered those it uses, and an equal part of the free ones. So adverts follow the
    load within a tick or two, and are computed from nothing but what the ticks have shown.
    """

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._used: Counter[bytes] = Counter()

    @property
    def is_full(self) -> bool:
        return self._used.total() >= seats_for(self._capacity)

    def take(self, gateway: bytes, count: int = 1) -> None:
        self._used[gateway] += count

    def free(self, gateway: bytes, count: int = 1) -> None:
        self._used -= Counter({gateway: count})

    def advertise(self, gateway: bytes, gateway_count: int) -> int:
        # Rounded up, so that the last free seat is not stranded; negative while overdrawn.
        share = math.ceil((self._capacity - self._used.total()) / gateway_count)
        return max(0, self._used[gateway] + share)


class Advertiser:
    def __init__(self, context: Context, capacity: Capacity, nonces: Nonces) -> None:
        self._context, self._nonces = context, nonces
        self._hosting, self._dealing = Seats(capacity.hosting), Seats(capacity.dealing)
        self._tokens = Seats(capacity.tokens) if capacity.tokens else None
        self._sent: dict[Channel, tuple[AdvertisedCapacity, float]] = {}
        self._closes_at_s = math.inf
        # No room is kept for these gateways. The spare seats cover what they are offered.
        self.standing_by: set[bytes] = set()

    @property
    def is_closed(self) -> bool:
        return self._context.clock.now_s() >= self._closes_at_s

    def withdraw(self) -> None:
        """Advertise nothing more. What the gateways have already promised is still taken."""
        self._closes_at_s = self._context.clock.now_s() + PROMISE_S

    def has_room_for(self, request: Request) -> bool:
        return not (self.is_closed or self._seats(request).is_full)

    def take(self, request: Request) -> None:
        self._seats(request).take(request.gateway.key)
        if self._tokens and request.seat.is_host:
            self._tokens.take(request.gateway.key, request.manifest.terms.job.answer_length)

    def free(self, request: Request) -> None:
        self._seats(request).free(request.gateway.key)
        if self._tokens and request.seat.is_host:
            self._tokens.free(request.gateway.key, request.manifest.terms.job.answer_length)

    def forget(self, gateway: Channel) -> None:
        self._sent.pop(gateway, None)

    def is_due(self, gateway: Channel) -> bool:
        """At whichever tick comes nearest to the interval."""
        _, sent_at_s = self._sent.get(gateway, (None, -math.inf))
        return self._context.clock.real_s() - sent_at_s > ADVERTISE_EVERY_S - TICK_S / 2

    def renew(self, gateway: Channel) -> list[AdvertisedCapacity]:
        """The advert to send now, if it has changed or is due."""
        linked = {each.key for each in self._context.watch.channels(Peer.GATEWAY)}
        advert = self._advertise(gateway.key, len({gateway.key, *linked - self.standing_by}))
        if not self.is_due(gateway) and advert == self._sent[gateway][0]:
            return []
        self._sent[gateway] = advert, self._context.clock.real_s()
        return [advert]

    def _advertise(self, gateway: bytes, gateway_count: int) -> AdvertisedCapacity:
        if self._closes_at_s < math.inf:
            return AdvertisedCapacity(self._nonces.current, 0, 0, is_leaving=True)
        watch = self._context.watch
        return AdvertisedCapacity(
            self._nonces.current,
            self._hosting.advertise(gateway, gateway_count),
            self._dealing.advertise(gateway, gateway_count),
            max(map(watch.round_trip_ms, watch.channels(*PARTNERS)), default=0),
            tokens=self._tokens.advertise(gateway, gateway_count) if self._tokens else None,
        )

    def _seats(self, request: Request) -> Seats:
        return self._hosting if request.seat.is_host else self._dealing
