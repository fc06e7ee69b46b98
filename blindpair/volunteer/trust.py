"""No output leaves before the ledger's receipt, and little work is done before it. No I/O.

A gateway sends an envelope while its ticket is still being written, and the receipt afterwards. We
start *on trust*, and hold back all that we have to tell that gateway about the request.

What is not paid for becomes that gateway's debt, in seconds. While it is in debt, its envelopes
wait here for their receipts. To the other members that is an envelope that came late, and giving
up is a cancellation. A gateway can bring either about at will, so neither can be held against us.

Time and receipts pay a debt off, so that an outage of the ledger costs an honest gateway little.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from blindpair.protocol.directory import Directory
from blindpair.protocol.dispatch import Ended, Outcome, Paid, Payment, Run, Tokens
from blindpair.protocol.envelopes import Manifest, Part
from blindpair.protocol.receipts import GOOD_FOR_S, LedgerReceipt
from blindpair.volunteer.channels import Channel, Clock, Outbox

TRUST_S = 8.0
"""The longest wait for a receipt, and the debt at which trust ends. It outlasts a gateway's call to
the ledger, and ends before a host would give up on a member that has yet to start."""

FORGIVEN_SHARE = 0.01
"""Of each second. So one that never pays has one seat for nothing, for 1% of the time."""

_LEAST_DEBT_S = 1.0  # A start costs something, however soon it is cancelled. A paid one earns it.
_MOST_AWAITED = 1024  # of one gateway


@dataclass(repr=False)
class _Awaited:
    run: Run
    since_s: float
    is_begun: bool
    held: list[Tokens | Ended] = field(default_factory=list)


class _Owed(NamedTuple):
    """For work that we gave up. Its receipt may yet come."""

    manifest: Manifest
    salt: bytes
    debt_s: float


class Trust:
    def __init__(
        self,
        directory: Directory,
        clock: Clock,
        outbox: Outbox,
        start: Callable[[Channel, Part], None],
        stop: Callable[[Channel, bytes], None],
    ) -> None:
        self._directory, self._clock, self._outbox = directory, clock, outbox
        self._start, self._stop = start, stop
        self.on_paid: list[Callable[[bytes, Payment], None]] = []  # of one that has started
        self._awaited: dict[Channel, dict[bytes, _Awaited]] = {}  # by gateway, then by manifest
        self._clear_at_s: dict[Channel, float] = {}  # when each debt will have been forgiven
        self._owed: dict[Channel, dict[bytes, _Owed]] = {}  # by gateway in debt, then by manifest
        self._used: dict[bytes, int] = {}  # when each entry was saved

    @property
    def awaited(self) -> int:
        return sum(map(len, self._awaited.values()))

    def awaits(self, gateway: Channel, manifest: bytes) -> bool:
        return manifest in self._awaited.get(gateway, ())

    def take(self, gateway: Channel, message: Run | Paid) -> None:
        if isinstance(message, Paid):
            self._settle(gateway, message)
        elif not message.receipt:
            self._await(gateway, message)
        elif self._use(message.receipt, gateway, message):
            self._start(gateway, message.part)
            self._note_paid(gateway, message, message.receipt)
        else:
            self.tell(gateway, Ended(message.part.manifest.id(), Outcome.UNPAID))

    def tell(self, gateway: Channel, message: Tokens | Ended) -> None:
        if not self.holds_back(gateway, message):
            self._outbox.send(gateway, message)

    def holds_back(self, gateway: Channel, message: Tokens | Ended) -> bool:
        """If so, it leaves with the receipt, or never."""
        if awaited := self._awaited.get(gateway, {}).get(message.manifest):
            awaited.held.append(message)
        return awaited is not None

    def cancel(self, gateway: Channel, manifest: bytes) -> None:
        self._stop(gateway, manifest)  # first, so that its last tokens are held back too
        awaited, now_s = self._awaited.get(gateway, {}).pop(manifest, None), self._clock.now_s()
        if awaited and awaited.is_begun:
            self._owe(gateway, debt_s := max(_LEAST_DEBT_S, now_s - awaited.since_s))
            run, owed = awaited.run, self._owed.setdefault(gateway, {})
            owed[manifest] = _Owed(run.part.manifest, run.voucher.salt, debt_s)
            if len(owed) > _MOST_AWAITED:
                del owed[next(iter(owed))]

    def lose(self, channel: Channel) -> None:
        for manifest in list(self._awaited.get(channel, ())):
            self.cancel(channel, manifest)
        self._awaited.pop(channel, None)

    def tick(self) -> None:
        oldest_s = self._clock.now_s() - TRUST_S
        for gateway, awaited in self._awaited.items():
            for manifest in [name for name, each in awaited.items() if each.since_s < oldest_s]:
                self.cancel(gateway, manifest)
        self._owed = {
            gateway: owed for gateway, owed in self._owed.items() if self._debt_s(gateway)
        }

    def _owe(self, gateway: Channel, more_s: float) -> None:
        """No credit can be saved up."""
        debt_s = self._debt_s(gateway) + more_s
        self._clear_at_s[gateway] = self._clock.now_s() + debt_s / FORGIVEN_SHARE

    def _debt_s(self, gateway: Channel) -> float:
        return max(0.0, self._clear_at_s.get(gateway, 0.0) - self._clock.now_s()) * FORGIVEN_SHARE

    def _await(self, gateway: Channel, run: Run) -> None:
        awaited, manifest = self._awaited.setdefault(gateway, {}), run.part.manifest.id()
        if manifest not in awaited and len(awaited) < _MOST_AWAITED:
            is_trusted = self._debt_s(gateway) < TRUST_S
            awaited[manifest] = _Awaited(run, self._clock.now_s(), is_trusted)
            if is_trusted:
                self._start(gateway, run.part)

    def _settle(self, gateway: Channel, paid: Paid) -> None:
        awaited = self._awaited.get(gateway, {}).get(paid.manifest)
        if not (awaited and self._use(paid.receipt, gateway, awaited.run)):
            self._take_late_receipt(gateway, paid)
            self.cancel(gateway, paid.manifest)
            self._outbox.send(gateway, Ended(paid.manifest, Outcome.UNPAID))
            return
        del self._awaited[gateway][paid.manifest]
        for message in awaited.held:
            self._outbox.send(gateway, message)
        if not awaited.is_begun:
            self._start(gateway, awaited.run.part)
        self._note_paid(gateway, awaited.run, paid.receipt)

    def _take_late_receipt(self, gateway: Channel, paid: Paid) -> None:
        if not (owed := self._owed.get(gateway, {}).pop(paid.manifest, None)):
            return
        if Payment(gateway.key, owed.salt, paid.receipt).is_for(owed.manifest, self._directory):
            self._owe(gateway, -owed.debt_s)

    def _note_paid(self, gateway: Channel, run: Run, receipt: LedgerReceipt) -> None:
        self._owe(gateway, -_LEAST_DEBT_S)
        for tell in self.on_paid:
            tell(run.part.manifest.id(), Payment(gateway.key, run.voucher.salt, receipt))

    def _use(self, receipt: LedgerReceipt, gateway: Channel, run: Run) -> bool:
        """True at most once for an entry."""
        payment = Payment(gateway.key, run.voucher.salt, receipt)
        if receipt.entry in self._used or not payment.is_for(run.part.manifest, self._directory):
            return False
        began_at_s = self._directory.newest.listing.starts_at_s
        self._used[receipt.entry] = receipt.saved_at_s
        while self._used[oldest := next(iter(self._used))] < began_at_s - GOOD_FOR_S:
            del self._used[oldest]
        return True
