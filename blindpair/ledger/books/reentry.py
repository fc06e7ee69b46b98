"""The books' check of what a gateway says that an earlier ledger confirmed. See `../reentry.py`."""

import contextlib

from blindpair.base.codec import encode
from blindpair.base.errors import PeerFault
from blindpair.ledger import records, reentry
from blindpair.ledger.books import members
from blindpair.ledger.books.table import Draft
from blindpair.ledger.calls import Proved, Reenter, Reentered
from blindpair.ledger.rights import Caller
from blindpair.protocol import receipts
from blindpair.protocol.receipts import LedgerReceipt, Stamp, Voucher
from blindpair.protocol.tickets import decode_record


def carry_out(draft: Draft, caller: Caller, request: Reenter) -> Reentered:
    """It needs no room: all of it once fitted, and none of it may be lost."""
    if caller.holder.role != "gateway":
        raise PeerFault("only a gateway enters records")
    return Reentered([_take(draft, each) for each in request.records])


def may_reenter(draft: Draft, epoch: int, receipt: LedgerReceipt | Voucher, leaf: Stamp) -> bool:
    """Whether a lost ledger confirmed that row, and this one cannot have folded it away.

    Of seats that a restore has replaced it takes a quorum, since more than two of those may be in
    the wrong hands. For the same reason no receipt counts under a key that is later than they.
    """
    first_later_key = records.number(draft.value(records.TRACED_BELOW))
    if not records.first_open_key(draft.value) <= epoch < first_later_key:
        return False
    seats = {each.key for each in members.members(draft).in_force.replicas}
    former = map(set, records.former_seats(draft.value(records.FORMER_SEATS)))
    needed = [(seats, len(seats) - receipts.quorum(len(seats)) + 1)]
    needed += ((each, receipts.quorum(len(each))) for each in former)
    return any(len(receipts.signers(receipt, leaf, among)) >= least for among, least in needed)


def _take(draft: Draft, proved: Proved) -> bool:
    with contextlib.suppress(PeerFault):  # A record, this one or the ledger's, cannot be read.
        epoch, record = proved.epoch, decode_record(proved.record)
        leaf = receipts.stamp_record(epoch, record, proved.receipt.saved_at_s)
        if may_reenter(draft, epoch, proved.receipt, leaf):
            # The rosters that seated them may have been lost with the ledger.
            paid = (records.payout_key(it) for each in record.entries for it in each.ticket.members)
            draft.put({key: encode(0) for key in paid if not draft.row(key)})
            return reentry.enter(epoch, record, draft)
    return False
