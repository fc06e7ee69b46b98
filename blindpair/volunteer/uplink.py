"""One pacer for all that a volunteer sends in bulk, and a measure of the line that it sends on.

A frame waits behind whatever is in the router's queue, and its whole pair waits with it. So the
flows in bulk together get only what the frames leave of the line, and the queue stays empty.

The line is what its owner lends, unless it proves slower. A flow whose round trip has grown has
met a queue, and what all flows then deliver is the line's rate. A peer can fake that for its own
flow, so five of the last nine must agree, and not all of one group
(journal/decisions/one-pacer.md).
"""

import enum
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from blindpair.net.tcp import Sending
from blindpair.protocol.needs import LEAST_BYTES_PER_S
from blindpair.volunteer.limits import DEALING_SHARE, FORWARDING_SHARE, Throttle

_URGENT_WEIGHT = 3  # of all urgent flows together, where any other has 1
_URGENT_FOR_S = 2.0  # or a host that does not read would keep that share
_MEMORY_S = 2.0
_PEERS_KEPT, _MAJORITY, _VERDICT_LASTS_S = 9, 5, 300.0
_NEAR_S = 0.002  # A nearer peer is not reached by the line.
_QUEUE_S = 0.03  # Less may only be acknowledgements that were held back.
_PEAK_MEMORY_S = 30.0
_SHARE_OF_MEASURED = 0.85
_FULL_FROM, _GROWTH = 0.7, 1.01  # A line that is so full and has no queue may be faster.
_FALL, _FALL_LASTS_S = 0.95, 900.0  # Growth alone would keep a false figure alive for hours.


class Flow(Protocol):
    def pace(self, bytes_per_s: float) -> None: ...

    def look(self) -> Sending: ...


class Kind(enum.Enum):
    USUAL = enum.auto()  # It is needed in a few seconds.
    URGENT = enum.auto()  # An answer cannot begin without it.
    FORWARDED = enum.auto()


@dataclass
class _Transfer:
    peer: bytes
    kind: Kind
    began_at_s: float
    bytes_per_s: float = 0.0


