"""Which links are up, which have fallen silent, and how far away their peers are."""

import math
from collections import deque
from dataclasses import dataclass, field

from blindpair.protocol.committee_messages import (
    DEALER_PING_INTERVAL_S,
    PING_INTERVAL_S,
    SILENCE_S,
    Ping,
    Pong,
)
from blindpair.volunteer.channels import PARTNERS, Channel, Outbox, Peer
from blindpair.volunteer.clock import TICK_S, Clock

_ROUND_TRIPS_KEPT = 32
_WRAP_MS = 2**32


@dataclass
class _Liveness:
    heard_at_s: float
    pinged_at_s: float = -math.inf
    round_trips_ms: deque[int] = field(default_factory=lambda: deque(maxlen=_ROUND_TRIPS_KEPT))


class Watch:
    def __init__(self, clock: Clock, outbox: Outbox) -> None:
        self._clock, self._outbox = clock, outbox
        self._liveness: dict[Channel, _Liveness] = {}

    def __contains__(self, channel: Channel) -> bool:
        return channel in self._liveness

    def channels(self, *peers: Peer) -> list[Channel]:
        return [channel for channel in self._liveness if channel.peer in peers]

    def add(self, channel: Channel) -> None:
        self._liveness[channel] = _Liveness(self._clock.now_s())

    def remove(self, channel: Channel) -> None:
        self._liveness.pop(channel, None)

    def hear(self, channel: Channel, message: object) -> None:
        liveness = self._liveness[channel]
        liveness.heard_at_s = self._clock.now_s()
        if isinstance(message, Ping) and channel.peer in PARTNERS:
            self._outbox.send(channel, Pong(message.sent_at_ms))
        elif isinstance(message, Pong):
            liveness.round_trips_ms.append((self._now_ms() - message.sent_at_ms) % _WRAP_MS)

    def spare_ping(self, channel: Channel) -> None:
        """Put off the next ping: preprocessing, or a request for it, has just shown that we are
        alive.
        """
        if liveness := self._liveness.get(channel):
            liveness.pinged_at_s = self._clock.real_s()

    def round_trip_ms(self, channel: Channel) -> int:
        """The least of the last few, since the rest is queueing. 0 if there is none yet."""
        liveness = self._liveness.get(channel)
        return min(liveness.round_trips_ms, default=0) if liveness else 0

    def tick(self) -> list[Channel]:
        """Ping the committee members, and return those that have been silent too long."""
        now_s, real_s = self._clock.now_s(), self._clock.real_s()
        committee = {
            c: liveness for c, liveness in self._liveness.items() if c.peer is not Peer.GATEWAY
        }
        for channel, liveness in committee.items():
            interval_s = PING_INTERVAL_S if channel.peer in PARTNERS else DEALER_PING_INTERVAL_S
            if real_s - liveness.pinged_at_s > interval_s - TICK_S / 2:
                liveness.pinged_at_s = real_s
                # Only a partner answers. To a dealer, the time would show how late this tick ran.
                self._outbox.send(channel, Ping(self._now_ms() if channel.peer in PARTNERS else 0))
        return [
            channel
            for channel, liveness in committee.items()
            if now_s - liveness.heard_at_s > SILENCE_S
        ]

    def _now_ms(self) -> int:
        return int(1000 * self._clock.now_s()) % _WRAP_MS
