"""Our final counts of the attempts that stopped short (`protocol/counts.py`). No I/O.

A *tab* is opened for each attempt that a gateway tells us of, whether or not we run it. It must
know of all the work that we ever do under that entry. So it is opened only while we know the
manifest's nonce as that gateway's, and is kept for as long: no repeat can open a second, with a
count of zero.

A host's output that `trust.py` holds back counts once the receipt comes, and otherwise not at all.
A dealer counts all that it dealt for, since the hosts may have had receipts when it had none.

A count leaves a fixed time after its tab was opened, so that its time tells nothing, and it does
not compete with the retry's ticket. But it is signed as soon as our work ends, so that it can
outlast us. `unfiled.py` then has it.
"""

from collections.abc import Container
from dataclasses import dataclass

from blindpair.protocol.counts import sign_count
from blindpair.protocol.dispatch import Counted, Payment, Voucher
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.receipts import nonce_for
from blindpair.volunteer.capacity import Nonces
from blindpair.volunteer.channels import Channel, Context, Peer, Request
from blindpair.volunteer.trust import Trust
from blindpair.volunteer.unfiled import Unfiled

COUNT_AFTER_S = 120.0
_MOST_TABS = 2**14  # of one gateway


@dataclass(repr=False)
class _Tab:
    voucher: Voucher
    seat: int
    nonce: bytes  # ours, in the manifest
    opened_at_s: float
    is_closed: bool = False
    has_receipt: bool = False


class Tabs:
    def __init__(
        self, context: Context, nonces: Nonces, running: Container[bytes], trust: Trust
    ) -> None:
        self._context, self._nonces, self._running, self._trust = context, nonces, running, trust
        trust.on_paid.append(self._note_receipt)
        self._held_back: dict[tuple[Channel, bytes], int] = {}  # the tokens of work that has ended
        self._tabs: dict[Channel, dict[bytes, _Tab]] = {}  # by gateway and manifest, oldest first
        self._earned = 0
        self.unfiled = Unfiled(context)

    def earned(self) -> int:
        """In output tokens, by our own counts. The ledger's sum is the one that is paid."""
        return self._earned

    @property
    def owed(self) -> int:
        """How many counts we have yet to hand in, if no more work is done."""
        tabs = (tab for each in self._tabs.values() for tab in each.values())
        return sum(not tab.is_closed for tab in tabs) + self.unfiled.unsent

    def open(self, gateway: Channel, manifest: Manifest, voucher: Voucher) -> bool:
        """False if there is no room, and then the attempt must not run."""
        tabs, terms = self._tabs.setdefault(gateway, {}), manifest.terms
        members, own = terms.committee.members, self._context.signer.public
        nonce = terms.nonces[members.index(own)] if own in members else b""
        if self._nonces.is_known(gateway, nonce):
            if len(tabs) >= _MOST_TABS:
                return False
            tab = _Tab(voucher, members.index(own), nonce, self._context.clock.now_s())
            tabs.setdefault(manifest.id(), tab)
        return True

    def note_end(self, request: Request, tokens: int) -> None:
        """No more than `tokens` of its output can have been given."""
        if tab := self._tabs.get(request.origin, {}).get(request.id):
            if tokens and request.seat.is_host and not tab.has_receipt:
                self._held_back[request.origin, request.id] = tokens
            else:
                self._close(request.origin, request.id, tab, tokens)

    def _note_receipt(self, manifest: bytes, payment: Payment) -> None:
        gateway = Channel(Peer.GATEWAY, payment.gateway)
        if tab := self._tabs.get(gateway, {}).get(manifest):
            tab.has_receipt = True
            if tokens := self._held_back.get((gateway, manifest)):
                self._close(gateway, manifest, tab, tokens)

    def tick(self, *, is_leaving: bool) -> None:
        for gateway, manifest in [it for it in self._held_back if not self._trust.awaits(*it)]:
            self._close(gateway, manifest, self._tabs[gateway][manifest], 0)
        due_s = self._context.clock.now_s() - (0 if is_leaving else COUNT_AFTER_S)
        for gateway, tabs in self._tabs.items():
            forgotten = []
            for manifest, tab in tabs.items():
                if tab.opened_at_s > due_s:
                    break
                is_open = manifest in self._running or (gateway, manifest) in self._held_back
                if not (tab.is_closed or is_open):
                    self._close(gateway, manifest, tab, 0)
                if tab.is_closed and not self._nonces.is_known(gateway, tab.nonce):
                    forgotten.append(manifest)
            for manifest in forgotten:
                del tabs[manifest]
        self.unfiled.tick(is_leaving=is_leaving)

    def _close(self, gateway: Channel, manifest: bytes, tab: _Tab, tokens: int) -> None:
        tab.is_closed, voucher = True, tab.voucher
        self._held_back.pop((gateway, manifest), None)
        self._earned += min(tokens, voucher.length)
        self._nonces.use(gateway, tab.nonce, manifest)  # so that it cannot run after all
        if tokens < voucher.length:
            entry = nonce_for(gateway.key, manifest, voucher.salt)
            count = sign_count(self._context.signer, tab.seat, entry, tokens)
            due_s = tab.opened_at_s + COUNT_AFTER_S
            self.unfiled.add(gateway, Counted(voucher.token, count), due_s)
