"""Ways to bring a ledger to the point at which credit returns."""

from blindpair.base.codec import encode
from blindpair.ledger import records
from blindpair.ledger.audit import take_audit
from blindpair.ledger.records import TokenId
from blindpair.ledger.store import Change
from blindpair_lab.bench.books import Book
from tests.support.folds import fold_retired_epoch, raise_floor

RECORD = encode(Book.made_up().record())


async def charge(store, epoch, *digests):
    keys = (records.token_key(TokenId(epoch, each)) for each in digests)
    await store.commit(Change({}, dict.fromkeys(keys, RECORD)))


async def retire(store, below):
    """Returns the audit, once those keys are folded."""
    await raise_floor(store, below)
    while (audit := await take_audit(store)).folded.folded_below < below:
        await fold_retired_epoch(store)
    assert audit.contradictions() == []
    return audit
