"""Our final counts of the attempts that stopped short (`protocol/counts.py`). No I/O.

A *tab* is opened for each attempt that a gateway tells us of, whether or not we run it. It must
know of all the work that we ever do under that entry. So it is opened only while we know the
manifest's nonce as that gateway's, and is kept for as long: no repeat can open a second, with a
count of zero.

A count leaves a fixed time after its tab was opened, so that its time tells nothing, and it does
not compete with the retry's ticket. Any gateway can take it to the ledger. It is kept as long
again, and handed in anew if that gateway is lost, perhaps before it has filed the count.
"""

from collections.abc import Container
from dataclasses import dataclass

from blindpair.protocol.counts import sign_count
from blindpair.protocol.dispatch import Counted, Voucher
from blindpair.protocol.envelopes import Manifest
from blindpair.protocol.receipts import nonce_for
from blindpair.volunteer.capacity import Nonces
from blindpair.volunteer.channels import Channel, Context, Peer, Request

COUNT_AFTER_S = 120.0
_MOST_TABS = 2**14  # of one gateway


@dataclass(repr=False)
class _Tab:
    voucher: Voucher
    seat: int
    nonce: bytes  # ours, in the manifest
    opened_at_s: float
    tokens: int = 0
    is_closed: bool = False
    bearer: Channel | None = None  # the gateway that we have handed its count to


class Tabs:
    def __init__(self, context: Context, nonces: Nonces, running: Container[bytes]) -> None:
        self._context, self._nonces, self._running = context, nonces, running
        self._tabs: dict[Channel, dict[bytes, _Tab]] = {}  # by gateway and manifest, oldest first
        self._earned = 0

    def earned(self) -> int:
        """In output tokens, by our own counts. The ledger's sum is the one that is paid."""
        return self._earned

    @property
    def owed(self) -> int:
        """How many counts we have yet to hand in, if no more work is done."""
        tabs = (tab for each in self._tabs.values() for tab in each.values())
        return sum(not tab.is_closed and tab.tokens < tab.voucher.length for tab in tabs)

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
            tab.tokens = tokens
            self._earned += min(tokens, tab.voucher.length)

    def tick(self, *, is_leaving: bool) -> None:
        now_s = self._context.clock.now_s()
        due_s = now_s - (0 if is_leaving else COUNT_AFTER_S)
        for gateway, tabs in self._tabs.items():
            forgotten = []
            for manifest, tab in tabs.items():
                if tab.opened_at_s > due_s:
                    break
                if now_s > tab.opened_at_s + 2 * COUNT_AFTER_S:
                    tab.bearer = None
                if tab.bearer and tab.bearer not in self._context.watch:
                    tab.is_closed, tab.bearer = False, None
                if not (tab.is_closed or manifest in self._running):
                    tab.is_closed = self._close(gateway, manifest, tab)
                is_done = tab.is_closed and not tab.bearer
                if is_done and not self._nonces.is_known(gateway, tab.nonce):
                    forgotten.append(manifest)
            for manifest in forgotten:
                del tabs[manifest]

    def _close(self, gateway: Channel, manifest: bytes, tab: _Tab) -> bool:
        """False if its count must wait for a gateway."""
        context, voucher = self._context, tab.voucher
        if tab.tokens >= voucher.length:
            return True
        if not (linked := context.watch.channels(Peer.GATEWAY)):
            return False
        self._nonces.use(gateway, tab.nonce, manifest)  # so that it cannot run after all
        entry = nonce_for(gateway.key, manifest, voucher.salt)
        count = sign_count(context.signer, tab.seat, entry, tab.tokens)
        tab.bearer = gateway if gateway in linked else min(linked)
        context.outbox.send(tab.bearer, Counted(voucher.token, count))
        return True