class Uplink:
    """A change of pace shows at the far end, so `defer` must put it off until a slot's instant."""

    def __init__(
        self,
        throttle: Throttle,
        monotonic: Callable[[], float],
        defer: Callable[[Callable[[], None]], None],
        group_of: Callable[[bytes], str],
    ) -> None:
        self._throttle, self._monotonic, self._defer = throttle, monotonic, defer
        self._group_of = group_of
        self._transfers: dict[Flow, _Transfer] = {}
        self._is_due = False
        # By peer, the latest last: the line's rate, and until when that counts.
        self._verdicts: dict[bytes, tuple[float, float]] = {}
        self._measured_bytes_per_s, self._believed_until_s, self._deals = math.inf, math.inf, 0
        self._ticked_at_s, self._counted_bytes = monotonic(), 0
        self._bulk_bytes = self._forwarded_bytes = 0  # since then
        self._frames_bytes_per_s = self.forwarded_bytes_per_s = self._peak_bytes_per_s = 0.0

    @property
    def bytes_per_s(self) -> float:
        return min(self._throttle.upload_bytes_per_s, self._measured_bytes_per_s)

    def note(self, flow: Flow, peer: bytes, kind: Kind, size_bytes: int) -> None:
        """For bytes that the flow is given now, and that the throttle has been told of.

        `peer` is whoever acknowledges its packets, which may be a forwarder.
        """
        if self._throttle.upload_bytes_per_s == math.inf:
            return
        self._bulk_bytes += size_bytes
        self._forwarded_bytes += size_bytes if kind is Kind.FORWARDED else 0
        if flow not in self._transfers or kind is Kind.URGENT:
            self._transfers[flow] = _Transfer(peer, kind, self._monotonic())
            self._share_soon()

    def tick(self, deals: int) -> None:
        now_s, sent_bytes = self._monotonic(), self._throttle.sent_bytes
        if (passed_s := now_s - self._ticked_at_s) <= 0:
            return
        frames_bytes = max(0, sent_bytes - self._counted_bytes - self._bulk_bytes)
        new = 1 - math.exp(-passed_s / _MEMORY_S)
        self._frames_bytes_per_s += new * (frames_bytes / passed_s - self._frames_bytes_per_s)
        forwarded = self._forwarded_bytes / passed_s
        self.forwarded_bytes_per_s += new * (forwarded - self.forwarded_bytes_per_s)
        self._ticked_at_s, self._counted_bytes = now_s, sent_bytes
        self._bulk_bytes = self._forwarded_bytes = 0
        self._deals = deals
        self._peak_bytes_per_s *= math.exp(-passed_s / _PEAK_MEMORY_S)
        self._measure(self._look())
        if self._transfers:
            self._share_soon()

    def _look(self) -> dict[Flow, Sending]:
        """At the flows that are still sending. The others are forgotten."""
        seen = {flow: flow.look() for flow in self._transfers}
        self._transfers = {f: it for f, it in self._transfers.items() if seen[f].unsent_bytes}
        return {flow: seen[flow] for flow in self._transfers}

    def _share_soon(self) -> None:
        if not self._is_due:
            self._is_due = True
            self._defer(self._share)

    def _share(self) -> None:
        """However slow the line seems, the deals that we have taken get what they need of it."""
        self._is_due = False
        self._look()
        for it in self._transfers.values():
            if it.kind is Kind.URGENT and self._monotonic() - it.began_at_s > _URGENT_FOR_S:
                it.kind = Kind.USUAL
        lent = self._throttle.upload_bytes_per_s
        counts = Counter(it.kind for it in self._transfers.values())
        left = max(self.bytes_per_s - self._frames_bytes_per_s, DEALING_SHARE * self.bytes_per_s)
        # A deal may have begun since the last tick, and forwarding may take its share of `left`.
        deals = max(self._deals, counts[Kind.USUAL] + counts[Kind.URGENT])
        kept = 1 - FORWARDING_SHARE if counts[Kind.FORWARDED] else 1
        left = max(left, min(deals * LEAST_BYTES_PER_S / kept, DEALING_SHARE * lent))
        urgent = _URGENT_WEIGHT if counts[Kind.URGENT] else 0
        ours = urgent + counts[Kind.USUAL]
        forwarded = min(
            left * counts[Kind.FORWARDED] / max(1, ours + counts[Kind.FORWARDED]),
            FORWARDING_SHARE * (left if ours else lent),
        )
        each = (left - forwarded) / max(1, ours)
        totals = {
            Kind.USUAL: each * counts[Kind.USUAL],
            Kind.URGENT: each * urgent,
            Kind.FORWARDED: forwarded,
        }
        for flow, it in self._transfers.items():
            if (rate := totals[it.kind] / counts[it.kind]) != it.bytes_per_s:
                flow.pace(rate)
                it.bytes_per_s = rate
        if len(self._transfers) > 1:  # Whichever ends first leaves its share to the others.
            self._share_soon()

    def _measure(self, seen: dict[Flow, Sending]) -> None:
        far = {flow: it for flow, it in seen.items() if it.least_round_trip_s > _NEAR_S}
        delivered = self._frames_bytes_per_s + sum(it.bytes_per_s for it in far.values())
        self._peak_bytes_per_s = peak = max(delivered, self._peak_bytes_per_s)
        for flow, it in far.items():
            if it.round_trip_s - it.least_round_trip_s > _QUEUE_S:
                if delivered > _FULL_FROM * peak:
                    self._hear(self._transfers[flow].peer, _SHARE_OF_MEASURED * delivered)
            elif delivered > _FULL_FROM * self.bytes_per_s:
                self._hear(self._transfers[flow].peer, _GROWTH * self.bytes_per_s)

        if self._ticked_at_s > self._believed_until_s:
            self._verdicts, self._believed_until_s = {}, math.inf
        recent = [(peer, it) for peer, it in self._verdicts.items() if self._ticked_at_s < it[1]]
        self._verdicts = dict(recent[-_PEERS_KEPT:])
        rates = sorted(rate for rate, _ in self._verdicts.values())
        measured = rates[_MAJORITY - 1] if len(rates) >= _MAJORITY else math.inf
        if measured < _FALL * self._measured_bytes_per_s:
            self._believed_until_s = self._ticked_at_s + _FALL_LASTS_S
        self._measured_bytes_per_s = measured

    def _hear(self, peer: bytes, bytes_per_s: float) -> None:
        self._verdicts.pop(peer, None)
        group = self._group_of(peer)
        fellows = [each for each in self._verdicts if self._group_of(each) == group]
        for each in fellows[: 2 - _MAJORITY]:  # So with this one they are still one short.
            del self._verdicts[each]
        self._verdicts[peer] = bytes_per_s, self._ticked_at_s + _VERDICT_LASTS_S
